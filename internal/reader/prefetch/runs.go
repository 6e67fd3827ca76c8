package prefetch

import (
	"math"
	"slices"
)

// Read-ahead has two windows. The near one brings blocks from the stores into
// memory. The far one only has the stores hydrate them, so that covering the
// link's round trip costs the worker no memory.
const (
	// opening is the start of a sequential run. It is asked for at once and as
	// urgent; the rest of the run is a stream, which wants rate more than latency.
	opening    = 4 << 20
	maxNear    = 16 << 20
	nearStep   = 1 << 20
	usualFar   = 256 << 20 // A stream on a long, fast link has more: see pace.flight.
	runSlack   = 1 << 20   // the kernel's own read-ahead comes out of order
	faultRead  = 128 << 10 // what a fault in a mapping reads
	maxRuns    = 16        // of one file
	maxParts   = 64        // of a view's history
	minParts   = 2         // before their length says anything of the next
	maxTracked = 4096      // files
)

// maxFed is maxNear for a feed. One slow store makes some of its packs late for a whole crowd.
const maxFed = 128 << 20

// A full near window moves by longStep, to a multiple of nearStep. A store has that much of a
// large file in a row, so a stream makes one call to each for a step.
const longStep = 4 << 20

// A part loses its whole window when it ends, so that is its length up to shortWindow, and
// then half of its length. One past longPart widens as a stream does.
const shortWindow, longPart = 4 << 20, 16 << 20

// maxOffset keeps the windows' ends from overflowing in a sparse file of 8 EiB.
// It is a multiple of the block size.
const maxOffset = 1 << 62

// run is a sequence of reads that follow one another. near and far are where the
// windows end.
type run struct {
	start, end, near, far int64
	// A backward run's offsets are negated, so that it too reads upwards. A memcpy
	// from a mapping goes backwards for some alignments.
	backward bool
	// A head begins its file, and is taken for a read of all of it. Any other run is a part.
	head        bool
	relayed     bool // It has the windows of a stream that has ended.
	reads       int
	copyEnd     int64 // where it ends, if noteCopy has taken it for a memcpy
	firstLength int64 // of its first read
	first, last int64 // the view's count of reads at those of this run
	pace        pace
}

func (r *run) length() int64 { return r.end - r.start }

func (r *run) continuedBy(start int64) bool {
	return start >= max(r.start, r.end-maxNear) && start <= r.end+min(r.length(), runSlack)
}

// reach is how far each kind of prefetch should go.
type reach struct{ urgent, near, far int64 }

// widening returns windows that grow with the run's length. nearLimit bounds those in memory, and farLimit the other.
func (r *run) widening(nearLimit, farLimit int64) reach {
	length, opened := r.length(), r.start+min(opening, nearLimit)
	switch {
	case r.relayed:
		return reach{opened, r.end + nearLimit, r.end + farLimit}
	case r.head:
		to := reach{opened, r.start, r.start}
		if length >= opening/2 {
			to.near = r.end + min(2*length, nearLimit)
		}
		if length >= opening {
			to.far = r.end + min(4*length, farLimit)
		}
		return to
	case r.reads == 1 || r.backward && r.reads == 2:
		// One read in the middle of a file is no pattern, and two may only have been swapped.
		return reach{r.start, r.start, r.start}
	}
	window := min(max(min(length, shortWindow), length/2, 4*(length-longPart)), farLimit)
	return reach{min(opened, r.end+window), r.end + min(window, nearLimit), r.end + window}
}

// upTo returns windows that get to the run's likely end in one round trip, and no further.
func (r *run) upTo(likely, nearLimit int64) reach {
	return reach{
		min(likely, r.start+min(opening, nearLimit)), min(likely, r.end+nearLimit), min(likely, r.end+min(4*r.length(), usualFar)),
	}
}

// parts are a view's latest runs but for heads, oldest first. The columns, rows or tensors
// that a job reads tend to be alike, within a file and from one to the next.
type parts []*run

func (p *parts) add(r *run) { *p = append(slices.Delete(*p, 0, len(*p)/maxParts), r) }

// likelyEnd returns how far two in three went, of the earlier parts that came as far as this
// one. So footers and index entries say nothing of a run that is already longer than they were.
// A memcpy goes at least to its other end.
func (p parts) likelyEnd(r *run) (end int64, ok bool) {
	lengths := make([]int64, 0, maxParts)
	for _, earlier := range p {
		length := earlier.length()
		if length < r.length() { // One that was nearly as long says that this one ends here.
			length = min(length+min(length/8, runSlack), r.length())
		}
		// One that has been read since this began may be far from its end.
		ended := earlier.last < r.first
		// A read of an index node isn't the start of a row, which came in one large read.
		beganAlike := r.reads > 1 || earlier.firstLength <= 4*r.firstLength
		if ended && beganAlike && length >= r.length() {
			lengths = append(lengths, length)
		}
	}
	if len(lengths) < minParts {
		return r.copyEnd, r.copyEnd >= r.end
	}
	slices.Sort(lengths)
	// It is worth a little more to cover all that were much the same.
	usual := lengths[(len(lengths)-1)/3]
	alike, _ := slices.BinarySearch(lengths, usual+min(usual/4, runSlack)+1)
	return max(r.start+lengths[alike-1], r.copyEnd), true
}

type fileState struct {
	runs    []*run // the latest last
	headed  bool   // its first read was of its start
	code    bool
	indexed bool  // a part has reached its end, where Parquet, zip and others keep an index
	cold    bool  // some of it wasn't hydrated
	scans   bool  // see scanned
	read    int64 // the length of the blocks that reads have touched
	waits   waits
	latest  int64 // where the latest read started
	returns int64 // runs that started below the read before them
	fetched int64 // how far a fetch of the whole file has come
}

// extend returns the run that the read continues or starts. now is the view's count of reads.
func (s *fileState) extend(start, end, now int64, trustHeads bool) *run {
	forward := slices.IndexFunc(s.runs, func(r *run) bool { return !r.backward && r.continuedBy(start) })
	backward := slices.IndexFunc(s.runs, func(r *run) bool {
		return start > 0 && !r.backward && r.reads == 1 && r.start == end || r.backward && r.continuedBy(-end)
	})
	head := start == 0 && trustHeads && !s.indexed
	s.headed = s.headed || start == 0 && len(s.runs) == 0
	var r *run
	switch {
	case head && (forward < 0 || !s.runs[forward].head):
		r = &run{head: true, first: now, copyEnd: math.MinInt64}
		// The reads that follow this one may have overtaken it.
		s.runs = slices.DeleteFunc(s.runs, func(later *run) bool {
			top := max(later.end, -later.start)
			overtook := later.reads <= 2 && top <= end+2*runSlack
			if overtook {
				r.end = max(r.end, top)
			}
			return overtook
		})
		s.runs = slices.Delete(s.runs, 0, len(s.runs)/maxRuns)
	case forward >= 0 && forward > backward:
		r = s.runs[forward]
		s.runs = slices.Delete(s.runs, forward, forward+1)
	case backward >= 0:
		if r = s.runs[backward]; !r.backward {
			r.start, r.end, r.near, r.far, r.backward = -r.end, -r.start, -r.end, -r.end, true
		}
		end = -start
		s.runs = slices.Delete(s.runs, backward, backward+1)
	default:
		if start < s.latest {
			s.returns++
		}
		r = &run{start: start, firstLength: end - start, first: now, copyEnd: math.MinInt64}
		s.runs = slices.Delete(s.runs, 0, len(s.runs)/maxRuns)
	}
	r.end, r.last, s.latest = max(r.end, end), now, start
	r.reads++
	s.runs = append(s.runs, r)
	return r
}

// noteCopy looks at the latest run's second read. A memcpy loads both ends of its source
// before the rest, so one from a mapping shows as a fault at its start, one at its end, and
// then a run from one towards the other.
func (s *fileState) noteCopy() {
	n := len(s.runs)
	if n < 2 || s.runs[n-1].reads != 2 {
		return
	}
	r, other := s.runs[n-1], s.runs[n-2]
	low, high, end := r, other, other.start
	if r.backward {
		low, high, end = other, r, -other.end
	}
	faults := other.reads == 1 && max(r.firstLength, other.firstLength) <= faultRead
	together := low.first == r.last-2 && high.first == r.last-1
	if faults && together && end > r.end {
		r.copyEnd = end
	}
}
