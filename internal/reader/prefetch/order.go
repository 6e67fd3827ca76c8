package prefetch

import (
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

const (
	// An order's windows start at orderOpening, and widen with the job's pace.
	orderOpening = 32 << 20
	maxOrderNear = 128 << 20
	maxOrderFar  = 2 * maxFlight
	// A call takes up to orderStep. No file counts as less than leastOrdered.
	orderStep    = 4 << 20
	leastOrdered = 8 << 10
	// An order knows filesAhead beyond its windows, up to maxOrdered in all, and remembers filesBehind that have been read.
	filesAhead, filesBehind, maxOrdered = 8192, 4096, 1 << 16
	// A round is so many files that the job opens, or a few that are large.
	roundFiles                  = 64
	roundLargeFiles, roundBytes = 8, 128 << 20
	// coldFor is how long after a cold call an order still has the stores hydrate.
	coldFor = 10 * time.Second
)

// Order decides what to fetch along a list that a job has given. It knows a stretch of the list:
//
//	behind   tail        front          near.next       far.next         end
//	  read    | being read | in memory ... | in the stores | only looked up |
//
// As in read-ahead, the near window brings blocks into memory and the far one has them hydrated.
// They cover the start of each file, and leave the rest of a long one to read-ahead.
//
// A file takes room in the windows until the job opens it, or passes it. Parallel readers keep to the
// list only roughly, and the kernel may answer some of them by itself. So a file is passed only when
// a whole round has opened nothing at or before it. Chance reads of a list that the job has left thus move little.
type Order struct {
	files     []*orderedFile // from the position first on
	first     int64
	pending   map[tree.Ino]*orderedFile // those that are unopened and not passed
	opened    map[tree.Ino]*orderedFile
	total     int64 // the far cost of all that were added
	tail      int64
	front     int64 // that of the files up to the furthest that was opened
	near, far stage
	round     round
	pace      pace
	coldAt    time.Time
}

type orderedFile struct {
	tree.Stub
	holes         tree.Holes
	position      int64
	before        int64 // Order.total when it was added
	inNear, inFar bool  // it takes room there
}

// cost is the room that a file takes in a window which covers up to so much of it.
func (f *orderedFile) cost(head int64) int64 { return max(min(f.Size, head), leastOrdered) }

// blocks appends those that begin in a range.
func (f *orderedFile) blocks(to []block.ID, start, end int64) []block.ID {
	for id := range block.Data(f.Stub, f.holes) {
		if id.Offset() >= end {
			break
		} else if id.Offset() >= start {
			to = append(to, id)
		}
	}
	return to
}

// stage is one of the windows.
type stage struct {
	next  int64 // the position of the first file that it has yet to come to
	bytes int64
}

type round struct{ lowest, files, bytes int64 }

// NewOrder returns one that knows no file yet.
func NewOrder() *Order {
	return &Order{pending: map[tree.Ino]*orderedFile{}, opened: map[tree.Ino]*orderedFile{}}
}

func (o *Order) end() int64 { return o.first + int64(len(o.files)) }

// Wants reports whether the order has room for so many more of the list's files.
func (o *Order) Wants(files int) bool {
	return o.end()+int64(files)-max(o.near.next, o.far.next) <= filesAhead && len(o.files)+files <= maxOrdered
}

// Add takes the list's next file. One that is empty, or came a short while ago and so will be in some cache, only takes a position.
func (o *Order) Add(file tree.Stub, holes tree.Holes) {
	f := &orderedFile{Stub: file, holes: holes, position: o.end(), before: o.total}
	o.files = append(o.files, f)
	if file.Size > 0 && o.pending[file.Ino] == nil && o.opened[file.Ino] == nil {
		o.pending[file.Ino] = f
		o.total += f.cost(usualFar)
	}
}

// Pending reports whether the job has yet to come to some file that the order knows.
func (o *Order) Pending() bool { return len(o.pending) > 0 }

// Distance returns how far a pending file lies past the job's place.
func (o *Order) Distance(file tree.Ino) (files int64, pending bool) {
	if f := o.pending[file]; f != nil {
		return f.position - o.tail, true
	}
	return 0, false
}

// Opened reports whether the job has lately opened a file as part of this order.
func (o *Order) Opened(file tree.Ino) bool { return o.opened[file] != nil }

// Read notes a read of a file that is pending or opened.
func (o *Order) Read(file tree.Ino, bytes int64, now time.Time) {
	o.pace.add(now, max(bytes, leastOrdered))
	f := o.pending[file]
	if f == nil {
		return
	}
	o.settle(f)
	o.opened[file], o.front = f, max(o.front, f.before+f.cost(usualFar))
	r := &o.round
	if r.files == 0 || f.position < r.lowest {
		r.lowest = f.position
	}
	r.files, r.bytes = r.files+1, r.bytes+f.cost(usualFar)
	if r.files >= roundFiles || r.files >= roundLargeFiles && r.bytes >= roundBytes {
		o.passTo(r.lowest)
		*r = round{}
	}
}

// settle gives back a file's room.
func (o *Order) settle(f *orderedFile) {
	delete(o.pending, f.Ino)
	if f.inNear {
		o.near.bytes -= f.cost(maxNear)
	}
	if f.inFar {
		o.far.bytes -= f.cost(usualFar)
	}
}

func (o *Order) passTo(position int64) {
	for ; o.tail < position; o.tail++ {
		if f := o.files[o.tail-o.first]; o.pending[f.Ino] == f {
			o.settle(f)
		}
	}
	o.near.next, o.far.next = max(o.near.next, o.tail), max(o.far.next, o.tail)
	for ; o.first < o.tail-filesBehind; o.first++ {
		if f := o.files[0]; o.opened[f.Ino] == f {
			delete(o.opened, f.Ino)
		}
		o.files = o.files[1:]
	}
}

// Restart forgets the files that it knows, since the job has gone elsewhere in the list.
func (o *Order) Restart() {
	pace, coldAt := o.pace, o.coldAt
	*o = *NewOrder()
	o.pace, o.coldAt = pace, coldAt
}

// FoundCold notes that a call has had to cross the link.
func (o *Order) FoundCold(now time.Time) { o.coldAt = now }

// Cold reports whether one has of late.
func (o *Order) Cold(now time.Time) bool { return now.Sub(o.coldAt) <= coldFor }

// Next returns the blocks of a call that is due, if there are any, and whether they are Near or Far.
// room is the memory that the order may fill.
func (o *Order) Next(now time.Time, room int64, roundTrip time.Duration) (Urgency, []block.ID) {
	paced := max(o.pace.window(), orderOpening)
	near := min(paced, room, maxOrderNear)
	if o.near.bytes <= near-min(orderStep, near/4) {
		hasRoom := func(*orderedFile) bool { return o.near.bytes < near }
		if ids := o.step(&o.near, hasRoom, o.takeNear); len(ids) > 0 {
			return Near, ids
		}
	}
	if !o.Cold(now) {
		return Far, nil
	}
	// The readers may be spread over more than the near window, so the far one counts from the first of them.
	flight, far := max(o.pace.flight(now, roundTrip), min(paced, maxOrderNear)/2), min(paced, maxOrderFar)
	roomFor := func(f *orderedFile) int64 { return min(flight-(f.before-o.front), far-o.far.bytes) }
	if o.far.next == o.end() || roomFor(o.files[o.far.next-o.first]) < orderStep {
		return Far, nil
	}
	return Far, o.step(&o.far, func(f *orderedFile) bool { return roomFor(f) > 0 }, o.takeFar)
}

// step moves a window over pending files, until they are enough for a call.
func (o *Order) step(s *stage, hasRoom func(*orderedFile) bool, take func([]block.ID, *orderedFile) []block.ID) (ids []block.ID) {
	for bytes := int64(0); s.next < o.end() && bytes < orderStep; s.next++ {
		f := o.files[s.next-o.first]
		if o.pending[f.Ino] != f {
			continue
		} else if !hasRoom(f) {
			break
		}
		had := len(ids)
		if ids = take(ids, f); len(ids) > had {
			bytes += f.cost(usualFar)
		}
	}
	return ids
}

func (o *Order) takeNear(ids []block.ID, f *orderedFile) []block.ID {
	f.inNear, o.near.bytes = true, o.near.bytes+f.cost(maxNear)
	return f.blocks(ids, 0, maxNear)
}

func (o *Order) takeFar(ids []block.ID, f *orderedFile) []block.ID {
	f.inFar, o.far.bytes = true, o.far.bytes+f.cost(usualFar)
	if f.inNear {
		return f.blocks(ids, maxNear, usualFar)
	}
	return f.blocks(ids, 0, usualFar)
}
