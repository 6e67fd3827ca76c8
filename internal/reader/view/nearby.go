package view

import (
	"sync"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// guessesOut bounds what a read may find ahead of it in its own class.
const guessesOut = 2

// guessing carries out what prefetch.Nearby decides.
type guessing struct {
	view      *View
	fills     *filling
	forecast  *forecast
	hasOpened func(tree.Stub) bool
	latest    chan missedFile

	sync.Mutex
	nearby prefetch.Nearby
}

func (g *guessing) opened(file tree.Ino) {
	g.Lock()
	defer g.Unlock()
	g.nearby.Opened(file)
}

// missedFile is one that the job is waiting for.
type missedFile struct{ ino, dir tree.Ino }

// expect is told of a file that is about to be asked for, so that a guess can share its round trip. Only the latest counts.
func (g *guessing) expect(file missedFile) {
	select {
	case <-g.latest:
	default:
	}
	select {
	case g.latest <- file:
	default:
	}
}

// run makes one guess at a time, until the view closes.
func (g *guessing) run() {
	for {
		select {
		case file := <-g.latest:
			// A plan that waits for its turn would come in guesses, out of turn and at several times the stores' work.
			if g.fills.heldPlans.Load() == 0 {
				g.bring(g.nearest(file), g.classIn(file.dir))
			}
		case <-g.view.ctx.Done():
			return
		}
	}
}

func (g *guessing) classIn(dir tree.Ino) pb.Class {
	if g.fills.starting.yields(dir) {
		return pb.Class_CLASS_BACKGROUND
	}
	return pb.Class_CLASS_WAITED
}

func (g *guessing) nearest(file missedFile) []block.ID {
	if g.fills.starting.lacksRoom(file.dir) {
		return nil
	}
	v := g.view
	around := v.ancestors(file.dir)
	g.Lock()
	around = g.nearby.Missed(file.ino, around)
	g.Unlock()
	if around == nil {
		return nil
	}
	list := func(dir tree.Ino, visit func(*tree.Entry) bool) {
		if v.mayGuessIn(dir) { // After an error, other directories will do.
			_ = v.readDir(v.ctx, dir, 0, tree.WithAttrs, func(e *tree.Entry) bool { return !v.mayGuess(&e.Attr) || visit(e) })
		}
	}
	return prefetch.Nearest(file.ino, around, list, func(other tree.Stub) bool {
		g.Lock()
		guessed := g.nearby.Guessed(other.Ino)
		g.Unlock()
		return !guessed && !v.host.hasLocal(block.ID{Stub: other}) && !g.hasOpened(other)
	})
}

func (g *guessing) bring(ids []block.ID, class pb.Class) {
	v := g.view
	var length int64
	for _, id := range ids {
		length += int64(id.Len())
	}
	var outcome site.Outcome
	paid := v.budget.Take(prefetch.Link, length)
	if paid == length && length > 0 && length <= v.host.memory.Capacity()/4 {
		g.Lock()
		g.nearby.Asked(ids)
		g.Unlock()
		g.forecast.add(ids)
		outcome, _ = v.bring(v.ctx, want{Ask: site.Ask{Class: class, Job: v.job}, tally: &v.stats.region}, ids)
	}
	v.stats.prefetchedWire.Add(outcome.PulledWireBytes)
	v.budget.Refund(prefetch.Link, paid-outcome.PulledWireBytes)
}
