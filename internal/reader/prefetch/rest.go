package prefetch

import (
	"farsnap/internal/model/block"
)

const (
	// restWaits come before the rest of a file does: one may be a look at the header.
	restWaits = 2
	restStep  = 256 << 20
	// A file is read at random once it has cost minScatter round trips, and one for each scatterGap.
	minScatter, scatterGap = 20, 5 << 20
	// One return may be from an index at the file's end.
	minReturns = 2
	// A longer executable is probably data, from a file system that marks everything so.
	maxProgram = 1 << 30
)

// toAndFro reports whether readers keep jumping back. A column's parts are read upwards, or all at once.
func (s *fileState) toAndFro() bool { return s.returns >= minReturns && 4*s.returns >= s.waits.trips }

// scattered reports whether readers have waited for a fifth of the file's blocks, or have long read it at random.
func (s *fileState) scattered(size int64) bool {
	atRandom := s.waits.trips >= max(minScatter, size/scatterGap) && s.toAndFro()
	return atRandom || s.waits.count >= max(minScatter, block.Count(size)/5)
}

// scanned reports whether a reader that goes upwards with gaps has at some time waited for a fifth of the blocks that it had passed.
func (s *fileState) scanned() bool {
	s.scans = !s.toAndFro() && (s.scans || s.waits.trips >= max(minScatter, block.Count(s.latest)/5))
	return s.scans
}

// isProgram reports whether a file may be run or mapped as code, and has been read from its header.
func (s *fileState) isProgram(file File) bool {
	return (file.Executable || s.code) && s.headed && file.Size <= maxProgram
}

// worthWhole reports whether look-ahead should take all of a cold file that is read out of order, as a mapped library is.
// It should once readers have waited as long as that takes. A program is sure to get there, so one jump is enough,
// as it is if the last such file was read all over. While the job is loading others, the header of one that isn't large is.
func (f *Files) worthWhole(file File, s *fileState) bool {
	jumped := len(s.runs) > 1
	if file.Loading && s.isProgram(file) {
		return jumped || file.eager()
	}
	habit := s.headed && file.Size <= maxProgram && f.lastWhole != nil && f.lastWhole.returns >= minScatter
	sure := s.isProgram(file) || habit || s == f.lastWhole
	return file.LookAhead && s.cold && jumped && (sure || s.waits.earned >= file.Size && (file.eager() || s.toAndFro()))
}

// fetchAround takes an opening's worth around a jump in a cold program, since all of it may take many round trips.
func (f *Files) fetchAround(file File, state *fileState, at int64, fetch Fetcher) {
	if at > 0 && file.Loading && state.isProgram(file) {
		f.advance(stretch{file, false, blockEnd(max(at-opening/2, 0)), at + opening/2}, 1, free, Opening, fetch)
	}
}

// fetchWhole reports whether it has asked for more of such a file.
func (f *Files) fetchWhole(file File, state *fileState, fetch Fetcher) bool {
	if !f.worthWhole(file, state) {
		return false
	}
	from := state.fetched
	f.lastWhole = state
	state.fetched = f.advance(stretch{file, false, from, from + maxOpening}, 1, free, Whole, fetch)
	return state.fetched > from
}

// fetchRest takes the next step through a file that readers keep waiting for. Lone reads earn no
// credit, so readers at random pay with the time that they have waited.
func (f *Files) fetchRest(file File, state *fileState, fetch Fetcher) {
	if state.scanned() { // It has no use for what it has passed.
		from := max(state.fetched, blockEnd(state.latest))
		state.fetched = f.advance(stretch{file, false, from, from + restStep}, 1, free, Rest, fetch)
		return
	}
	credit := int64(free)
	if !state.scattered(file.Size) {
		credit = f.restCredit(file, state)
	}
	// A lesser part would save few waits, and leave nothing for others.
	if state.fetched > 0 || credit >= (file.Size-state.read)/4 {
		state.fetched = f.advance(stretch{file, false, state.fetched, state.fetched + restStep}, 1, credit, Rest, fetch)
	}
}

// restCredit returns what the rest of a file may cost. That is only what reads have earned,
// and nothing for a job that reads less than half of this file and of its others.
func (f *Files) restCredit(file File, state *fileState) int64 {
	othersSize, othersRead := f.waitedSize-file.Size, f.waitedRead-state.read
	if file.eager() || 2*state.read < file.Size && 2*othersRead < othersSize {
		return 0
	}
	return max(f.ledger.credit-firstCredit, 0)
}
