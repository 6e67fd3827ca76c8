package retain

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
)

func TestPinsLeaveASnapshotWellBeforeTheSiteDeletesIt(t *testing.T) {
	s, d := pinnedSource()
	s.measureAs(900*gb, 1*gb)
	for i, hours := range []time.Duration{7, 6, 4, 1} {
		s.Held[i].Made = time.Now().Add(-hours * time.Hour)
	}
	due := func(hours time.Duration) uint32 {
		s.Config.Directory = &config.Directory{KeptFor: config.Duration(hours * time.Hour)}
		_, count := s.ToEvacuate(d)
		return count
	}
	assert.Zero(t, due(0), "the site holds them")
	assert.Zero(t, due(15))
	assert.Empty(t, s.Expiring(d))
	assert.EqualValues(t, 2, due(10))
	assert.Equal(t, []uint64{1, 2}, s.Expiring(d))
	assert.Empty(t, s.ExpiryProblems())
	assert.EqualValues(t, 2, due(9))
	assert.Contains(t, fmt.Sprint(s.ExpiryProblems()), "job-1")
	assert.EqualValues(t, 3, due(1), "the head has nowhere to go")

	d.Needs, d.Offer = []*pb.Need{{Hold: 4}}, &pb.Snapshot{Number: 5}
	s.Held[3].Made = s.Now.Add(-31 * time.Minute)
	assert.Empty(t, s.Expiring(d), "the offer may soon be the head")
	s.Held[3].Made = s.Now.Add(-40 * time.Minute)
	assert.Equal(t, []uint64{4}, s.Expiring(d))
}
