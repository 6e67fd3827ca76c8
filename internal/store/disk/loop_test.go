package disk

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
)

// epoch has so many jobs, from first on, read their slices in turns. It returns the percentage of hits.
func epoch(t testing.TB, d *Disk, ids []block.ID, first, jobs uint32) float64 {
	hits, done := 0, make(chan error)
	for _, id := range ids {
		if _, has := d.Has(id); has {
			hits++
			continue
		}
		d.Put(frameOf(id), first+uint32(id.Stub.Ino)%jobs, Bulk, func(err error) { done <- err })
		require.NoError(t, <-done)
	}
	return 100 * float64(hits) / float64(len(ids))
}

func TestALoopKeepsAFixedPartUntilItEnds(t *testing.T) {
	t.Parallel()
	const capacity, size = 32 << 20, 128 << 10
	d := mustOpen(t, vfs.NewMem(), "/s", capacity)
	defer d.Close()
	ids := fresh(capacity*9/8/size, size)
	epoch(t, d, ids, 1, 1)
	for range 2 {
		assert.Greater(t, epoch(t, d, ids, 1, 1), 60.0)
	}
	next := fresh(capacity/2/size, size)
	epoch(t, d, next, 2, 1)
	assert.EqualValues(t, 100, epoch(t, d, next, 2, 1))
}

func TestFramesThatAreFetchedAgainForALabelDoNotPass(t *testing.T) {
	t.Parallel()
	const capacity, size = 16 << 20, 128 << 10
	d := mustOpen(t, vfs.NewMem(), "/s", capacity)
	defer d.Close()
	ids := fresh(capacity*3/2/size, size)
	epoch(t, d, ids, 0, 1)
	epoch(t, d, ids[:32], 0, 1)
	mustLabel(t, d, "pin", ids[:32])
}

// BenchmarkLoops reports the hits of epochs two to four, on a disk that is full of old data. Sizes
// are in multiples of the room, which is 95% of the capacity. Run it with -benchtime 1x.
func BenchmarkLoops(b *testing.B) {
	const capacity, size = 128 << 20, 16<<10 - 128
	for _, c := range []struct {
		name     string
		times    float64
		jobs     uint32
		shuffled bool
		newJobs  uint32
	}{
		{"loop-0.9", 0.9, 1, false, 0}, {"loop-1.03", 1.03, 1, false, 0}, {"loop-1.25", 1.25, 1, false, 0}, {"loop-2", 2, 1, false, 0},
		{"shuffles-1.25", 1.25, 1, true, 0}, {"shuffles-2", 2, 1, true, 0},
		{"300-slices-1.25", 1.25, 300, false, 0}, {"300-slices-2", 2, 300, false, 0}, {"a-job-an-epoch-1.25", 1.25, 1, false, 1},
	} {
		b.Run(c.name, func(b *testing.B) {
			d := mustOpen(b, vfs.NewMem(), "/s", capacity)
			defer d.Close()
			epoch(b, d, fresh(capacity/size, size), 0, 1)
			ids, hits := fresh(int(c.times*0.95*capacity/(size+128)), size), 0.0
			for i := range uint32(4) {
				if hits += epoch(b, d, ids, 1+i*c.newJobs, c.jobs); c.shuffled {
					rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
				}
			}
			b.ReportMetric(hits/3, "hits-%")
		})
	}
	b.Run("uneven-10", func(b *testing.B) {
		d := mustOpen(b, vfs.NewMem(), "/s", capacity)
		defer d.Close()
		all := fresh(10*capacity/size, size)
		reads, zipf := slices.Clone(all), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.05, 1, uint64(len(all)-1))
		var hits float64
		for range 3 {
			for i := range reads {
				reads[i] = all[zipf.Uint64()]
			}
			hits = epoch(b, d, reads, 1, 4)
		}
		b.ReportMetric(hits, "hits-%")
	})
}
