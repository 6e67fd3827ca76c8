package prefetch

import (
	"slices"
	"sort"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/rpc/pb"
)

const (
	// The window of packs starts at one segment, and grows with the hits, up to usualWindow bytes before compression.
	// What a view without cores fetches beyond that takes the network from those that have them.
	windowPerHit = 64 << 10
	usualWindow  = 80 << 20
	// A crowd's pack takes up to a second to be made and to come down its tree. So a job that still waits for
	// one widens its window by what it would have read meanwhile. journal/the-first-through.md has the figures.
	readingRate = 400 << 20 // bytes a second
	maxWindow   = 256 << 20
	maxPacksOut = 64
	// The view asks for more of the list when it knows fewer than knownAhead blocks, and
	// remembers keptBehind, for parallel readers.
	knownAhead = 12288
	keptBehind = 4 * list.Reach
	// It asks so many times without a hit.
	maxIdleQuestions = 8
	// A list is stale once it has failed to bring staleMisses blocks, and one in staleShare.
	staleMisses, staleShare = 256, 3
)

type segment struct {
	from, to int64
	marks    []uint32
	bytes    int64
	before   int64   // the bytes of the segments before it
	landed   bool    // or given up
	opened   int64   // the bytes that the job has come to
	payer    *Budget // that was charged with the rest, if one was
}

// settle takes bytes off what a segment holds of unopened files.
func (s *segment) settle(bytes int64) {
	bytes = min(bytes, s.bytes-s.opened)
	s.opened += bytes
	if s.payer != nil {
		s.payer.Refund(List, bytes)
	}
}

// window is the part of a list that a follower knows.
type window struct {
	limit int64 // of the bytes ahead
	epoch int   // tells the answers about an earlier place

	cursor, end    int64 // positions: the next to be read, and the first unknown
	positions      map[list.Mark]int64
	segments       []*segment
	asked          int // segments, from the first
	out            int // packs on their way
	hits, hitBytes int64
	missed         int64  // hits that the packs lacked
	newest         uint64 // snapshot, among the contents of the packs
	live, cold     bool
	reading        uint64 // the large file that the front is reading, if any
	complete       bool   // the catalog node knew no more
	asking, proved bool
	questions      int  // since the last hit
	wanted         bool // the cache has lacked a block, so it doesn't have them all from an earlier job
}

func (w *window) reset(cursor int64) {
	*w = window{limit: w.limit, wanted: w.wanted, epoch: w.epoch + 1, cursor: cursor, end: cursor}
}

func (w *window) covers(position int64) bool {
	return len(w.segments) > 0 && w.segments[0].from <= position && position <= w.end
}

func (w *window) position(mark list.Mark) (int64, bool) {
	at, known := w.positions[mark]
	return at, known && at < w.cursor+list.Reach
}

func (w *window) has(mark list.Mark) bool {
	_, near := w.position(mark)
	return near
}

func (w *window) segmentAt(position int64) int {
	return sort.Search(len(w.segments), func(i int) bool { return w.segments[i].to > position })
}

func (w *window) segmentOf(mark list.Mark) *segment {
	if at, near := w.position(mark); near {
		return w.segments[w.segmentAt(at)]
	}
	return nil
}

// advance moves the cursor past a block, if that is near.
func (w *window) advance(id block.ID) bool {
	at, near := w.position(list.MarkOf(id))
	if !near {
		return false
	}
	w.questions = 0
	w.segments[w.segmentAt(at)].settle(int64(id.Len()))
	w.cursor, w.hits, w.hitBytes = max(w.cursor, at+1), w.hits+1, w.hitBytes+int64(id.Len())
	for ; w.asked > 0 && w.segments[0].to < w.cursor-keptBehind; w.asked-- {
		passed := w.segments[0]
		for _, mark := range passed.marks {
			if w.positions[list.Mark(mark)] < passed.to {
				delete(w.positions, list.Mark(mark))
			}
		}
		w.segments = slices.Delete(w.segments, 0, 1)
	}
	return true
}

// skipped counts the blocks just behind the cursor that the view has left out.
func (w *window) skipped(seen map[list.Mark]struct{}) (blocks uint32) {
	for at := w.cursor - list.Reach; at < min(w.cursor, w.end); at++ {
		if s := w.segmentAt(at); s < len(w.segments) && at >= w.segments[s].from {
			if _, read := seen[list.Mark(w.segments[s].marks[at-w.segments[s].from])]; !read {
				blocks++
			}
		}
	}
	return blocks
}

// Question is a call to Follow, and the place to which its answer belongs.
type Question struct {
	*pb.FollowRequest
	// Home says that it must go to the home node.
	Home  bool
	epoch int
}

// HasQuestion reports whether the view should learn more of its list.
func (f *Follower) HasQuestion() bool {
	w := &f.window
	idle := w.questions >= maxIdleQuestions && f.waiting == 0 // The job has gone on to other things.
	return f.list != 0 && !f.reports.front && !w.asking && !idle &&
		((w.live || !w.complete) && w.end-w.cursor < knownAhead || w.hits >= list.ProvenHits && !w.proved)
}

// Question returns the call that HasQuestion announced. Answered must follow.
func (f *Follower) Question() Question {
	w := &f.window
	from := w.end
	if len(w.segments) == 0 {
		from = max(w.cursor-1, 0) // The job is waiting for the block that placed it here.
	}
	// The home node must hear once that the list is worth keeping.
	proved := w.hits >= list.ProvenHits
	q := Question{&pb.FollowRequest{List: f.list, From: from, Home: f.home, Proved: proved, Reading: w.reading}, proved && !w.proved, w.epoch}
	w.asking, w.proved, w.questions = true, proved, w.questions+1
	return q
}

// Answered takes a question's answer, which is nil after an error.
func (f *Follower) Answered(q Question, reply *pb.FollowReply) {
	w := &f.window
	if q.epoch != w.epoch {
		return
	}
	w.asking, w.live, w.cold, w.complete = false, reply.GetLive(), reply.GetCold(), !reply.GetMore()
	w.reading, f.crowd = reply.GetReading(), max(f.crowd, int64(reply.GetCrowd()))
	from, marks := reply.GetFrom(), reply.GetMarks()
	for i, length := range reply.GetLengths() {
		if length <= 0 || int(length) > len(marks) || i >= len(reply.Bytes) {
			break
		}
		w.add(&segment{from: from, to: from + int64(length), marks: marks[:length], bytes: int64(reply.Bytes[i])})
		from, marks = from+int64(length), marks[length:]
	}
	// What the job has read meanwhile, or is waiting for, may turn out to be on the list.
	for i := 0; i < len(f.path); i++ {
		if f.hit(f.path[i]) {
			f.path, i = slices.Delete(f.path, 0, i+1), -1
		}
	}
	if f.held = slices.DeleteFunc(f.held, f.hit); len(f.held) == 0 {
		f.heldSince = time.Time{}
	}
}

func (w *window) add(s *segment) {
	if len(w.segments) > 0 {
		last := w.segments[len(w.segments)-1]
		if s.to <= last.to {
			return
		}
		s.before = last.before + last.bytes
	} else {
		w.positions = map[list.Mark]int64{}
	}
	for i, mark := range s.marks {
		w.positions[list.Mark(mark)] = s.from + int64(i)
	}
	w.segments, w.end = append(w.segments, s), max(w.end, s.to)
}

// admits reports whether a segment is within the window.
func (w *window) admits(s *segment) bool {
	if s.from <= w.cursor {
		return true
	}
	current := w.segments[w.segmentAt(w.cursor)]
	return s.before+s.bytes-current.before <= min(w.limit, w.earned())
}

// earned returns how far ahead the hits would let the view fetch.
func (w *window) earned() int64 { return list.SegmentBytes + 2*w.hitBytes + windowPerHit*w.hits }

// widen takes a wait for a pack. One that the limit hasn't caused changes nothing.
func (w *window) widen(waited time.Duration, room int64) {
	if w.earned() > w.limit {
		w.limit = min(w.limit+int64(waited.Seconds()*readingRate), maxWindow, room)
	}
}

// PackOrder is a pack to fetch.
type PackOrder struct {
	list.Segment
	segment *segment
	epoch   int
}

// NextPack returns a pack that the window now has room for. Landed must follow. The
// budget, unless nil, pays for the pack's files until the job opens them.
func (f *Follower) NextPack(budget *Budget) (order PackOrder, ok bool) {
	w := &f.window
	tooDear := func(s *segment) bool { return budget != nil && budget.Spare(List) < s.bytes-s.opened }
	for ; w.asked < len(w.segments); w.asked++ {
		s := w.segments[w.asked]
		if passed := s.to < w.cursor-list.Strays; !passed && (s.from >= w.cursor || !tooDear(s)) {
			break
		}
		s.landed = true // Its reads ask the stores.
	}
	if !w.wanted || w.asked == len(w.segments) || w.out == maxPacksOut {
		return order, false
	}
	s := w.segments[w.asked]
	if !w.admits(s) || tooDear(s) {
		return order, false
	} else if budget != nil {
		budget.Take(List, s.bytes-s.opened)
	}
	w.asked, w.out, s.payer = w.asked+1, w.out+1, budget
	return PackOrder{list.Segment{Feed: list.Feed{List: f.list}, From: s.from, To: s.to}, s, w.epoch}, true
}

// Landed notes what came of a pack, which is nothing after an error.
func (f *Follower) Landed(order PackOrder, frames []block.Frame, err error) {
	w := &f.window
	if err != nil {
		order.segment.settle(order.segment.bytes)
	}
	if order.epoch != w.epoch {
		return
	}
	w.out, order.segment.landed = w.out-1, true
	for _, frame := range frames {
		w.newest = max(w.newest, frame.ID().Stub.Version.Number)
	}
	if blocks := len(order.segment.marks); err == nil && !w.live && blocks >= list.Strays && 2*len(frames) < blocks {
		f.leaveStale() // Its files have been evicted, so fronts must bring them again.
	}
}
