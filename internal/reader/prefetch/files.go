package prefetch

import (
	"math"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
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
	// Rest is all of a file that is read out of order, which the stores hydrate.
	Rest
)

const (
	// maxLeftOpenings is how many files in a row may be left after their headers, before
	// a read at 0 is taken for a part like any other.
	maxLeftOpenings = 3
	// likelyCredit is what the start of a part with a likely end may always cost.
	likelyCredit = 1 << 20
	// unlimited is the credit of a prefetch that is likely to be read.
	unlimited = math.MaxInt64
)

// Fetcher starts to fetch some blocks of one file, and returns how many of the first it took
// on. More than it was given means that it went on past the last. It may change the slice.
type Fetcher func(Urgency, []block.ID) int

// File is one that is being read.
type File struct {
	tree.Stub
	Holes tree.Holes // whose blocks are never asked for
	// Eager says that much of it is likely to be wanted, in any order. It needs no credit.
	Eager bool
}

// Files decides on read-ahead, for the files of several blocks that are being read.
//
//	A file's first 4 MiB              when a read starts at 0
//	A part, to its likely end         when earlier parts came as far, on credit
//	Windows that widen with the run   otherwise, on credit
//	The rest of a file                when its readers keep waiting, on credit unless they read at random
type Files struct {
	states    *lru.Cache[tree.Ino, *fileState]
	nearLimit int64

	now          time.Time
	reads        int64
	parts        parts
	ledger       ledger
	leftOpenings int
	// Of the files that readers have waited for more than once: their length, and how much was read.
	waitedSize, waitedRead int64
}

// NewFiles returns the policy for a cache of that size. A run's near stretch is a small part
// of it, but holds an opening if it can: the rest of one would queue behind the job's streams.
func NewFiles(cacheBytes int64) *Files {
	return &Files{
		states: lru.New[tree.Ino, *fileState](maxTracked), ledger: newLedger(),
		nearLimit: max(min(maxNear, cacheBytes/8), min(opening, cacheBytes/4*3)),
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

// FoundCold notes that read-ahead had to cross the link.
func (f *Files) FoundCold(ino tree.Ino) { f.state(ino).cold = true }

// Read notes a read and moves its run's windows. It reports whether the run has become a stream.
func (f *Files) Read(file File, start, end int64, fetch Fetcher) (stream bool) {
	if file.Size <= block.Size || end > maxOffset {
		return false
	}
	state := f.state(file.Ino)
	r := f.note(file, state, start, end)
	to, likely, known := r.widening(f.nearLimit), int64(0), false
	if !r.head {
		likely, known = f.parts.likelyEnd(r)
	}
	if limit := r.end + r.pace.window(); state.cold {
		to.near, to.far = min(to.near, limit), min(to.far, limit)
	}
	step, farStep := int64(nearStep), (to.far-r.end)/8
	if known {
		// A run's likely end is worth a call, however little is left.
		if to = r.upTo(likely, f.nearLimit); to.near == likely {
			step = 1
		}
		if to.far == likely {
			farStep = 1
		}
	} else if to.near-r.end == maxNear {
		step, to.near = longStep, to.near&^(nearStep-1)
	}
	advance := func(from, to, step int64, urgency Urgency) int64 {
		credit := f.ledger.credit
		if file.Eager || urgency == Opening && r.head {
			credit = unlimited
		} else if known && r.reads == 1 {
			credit = max(credit, likelyCredit)
		}
		return f.advance(stretch{file, r.backward, max(from, blockEnd(r.end)), to}, step, credit, urgency, fetch)
	}
	r.near = advance(r.near, to.urgent, 1, Opening)
	r.near = advance(r.near, to.near, step, Near)
	if state.cold {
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
	r := state.extend(start, end, f.reads, f.leftOpenings < maxLeftOpenings || file.Eager || file.Size <= opening)
	r.pace.add(f.now, end-start)
	state.noteCopy()
	fresh := f.ledger.read(file.Stub, start, end)
	state.read += fresh
	if state.waits >= wholeFileWaits && !file.Eager {
		f.waitedRead += fresh
	}
	// The kernel reads up to twice past the end of a part, so two reads of each earn nothing.
	if r.head || r.reads > 2 {
		f.ledger.credit += end - start
	}
	switch {
	case r.start == 0 && end >= opening:
		f.leftOpenings = 0
	case !r.head && r.reads == 1:
		f.parts.add(r)
		if len(state.runs) == 2 && state.runs[0].head && start > opening && !file.Eager {
			f.leftOpenings++
		}
	}
	state.indexed = state.indexed || !r.head && end == file.Size && r.length() < opening
	return r
}

// Waited notes a read that waited for the source. All of a file is fetched once its readers have
// waited as long as that would take, as far as the spare budget and the credit go.
func (f *Files) Waited(file File, now time.Time, waited time.Duration, spare int64, fetch Fetcher) {
	if file.Size <= block.Size {
		return
	}
	state := f.state(file.Ino)
	state.noteWait(now, waited)
	if state.waits == wholeFileWaits && !file.Eager {
		f.waitedSize, f.waitedRead = f.waitedSize+file.Size, f.waitedRead+state.read
	}
	if state.waits < wholeFileWaits || state.earned < file.Size {
		return
	}
	// Lone reads earn no credit, however much of the file they come to.
	file.Eager = file.Eager || state.scattered(file.Size)
	credit := f.restCredit(file, state)
	// A lesser part would save few waits, and leave nothing for others.
	if state.fetched > 0 || 2*spare >= file.Size && credit >= (file.Size-state.read)/4 {
		to := state.fetched + min(spare, wholeFileStep)
		state.fetched = f.advance(stretch{file, false, state.fetched, to}, 1, credit, Rest, fetch)
	}
}

// restCredit returns what the rest of a file may cost. That is only what reads have earned,
// and nothing for a job that reads less than half of this file and of its others.
func (f *Files) restCredit(file File, state *fileState) int64 {
	othersSize, othersRead := f.waitedSize-file.Size, f.waitedRead-state.read
	switch {
	case file.Eager:
		return unlimited
	case 2*state.read < file.Size && 2*othersRead < othersSize:
		return 0
	}
	return max(f.ledger.credit-firstCredit, 0)
}
