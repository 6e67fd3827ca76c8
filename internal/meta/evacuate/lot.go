package evacuate

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
	"farsnap/internal/store/disk"
)

// So many lots are shipped at once, beside those that have had their turn and are still going.
const lotsAtOnce, turn = 32, 5 * time.Second

// lot is the files that get one claim: those of one user and subtree, of which one snapshot is the newest to lose
// them. So a slice adds one lot for each of its subtrees, and more only for files that were moved there. Older slices need only a beginning of it.
type lot struct {
	move    store.Move
	members []*slice // oldest snapshot first
	// eachFile goes in the order of file.needed, until fn fails.
	eachFile func(ctx context.Context, fn func(file) error) error

	passes [2]sync.Once // by copies
	begin  func(copies)
	stop   func()       // returns once no pass is under way
	heldUp atomic.Bool  // it is waiting for a store
	single atomic.Bool  // the site has only one store, which has taken its pair
	left   atomic.Int64 // members
}

// newLot takes members of one user, oldest snapshot first.
func newLot(pins disk.Range, members []*slice, eachFile func(context.Context, func(file) error) error) *lot {
	l := &lot{move: store.Move{UID: members[0].uid, Pins: pins}, members: members, eachFile: eachFile}
	for _, s := range members {
		s.lots = append(s.lots, l)
		for _, pin := range s.pins {
			// The highest is after each pin's last arrival or abandonment, and before its next.
			l.move.Number = max(l.move.Number, pin.Move)
		}
	}
	return l
}

// copies says what a pass over a lot's files asks of the stores. It is made once for all members, when the first of them needs it.
type copies int

const (
	firstCopy copies = iota
	bothCopies
)

// receipt is how a pass has ended for one member.
type receipt struct {
	lot   *lot
	lossy bool // some of its blocks exist nowhere
	err   error
}

// prepare lets the slices ship their lots in the background, until the last member of each leaves.
func (e *Evacuator) prepare(ctx context.Context, all []*slice, lots []*lot) {
	for _, s := range all {
		s.receipts = [2]chan receipt{make(chan receipt, len(s.lots)), make(chan receipt, len(s.lots))}
	}
	turns, shipper := make(chan struct{}, lotsAtOnce), &Evacuator{Stores: pace(e.Stores), Leader: e.Leader}
	for _, l := range lots {
		var running sync.WaitGroup
		ctx, cancel := context.WithCancel(ctx)
		l.stop = func() { cancel(); running.Wait() }
		l.begin = func(c copies) {
			l.passes[c].Do(func() { running.Go(func() { shipper.shipInTurn(ctx, l, c, turns) }) })
		}
	}
}

func (e *Evacuator) shipInTurn(ctx context.Context, l *lot, c copies, turns chan struct{}) {
	select {
	case <-ctx.Done():
	case turns <- struct{}{}:
		giveWay := sync.OnceFunc(func() { <-turns })
		defer giveWay()
		defer time.AfterFunc(turn, giveWay).Stop()
	}
	out := e.newShipment(l, l.members, func(s *slice, r receipt) { s.receipts[c] <- r })
	out.move.FirstCopy = c == firstCopy
	err := out.send(ctx)
	if errors.Is(err, store.ErrOneStore) && e.needRescue(ctx, out.waiting...) {
		l.single.Store(true)
		out = e.newShipment(l, out.waiting, out.deliver)
		err = out.send(ctx)
	}
	out.settle(math.MaxUint64, err)
}

// needRescue asks the source whether any of the slices is endangered.
func (e *Evacuator) needRescue(ctx context.Context, some ...*slice) bool {
	ctx, cancel := context.WithTimeout(ctx, doubtLimit)
	defer cancel()
	word, _ := e.Leader.AskSource(ctx) // Without an answer the move fails, and is tried again.
	return slices.ContainsFunc(some, func(s *slice) bool { return endangers(word, s.from) })
}

// endangers reports whether the source says that a hold is gone, or soon will be.
func endangers(word *pb.SyncReply, hold uint64) bool {
	return slices.Contains(word.GetBroken(), hold) || slices.Contains(word.GetRescue(), hold) || slices.Contains(word.GetExpiring(), hold)
}

// leave is called once, before the slice's move ends.
func (s *slice) leave() {
	s.gone.Store(true)
	for _, l := range s.lots {
		if l.left.Add(1) == int64(len(l.members)) {
			l.stop()
		}
	}
}
