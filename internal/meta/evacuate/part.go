package evacuate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

// So many parts are shipped at once, beside those that have had their turn and are still going.
const partsAtOnce, turn = 32, 5 * time.Second

// part is the files that the same slices of one user would lose. They are kept once
// for all of those pins, since a label for each could outweigh the files.
type part struct {
	members []*slice
	among   []*slice // a search of these finds the part's files, as those that only its members lose
	// listed has the files, unless they are too many to hold.
	listed  []file
	size    int
	tooMany bool

	move   store.Move
	passes [2]pass // by copies
	begin  func(copies)
	stop   func()       // returns once no pass is under way
	heldUp atomic.Bool  // it is waiting for a store
	single atomic.Bool  // the site has only one store, which has taken its pair
	left   atomic.Int64 // members
}

// copies says what a pass over a part's files asks of the stores.
type copies int

const (
	firstCopy copies = iota
	bothCopies
)

// pass is made once for all members, when the first of them needs it.
type pass struct {
	once sync.Once
	part *part
	lost int // blocks
	err  error
}

func (e *Evacuator) prepareAll(ctx context.Context, all []*slice, parts []*part) {
	for _, s := range all {
		s.shipped = [2]chan *pass{make(chan *pass, len(s.parts)), make(chan *pass, len(s.parts))}
	}
	turns := make(chan struct{}, partsAtOnce)
	for _, p := range parts {
		e.prepare(ctx, p, turns)
	}
}

// prepare lets the members ship a part in the background, until the last of them leaves.
func (e *Evacuator) prepare(ctx context.Context, p *part, turns chan struct{}) {
	for _, s := range p.members {
		p.move.UID = s.uid
		for _, pin := range s.pins {
			// The highest is after each pin's last arrival or abandonment, and before its next.
			p.move.Pins, p.move.Number = append(p.move.Pins, pin.Id), max(p.move.Number, pin.Move)
		}
	}
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	p.stop = func() { cancel(); running.Wait() }
	p.begin = func(c copies) {
		pass := &p.passes[c]
		pass.once.Do(func() {
			running.Go(func() {
				pass.part = p
				pass.lost, pass.err = e.shipInTurn(ctx, p, c, turns)
				for _, s := range p.members {
					s.shipped[c] <- pass
				}
			})
		})
	}
}

func (e *Evacuator) shipInTurn(ctx context.Context, p *part, c copies, turns chan struct{}) (lost int, err error) {
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case turns <- struct{}{}:
	}
	giveWay := sync.OnceFunc(func() { <-turns })
	defer giveWay()
	defer time.AfterFunc(turn, giveWay).Stop()
	move := p.move
	move.FirstCopy = c == firstCopy
	if lost, err = e.shipAs(ctx, p, move); errors.Is(err, store.ErrOneStore) && e.needRescue(ctx, p.members...) {
		p.single.Store(true)
		return e.ship(ctx, p)
	}
	return lost, err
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

// leave is called once for each member, before its move ends.
func (p *part) leave() {
	if p.left.Add(1) == int64(len(p.members)) {
		p.stop()
	}
}
