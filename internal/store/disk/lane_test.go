package disk

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
)

func TestEveryBatchHasRoomForAWaitedBlock(t *testing.T) {
	for _, limit := range []int{512 << 10, 600 << 10, maxBatchBytes} {
		l := newLane(limit)
		for range 100 {
			l.push(write{frame: make([]byte, block.MaxFrameSize)}, Bulk)
		}
		l.push(write{frame: make([]byte, block.MaxFrameSize)}, Waited)
		l.take()
		assert.Empty(t, l.queues[Waited], limit)
	}
}

func TestASecondWriterStartsOnlyForAFullBatchOrAWaitedBlock(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		l, sizes, synced := newLane(maxBatchBytes), make(chan int, bulkWriters), make(chan struct{})
		defer close(synced)
		defer l.close()
		for range bulkWriters {
			go func() {
				for batch := l.take(); len(batch) > 0; batch = l.take() {
					sizes <- len(batch)
					<-synced
					l.finish(0, 0)
				}
			}()
		}
		taken := func() (all []int) {
			synctest.Wait()
			for len(sizes) > 0 {
				all = append(all, <-sizes)
			}
			return all
		}
		push := func(blocks int, p Priority) []int {
			for range blocks {
				l.push(write{frame: make([]byte, block.MaxFrameSize)}, p)
			}
			return taken()
		}
		assert.Equal(t, []int{1}, push(1, Bulk), "an idle disk takes anything")
		assert.Empty(t, push(7, Bulk))
		assert.Equal(t, []int{7}, push(1, Spare))
		assert.Equal(t, []int{2}, push(1, Waited))
		assert.Empty(t, push(1, Bulk))
		for _, want := range [][]int{nil, nil, {1}} {
			synced <- struct{}{}
			assert.Equal(t, want, taken(), "the last writer to finish takes what is left")
		}
	})
}

func TestNeitherSecondCopiesNorFetchesStarve(t *testing.T) {
	for _, queued := range [][]Priority{{Waited, Second}, {Second, Bulk}, {Waited, Second, Bulk}} {
		l := newLane(maxBatchBytes)
		for _, p := range slices.Repeat(queued, 100) {
			l.push(write{frame: make([]byte, block.MaxFrameSize)}, p)
		}
		l.take()
		for _, p := range queued[1:] {
			assert.Len(t, l.queues[p], 99, queued)
		}
	}
}

func TestJobsTakeTurnsAtBulkWrites(t *testing.T) {
	l := newLane(maxBatchBytes)
	for _, job := range append(slices.Repeat([]uint32{7}, 100), 8, 8) {
		l.push(write{frame: make([]byte, block.MaxFrameSize), use: Use{Job: job}}, Bulk)
	}
	var jobs []uint32
	for _, w := range l.take() {
		jobs = append(jobs, w.use.Job)
	}
	assert.Equal(t, []uint32{7, 7, 8, 7, 8, 7, 7}, jobs)
	for l.close(); len(l.queues[Bulk]) > 0; {
		l.take()
	}
	assert.Empty(t, l.ends)
}
