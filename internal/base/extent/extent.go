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
	// Small is the length up to which a buffer from New belongs to the collector, and has no count.
	Small = 4 * step
	// Caches keep frames, so New's sizes are only a step apart, up to a little over a block's.
	step, longest = 8 << 10, 272 << 10
)

// Pool is for memory that soon comes back. Its buffers keep their old contents, and those over Small begin at a page,
// as all of Go's large objects do. gRPC's default pool zeroes a whole MiB for every message over 32 KiB.
var Pool tiers

// tiers is a mem.BufferPool. Tier i holds buffers of a little over 2^i bytes, so that a round size and its header fit.
type tiers [26]sync.Pool

func tierSize(tier int) int { return 1<<tier + 1<<tier/16 }

func (p *tiers) Get(length int) *[]byte {
	tier := bits.Len(uint(length|1)) - 1
	if length > tierSize(tier) {
		tier++
	}
	if tier >= len(p) {
		return new(make([]byte, length))
	}
	if buffer := reuse(&p[tier], length); buffer != nil {
		return buffer
	}
	return new(make([]byte, length, tierSize(tier)))
}

func (p *tiers) Put(buffer *[]byte) {
	if tier := bits.Len(uint(cap(*buffer)|1)) - 1; tier < len(p) && cap(*buffer) == tierSize(tier) {
		spoil(*buffer)
		p[tier].Put(buffer)
	}
}

// kept is New's pool. Its buffers are filled to their ends, and Pool's often aren't.
var kept steps

type steps [longest/step + 1]sync.Pool

func (p *steps) Get(length int) *[]byte {
	count := (length + step - 1) / step
	if buffer := reuse(&p[count], length); buffer != nil {
		return buffer
	}
	fresh := make([]byte, length, count*step)
	goruntime.Populate(fresh)
	return &fresh
}

func (p *steps) Put(buffer *[]byte) {
	spoil(*buffer)
	p[cap(*buffer)/step].Put(buffer)
}

func reuse(pool *sync.Pool, length int) *[]byte {
	buffer, ok := pool.Get().(*[]byte)
	if ok {
		*buffer = (*buffer)[:length]
	}
	return buffer
}

// New returns a buffer that wastes little memory if it is kept, and its bytes, which the caller fills before it shares them.
func New(length int) (mem.Buffer, []byte) {
	if length <= Small || length > longest {
		data := make([]byte, length)
		return mem.SliceBuffer(data), data
	}
	data := kept.Get(length)
	return mem.NewBuffer(data, &kept), *data
}

// Copy returns a New buffer with those bytes.
func Copy(data []byte) mem.Buffer {
	buffer, room := New(len(data))
	copy(room, data)
	return buffer
}

// Size returns the memory that a buffer holds.
func Size(buffer mem.Buffer) int64 { return int64(cap(buffer.ReadOnlyData())) }
