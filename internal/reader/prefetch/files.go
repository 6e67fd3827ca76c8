package prefetch

import (
	"math"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
	"farsnap/internal/model/selection"
	"farsnap/internal/model/tree"
)

// Urgency says who waits for blocks, and where they go.
type Urgency int

const (
	// Opening is the start of a sequential run, which goes into memory.
	Opening Urgency = iota
	// Near is the next part of a stream, which goes into memory.
	Near
	// Far is the part after that, which the stores hydrate.
	Far
	// Whole is all of a file that look-ahead finds read out of order, which the stores hydrate.
	Whole
	// Rest is the same without look-ahead, and on far more evidence.
	Rest
)

const (
	// maxLeftOpenings is how many files in a row may be left after their headers, before
	// a read at 0 is taken for a part like any other.
	maxLeftOpenings = 3
	// likelyCredit is what the start of a part with a likely end may always cost.
	likelyCredit = 1 << 20
	// unlimited is the credit of a prefetch that is likely to be read, and free that of one which isn't even charged.
	unlimited, free = math.MaxInt64 - 1, math.MaxInt64
)

// Fetcher starts to fetch some blocks of one file, and returns how many of the first it took
// on. More than it was given means that it went on past the last. It may change the slice.
type Fetcher func(Urgency, []block.ID) int

// File is one that is being read.
type File struct {
	tree.Stub
	Holes tree.Holes // whose blocks are never asked for
	// LookAhead is the view's setting.
	LookAhead  bool
	Executable bool
	Loading    bool // as in Miss
	Fed        bool // it comes by a feed
	Ordered    bool // the job has given it in an order
}

// eager reports whether look-ahead would fetch all of the file anyway. It then needs no credit.
func (f File) eager() bool { return f.LookAhead && f.Size <= selection.WholeBelow }

// Files decides on read-ahead, for the files of several blocks that are being read.
//
//	A file's first 4 MiB              when a read starts at 0
//	The windows of the last stream    when that has just read a long cold file to its end, on credit
//	A part, to its likely end         when earlier parts came as far, on credit
//	Windows that widen with the run   otherwise, on credit
//	The rest of a file                when its readers keep waiting, on credit unless they read at random
//	The same, with look-ahead         when they have waited as long as that takes
type Files struct {
	states              *lru.Cache[tree.Ino, *fileState]
	nearLimit, fedLimit int64

	now          time.Time
	roundTrip    time.Duration
	relay        relay
	reads        int64
	fresh        int64 // the length of the blocks that the latest was the first to touch
	parts        parts
	heads        heads
	ledger       ledger
	leftOpenings int
	lastWhole    *fileState // the latest that look-ahead has taken whole
	// Of the files that readers have waited for more than once: their length, and how much was read.
	waitedSize, waitedRead int64
}

// NewFiles returns the policy for a cache of that size. A run's near stretch is a small part
// of it, but holds an opening if it can: the rest of one would queue behind the job's streams.
func NewFiles(cacheBytes int64) *Files {
	return &Files{
		states: lru.New[tree.Ino, *fileState](maxTracked), ledger: newLedger(),
		nearLimit: max(min(maxNear, cacheBytes/8), min(opening, cacheBytes/4*3)), fedLimit: min(maxFed, cacheBytes/8),
	}
}

func (f *Files) state(ino tree.Ino) *fileState {
	state, found := f.states.Get(ino)
	if !found {
		state = &fileState{}
		f.states.Add(ino, state)
	}
	return state
}

// Cold reports whether some of a file has had to cross the link.
func (f *Files) Cold(ino tree.Ino) bool {
	state, found := f.states.Peek(ino)
	return found && state.cold
}

// Code notes that a file is a program or a shared library, whatever its mode.
func (f *Files) Code(ino tree.Ino) { f.state(ino).code = true }

// FoundCold notes that read-ahead had to cross the link.
func (f *Files) FoundCold(ino tree.Ino) { f.state(ino).cold = true }

// Read notes a read and moves its run's windows. It reports whether the run has become a stream.
func (f *Files) Read(file File, start, end int64, fetch Fetcher) (stream bool) {
	if file.Size <= block.Size || end > maxOffset {
		return false
	}
	state := f.state(file.Ino)
	r := f.note(file, state, start, end)
	f.relay.pass(file, state, r, end, f.now)
	cold := state.cold || r.relayed
	if r.reads == 1 { // This read will probably wait too.
		f.fetchAround(file, state, start, fetch)
		f.fetchWhole(file, state, fetch)
	}
	nearLimit := f.nearLimit
	if file.Fed {
		nearLimit = max(nearLimit, f.fedLimit)
	}
	to, likely, known := r.widening(nearLimit, max(usualFar, r.pace.flight(f.now, f.roundTrip))), int64(0), false
	if !r.head {
		likely, known = f.parts.likelyEnd(r)
	}
	if limit := r.end + r.pace.window(); cold {
		to.near, to.far = min(to.near, limit), min(to.far, limit)
	}
	step, farStep := int64(nearStep), (to.far-r.end)/8
	if known {
		// A run's likely end is worth a call, however little is left.
		if to = r.upTo(likely, nearLimit); to.near == likely {
			step = 1
		}
		if to.far == likely {
			farStep = 1
		}
	} else if last, samples := f.heads.likelyEnd(r); r.head && samples && !file.eager() {
		to.near, to.far, step, farStep = min(to.near, last), min(to.far, last), min(step, last-r.near), min(farStep, last-r.far)
	} else if to.near-r.end == maxNear {
		step, to.near = longStep, to.near&^(nearStep-1)
	}
	advance := func(from, to, step int64, urgency Urgency) int64 {
		credit := f.ledger.credit
		switch {
		case file.eager():
			credit = free
		case urgency == Opening && r.head:
			credit = unlimited
		case known && r.reads == 1:
			credit = max(credit, likelyCredit)
		}
		return f.advance(stretch{file, r.backward, max(from, blockEnd(r.end)), to}, step, credit, urgency, fetch)
	}
	r.near = advance(r.near, to.urgent, 1, Opening)
	r.near = advance(r.near, to.near, step, Near)
	if cold {
		r.far = advance(max(r.far, r.near), to.far, farStep, Far)
	}
	if r.backward {
		start = -end
	}
	return start >= r.start+opening
}

// ReadListed notes a read that needs no read-ahead, so that its run goes on at full width
// where the list ends.
func (f *Files) ReadListed(file File, start, end int64) {
	if end <= maxOffset {
		f.note(file, f.state(file.Ino), start, end)
	}
}

// note returns the read's run, and learns from it.
func (f *Files) note(file File, state *fileState, start, end int64) *run {
	f.reads++
	r := state.extend(start, end, f.reads, f.leftOpenings < maxLeftOpenings)
	r.pace.add(f.now, end-start)
	state.noteCopy()
	fresh := f.ledger.read(file.Stub, start, end)
	state.read, f.fresh = state.read+fresh, fresh
	if state.waits.count >= restWaits && !file.eager() {
		f.waitedRead += fresh
	}
	// The kernel reads up to twice past the end of a part, so two reads of each earn nothing.
	if r.head || r.reads > 2 {
		f.ledger.credit += end - start
	}
	// A library isn't read in order, but its opening isn't wasted either.
	if r.start == 0 && end >= min(file.Size, opening) || file.eager() && len(state.runs) > 1 {
		f.leftOpenings = 0
	}
	if !r.head && r.reads == 1 {
		f.parts.add(r)
	} else if r.reads == 1 {
		f.heads.add(r, file.Size)
	}
	state.indexed = state.indexed || !r.head && end == file.Size && r.length() < opening
	return r
}

// Waited notes a read that had to ask a store, and fetches the rest of its file if that is now due.
func (f *Files) Waited(file File, now time.Time, m Miss, fetch Fetcher) {
	if file.Size <= block.Size {
		return
	}
	state := f.state(file.Ino)
	if m.First && state.read < min(file.Size, opening) {
		f.leftOpenings++ // until some opening is read to its end
	}
	if !m.Cold {
		return
	}
	state.cold = true
	state.waits.add(now, m.Waited)
	if state.waits.count == restWaits && !file.eager() {
		f.waitedSize, f.waitedRead = f.waitedSize+file.Size, f.waitedRead+state.read
	}
	if !f.fetchWhole(file, state, fetch) && state.waits.count >= restWaits {
		f.fetchRest(file, state, fetch)
	}
}

// ReadThrough reports whether the latest read has brought the job through nearly all of a long cold file of data. That may be
// in any order, since archives and tables are read from their index. It returns the miss that this is for the file's region.
func (f *Files) ReadThrough(file File) (m Miss, is bool) {
	if file.Size <= opening || !file.eager() {
		return m, false
	}
	state := f.state(file.Ino)
	through := file.Size - file.Size/8
	if state.read < through || state.read-f.fresh >= through || state.waits.count == 0 || state.code {
		return m, false
	}
	return Miss{Cold: true, Long: true, Crowd: 1, Waited: time.Duration(float64(state.waits.earned) / linkRate * float64(time.Second))}, true
}
