package prefetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
)

func TestAStreamKeepsItsWindowsFromOneShardToTheNext(t *testing.T) {
	const size = 128 << 20
	j := newJob()
	assert.Greater(t, j.read(fileOf(1, size), 0, size), 2)
	for shard := 2; shard < 5; shard++ {
		assert.Equal(t, 1, j.read(fileOf(shard, size), 0, size))
	}
}

func TestOnlyTheFileAfterAStreamGetsItsWindows(t *testing.T) {
	const size = 128 << 20
	j := newJob()
	j.read(fileOf(1, size), 0, size)
	j.read(fileOf(2, size), 0, kernelRead)
	before := j.unread()
	j.read(fileOf(3, size), 0, kernelRead)
	assert.LessOrEqual(t, j.unread()-before, int64(opening))
}

func TestAStreamsWindowsLapseInAPause(t *testing.T) {
	const size = 128 << 20
	j := newJob()
	j.At(j.now)
	j.read(fileOf(1, size), 0, size)
	j.At(j.now.Add(2 * paceStep))
	j.read(fileOf(2, size), 0, kernelRead)
	assert.LessOrEqual(t, j.unread(), int64(opening))
}

func TestAStreamsFarWindowCoversALongLink(t *testing.T) {
	const perSecond = 1 << 30
	for roundTrip, want := range map[time.Duration]int64{trip: usualFar, 300 * time.Millisecond: flightFactor * perSecond * 3 / 10} {
		f, file, now, furthest := NewFiles(1<<30), fileOf(1, 1<<40), time.Unix(1, 0), int64(0)
		f.Over(roundTrip)
		f.FoundCold(file.Ino)
		var at int64
		for ; at < 3*perSecond; at += block.Size {
			f.At(now.Add(time.Duration(at) * time.Second / perSecond))
			f.Read(file, at, at+block.Size, func(_ Urgency, ids []block.ID) int {
				furthest = max(furthest, ids[len(ids)-1].Offset())
				return len(ids)
			})
		}
		assert.InEpsilon(t, want, furthest-at, 0.15)
	}
}
