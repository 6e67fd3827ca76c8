package prefetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/list"
	"farsnap/internal/rpc/pb"
)

func TestAFollowerHasFewPacksOutAndLearnsAListPieceByPiece(t *testing.T) {
	s := join(t, 4*knownAhead, true)
	s.readOn(1, list.ProvenHits)
	s.answer()
	assert.False(t, s.HasQuestion(), "the list is live, but its end is far off")
	for at := list.ProvenHits; at < 80*perPack; at++ {
		s.Read(small(at), start)
		s.answer()
	}
	assert.Len(t, s.out, 64)
}

func TestReportsAreSpacedOut(t *testing.T) {
	for name, c := range map[string]struct {
		place *pb.ListPlace
		gap   time.Duration
	}{
		"after an error": {nil, time.Second},
		"alone":          {&pb.ListPlace{List: 7, Front: true, Crowd: 1}, 20 * time.Millisecond},
		"for a few":      {&pb.ListPlace{List: 7, Front: true, Crowd: 100}, 30 * time.Millisecond},
		"for a crowd":    {&pb.ListPlace{List: 7, Front: true, Crowd: 10_000}, 150 * time.Millisecond},
	} {
		s := &script{T: t, Follower: NewFollower(3, 1<<30)}
		s.Read(small(0), start)
		s.report(c.place)
		for n := range 2 * list.Strays {
			s.Read(small(1+n), start)
		}
		at, due := s.NextReport(start)
		require.True(t, due, name)
		assert.Equal(t, c.gap, at.Sub(start), name)
	}
}

func TestAFollowersMemoryIsBoundedWithoutAHomeNode(t *testing.T) {
	f := NewFollower(3, 1<<30)
	for n := range maxSeen + maxSeen/8 {
		f.Read(small(n), start)
	}
	assert.LessOrEqual(t, len(f.seen), maxSeen)
	assert.LessOrEqual(t, len(f.path), 4*list.MaxPath)
}

func TestALongStreamDoesNotPayForAFloodOfSmallFiles(t *testing.T) {
	var b Budget
	b.Earn(1 << 40)
	assert.EqualValues(t, 1<<30+8<<20, b.Spare(Site))
}

func TestTheRestOfAFileIsPaidForByWaitsAndReads(t *testing.T) {
	var b Budget
	assert.Zero(t, b.Take(Rest.Account(), 1<<40))
	for i := range 100 {
		b.Waited(start.Add(time.Duration(i)*time.Second), 80*time.Millisecond)
	}
	assert.InEpsilon(t, 1<<30, b.Take(Rest.Account(), 1<<40), 0.01, "an eighth of 8 s of the link")
	b.Earn(1 << 20)
	assert.EqualValues(t, 4<<20, b.Take(Rest.Account(), 1<<40))
}
