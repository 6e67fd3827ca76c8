package evacuate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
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
	cancel context.CancelFunc
	heldUp chan struct{} // says that it is waiting for a store
	ended  chan struct{} // lost and err are set before this is closed
	ahead  atomic.Bool   // it has made first copies, and all have had room
	copied atomic.Bool   // it has made them all
	lost   int           // blocks
	err    error
	left   atomic.Int64 // members
}

// start ships a part in the background, until its last member leaves.
func (e *Evacuator) start(ctx context.Context, p *part, turns chan struct{}) {
	for _, s := range p.members {
		p.move.UID = s.uid
		for _, pin := range s.pins {
			// The highest is after each pin's last arrival or abandonment, and before its next.
			p.move.Pins, p.move.Number = append(p.move.Pins, pin.Id), max(p.move.Number, pin.Move)
		}
	}
	p.ended, p.heldUp = make(chan struct{}), make(chan struct{}, 1)
	ctx, p.cancel = context.WithCancel(ctx)
	go func() {
		select {
		case <-ctx.Done():
			p.err = ctx.Err()
		case turns <- struct{}{}:
			giveWay := sync.OnceFunc(func() { <-turns })
			timer := time.AfterFunc(turn, giveWay)
			if p.lost, p.err = e.shipInTime(ctx, p); errors.Is(p.err, store.ErrOneStore) && e.needRescue(ctx, p.members...) {
				p.move.Rescue = true
				p.lost, p.err = e.ship(ctx, p)
			}
			timer.Stop()
			giveWay()
		}
		for _, s := range p.members {
			s.shipped <- p
		}
		close(p.ended)
	}()
}

// shipInTime is ship. While that waits for a store, and a hold can't wait with it, the others keep one copy of everything.
func (e *Evacuator) shipInTime(ctx context.Context, p *part) (lost int, err error) {
	var ahead sync.WaitGroup
	defer ahead.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := p.move
	first.FirstCopy = true
	ahead.Go(func() {
		for rest := time.Duration(0); monitor.Sleep(ctx, rest); {
			select {
			case <-ctx.Done():
				return
			case <-p.heldUp:
			}
			began := time.Now()
			if e.needRescue(ctx, p.members...) {
				p.ahead.Store(true)
				if _, err := e.shipAs(ctx, p, first); err == nil { // Otherwise ship will meet that error too.
					p.copied.Store(true)
					return
				} else if store.LacksRoom(err) {
					p.ahead.Store(false)
				}
			}
			rest = turn + time.Since(began)
		}
	})
	return e.ship(ctx, p)
}

// needRescue reports whether the source says that the hold of any of the slices is gone, or soon will be.
func (e *Evacuator) needRescue(ctx context.Context, some ...*slice) bool {
	ctx, cancel := context.WithTimeout(ctx, doubtLimit)
	defer cancel()
	word, _ := e.Leader.AskSource(ctx) // Without an answer the move fails, and is tried again.
	doomed := slices.Concat(word.GetBroken(), word.GetRescue(), word.GetExpiring())
	return slices.ContainsFunc(some, func(s *slice) bool { return slices.Contains(doomed, s.from) })
}

func (p *part) lacksFirstCopies() bool {
	select {
	case <-p.ended:
		return p.err != nil && !p.copied.Load()
	default:
		return !p.copied.Load()
	}
}

// leave is called once for each member, before its move ends.
func (p *part) leave() {
	if p.left.Add(1) == int64(len(p.members)) {
		p.cancel()
		<-p.ended
	}
}
