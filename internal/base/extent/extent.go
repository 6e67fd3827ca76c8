// Package extent is the memory in which contents pass through a process. A socket or a disk fills a buffer once,
// and the caches, the disk's queue and the next socket all share it. Fresh memory would cost more than the cipher.
//
// A buffer is a mem.Buffer, which gRPC can send as it is. These rules are all there is to its life:
//
//   - Its bytes never change.
//   - Whoever is handed one either frees it once, or is only lent it for the call. To keep a lent one, Ref it.
//   - It is always safe not to free. The collector then takes the memory, so error paths needn't bother.
//
// A build with the race detector spoils each buffer as it comes back, so that a late use fails.
package extent

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"

	"farsnap/internal/base/goruntime"
)

const (
	// Small is the length up to which a buffer that may be kept belongs to the collector, and has no count.
	Small = 4 * step
	// Caches keep frames, so the sizes from Small to a little over a block's are only a step apart.
	step, longest = 8 << 10, 272 << 10
	tiers         = 26
)

// Pool is a mem.BufferPool whose buffers keep their old contents. Those over Small begin at a page, as all of Go's
// large objects do. gRPC's default pool zeroes a whole MiB for every message over 32 KiB.
var Pool pool

// pool has a class for each step, and for other lengths one of a little over each power of two, so that a round size and its header fit.
type pool [tiers + longest/step + 1]sync.Pool

func classOf(length int) (class, size int) {
	if length > Small && length <= longest {
		steps := (length + step - 1) / step
		return tiers + steps, steps * step
	}
	tier := bits.Len(uint(length|1)) - 1
	if length > tierSize(tier) {
		tier++
	}
	if size = tierSize(tier); tier >= tiers {
		return -1, length
	} else if size > Small && size <= longest {
		return classOf(size)
	}
	return tier, size
}

func tierSize(tier int) int { return 1<<tier + 1<<tier/16 }

func (p *pool) Get(length int) *[]byte {
	class, size := classOf(length)
	if class >= 0 {
		if buffer, ok := p[class].Get().(*[]byte); ok {
			*buffer = (*buffer)[:length]
			return buffer
		}
	}
	fresh := make([]byte, length, size)
	if length > Small {
		goruntime.Populate(fresh)
	}
	return &fresh
}

func (p *pool) Put(buffer *[]byte) {
	if class, size := classOf(cap(*buffer)); class >= 0 && size == cap(*buffer) {
		spoil(*buffer)
		p[class].Put(buffer)
	}
}

// New returns a buffer that wastes little memory if it is kept, and its bytes, which the caller fills before it shares them.
func New(length int) (mem.Buffer, []byte) {
	if length <= Small {
		data := make([]byte, length)
		return mem.SliceBuffer(data), data
	}
	data := Pool.Get(length)
	return mem.NewBuffer(data, &Pool), *data
}

// Copy returns a New buffer with those bytes.
func Copy(data []byte) mem.Buffer {
	buffer, room := New(len(data))
	copy(room, data)
	return buffer
}

// Size returns the memory that a buffer holds.
func Size(buffer mem.Buffer) int64 { return int64(cap(buffer.ReadOnlyData())) }
