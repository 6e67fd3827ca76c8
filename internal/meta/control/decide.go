package control

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// decide makes the changes of the state that follow from what the stores have said.
func (k *keeper) decide(tx *quorum.Tx, site *pb.Site, stores standings) {
	var all []string
	for _, m := range site.Stores {
		all = append(all, m.Name)
	}
	custody := getCustody(tx)
	before, chosen := proto.CloneOf(custody), chooseVoters(site, custody, stores)
	if len(custody.Voters) == 0 {
		custody.Voters, custody.NextVoters = all, nil // Any of them may have been a witness.
	}
	noteCatalogSet(tx)
	setInEpoch(tx, replacedKey, tally(all, stores.estranged) > 0)
	if getInt(tx, untoldKey) != 0 && stores.mostOf(all, stores.heard) {
		tx.Delete(untoldKey)
	}
	problem := k.vouch(tx, custody, all, stores)
	if unvouched(tx) {
		// The source's word ends some doubts, and that takes its newest snapshot. No pin gets it before the stores have.
		if next := getNext(tx).Number; next != 0 && !replaced(tx) && advanceHead(tx, next) {
			markUnwitnessed(tx, headKey)
		}
		custody.Voters, custody.NextVoters = before.Voters, before.NextVoters // A wiped state has yet to learn them.
	} else {
		if len(before.Voters) == 0 {
			custody.Voters = chosen
		}
		problem = k.confirm(tx, custody, chosen, stores)
	}
	if k.pending == nil && len(before.Voters) == 0 {
		custody.Voters, custody.NextVoters = nil, nil // They are settled once there is something to witness.
	}
	if !proto.Equal(custody, before) {
		tx.Put(custodyKey, custody)
	}
	if k.waiting.IsZero() || time.Since(k.waiting) < reportAfter {
		problem = nil
	} else if old := without(all, func(name string) bool { return !stores[name].outdated }); problem != nil && len(old) > 0 {
		problem.Remedy = fmt.Sprintf("upgrade and restart the stores that run another release: %s", some(old))
	}
	if was := (&pb.Problem{}); tx.Get(waitKey, was) && problem == nil {
		tx.Delete(waitKey)
	} else if problem != nil && !proto.Equal(was, problem) {
		tx.Put(waitKey, problem)
	}
}

// vouch ends the doubt about this epoch once agents have had a moment to call, and the stores
// have all that was confirmed. If too many have lost their copies, it takes every store's answer
// and the source's word. It returns what it still waits for.
func (k *keeper) vouch(tx *quorum.Tx, custody *pb.Custody, listed []string, stores standings) *pb.Problem {
	if tx.Young() {
		return nil
	}
	if passPromise(tx, custody) {
		monitor.Signal(k.wake)
		return nil
	}
	awaited, intact := slices.Concat(custody.Voters, custody.NextVoters, listed), stores.intact
	if len(getCustody(tx).Voters) == 0 { // A brief copy counts only as that of a known voter, which lags.
		awaited, intact = append(awaited, slices.Concat(stores.strangers()...)...), stores.whole
	}
	silent := without(awaited, stores.heard)
	// Only a store or the source can tell a wiped state which stores there were, or how many.
	wiped := len(custody.Lineage) == 0
	unknown := wiped && len(listed) < max(int(getInt(tx, expectedKey)), 1)
	proven := recalls(custody, intact) && !unknown || len(custody.Voters) == 0 && !wiped
	answered := inEpoch(tx, vouchedKey) || proven || len(silent) == 0 && !unknown
	setInEpoch(tx, answeredKey, answered)
	if answered && len(custody.KnownAs) == 0 && getInt(tx, heardKey) != 0 {
		setKnownAs(tx, custody, origin(tx))
	}
	doubt := "the catalog nodes have all restarted, and too few stores %s to show whether from old disks; new jobs wait"
	if wiped && !tx.Roster().Refounded {
		doubt = "the catalog nodes are empty, and too few stores %s to show whether they were wiped; new jobs wait"
	}
	switch {
	case inEpoch(tx, vouchedKey):
		if brokePromise(tx, custody) {
			k.n.beginAmnesia(tx)
		}
	case getNext(tx).Number != 0:
	case !answered && slices.ContainsFunc(silent, func(name string) bool { return stores[name].answered }):
		return &pb.Problem{
			What:   "the catalog nodes are taking in the stores' copies of the pins and rules; new jobs wait",
			Remedy: "wait, which can take a minute with very many pins",
		}
	case !answered && len(silent) > 0:
		return &pb.Problem{
			What:   fmt.Sprintf(doubt, "answer") + " for " + some(silent),
			Remedy: "start the stores, or run `farsnap retire --dead` on those whose disks are lost; failing that, see `farsnap dismiss --help`",
		}
	case !answered:
		return &pb.Problem{
			What:   fmt.Sprintf(doubt, "answer"),
			Remedy: "start the stores; if all that are left are up, run `farsnap dismiss --witnesses` on a catalog node",
		}
	case !proven && !inEpoch(tx, agreedKey):
		return &pb.Problem{
			What: fmt.Sprintf(doubt, "have kept their own disks") + " for the source",
			Remedy: "let the catalog nodes reach the source; `farsnap dismiss --witnesses` on one of them goes on without it, " +
				"and may show an older snapshot than jobs have seen",
		}
	default:
		if brokePromise(tx, custody) || unvouched(tx) && nothingVouches(tx, proven, listed, stores) {
			k.n.beginAmnesia(tx)
		} else if !proven && unvouched(tx) && (slices.ContainsFunc(listed, stores.restored) || inEpoch(tx, passedKey)) {
			k.n.startGrace(tx, getRestore(tx)) // Only agents know the pins that were made since the backup, if there was one.
		}
		vouchForTries(tx, recallsTries(custody, intact) && getInt(tx, droppedKey) == 0 && !fromBackup(tx))
		setVouched(tx)
	}
	return nil
}

// confirm finishes the changes that enough stores have, and chooses the voters. It returns what the rest wait for.
func (k *keeper) confirm(tx *quorum.Tx, custody *pb.Custody, chosen []string, stores standings) *pb.Problem {
	confirmed := func(key string, p pending) bool {
		has := func(name string) bool { return stores[name].has >= p.revision }
		if isTriedKey(key) { // Two stores of five must do to save the source from filling.
			return slices.ContainsFunc(custody.Voters, has)
		}
		return !k.unmarked && confirms(custody, has)
	}
	cleared, newest := 0, int64(0)
	for key, p := range k.pending {
		mark := &wrapperspb.UInt64Value{}
		switch {
		case key == custodyKey || !confirmed(key, p):
		case key == nextKey:
			advanceHead(tx, p.mark)
			newest = max(newest, p.revision)
		case cleared == 5*batch:
			monitor.Signal(k.wake)
		case !tx.Get(unwitnessedPrefix+key, mark) || mark.Value != p.mark:
		case isTriedKey(key):
			tx.Put(unwitnessedPrefix+key, wrapperspb.UInt64(0))
			cleared++
		default:
			tx.Delete(unwitnessedPrefix + key)
			if cleared++; isNameKey(key) || key == headKey {
				newest = max(newest, p.revision)
			}
		}
	}
	if newest > getInt(tx, confirmedKey) {
		putInt(tx, confirmedKey, newest)
	}
	if p, known := k.pending[custodyKey]; known && p.mark == votersMark(custody) && confirmed(custodyKey, p) {
		custody.Voters = custody.NextVoters
	}
	custody.NextVoters = nextVoters(custody.Voters, chosen, stores.well)
	switch {
	case !confirms(custody, stores.well):
		return &pb.Problem{
			What: "too few stores can record changes, so new snapshots, new names and `unpin` wait for " +
				some(without(custody.Voters, stores.well)),
			Remedy: "start the stores or mend their disks, or run `farsnap retire --dead` on those whose disks are lost",
		}
	case k.unmarked:
		return &pb.Problem{
			What:   "too few catalog nodes can replace their mark.json, so new snapshots, new names and `unpin` wait",
			Remedy: "start the catalog nodes, or mend the disks of their node.dir",
		}
	}
	return nil
}

// votersMark tells one change of the voters from another.
func votersMark(c *pb.Custody) uint64 {
	return xxh3.HashString(fmt.Sprintf("%q%q", c.Voters, c.NextVoters))
}

// without returns the names that fail a test, in order and once each.
func without(names []string, test func(string) bool) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(slices.Clone(names), test))))
}

func some(names []string) string {
	const shown = 5
	text := strings.Join(names[:min(len(names), shown)], ", ")
	if len(names) > shown {
		text += fmt.Sprintf(" and %d more", len(names)-shown)
	}
	return text
}
