package control

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// A restore can make a pin forget a try whose labels have its only copies, and that try then looks like one which a crash
// has cut short. So a pin comes to rely on a try in three steps: the state gets a mark, a witness gets a record from
// after that, and one transaction changes the pin and takes the mark off. A state that lacks that change
// thus has the mark, or lacks that witness's revision: see journal/witnessed-tries.md.

// rememberedKey has the revision from which no restart has shown a loss, or has lacked the witnesses to show one.
const rememberedKey = quorum.Quiet + "remembered"

// triedKey begins the names of those marks. The leader sets one to zero once a witness has its record.
const triedKey = "tried"

const (
	// No record is written after a restart until enough stores have answered. An endangered pin waits only doubtPatience for that.
	doubtPatience = 5 * time.Second
	// tryPatience keeps fresh what the source has said of a pin's next hold.
	tryPatience = 20 * time.Second
)

var errNoWitness = errors.New("no store that is a witness can record the evacuation")

func isTriedKey(key string) bool { return strings.HasPrefix(key, triedKey) }

// relyOnTry makes a change by which the pins come to rely on labels.
func (n *Node) relyOnTry(ctx context.Context, moving []*pb.Pin, change func(*quorum.Tx, *pb.Pin)) error {
	for some := range slices.Chunk(moving, batch) {
		if err := n.onceWitnessed(ctx, triedKey+"/"+some[0].Id, func(tx *quorum.Tx) {
			for _, begun := range some {
				changeIfTrying(tx, begun, change)
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// onceWitnessed takes the three steps. A mark that an earlier call has left serves as well as a new one.
func (n *Node) onceWitnessed(ctx context.Context, key string, change func(*quorum.Tx)) error {
	for began := time.Now(); ; {
		var done bool
		var read quorum.Cursor
		err := n.member.Do(ctx, func(tx *quorum.Tx) error {
			mark, waited := getIfAny[wrapperspb.UInt64Value](tx, unwitnessedPrefix+key), time.Since(began)
			done, read = mark != nil && mark.Value == 0 || lacksWitnesses(tx, waited), tx.Cursor()
			switch {
			case done:
				if !inEpoch(tx, vouchedKey) { // The mark may be all that shows a restore.
					doubtTries(tx)
				}
				tx.Delete(unwitnessedPrefix + key)
				change(tx)
			case waited > tryPatience:
				return errNoWitness
			case mark == nil:
				markUnwitnessed(tx, key)
			}
			return nil
		})
		if done || err != nil {
			return err
		}
		n.member.AwaitChange(ctx, read, unwitnessedPrefix+key, time.Second)
	}
}

// lacksWitnesses reports that no store is going to get a record soon. A restore that has been shown once will be shown again.
func lacksWitnesses(tx *quorum.Tx, waited time.Duration) bool {
	restored := getRestore(tx).UntilUptimeNanos != 0
	return len(getCustody(tx).Voters) == 0 || namesInDoubt(tx) && (restored || waited > doubtPatience)
}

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

// recallsTries reports whether those stores together have the record of each try. One voter's is enough for a try, so that takes all.
func recallsTries(c *pb.Custody, intact func(string) bool) bool {
	return recalls(c, intact) && len(without(c.Voters, intact)) == 0
}

// vouchForTries comes when the witnesses have been heard, and is told whether they prove that no record is missing.
func vouchForTries(tx *quorum.Tx, proven bool) {
	for rest := range quorum.ListFrom[wrapperspb.UInt64Value](tx, unwitnessedPrefix+triedKey, "", batch) {
		proven = false
		tx.Delete(unwitnessedPrefix + triedKey + rest)
	}
	if !proven || getInt(tx, rememberedKey) == 0 {
		putInt(tx, rememberedKey, thisSpan(tx).Epoch)
	}
}
