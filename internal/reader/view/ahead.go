package view

import (
	"context"
	"sync"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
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
	// feedFile is the shortest file whose streams may be worth a feed.
	feedFile = 32 << 20
	// feedPause is how long a view does without the feed of a file whose pack was late. A pack
	// waits for all of its blocks, so each cold one would hold up the hydrated ones beside it.
	feedPause = 20 * time.Second
)

var classes = [...]pb.Class{
	prefetch.Opening: pb.Class_CLASS_WAITED, prefetch.Near: pb.Class_CLASS_AHEAD,
	prefetch.Far: pb.Class_CLASS_AHEAD, prefetch.Whole: pb.Class_CLASS_LOOK_AHEAD, prefetch.Rest: pb.Class_CLASS_BACKGROUND,
}

// readingAhead carries out what prefetch.Files decides.
type readingAhead struct {
	view        *View
	loading     *loading
	readThrough func(prefetch.Miss) // is told of each long cold file that has been read to its end

	sync.Mutex
	*prefetch.Files
	fetch prefetch.Fetcher // fetchLocked, bound once
	calls int
	holes tree.Holes // of the file that Files is being told of

	lateFile tree.Ino // whose pack was last late
	lateAt   time.Time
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
	file.Loading = r.loading.lasts(e.at)
	r.holes = file.Holes
	if e.listed {
		r.ReadListed(file, e.part.Start, e.part.End)
		return e
	}
	if stream := r.Read(file, e.part.Start, e.part.End, r.fetch); stream {
		e.class = pb.Class_CLASS_AHEAD
	}
	if m, is := r.ReadThrough(file, e.part.End); is {
		m.Dir = e.dir
		r.readThrough(m)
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
	v := r.view
	file, rising := ids[0].Stub, ids[0].Index <= ids[len(ids)-1].Index
	if r.calls >= maxAhead || urgency == prefetch.Rest && r.calls >= maxAheadForRest {
		return 0
	} else if urgency == prefetch.Near && rising && r.mayFeed(ids) && v.host.feeds.Popular(list.Feed{File: file}) {
		return r.feedLocked(ids)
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
		if urgency <= prefetch.Near {
			outcome, _ = v.bring(v.ctx, want{Ask: ask, tally: &v.stats.readAhead, claimed: true}, ids)
		} else {
			outcome, _ = v.host.site.Hydrate(v.ctx, ask, ids)
		}
		v.budget.Refund(account, taken-outcome.PulledWireBytes)
		v.stats.prefetchedWire.Add(outcome.PulledWireBytes)
		return outcome.ColdBytes > 0
	})
	return count
}

// mayFeed reports whether blocks, which are in order, could come from their file's feed. A pack
// would bring the holes in its segment across the link.
func (r *readingAhead) mayFeed(ids []block.ID) bool {
	file := ids[0].Stub
	if file.Size < feedFile || file.Ino == r.lateFile && time.Since(r.lateAt) < feedPause {
		return false
	}
	span := tree.Range{Start: list.FileSegment(ids[0]).From * block.Size, End: min(list.FileSegment(ids[len(ids)-1]).To*block.Size, file.Size)}
	for data := range r.holes.Data(span) {
		return data == span
	}
	return false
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

// feedLocked takes the segments that have the blocks from a popular file's feed. That spends
// no budget: the file's first readers, who have no feed, bring it across the link.
func (r *readingAhead) feedLocked(ids []block.ID) int {
	v := r.view
	first, last := ids[0], ids[len(ids)-1]
	next := first
	for next.Index <= last.Index {
		segment := list.FileSegment(next)
		if flying := v.host.claim(segment.FileBlocks()[next.Index-segment.From:]); len(flying) > 0 {
			r.goLocked(first.Stub.Ino, func() bool {
				end := sync.OnceFunc(func() { v.host.flights.endAll(flying) })
				defer end()
				defer time.AfterFunc(v.hintWait(v.host.site.Stretch(flightWait)), func() {
					r.Lock()
					defer r.Unlock()
					r.lateFile, r.lateAt = first.Stub.Ino, time.Now()
					end()
				}).Stop()
				_, _ = v.bringPack(want{tally: &v.stats.fileFeed}, segment)
				return false
			})
		}
		next.Index = segment.To
	}
	return len(ids) + int(next.Index-last.Index-1)
}
