package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// Catalog nodes that have all restarted can't tell whether their disks are old. So
// the leader keeps a copy of the head and the pins on every store, and after such a
// restart it grants nothing until it has read those copies back.
//
// A head reaches the stores before it is published. A pin reaches them just after it
// is granted, so that no job's start waits for a store's disk.
const (
	witnessTimeout = 5 * time.Second
	witnessRetry   = 500 * time.Millisecond
	// publishWait is how long a new head waits for stores that have gone silent.
	publishWait = 2 * time.Second
	// witnessPoll finds the changes that wake nobody, such as a job's tie to a pin.
	witnessPoll = 2 * time.Second
	// Changes of the pins alone go out at witnessRate bytes a second to all stores
	// together. Each store waits a random share of a round, so some store has them soon.
	witnessRate     = 20 << 20
	minWitnessRound = 100 * time.Millisecond
	maxWitnessBytes = 4 * wire.MaxMessageSize // being sent at once
)

var errRefounded = errors.New("the cluster has been founded again")

// witnesses is one leader's contact with the stores, within one epoch.
type witnesses struct {
	n         *Node
	sending   *semaphore.Weighted
	reread    chan struct{}
	tasks     sync.WaitGroup
	recalling sync.Mutex

	mu      monitor.Monitor
	founded time.Time
	record  *pb.WitnessRecord // what every store should have; immutable
	size    int64             // of record
	readAt  time.Time         // record shows all that was committed before this
	next    uint64            // the snapshot that waits to be published, or 0
	stores  map[storeKey]*witness
}

type storeKey struct{ name, address string }

// witness is one store. Its fields are guarded by witnesses.mu.
type witness struct {
	stop     context.CancelFunc
	recalled bool   // the state has taken in its copy
	failing  bool   // the last attempt to bring it up to date failed
	head     uint64 // of the copy that it has synced
}

// tendWitnesses is the leader's work with the stores' copies.
func (n *Node) tendWitnesses(ctx context.Context) {
	w := &witnesses{n: n, sending: semaphore.NewWeighted(maxWitnessBytes), reread: make(chan struct{}, 1), stores: map[storeKey]*witness{}}
	ctx, cancel := context.WithCancel(ctx)
	defer w.tasks.Wait()
	defer cancel()
	w.tasks.Go(func() { w.publish(ctx) })
	for {
		changed, began := n.Changed(), time.Now()
		if w.read(ctx) != nil {
			return // Lead calls again.
		}
		// A read goes through all pins, and mustn't take much from a burst that is making them.
		monitor.Sleep(ctx, min(max(followInterval, 4*time.Since(began)), witnessRetry))
		select {
		case <-changed:
		case <-w.reread:
		case <-time.After(witnessPoll):
		case <-ctx.Done():
			return
		}
	}
}

// read brings the record and the list of stores up to date with the state, and
// vouches for the state once enough stores have been heard.
func (w *witnesses) read(ctx context.Context) error {
	var (
		record  *pb.WitnessRecord
		members []*pb.Member
		next    uint64
	)
	began := time.Now()
	err := w.n.member.Do(ctx, func(tx *quorum.Tx) error {
		record, members, next = recordOf(tx), w.n.storedSite(tx).Stores, getNext(tx).Number
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.founded.IsZero() {
			w.founded = tx.Founded()
		} else if !w.founded.Equal(tx.Founded()) {
			return errRefounded
		}
		recalled := 0
		for _, m := range members {
			if s := w.stores[storeKey{m.Name, m.Address}]; s != nil && s.recalled {
				recalled++
			}
		}
		vouch(tx, recalled, len(members))
		return nil
	})
	if err != nil {
		return err
	}
	w.mu.Update(func() {
		w.readAt, w.next = began, next
		if !sameRecord(w.record, record) {
			w.record, w.size = record, int64(proto.Size(record))
		}
		w.followLocked(ctx, members)
	})
	return nil
}

func recordOf(tx *quorum.Tx) *pb.WitnessRecord {
	record := &pb.WitnessRecord{
		Revision: tx.Revision(), Head: max(getHead(tx).Number, getNext(tx).Number, getRestore(tx).Seen), Jobs: map[string]string{},
	}
	for _, pin := range quorum.List[pb.Pin](tx, pinPrefix) {
		pin.Hold, pin.NextHold = 0, 0
		record.Pins = append(record.Pins, pin)
	}
	for job, id := range quorum.List[wrapperspb.StringValue](tx, jobPrefix) {
		record.Jobs[job] = id.Value
	}
	return record
}

// sameRecord ignores the revisions.
func sameRecord(a, b *pb.WitnessRecord) bool {
	return a != nil && proto.Equal(b, &pb.WitnessRecord{Revision: b.Revision, Head: a.Head, Pins: a.Pins, Jobs: a.Jobs})
}

// followLocked keeps one task for each store.
func (w *witnesses) followLocked(ctx context.Context, members []*pb.Member) {
	gone := w.stores
	w.stores = map[storeKey]*witness{}
	for _, m := range members {
		key := storeKey{m.Name, m.Address}
		if w.stores[key] = gone[key]; w.stores[key] == nil {
			ctx, stop := context.WithCancel(ctx)
			s := &witness{stop: stop}
			w.stores[key] = s
			w.tasks.Go(func() { w.tend(ctx, m, s) })
		}
		delete(gone, key)
	}
	for _, s := range gone {
		s.stop()
	}
}

// tend keeps one store's copy current until ctx ends.
func (w *witnesses) tend(ctx context.Context, m *pb.Member, s *witness) {
	conn, err := w.n.id.Dial(m.Address, pki.Store)
	if err != nil {
		w.mu.Update(func() { s.failing = true })
		return
	}
	defer conn.Close()
	for ok := true; ok; ok = monitor.Sleep(ctx, witnessRetry) {
		err := w.update(ctx, pb.NewWitnessClient(conn), m.Name, s)
		slog.Debug("a store's copy of the pins is not being kept up", "store", m.Name, "error", err)
		w.mu.Update(func() { s.failing = true })
	}
}

// update takes in what a store has, and then sends it each change, until that fails.
func (w *witnesses) update(ctx context.Context, client pb.WitnessClient, name string, s *witness) error {
	has, err := w.recall(ctx, client, name)
	if err != nil {
		return err
	}
	// Only a record that is read from now on may replace the store's.
	takenIn := time.Now()
	w.mu.Update(func() { s.recalled = true })
	select {
	case w.reread <- struct{}{}:
	default:
	}
	var size int64
	var round time.Duration
	for w.mu.Await(ctx, func() bool {
		round = max(minWitnessRound, time.Second/witnessRate*time.Duration(w.size)*time.Duration(len(w.stores)))
		return w.readAt.After(takenIn) && w.record != has
	}) {
		w.mu.AwaitFor(ctx, rand.N(round), func() bool { return w.record.Head != s.head })
		request := &pb.ReplaceRequest{Replaces: has.Revision}
		w.mu.Lock()
		request.Record, size = w.record, min(w.size, maxWitnessBytes)
		w.mu.Unlock()
		if err := w.send(ctx, client, request, size); err != nil {
			return err
		}
		has = request.Record
		w.mu.Update(func() { s.head, s.failing = has.Head, false })
	}
	return ctx.Err()
}

// recall takes in a store's copy, and returns its revision and head. Stores' pins are
// read one at a time, and only if they are newer than the last, so few are read at all.
func (w *witnesses) recall(ctx context.Context, client pb.WitnessClient, name string) (*pb.WitnessRecord, error) {
	who := fmt.Sprintf("store %q", name)
	ask := func(whole bool) (*pb.WitnessRecord, error) {
		ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
		defer cancel()
		return client.Recall(ctx, &pb.RecallRequest{Whole: whole})
	}
	has, err := ask(false)
	if err != nil {
		return nil, err
	}
	w.recalling.Lock()
	defer w.recalling.Unlock()
	if news, err := w.n.hearStore(ctx, who, has); err != nil || !news {
		return has, err
	}
	whole, err := ask(true)
	if err != nil {
		return nil, err
	}
	return has, w.n.takeIn(ctx, who, whole)
}

func (w *witnesses) send(ctx context.Context, client pb.WitnessClient, request *pb.ReplaceRequest, size int64) error {
	if err := w.sending.Acquire(ctx, size); err != nil {
		return err
	}
	defer w.sending.Release(size)
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	_, err := client.Replace(ctx, request)
	return err
}

// publish makes the next snapshot the head once most stores know of it, or all
// that answer. It also finishes what an earlier leader began.
func (w *witnesses) publish(ctx context.Context) {
	var next uint64
	for w.mu.Await(ctx, func() bool { next = w.next; return next != 0 }) {
		w.mu.AwaitFor(ctx, publishWait, func() bool {
			told, failing := 0, 0
			for _, s := range w.stores {
				if s.head >= next {
					told++
				} else if s.failing {
					failing++
				}
			}
			return 2*told > len(w.stores) || told+failing == len(w.stores)
		})
		_ = w.n.member.Do(ctx, func(tx *quorum.Tx) error { advanceHead(tx, next); return nil })
		w.mu.AwaitFor(ctx, minWitnessRound, func() bool { return w.next != next })
	}
}
