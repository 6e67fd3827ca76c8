package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

const (
	// keeperPoll finds the changes that wake nobody, such as the end of a job's tie.
	keeperPoll = 2 * time.Second
	// A wait for the stores is a problem once it has lasted this long.
	reportAfter = 5 * time.Second
)

var errDeposed = errors.New("another leader keeps the stores' copies")

// keeper is one leader's work on the stores' copies. custody.go has the rule that it follows.
type keeper struct {
	n       *Node
	term    int64
	wake    chan struct{}
	tasks   sync.WaitGroup
	merging sync.Mutex // stores' copies are taken in one at a time, so few are read at all
	legacy  int64      // the newest copy of format 1 that has been taken in; guarded by merging

	// The rounds' own.
	pager   pager
	pending map[string]pending // by the key that has changed
	waiting time.Time          // since when the oldest of those, or the doubt, has waited

	mu     monitor.Monitor
	record *record   // what every store should have; nil while none may be written to
	readAt time.Time // record shows all that was committed before this
	urgent bool      // something waits for record
	stores map[string]*witness
}

// record is a copy as the leader sends it. It is immutable.
type record struct {
	header *pb.WitnessHeader
	pages  *book
}

// pending is a change that waits for the stores.
type pending struct {
	mark     uint64 // tells it from a later change of its key
	revision int64  // of the first record that has it
	since    time.Time
}

// keepWitnesses is the leader's work with the stores' copies. Lead calls it again after an error.
func (n *Node) keepWitnesses(ctx context.Context) {
	k := &keeper{n: n, term: rand.Int64(), wake: make(chan struct{}, 1), stores: map[string]*witness{}}
	ctx, cancel := context.WithCancel(ctx)
	defer k.tasks.Wait()
	defer cancel()
	if n.member.Do(ctx, func(tx *quorum.Tx) error { putInt(tx, keeperKey, k.term); return nil }) != nil {
		return
	}
	epoch := time.Time{}
	for ctx.Err() == nil {
		changed, began := n.Changed(), time.Now()
		// A moment without a majority mustn't cost what the stores have said, or the reading of all names.
		if err := k.round(ctx, &epoch); err != nil && !errors.Is(err, quorum.ErrUnavailable) {
			return
		}
		// Each round costs the witnesses a sync, so a burst's pins share few.
		monitor.Sleep(ctx, min(time.Since(began), witnessRetry))
		select {
		case <-changed:
		case <-k.wake:
		case <-time.After(keeperPoll):
		case <-ctx.Done():
		}
	}
}

// round acts on what the stores have said, and gives them the state as it is now.
func (k *keeper) round(ctx context.Context, epoch *time.Time) error {
	// A deposed leader would clear marks that its successor hasn't seen.
	do := func(fn func(*quorum.Tx)) error {
		return k.n.member.Do(ctx, func(tx *quorum.Tx) error {
			if *epoch = cmp.Or(*epoch, tx.Founded()); getInt(tx, keeperKey) != k.term || !epoch.Equal(tx.Founded()) {
				return errDeposed
			}
			fn(tx)
			return nil
		})
	}
	k.mu.Lock()
	stores := standings{}
	for name, s := range k.stores {
		stores[name] = s.standing
	}
	k.mu.Unlock()
	var members []*pb.Member
	if err := do(func(tx *quorum.Tx) { members = k.n.storedSite(tx).Stores; k.decide(tx, members, stores) }); err != nil {
		return err
	}
	k.mu.Update(func() { k.followLocked(ctx, members) })

	began := time.Now()
	var header *pb.WitnessHeader
	var seen reading
	var span *pb.Span
	var marks map[string]uint64
	err := do(func(tx *quorum.Tx) {
		// What a state in doubt lacks may be on a store that is yet to be heard.
		if header = nil; namesInDoubt(tx) && (unvouched(tx) || getNext(tx).Number == 0) {
			return
		}
		span = thisSpan(tx)
		next, custody := getNext(tx).Number, getCustody(tx)
		header = &pb.WitnessHeader{Revision: span.Last, Head: max(getHead(tx).Number, next, getRestore(tx).Seen), Custody: custody, Writers: getCatalogSet(tx)}
		header.Amnesia = getAmnesia(tx)
		if seen, marks = k.pager.read(tx), map[string]uint64{}; next != 0 {
			marks[nextKey] = next
		}
		if len(custody.NextVoters) > 0 {
			marks[custodyKey] = votersMark(custody)
		}
	})
	if err != nil {
		return err
	}
	if header == nil {
		k.pending, k.waiting = nil, cmp.Or(k.waiting, began)
		k.mu.Update(func() { k.record = nil })
		return nil
	}
	if err := k.pager.apply(seen); err != nil {
		return err
	}
	maps.Copy(marks, k.pager.marks)
	latest := k.record // Only the rounds change it.
	mark, asked := marks[followedKey]
	if latest == nil || asked && mark != k.pending[followedKey].mark || !sameHeader(latest.header, header) || latest.pages != k.pager.pages {
		// The state must know of a copy before any store has it, or a restart would look like a restore.
		if err := do(func(tx *quorum.Tx) {
			custody := getCustody(tx)
			custody.Lineage = extended(custody.Lineage, span)
			tx.Put(custodyKey, custody)
		}); err != nil {
			return err
		}
		header.Custody.Lineage = extended(header.Custody.Lineage, span)
		latest = &record{header, k.pager.pages}
	}
	k.notePending(marks, latest.header.Revision)
	k.mu.Update(func() { k.record, k.readAt, k.urgent = latest, began, len(k.pending) > 0 })
	return nil
}

// sameHeader ignores what changes with every record.
func sameHeader(a, b *pb.WitnessHeader) bool {
	a = proto.CloneOf(a)
	a.Revision, a.Custody.Lineage = b.Revision, b.Custody.Lineage
	return proto.Equal(a, b)
}

func (k *keeper) notePending(marks map[string]uint64, revision int64) {
	before := k.pending
	k.pending, k.waiting = map[string]pending{}, time.Time{}
	for key, mark := range marks {
		p, known := before[key]
		if !known || p.mark != mark {
			p = pending{mark, revision, time.Now()}
			monitor.Signal(k.wake) // The stores may have it already.
		}
		if k.pending[key] = p; k.waiting.IsZero() || p.since.Before(k.waiting) {
			k.waiting = p.since
		}
	}
}

// decide makes the changes of the state that follow from what the stores have said.
func (k *keeper) decide(tx *quorum.Tx, members []*pb.Member, stores standings) {
	var all, staying []string
	for _, m := range members {
		if all = append(all, m.Name); !m.Retiring {
			staying = append(staying, m.Name)
		}
	}
	custody := getCustody(tx)
	before := proto.CloneOf(custody)
	if len(custody.Voters) == 0 {
		custody.Voters, custody.NextVoters = all, nil
	}
	noteCatalogSet(tx)
	setInEpoch(tx, replacedKey, tally(all, stores.estranged) > 0)
	if getInt(tx, untoldKey) != 0 && tally(all, stores.heard) > 0 {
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
		problem = k.confirm(tx, custody, staying, stores)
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
	silent := without(slices.Concat(custody.Voters, custody.NextVoters, listed), stores.heard)
	// Only a store or the source can tell a wiped state which stores there were, or how many.
	wiped := len(custody.Lineage) == 0
	unknown := wiped && len(listed) < max(int(getInt(tx, expectedKey)), 1)
	proven := recalls(custody, stores.intact) && !unknown || len(custody.Voters) == 0 && !wiped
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
		setVouched(tx)
	}
	return nil
}

// confirm finishes the changes that enough stores have, and chooses the voters. It returns what the rest wait for.
func (k *keeper) confirm(tx *quorum.Tx, custody *pb.Custody, staying []string, stores standings) *pb.Problem {
	confirmed := func(p pending) bool {
		return confirms(custody, func(name string) bool { return stores[name].has >= p.revision })
	}
	cleared, newest := 0, int64(0)
	for key, p := range k.pending {
		mark := &wrapperspb.UInt64Value{}
		switch {
		case key == custodyKey || !confirmed(p):
		case key == nextKey:
			advanceHead(tx, p.mark)
			newest = max(newest, p.revision)
		case cleared == 5*batch:
			monitor.Signal(k.wake)
		case tx.Get(unwitnessedPrefix+key, mark) && mark.Value == p.mark:
			tx.Delete(unwitnessedPrefix + key)
			if cleared++; isNameKey(key) || key == headKey {
				newest = max(newest, p.revision)
			}
		}
	}
	if newest > getInt(tx, confirmedKey) {
		putInt(tx, confirmedKey, newest)
	}
	if p, known := k.pending[custodyKey]; known && p.mark == votersMark(custody) && confirmed(p) {
		custody.Voters = custody.NextVoters
	}
	custody.NextVoters = nextVoters(custody.Voters, staying, stores.well)
	if confirms(custody, stores.well) {
		return nil
	}
	return &pb.Problem{
		What: "too few stores can record changes, so new snapshots, new names and `unpin` wait for " +
			some(without(custody.Voters, stores.well)),
		Remedy: "start the stores or mend their disks, or run `farsnap retire --dead` on those whose disks are lost",
	}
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
