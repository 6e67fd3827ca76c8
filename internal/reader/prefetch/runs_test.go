package prefetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const kernelRead = 128 << 10

// readRun reads as the kernel does, and returns the reach after the first read and
// the furthest of all.
func readRun(s *fileState, start, length int64) (first reach, furthest int64) {
	for at := start; at < start+length; at += kernelRead {
		to := s.extend(at, at+kernelRead).reach(at == start, maxNear)
		if at == start {
			first = to
		}
		furthest = max(furthest, to.urgent, to.near, to.far)
	}
	return first, furthest
}

func TestAFilesOpeningIsOneUrgentPrefetch(t *testing.T) {
	var s fileState
	for i := range int64(4) {
		first, _ := readRun(&s, (i+1)<<30, kernelRead)
		assert.Less(t, first.urgent, (i+1)<<30+2*kernelRead, "a lone read brings little more")
	}
	first, furthest := readRun(&s, 0, 100<<20)
	assert.Equal(t, reach{urgent: opening}, first)
	assert.EqualValues(t, 100<<20+maxFar, furthest)
}

func TestARunIsTakenToBeLikeTheLastOnes(t *testing.T) {
	const piece, start = 8 << 20, 1 << 40
	var s fileState
	for i := range int64(2 * maxRuns) {
		readRun(&s, (i+1)<<30, piece)
	}
	assert.Len(t, s.runs, maxRuns)
	first, furthest := readRun(&s, start, piece)
	assert.EqualValues(t, start+opening, first.urgent)
	assert.GreaterOrEqual(t, first.near, int64(start+piece), "one round trip brings it all")
	assert.LessOrEqual(t, furthest, int64(start+piece+runSlack))

	_, furthest = readRun(&s, 2*start, 100<<20)
	assert.EqualValues(t, 2*start+100<<20+maxFar, furthest, "a longer run is a stream again")
}

func TestWaitsThatOverlapCountOnce(t *testing.T) {
	const trip = 60 * time.Millisecond
	var s fileState
	now := time.Now()
	for range 30 {
		s.noteWait(now, trip)
	}
	assert.Equal(t, worth(trip), s.earned)
	s.noteWait(now.Add(time.Second), trip)
	assert.Equal(t, 2*worth(trip), s.earned)
}
