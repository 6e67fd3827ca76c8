package view

import (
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
	sync.Mutex
	*prefetch.Files
	fetch prefetch.Fetcher // View.fetchAheadLocked, bound once
	calls int
	holes tree.Holes // of the file that Files is being told of

	lateFile tree.Ino // whose pack was last late
	lateAt   time.Time
}

func (v *View) describe(file *tree.Entry) prefetch.File {
	return prefetch.File{Stub: file.Stub(), Holes: file.Holes, Executable: file.Mode&0o111 != 0, LookAhead: file.Size > block.Size && v.looksAhead()}
}

// readAhead notes a read, and returns its class. A reading list fetches ahead of one that is listed.
func (v *View) readAhead(file prefetch.File, dir tree.Ino, start, end int64, listed bool, now time.Time) pb.Class {
	if file.Size <= block.Size {
		return pb.Class_CLASS_WAITED
	}
	v.files.Lock()
	defer v.files.Unlock()
	v.files.At(now)
	file.Loading = v.loading(now)
	v.files.holes = file.Holes
	if listed {
		v.files.ReadListed(file, start, end)
		return pb.Class_CLASS_WAITED
	}
	stream := v.files.Read(file, start, end, v.files.fetch)
	if m, is := v.files.ReadThrough(file, end); is {
		m.Dir = dir
		v.fills.offer(m)
	}
	if stream {
		return pb.Class_CLASS_AHEAD
	}
	return pb.Class_CLASS_WAITED
}

// noteMiss tells the policies of a read that had to ask a store.
func (v *View) noteMiss(file prefetch.File, id block.ID, m prefetch.Miss) {
	now := time.Now()
	if m.Cold {
		v.stats.waitedCold(m.Waited)
		v.budget.Waited(now, m.Waited)
	}
	v.updateList(func(time.Time) {
		m := v.follow.Missed(id, m)
		if m.Cold {
			v.fills.cold.renew(now)
			m.Loading = v.loading(now)
		}
		if m.Counts(file.Stub, v.looksAhead()) {
			v.fills.offer(m)
		}
	})
	v.files.Lock()
	defer v.files.Unlock()
	v.files.holes = file.Holes
	v.files.Waited(file, now, m, v.files.fetch)
}

func (v *View) isCold(ino tree.Ino) bool {
	v.files.Lock()
	defer v.files.Unlock()
	return v.files.Cold(ino)
}

// fetchAheadLocked implements prefetch.Fetcher. The flights of blocks that come into memory
// begin at once, so that the next read waits for them. A prefetch that fails is dropped: its
// reader will meet the error.
func (v *View) fetchAheadLocked(urgency prefetch.Urgency, ids []block.ID) int {
	file, rising := ids[0].Stub, ids[0].Index <= ids[len(ids)-1].Index
	if v.files.calls >= maxAhead || urgency == prefetch.Rest && v.files.calls >= maxAheadForRest {
		return 0
	} else if urgency == prefetch.Near && rising && v.files.mayFeed(ids) && v.host.feeds.Popular(list.Feed{File: file}) {
		return v.feedAheadLocked(ids)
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
	v.goAheadLocked(file.Ino, func() (cold bool) {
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

func (v *View) goAheadLocked(ino tree.Ino, call func() (cold bool)) {
	v.files.calls++
	go func() {
		cold := call()
		v.files.Lock()
		defer v.files.Unlock()
		v.files.calls--
		if cold {
			v.files.FoundCold(ino)
		}
	}()
}

// feedAheadLocked takes the segments that have the blocks from a popular file's feed. That spends
// no budget: the file's first readers, who have no feed, bring it across the link.
func (v *View) feedAheadLocked(ids []block.ID) int {
	first, last := ids[0], ids[len(ids)-1]
	next := first
	for next.Index <= last.Index {
		segment := list.FileSegment(next)
		if flying := v.host.claim(segment.FileBlocks()[next.Index-segment.From:]); len(flying) > 0 {
			v.goAheadLocked(first.Stub.Ino, func() bool {
				end := sync.OnceFunc(func() { v.host.flights.endAll(flying) })
				defer end()
				defer time.AfterFunc(v.hintWait(v.host.site.Stretch(flightWait)), func() {
					v.files.Lock()
					defer v.files.Unlock()
					v.files.lateFile, v.files.lateAt = first.Stub.Ino, time.Now()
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
