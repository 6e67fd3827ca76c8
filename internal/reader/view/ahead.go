package view

import (
	"context"
	"sync"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// maxAhead bounds a view's calls for read-ahead. Each view has its own, so that one whose
	// calls are stuck behind the link stops no other's.
	maxAhead = 128
	// The rest of a file may take minutes, so it leaves most of those calls to others.
	maxAheadForRest = maxAhead / 8
)

var classes = [...]pb.Class{
	prefetch.Opening: pb.Class_CLASS_WAITED, prefetch.Near: pb.Class_CLASS_AHEAD,
	prefetch.Far: pb.Class_CLASS_AHEAD, prefetch.Whole: pb.Class_CLASS_LOOK_AHEAD, prefetch.Rest: pb.Class_CLASS_BACKGROUND,
}

// readingAhead carries out what prefetch.Files decides.
type readingAhead struct {
	view        *View
	loading     *loading
	readThrough func(tree.Stub, prefetch.Miss) // is told of each long cold file that has been read

	sync.Mutex
	*prefetch.Files
	fetch prefetch.Fetcher // fetchLocked, bound once
	calls int
	holes tree.Holes // of the file that Files is being told of
	feeding
}

// reading notes a read, and sets its class. A reading list fetches ahead of one that is listed.
func (r *readingAhead) reading(_ context.Context, e readEvent) readEvent {
	e.class = pb.Class_CLASS_WAITED
	file := e.file
	if file.Size <= block.Size {
		return e
	}
	r.Lock()
	defer r.Unlock()
	r.At(e.at)
	r.Over(r.view.roundTrip.get())
	file.Loading = r.loading.lasts(e.at)
	file.Fed = file.Ino == r.fedFile
	r.holes = file.Holes
	if e.listed {
		r.ReadListed(file, e.part.Start, e.part.End)
		return e
	}
	if stream := r.Read(file, e.part.Start, e.part.End, r.fetch); stream {
		e.class = pb.Class_CLASS_AHEAD
	}
	if m, is := r.ReadThrough(file); is {
		m.Dir = e.dir
		r.readThrough(file.Stub, m)
	}
	return e
}

// missed takes a read that had to ask a store.
func (r *readingAhead) missed(file prefetch.File, m prefetch.Miss, now time.Time) {
	r.Lock()
	defer r.Unlock()
	r.holes = file.Holes
	r.Waited(file, now, m, r.fetch)
}

func (r *readingAhead) code(file tree.Ino) {
	r.Lock()
	defer r.Unlock()
	r.Code(file)
}

func (r *readingAhead) isCold(ino tree.Ino) bool {
	r.Lock()
	defer r.Unlock()
	return r.Cold(ino)
}

// fetchLocked implements prefetch.Fetcher. The flights of blocks that come into memory
// begin at once, so that the next read waits for them. A prefetch that fails is dropped: its
// reader will meet the error.
func (r *readingAhead) fetchLocked(urgency prefetch.Urgency, ids []block.ID) int {
	if urgency == prefetch.Opening && r.askFirstLocked(ids) {
		return len(ids)
	}
	return r.startLocked(urgency, ids)
}

func (r *readingAhead) startLocked(urgency prefetch.Urgency, ids []block.ID) int {
	v := r.view
	file := ids[0].Stub
	if r.calls >= maxAhead || urgency == prefetch.Rest && r.calls >= maxAheadForRest {
		return 0
	} else if taken, fed := r.feedLocked(urgency, ids); fed {
		return taken
	}
	account := urgency.Account()
	taken := v.budget.Take(account, int64(len(ids))*block.Size)
	ids = ids[:taken/block.Size]
	count, ask := len(ids), site.Ask{Class: classes[urgency], Job: v.job}
	if urgency <= prefetch.Near {
		ids = v.host.claim(ids)
	}
	if len(ids) == 0 {
		v.budget.Refund(account, taken)
		return count
	}
	r.goLocked(file.Ino, func() (cold bool) {
		var outcome site.Outcome
		began := time.Now()
		if urgency <= prefetch.Near {
			outcome, _ = v.bring(v.ctx, want{Ask: ask, tally: &v.stats.readAhead, claimed: true}, ids)
		} else {
			outcome, _ = v.host.site.Hydrate(v.ctx, ask, ids)
		}
		v.roundTrip.note(outcome, time.Since(began))
		v.budget.Refund(account, taken-outcome.PulledWireBytes)
		v.stats.prefetchedWire.Add(outcome.PulledWireBytes)
		return outcome.ColdBytes > 0
	})
	return count
}

func (r *readingAhead) goLocked(ino tree.Ino, call func() (cold bool)) {
	r.calls++
	go func() {
		cold := call()
		r.Lock()
		defer r.Unlock()
		r.calls--
		if cold {
			r.FoundCold(ino)
		}
	}()
}
