package control

import "farsnap/internal/meta/quorum"

// A restore can make a pin forget a try whose labels have its only copies, and that try then looks like one which
// a crash has cut short. So each try that a pin comes to rely on asks for a new record on the witnesses, and a
// state that lacks such a try lacks their revision: see journal/bugs/restart-leaves-a-partial-rescue.md.

// rememberedKey has the revision from which no restart has shown a loss, or has lacked the witnesses to show one.
const rememberedKey = quorum.Quiet + "remembered"

// triedKey is no key of the state, only a mark that asks for a new record.
const triedKey = "tried"

// witnessTry goes with each change by which a pin comes to rely on labels.
func witnessTry(tx *quorum.Tx) { markUnwitnessed(tx, triedKey) }

// rememberedFrom returns the revision from which the pins' records have all such tries.
func rememberedFrom(tx *quorum.Tx) int64 {
	if from := getInt(tx, rememberedKey); from != 0 && inEpoch(tx, vouchedKey) {
		return from
	}
	return thisSpan(tx).Epoch
}

// doubtTries leaves only this epoch's remembered.
func doubtTries(tx *quorum.Tx) {
	if getInt(tx, rememberedKey) != 0 {
		tx.Delete(rememberedKey)
	}
}

// vouchForTries comes when the witnesses have been heard, and is told whether they prove that the restart was no restore.
func vouchForTries(tx *quorum.Tx, proven bool) {
	if !proven || getInt(tx, rememberedKey) == 0 {
		putInt(tx, rememberedKey, thisSpan(tx).Epoch)
	}
}
