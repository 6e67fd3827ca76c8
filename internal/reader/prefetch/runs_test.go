package prefetch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

const (
	kernelRead = 128 << 10
	trip       = 60 * time.Millisecond
)

// job reads cold files through a policy, one read at a time.
type job struct {
	*Files
	now     time.Time
	asked   map[block.ID]time.Time // and when it arrives
	touched map[block.ID]bool
	calls   map[Urgency][]int // the blocks of each
	bytes   int64
	trips   int // that it has waited
}

func newJob() *job {
	return &job{
		Files: NewFiles(1 << 30), now: time.Now(),
		asked: map[block.ID]time.Time{}, touched: map[block.ID]bool{}, calls: map[Urgency][]int{},
	}
}

func fileOf(ino int, size int64) File { return File{Stub: tree.Stub{Ino: tree.Ino(ino), Size: size}} }

func (j *job) ask(id block.ID) (isNew bool) {
	if _, asked := j.asked[id]; asked {
		return false
	}
	j.asked[id] = j.now.Add(trip)
	return true
}

func (j *job) fetch(u Urgency, ids []block.ID) int {
	j.calls[u] = append(j.calls[u], len(ids))
	for _, id := range ids {
		j.ask(id)
	}
	return len(ids)
}

func (j *job) readOnce(file File, start, end int64) (stream bool) {
	stream = j.Read(file, start, end, j.fetch)
	j.bytes += end - start
	cold, waits := false, false
	for _, id := range block.Span(nil, file.Stub, start, end) {
		cold = j.ask(id) || cold
		j.touched[id], waits = true, waits || j.asked[id].After(j.now)
	}
	if waits {
		j.now, j.trips = j.now.Add(trip), j.trips+1
		j.FoundCold(file.Ino)
	}
	if cold {
		j.Waited(file, j.now, Miss{Waited: trip, First: start == 0, Cold: true}, j.fetch)
	}
	return stream
}

// read returns the round trips that it took.
func (j *job) read(file File, start, length int64) int {
	before := j.trips
	for at := start; at < start+length; at += kernelRead {
		j.readOnce(file, at, min(at+kernelRead, start+length))
	}
	return j.trips - before
}

func (j *job) unread() int64 { return int64(len(j.asked)-len(j.touched)) * block.Size }

func TestAFilesOpeningIsOneUrgentPrefetch(t *testing.T) {
	j := newJob()
	j.ledger.credit = 0
	for ino := range 100 {
		j.Read(fileOf(ino, 1<<30), 0, kernelRead, j.fetch)
	}
	assert.Len(t, j.calls[Opening], 100, "with no credit, and however many are open")
	assert.Equal(t, opening/block.Size-1, j.calls[Opening][99])
	assert.Len(t, j.calls, 1)
}

func TestLoneReadsDoNotShortenAFilesOpening(t *testing.T) {
	j, file := newJob(), fileOf(1, 1<<40)
	for i := range int64(4) {
		j.read(file, (i+1)<<30, kernelRead)
	}
	j.read(file, 0, kernelRead)
	assert.Equal(t, map[Urgency][]int{Opening: {opening/block.Size - 1}}, j.calls)
}

func TestEachWindowOfAFileHasItsTime(t *testing.T) {
	files, file, fetched := NewFiles(1<<30), fileOf(1, 1<<30), map[Urgency]int{}
	fetch := func(u Urgency, ids []block.ID) int { fetched[u] += len(ids); return len(ids) }
	stream := func(from, to int64) {
		for at := from; at < to; at += block.Size {
			assert.Equal(t, at >= opening, files.Read(file, at, at+block.Size, fetch))
		}
	}
	stream(0, 32<<20)
	assert.Equal(t, map[Urgency]int{Opening: 15, Near: 172}, fetched, "a hydrated file has no far window")
	files.FoundCold(file.Ino)
	stream(32<<20, 33<<20)
	assert.InDelta(t, (33<<20+firstCredit-maxNear)/block.Size, fetched[Far], longStep/block.Size/2, "as far as the credit goes")
}

func TestAStreamWidensAndLosesNoMoreThanItRead(t *testing.T) {
	j, file := newJob(), fileOf(1, 1<<40)
	for at := int64(0); at < 1<<30; at += kernelRead {
		assert.Equal(t, at >= opening, j.readOnce(file, at, at+kernelRead))
		if !assert.LessOrEqual(t, j.unread(), min(j.bytes+firstCredit, usualFar)) {
			return
		}
	}
	assert.InDelta(t, usualFar, j.unread(), usualFar/8)
	assert.LessOrEqual(t, j.trips, 9)
}

func TestALongStreamAsksForWholeStripes(t *testing.T) {
	j, file := newJob(), fileOf(1, 1<<30)
	j.read(file, 0, 64<<20)
	for at := int64(64 << 20); at < 128<<20; at += kernelRead {
		j.Read(file, at, at+kernelRead, func(u Urgency, ids []block.ID) int {
			if u == Near {
				assert.Zero(t, ids[0].Offset()%nearStep)
				assert.Len(t, ids, longStep/block.Size)
			}
			return j.fetch(u, ids)
		})
	}
	assert.Greater(t, len(j.calls[Near]), 64<<20/longStep)
}

func TestAStreamWhoseFirstReadsComeOutOfOrderIsStillOne(t *testing.T) {
	for _, order := range [][]int64{{1, 0, 2}, {2, 1, 0}, {1, 2, 0}, {2, 0, 1}} {
		j, file := newJob(), fileOf(1, 1<<30)
		for _, i := range order {
			j.readOnce(file, i*kernelRead, (i+1)*kernelRead)
		}
		assert.Len(t, j.asked, opening/block.Size, "%v", order)
		j.read(file, 3*kernelRead, 8<<20)
		assert.Greater(t, j.unread(), int64(24<<20), "%v", order)
	}
}

func TestARunGoesOnWhereItsListEnds(t *testing.T) {
	j, file := newJob(), fileOf(1, 1<<30)
	j.ReadListed(file, 0, block.Size)
	assert.Equal(t, 1, j.read(file, block.Size, opening-block.Size))
}

func TestStreamsSideBySideDoNotHoldEachOtherBack(t *testing.T) {
	j, file := newJob(), fileOf(1, 1<<40)
	for at := int64(0); at < 256<<20; at += kernelRead {
		for part := range int64(4) {
			j.readOnce(file, (part+1)<<32+at, (part+1)<<32+at+kernelRead)
		}
	}
	assert.Greater(t, j.unread(), int64(3*usualFar))
}

func TestALoneReadBringsNothingMore(t *testing.T) {
	j := newJob()
	for i := range int64(100) {
		j.read(fileOf(1, 1<<30), (i+1)<<23, kernelRead)
	}
	assert.Zero(t, j.unread())
}

func TestAColumnIsTakenToBeLikeThoseOfOtherFiles(t *testing.T) {
	const size, column = 20 << 20, 2 << 20
	for _, offset := range []int64{0, 6 << 20} {
		j := newJob()
		for ino := range 40 {
			file := fileOf(ino, size)
			j.read(file, size-64<<10, 64<<10)
			if trips := j.read(file, offset, column); ino >= minParts {
				assert.LessOrEqual(t, trips, 1)
			}
		}
		assert.LessOrEqual(t, j.unread(), int64(4<<20))
		assert.Empty(t, j.calls[Rest])
	}
}

func TestARowALittleLongerThanTheOthersBringsNothingMore(t *testing.T) {
	const row = 2 << 20
	j, file := newJob(), fileOf(1, 1<<40)
	for i := range int64(minParts) {
		j.read(file, (i+1)<<30, row)
	}
	before := j.unread()
	j.read(file, 1<<39+kernelRead, row+4096)
	assert.Equal(t, before, j.unread())
}

func TestAnIndexReadIsNotTakenForARow(t *testing.T) {
	j, file := newJob(), fileOf(1, 1<<40)
	for i := range int64(10) {
		j.readOnce(file, (i+1)<<30, (i+1)<<30+1<<20)
	}
	j.readOnce(file, 1<<39, 1<<39+4096)
	assert.Zero(t, j.unread())
}

func TestALongerPartIsAStreamAgain(t *testing.T) {
	const piece = 8 << 20
	j, file := newJob(), fileOf(1, 1<<50)
	for i := range int64(2 * maxParts) {
		j.read(file, (i+1)<<30, piece)
	}
	assert.Len(t, j.parts, maxParts)
	assert.Len(t, j.state(file.Ino).runs, maxRuns)
	before := j.unread()
	clear(j.calls)
	assert.Equal(t, 1, j.read(file, 1<<40, piece))
	assert.Equal(t, map[Urgency][]int{Opening: {opening/block.Size - 1}, Near: {(piece - opening) / block.Size}}, j.calls)
	assert.Equal(t, before, j.unread())
	j.read(file, 1<<41, 100<<20)
	assert.InDelta(t, usualFar, j.unread()-before, usualFar/8)
	assert.LessOrEqual(t, j.unread()-before, int64(usualFar))
}

func TestPartsOfAnyLengthsLoseLessThanTheyRead(t *testing.T) {
	for seed := range uint64(50) {
		random, j := rand.New(rand.NewPCG(seed, 0)), newJob()
		for i := range int64(40) {
			j.read(fileOf(random.IntN(4), 1<<40), (i+1)<<30, 1+random.Int64N(1<<(16+random.IntN(10))))
		}
		assert.LessOrEqual(t, j.unread(), j.bytes+firstCredit, "seed %d", seed)
	}
}

func TestOpeningsStopWhileFilesAreLeftAfterTheirHeaders(t *testing.T) {
	j := newJob()
	for ino := range 40 {
		j.read(fileOf(ino, 40<<20), 0, 16<<10)
		j.read(fileOf(ino, 40<<20), 20<<20, 100<<10)
	}
	assert.Less(t, j.unread(), int64((maxLeftOpenings+1)*opening))
	j.read(fileOf(100, 40<<20), 0, 40<<20)
	assert.Equal(t, 1, j.read(fileOf(101, 40<<20), 0, opening))
}

func TestABackwardCopyIsReadAhead(t *testing.T) {
	const step = 68 << 10
	j, file := newJob(), fileOf(1, 64<<20+5)
	for end := file.Size; end > 0; end -= step {
		j.readOnce(file, max(end-step, 0), end)
	}
	assert.Less(t, j.trips, 16)
	assert.Len(t, j.asked, int(block.Count(file.Size)))
}

func TestAMemcpyIsFetchedBetweenItsFirstTwoFaults(t *testing.T) {
	const start, end = 100 << 20, 110 << 20
	for _, backward := range []bool{false, true} {
		j, file := newJob(), fileOf(1, 1<<30)
		j.read(file, start, kernelRead)
		j.read(file, end-kernelRead, kernelRead)
		for done := int64(kernelRead); done < end-start-kernelRead; done += kernelRead {
			at := start + done
			if backward {
				at = end - done - kernelRead
			}
			j.read(file, at, kernelRead)
		}
		assert.Equal(t, 3, j.trips)
		assert.Zero(t, j.unread())
	}
}

func TestTheRestComesOnceMuchOfAFileIsRead(t *testing.T) {
	const pieces, piece = 200, 4 << 20
	order := rand.New(rand.NewPCG(1, 0)).Perm(pieces)
	readSome := func(j *job, ino int, order []int) (trips int) {
		for _, i := range order {
			trips += j.read(fileOf(ino, pieces*piece), int64(i)*piece, piece)
		}
		return trips
	}
	j := newJob()
	readSome(j, 1, order[:pieces/8])
	assert.Empty(t, j.calls[Rest])
	readSome(j, 1, order[pieces/8:pieces*2/3])
	assert.NotEmpty(t, j.calls[Rest])
	assert.Less(t, readSome(j, 1, order[pieces*2/3:]), pieces/50)
	assert.Less(t, readSome(j, 2, order), pieces/8, "the next file of the kind comes sooner")
}

func TestTheRestComesForReadsAtRandomButNotForAColumn(t *testing.T) {
	const groups, group = 50, 2 << 20
	file := fileOf(1, groups*group)
	for seed := range uint64(50) {
		j := newJob()
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(groups) {
			j.read(file, int64(i)*group+block.Size, 100)
		}
		assert.Less(t, j.trips, 30, "seed %d", seed)
		assert.EqualValues(t, firstCredit, j.ledger.credit)
	}

	j := newJob()
	for i := range int64(groups) {
		j.read(file, i*group+block.Size, kernelRead)
	}
	assert.Zero(t, j.unread())
}

func TestTheRestComesOnceReadersSideBySideHaveWaitedForAFifth(t *testing.T) {
	const blocks = 400
	j, file := newJob(), fileOf(1, blocks*block.Size)
	for n, i := range rand.New(rand.NewPCG(1, 0)).Perm(blocks)[:blocks/5] {
		assert.Empty(t, j.calls[Rest])
		j.Read(file, int64(i)*block.Size, int64(i)*block.Size+100, j.fetch)
		j.Waited(file, j.now.Add(time.Duration(n/16)*trip), cold, j.fetch)
	}
	assert.Len(t, j.asked, blocks)
}

func TestADenseScanWithGapsGetsWhatLiesAheadOfIt(t *testing.T) {
	const records, record = 300, 1 << 20
	j, file := newJob(), fileOf(1, records*record)
	for i := range int64(records) {
		j.read(file, i*record+205_000, 4)
	}
	assert.Less(t, j.trips, minScatter+5)
	assert.NotContains(t, j.asked, block.ID{Stub: file.Stub, Index: 1}, "it has passed that")
}

func TestAnEagerFileComesWholeWithoutCredit(t *testing.T) {
	j, file := newJob(), fileOf(1, 60<<20)
	file.LookAhead = true
	j.read(file, 50<<20, 4096)
	j.read(file, 20<<20, 4096)
	assert.Len(t, j.asked, 240)
	assert.EqualValues(t, firstCredit, j.ledger.credit)
}

func TestNoBlockOfAHoleIsAskedFor(t *testing.T) {
	j, file := newJob(), fileOf(1, 1<<30)
	file.Holes, file.LookAhead = tree.HolesAt(tree.Range{Start: 1<<20 + 5, End: 3 << 20}, tree.Range{Start: 9 << 20, End: 900 << 20}), true
	for data := range file.Holes.Data(tree.Range{End: file.Size}) {
		j.read(file, data.Start, data.Len())
	}
	assert.Zero(t, j.unread())
	assert.NotEmpty(t, j.calls[Far])
}

func TestWaitsThatOverlapCountOnce(t *testing.T) {
	var w waits
	now := time.Now()
	for range 30 {
		w.add(now, trip)
	}
	assert.Equal(t, worth(trip), w.earned)
	w.add(now.Add(time.Second), trip)
	assert.Equal(t, 2*worth(trip), w.earned)
}

func TestAColdStreamsWindowsFollowItsRate(t *testing.T) {
	ahead := func(perRead time.Duration) int64 {
		j, file := newJob(), fileOf(1, 1<<40)
		now := j.now
		for at := int64(0); at < 200<<20; at += kernelRead {
			now = now.Add(perRead)
			j.At(now)
			j.readOnce(file, at, at+kernelRead)
		}
		return j.unread()
	}
	assert.Greater(t, ahead(time.Millisecond), int64(usualFar/4*3), "at 130 MB/s")
	assert.LessOrEqual(t, ahead(400*time.Millisecond), int64(4<<20), "at 0.3 MB/s")
}
