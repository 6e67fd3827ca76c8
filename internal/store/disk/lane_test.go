package disk

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
)

func TestEveryBatchHasRoomForAWaitedBlock(t *testing.T) {
	for _, limit := range []int{512 << 10, 600 << 10, maxBatchBytes} {
		l := &lane{}
		for range 100 {
			l.push(write{frame: make([]byte, block.MaxFrameSize)}, Bulk)
		}
		l.push(write{frame: make([]byte, block.MaxFrameSize)}, Waited)
		l.take(limit)
		assert.Empty(t, l.queues[Waited], limit)
	}
}
