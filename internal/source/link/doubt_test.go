package link

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	storelink "farsnap/internal/store/link"
)

func TestReadsInDoubtWaitAndHoldUpNoOthers(t *testing.T) {
	r := newRig(t, nearby)
	c := r.store()
	const many = 3 * maxReads
	cancelled, waiting := fetchAll(t, c, background, "other", smallFiles(doubtful, 10)), fetchAll(t, c, ahead, "job", smallFiles(doubtful, many))
	r.eventually(func(*pb.LinkReport) bool { return r.doubts.Load() > 2*many })
	fetchAll(t, c, ahead, "job", smallFiles(noise, 100)).wait()
	assert.EqualValues(t, many, waiting.left.Load())

	for _, f := range cancelled.fetches {
		f.Cancel()
	}
	r.mended.Store(true)
	waiting.wait()
	r.eventually(func(report *pb.LinkReport) bool { return queued(report) == 0 && report.InFlightBytes == 0 })
}

func TestNothingIsGoneForADestinationWhoseNeedsAreUnknown(t *testing.T) {
	r := newRig(t, nearby)
	r.stranger.Store(true)
	got := make(chan error, 1)
	r.store().Fetch(blockOf(gone, 1, 4096, 0), waited, "job", func(_ block.Frame, err error) { got <- err })
	r.eventually(func(*pb.LinkReport) bool { return r.doubts.Load() > 2 || len(got) > 0 })
	assert.Empty(t, got)
	r.stranger.Store(false)
	assert.Equal(t, storelink.ErrGone, <-got)
}
