package layer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneUserLeavesRoomForOthers(t *testing.T) {
	const disk = 100 << 30
	for limit, allowed := range map[int64]int64{0: disk / 2, 40 << 30: 40 << 30, 2 * disk: disk - agentsRoom} {
		r := room{limit: limit, free: disk}
		for size, err := r.grant(0); err == nil; size, err = r.grant(0) {
			r.own, r.free, r.jobs = r.own+size, r.free-size, r.jobs+1
		}
		require.Greater(t, r.jobs, int64(120))
		require.InDelta(t, allowed/2-MinSize/2, r.own, MinSize/2)
		r.own, r.others = 0, r.own
		_, err := r.grant(allowed / 4)
		require.NoError(t, err)
		_, err = r.grant(allowed / 3)
		require.ErrorContains(t, err, "give a smaller --writable-size")
		_, err = r.grant(-1)
		require.ErrorContains(t, err, "too small")
	}
}

func TestJobsThatStartTogetherGetNoMoreRoom(t *testing.T) {
	const free = 100 << 30
	s, taken := &Set{layers: map[string]*layer{}}, int64(0)
	for {
		l, _, err := s.admit(Spec{}, free, time.Now())
		if err != nil {
			break
		}
		taken += l.Size
	}
	require.LessOrEqual(t, taken, int64(free/4))
	require.Greater(t, len(s.layers), 128)
}
