package prefetch

import (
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

// Fetcher starts to fetch some blocks of one file, and returns how many of the first it took on.
type Fetcher func(Urgency, []block.ID) int

// Files decides on read-ahead, for the files of several blocks that are being read.
type Files struct {
	states    *lru.Cache[tree.Ino, *fileState]
	nearLimit int64
}

// NewFiles returns the policy for a cache of that size. A run's near window is a small part
// of it, but holds an opening if it can: the rest of one would queue behind the job's streams.
func NewFiles(cacheBytes int64) *Files {
	return &Files{lru.New[tree.Ino, *fileState](maxTracked), max(min(maxNear, cacheBytes/8), min(opening, cacheBytes/4*3))}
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
func (f *Files) Read(file tree.Stub, start, end int64, fetch Fetcher) (stream bool) {
	if file.Size <= block.Size || end > maxOffset {
		return false
	}
	state := f.state(file.Ino)
	r := state.extend(start, end)
	to, next := r.reach(r.end-r.start == end-start, f.nearLimit), block.Count(r.end)*block.Size
	r.near = advance(file, max(r.near, next), to.urgent, 1, Opening, fetch)
	r.near = advance(file, max(r.near, next), to.near, r.step(to.near, nearStep), Near, fetch)
	if state.cold {
		r.far = advance(file, max(r.far, r.near, next), to.far, r.step(to.far, (to.far-r.end)/8), Far, fetch)
	}
	return start >= r.start+opening
}

// Waited notes a read that waited for the source. All of a file is fetched once its readers have
// waited as long as that would take, as far as the spare budget goes. That starts only if the
// budget covers half of the file, since a lesser part saves few waits and leaves nothing for others.
func (f *Files) Waited(file tree.Stub, now time.Time, waited time.Duration, spare int64, fetch Fetcher) {
	if file.Size <= block.Size {
		return
	}
	state := f.state(file.Ino)
	state.noteWait(now, waited)
	if state.waits >= wholeFileWaits && state.earned >= file.Size && (2*spare >= file.Size || state.fetched > 0) {
		state.fetched = advance(file, state.fetched, state.fetched+min(spare, wholeFileStep), 1, Rest, fetch)
	}
}

// advance fetches the blocks from a block boundary up to `to`, if that is a step worth a
// call. It returns where the next step starts.
func advance(file tree.Stub, from, to, step int64, urgency Urgency, fetch Fetcher) int64 {
	to = block.Count(min(to, file.Size)) * block.Size
	if to-from < step && (to < file.Size || to <= from) {
		return from
	}
	return from + int64(fetch(urgency, block.Span(nil, file, from, to)))*block.Size
}
