package view

import (
	"sync"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
)

const (
	// feedFile is the shortest file whose streams may be worth a feed.
	feedFile = 32 << 20
	// askWait is the longest that the opening of such a file waits to hear whether it is.
	askWait = 100 * time.Millisecond
	// feedPause is how long a view does without the feed of a file whose packs have stopped. A pack
	// waits for all of its blocks, so each cold one would hold up the hydrated ones beside it.
	feedPause = 20 * time.Second
)

// feeding is a view's use of popular files' feeds. It is guarded by the lock of readingAhead.
type feeding struct {
	fedFile  tree.Ino // the latest, until read-ahead does without its feed
	lastPack time.Time

	lateFile tree.Ino // whose packs last stopped
	lateAt   time.Time
}

// askFirstLocked reports whether it has put off the opening of a file until the home node has said if the file is
// popular. One store has all of an opening, and would take seconds to send it to a whole crowd.
func (r *readingAhead) askFirstLocked(ids []block.ID) bool {
	v, holes := r.view, r.holes
	affordable := v.budget.Spare(prefetch.Opening.Account()) >= int64(len(ids))*block.Size
	if r.calls >= maxAhead || !affordable || !endsFirstSegment(ids[len(ids)-1]) || !r.mayFeed(ids[0], ids[len(ids)-1]) {
		return false
	}
	answered := v.host.feeds.Ask(ids[0])
	r.goLocked(ids[0].Stub.Ino, func() bool {
		select {
		case <-answered:
		case <-time.After(v.hintWait(askWait)):
		}
		r.Lock()
		defer r.Unlock()
		r.holes = holes
		r.startLocked(prefetch.Opening, ids)
		return false
	})
	return true
}

// endsFirstSegment is true of a whole opening. For a shorter one, a pack would bring more than is wanted.
func endsFirstSegment(id block.ID) bool { return id.Index == list.FileSegmentBlocks-1 }

// feedLocked is a prefetch.Fetcher for popular files, and reports whether this is one. It leaves a segment until its
// end is wanted. It spends no budget: the feed brings the file across the link once, for a whole crowd.
func (r *readingAhead) feedLocked(urgency prefetch.Urgency, ids []block.ID) (taken int, fed bool) {
	first, last := ids[0], ids[len(ids)-1]
	wasFed := r.fedFile == first.Stub.Ino
	opens := urgency == prefetch.Opening && endsFirstSegment(last)
	if streams := opens || urgency == prefetch.Near || urgency == prefetch.Far && wasFed; !streams {
		return 0, false
	}
	var popular, relayed bool
	if r.mayFeed(first, last) {
		popular, relayed = r.view.host.feeds.Popular(first)
	}
	switch {
	case !popular && wasFed:
		r.fedFile = 0
		return 0, false
	case urgency == prefetch.Far && relayed: // The few at the top of the tree keep the link full.
		return len(ids), true
	case urgency == prefetch.Far || !popular:
		return 0, false
	}
	r.fedFile = first.Stub.Ino
	next := first
	for next.Index <= last.Index && list.FileSegment(next).To <= last.Index+1 {
		next = r.takePackLocked(next)
	}
	return int(next.Index - first.Index), true
}

// mayFeed reports whether the blocks from first to last could come from their file's feed. A pack
// would bring the holes in its segment across the link.
func (r *readingAhead) mayFeed(first, last block.ID) bool {
	file := first.Stub
	if file.Size < feedFile || first.Index > last.Index || file.Ino == r.lateFile && time.Since(r.lateAt) < feedPause {
		return false
	}
	span := tree.Range{Start: list.FileSegment(first).From * block.Size, End: min(list.FileSegment(last).To*block.Size, file.Size)}
	for data := range r.holes.Data(span) {
		return data == span
	}
	return false
}

// takePackLocked starts to bring the segment that has a block, unless all from there on are here or on their way.
// It returns the block after the segment.
func (r *readingAhead) takePackLocked(id block.ID) (next block.ID) {
	segment := list.FileSegment(id)
	if flying := r.view.host.claim(segment.FileBlocks()[id.Index-segment.From:]); len(flying) > 0 {
		r.goLocked(id.Stub.Ino, func() bool {
			r.bringPack(segment, flying)
			return false
		})
	}
	return block.ID{Stub: id.Stub, Index: segment.To}
}

// bringPack ends the flights of a segment's blocks once it has come, or no pack has for a while.
func (r *readingAhead) bringPack(segment list.Segment, flying []block.ID) {
	v := r.view
	end := sync.OnceFunc(func() { v.host.flights.endAll(flying) })
	defer end()
	patience, landed := v.hintWait(v.host.site.Stretch(flightWait)), false
	var late *time.Timer
	r.Lock()
	late = time.AfterFunc(patience, func() {
		r.Lock()
		defer r.Unlock()
		if left := patience - time.Since(r.lastPack); !landed && left > 0 {
			late.Reset(left)
		} else if !landed {
			r.lateFile, r.lateAt = segment.File.Ino, time.Now()
			end()
		}
	})
	r.Unlock()
	_, err := v.bringPack(want{tally: &v.stats.fileFeed}, segment)
	r.Lock()
	defer r.Unlock()
	late.Stop()
	landed = true
	if err == nil {
		r.lastPack = time.Now()
	}
}
