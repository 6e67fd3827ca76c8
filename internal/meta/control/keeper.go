package control

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

const (
	// keeperPoll finds the changes that wake nobody, such as the end of a job's tie.
	keeperPoll = 2 * time.Second
	// A wait for the stores is a problem once it has lasted this long.
	reportAfter = 5 * time.Second
	// Every store is told of a confirmed change of a name, but at most once in briefRest, and briefRestEach for each store.
	briefRest, briefRestEach = time.Second, 50 * time.Millisecond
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
	pager       pager
	edition     int
	confirmed   int64 // see pb.WitnessHeader
	confirmedAt time.Time
	pending     map[string]pending // by the key that has changed
	unmarked    bool               // a backup that lacks one of those could pass for the catalog nodes' own files
	waiting     time.Time          // since when the oldest of those, or the doubt, has waited

	mu     monitor.Monitor
	record *record   // what the stores should have; nil while none may be written to
	readAt time.Time // record shows all that was committed before this
	urgent bool      // something waits for record
	stores map[string]*witness
}

// record is a copy as the leader sends it. It is immutable.
type record struct {
	header  *pb.WitnessHeader
	pages   *book
	edition int // rises when the header says something new, and only then is a brief copy due
}

var noPages = &book{}

// pagesFor returns what a store should have beside the header.
func (r *record) pagesFor(name string) *book {
	if isWitness(r.header.Custody, name) {
		return r.pages
	}
	return noPages
}

// outdates reports whether a store that was sent an earlier record, or none, is due this one.
func (r *record) outdates(sent *record, name string) bool {
	return r != nil && r != sent && (sent == nil || r.edition != sent.edition || isWitness(r.header.Custody, name))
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
		s.lost = s.failing && time.Since(s.failingSince) > replaceAfter
		stores[name] = s.standing
	}
	k.mu.Unlock()
	var site *pb.Site
	if err := do(func(tx *quorum.Tx) { site = k.n.getSite(tx); k.decide(tx, site, stores) }); err != nil {
		return err
	}
	k.mu.Update(func() { k.followLocked(ctx, site.Stores) })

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
		header = &pb.WitnessHeader{Revision: span.Last, Custody: custody, Writers: getCatalogSet(tx), Ways: getWays(tx)}
		header.Head, header.HeadUuid = mayHaveShown(tx)
		header.Amnesia, header.RulesChanged, header.Confirmed = getAmnesia(tx), getInt(tx, rulesKey), getInt(tx, confirmedKey)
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
	if header.Confirmed != k.confirmed && len(site.Stores) > len(header.Custody.Voters) && time.Since(k.confirmedAt) > briefRest+briefRestEach*time.Duration(len(site.Stores)) {
		k.confirmed, k.confirmedAt = header.Confirmed, time.Now()
	}
	header.Confirmed = k.confirmed
	latest := k.record // Only the rounds change it.
	asked := false
	for key, mark := range marks {
		asked = asked || (key == followedKey || isTriedKey(key)) && mark != k.pending[key].mark
	}
	newHeader := latest == nil || !sameHeader(latest.header, header)
	if newHeader {
		k.edition++
	}
	if newHeader || asked || latest.pages != k.pager.pages {
		// The state must know of a copy before any store has it, or a restart would look like a restore.
		if err := do(func(tx *quorum.Tx) {
			custody := getCustody(tx)
			custody.Lineage = extended(custody.Lineage, span)
			tx.Put(custodyKey, custody)
		}); err != nil {
			return err
		}
		header.Custody.Lineage = extended(header.Custody.Lineage, span)
		latest = &record{header, k.pager.pages, k.edition}
	}
	k.notePending(marks, latest.header.Revision)
	k.mu.Update(func() { k.record, k.readAt, k.urgent = latest, began, len(k.pending) > 0 })
	if k.unmarked { // The stores write meanwhile.
		k.unmarked = k.n.member.Mark(ctx) != nil
		monitor.Signal(k.wake)
	}
	return nil
}

// sameHeader ignores what changes with every record, or with its pages.
func sameHeader(a, b *pb.WitnessHeader) bool {
	a = proto.CloneOf(a)
	a.Revision, a.Custody.Lineage, a.RulesChanged = b.Revision, b.Custody.Lineage, b.RulesChanged
	return proto.Equal(a, b)
}

func (k *keeper) notePending(marks map[string]uint64, revision int64) {
	before := k.pending
	k.pending, k.waiting = map[string]pending{}, time.Time{}
	for key, mark := range marks {
		p, known := before[key]
		if !known || p.mark != mark {
			p, k.unmarked = pending{mark, revision, time.Now()}, k.unmarked || !isTriedKey(key)
		}
		if k.pending[key] = p; k.waiting.IsZero() || p.since.Before(k.waiting) {
			k.waiting = p.since
		}
	}
}
