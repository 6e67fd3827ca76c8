package prefetch

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// The fronts are always one pack ahead, and that waits for a cold file.
func TestAFollowerThatSkipsFilesGetsPastTheLastPacks(t *testing.T) {
	for _, step := range []int{1, 2} {
		s := join(t, 50, true)
		for n := step; n < 50; n += step {
			s.readOn(n, n+1)
		}
		s.length = 53
		s.answer()
		s.Read(small(50), start)
		require.Equal(t, packWait, s.WaitLimit(small(50), start))
		s.Waits()
		s.Waited(small(50), 2*maxCredit, false)

		s.Read(small(52), start)
		if step == 1 {
			assert.Equal(t, packWait, s.WaitLimit(small(52), start), "it needs the cold files too")
			continue
		}
		assert.Zero(t, s.WaitLimit(small(52), start))
		s.Read(small(54), start)
		assert.Equal(t, []block.ID{small(54)}, s.report(&pb.ListPlace{List: 7, Cursor: 54, Front: true}))
	}
}

func TestAFollowerThatSkipsTheLastFileOffersToLead(t *testing.T) {
	s := join(t, 50, true)
	for n := 2; n < 50; n += 2 {
		s.readOn(n, n+1)
	}
	s.Read(small(50), start)
	_, due := s.NextReport(start)
	require.False(t, due, "it has credit")
	s.Waits()
	s.Waited(small(50), 2*maxCredit, true)
	assert.Equal(t, []block.ID{small(50)}, s.report(&pb.ListPlace{List: 7, Cursor: 51, Front: true}))
}
