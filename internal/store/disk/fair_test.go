package disk

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
)

func TestScansDisplaceTheirOwnData(t *testing.T) {
	t.Parallel()
	const capacity, size = 32 << 20, 64 << 10
	d := mustOpen(t, vfs.NewMem(), "/s", capacity)
	defer d.Close()
	// fill has the jobs from first on take turns.
	fill := func(bytes int, first, jobs uint32) []block.ID {
		ids, done := fresh(bytes/size, size), make(chan error)
		for i, id := range ids {
			d.Put(frameOf(id), first+uint32(i)%jobs, Bulk, func(err error) { done <- err })
			require.NoError(t, <-done)
		}
		return ids
	}
	stale := fill(capacity, 100, 100)
	light := fill(capacity/10, 1, 1)
	scan := fill(3*capacity, 2, 1)
	assert.Equal(t, len(light), present(t, d, light), "after one scan")
	assert.Greater(t, present(t, d, scan)*size, capacity/3, "stale data gives way to the scan")

	fill(2*capacity, 200, 100)
	assert.Zero(t, present(t, d, stale), "among equals, the oldest goes")
	light = fill(capacity/10, 1, 1)
	fill(3*capacity, 3, 2)
	assert.Equal(t, len(light), present(t, d, light), "after two at once")

	d.space.mu.Lock()
	d.space.lastFetch[1] = time.Now().Add(-2 * lightGrace)
	d.space.mu.Unlock()
	d.survey(false)
	fill(2*capacity, 3, 2)
	assert.Zero(t, present(t, d, light), "after the grace")
}

// Waited files fill their own segment slowly, so it can be the first that was begun.
func TestASegmentIsAsOldAsItsLastWrite(t *testing.T) {
	t.Parallel()
	const capacity, size = 32 << 20, 64 << 10
	for _, restart := range []bool{false, true} {
		fs := vfs.NewMem()
		d := mustOpen(t, fs, "/s", capacity)
		require.NoError(t, put(d, Urgent, fresh(1, 1000)))
		require.NoError(t, put(d, Bulk, fresh(capacity*3/4/size, size)))
		recent := fresh(10, 1000)
		require.NoError(t, put(d, Urgent, recent))
		if restart {
			require.NoError(t, d.Close())
			d = mustOpen(t, fs, "/s", capacity)
		}
		require.NoError(t, put(d, Bulk, fresh(capacity/2/size, size)))
		assert.Equal(t, len(recent), present(t, d, recent), "restart: %v", restart)
		require.NoError(t, d.Close())
	}
}

func TestALightJobIsSparedAmongManyAndAfterARestart(t *testing.T) {
	t.Parallel()
	const capacity, size = 32 << 20, 8 << 10
	for name, c := range map[string]struct {
		first, jobs uint32
		restart     bool
	}{"eight jobs": {2, 8, false}, "forty jobs": {2, 40, false}, "copies of no job": {0, 1, false}, "a restart": {2, 1, true}} {
		fs := vfs.NewMem()
		d, light := mustOpen(t, fs, "/s", capacity), fresh(capacity/200/size, size)
		require.NoError(t, put(d, Bulk, light))
		if c.restart {
			require.NoError(t, d.Close())
			d = mustOpen(t, fs, "/s", capacity)
		}
		for range 2 * capacity / size / 80 {
			done := make(chan error, 80)
			for i, id := range fresh(cap(done), size) {
				d.Put(frameOf(id), c.first+uint32(i)%c.jobs, Bulk, func(err error) { done <- err })
			}
			for range cap(done) {
				require.NoError(t, <-done)
			}
		}
		assert.Equal(t, len(light), present(t, d, light), name)
		require.NoError(t, d.Close())
	}
}

func TestManyLightJobsGiveUpTheirSecondCopies(t *testing.T) {
	t.Parallel()
	const capacity, size = 32 << 20, 64 << 10
	owns := func(id block.ID) bool { return Hash(id)%2 == 0 }
	d, err := Open("/s", Options{Capacity: capacity, FS: vfs.NewMem(), Displaced: func(block.ID) {}, Owns: owns})
	require.NoError(t, err)
	defer d.Close()
	var last []block.ID
	for job, percent := range append(slices.Repeat([]int{10}, 9), 60) {
		last = fresh(capacity/100*percent/size, size)
		putFor(t, d, uint32(1+job), last)
	}
	assert.Equal(t, len(last), present(t, d, last))
}

func TestAJobThatWasOnceHeavyCanBeLight(t *testing.T) {
	t.Parallel()
	const capacity, size = 32 << 20, 64 << 10
	d := mustOpen(t, vfs.NewMem(), "/s", capacity)
	defer d.Close()
	light := fresh(capacity/30/size, size)
	putFor(t, d, 1, fresh(2*capacity/size, size))
	putFor(t, d, 1, light)
	putFor(t, d, 3, fresh(3*capacity/size, size))
	assert.Equal(t, len(light), present(t, d, light))
}

// Each store decides by itself, so a light job that loses either copy on one may lose both.
func TestTheRemainsOfLargeJobsDisplaceNoLightOne(t *testing.T) {
	t.Parallel()
	const capacity, size = 32 << 20, 64 << 10
	for _, owns := range []func(block.ID) bool{nil, func(id block.ID) bool { return Hash(id)%2 == 0 }} {
		d, err := Open("/s", Options{Capacity: capacity, FS: vfs.NewMem(), Displaced: func(block.ID) {}, Owns: owns})
		require.NoError(t, err)
		light := fresh(capacity/16/size, size)
		putFor(t, d, 1, fresh(capacity*7/8/size, size))
		putFor(t, d, 3, fresh(capacity*3/2/size, size))
		putFor(t, d, 1, light)
		putFor(t, d, 5, fresh(capacity*3/2/size, size))
		assert.Equal(t, len(light), present(t, d, light), "with second copies: %v", owns != nil)
		require.NoError(t, d.Close())
	}
}

func putFor(t *testing.T, d *Disk, job uint32, ids []block.ID) {
	done := make(chan error)
	for _, id := range ids {
		d.Put(frameOf(id), job, Bulk, func(err error) { done <- err })
		require.NoError(t, <-done)
	}
}

func TestALightJobIsSparedThoughOneDiskHasAllOfIt(t *testing.T) {
	t.Parallel()
	const each, size, jobs = 16 << 20, 64 << 10, 8
	s := newShelf(t, 3, each)
	first := s.bays[0].disk(forWrites)
	light := fresh(each/jobs/size, size)
	putFor(t, first, 1, light)
	for range 2 * 3 * each / size / (3 * jobs) {
		done := make(chan error, 3*jobs)
		for i, id := range fresh(cap(done), size) {
			s.bays[i/jobs].disk(forWrites).Put(frameOf(id), 2+uint32(i%jobs), Bulk, func(err error) { done <- err })
		}
		for range cap(done) {
			require.NoError(t, <-done)
		}
	}
	assert.Equal(t, len(light), present(t, first, light))
}
