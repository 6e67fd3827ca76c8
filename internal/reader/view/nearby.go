package view

import (
	"sync/atomic"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	spellLength = 2 * time.Second
	// guessesOut bounds what a read may find ahead of it in its own class.
	guessesOut = 2
)

// missedFile is one that the job is waiting for.
type missedFile struct{ ino, dir tree.Ino }

// spell remembers for a moment that something has happened.
type spell struct{ began atomic.Pointer[time.Time] }

func (s *spell) renew(now time.Time) { s.began.Store(&now) }

func (s *spell) lasts(now time.Time) bool {
	began := s.began.Load()
	return began != nil && now.Sub(*began) < spellLength
}

// loading reports whether the view looks ahead, and its job is loading a cold program.
func (v *View) loading(now time.Time) bool {
	return v.fills.code.lasts(now) && v.fills.cold.lasts(now) && v.looksAhead()
}

// expectMiss is told of a file that is about to be asked for, so that a guess can share its round trip. Only the latest counts.
func (v *View) expectMiss(file tree.Stub, dir tree.Ino, now time.Time) {
	f := &v.fills
	if !f.cold.lasts(now) || !(prefetch.Miss{First: true, Cold: true}).Counts(file, v.looksAhead()) {
		return
	}
	select {
	case <-f.latest:
	default:
	}
	select {
	case f.latest <- missedFile{file.Ino, dir}:
	default:
	}
}

// guess carries out what prefetch.Nearby decides, one guess at a time, until the view closes.
func (v *View) guess() {
	for {
		select {
		case file := <-v.fills.latest:
			v.bringGuess(v.nearest(file))
		case <-v.ctx.Done():
			return
		}
	}
}

func (v *View) nearest(file missedFile) []block.ID {
	f, around := &v.fills, v.ancestors(file.dir)
	f.Lock()
	around = f.nearby.Missed(file.ino, around)
	f.Unlock()
	if around == nil {
		return nil
	}
	list := func(dir tree.Ino, visit func(*tree.Entry) bool) {
		if v.mayGuessIn(dir) { // After an error, other directories will do.
			_ = v.readDir(v.ctx, dir, 0, tree.WithAttrs, func(e *tree.Entry) bool { return !v.mayGuess(&e.Attr) || visit(e) })
		}
	}
	return prefetch.Nearest(file.ino, around, list, func(other tree.Stub) bool {
		f.Lock()
		guessed := f.nearby.Guessed(other.Ino)
		f.Unlock()
		return !guessed && !v.host.hasLocal(block.ID{Stub: other}) && !v.hasOpened(other)
	})
}

func (v *View) bringGuess(ids []block.ID) {
	var length int64
	for _, id := range ids {
		length += int64(id.Len())
	}
	var outcome site.Outcome
	paid := v.budget.Take(prefetch.Link, length)
	if paid == length && length > 0 && length <= v.host.memory.Capacity()/4 {
		v.fills.Lock()
		v.fills.nearby.Asked(ids)
		v.fills.Unlock()
		v.fills.noteLookAhead(ids)
		outcome, _ = v.bring(v.ctx, want{Ask: site.Ask{Class: pb.Class_CLASS_WAITED, Job: v.job}, tally: &v.stats.region}, ids)
	}
	v.stats.prefetchedWire.Add(outcome.PulledWireBytes)
	v.budget.Refund(prefetch.Link, paid-outcome.PulledWireBytes)
}

func (v *View) hasOpened(file tree.Stub) bool {
	v.follow.Lock()
	defer v.follow.Unlock()
	return v.follow.Seen(block.ID{Stub: file})
}
