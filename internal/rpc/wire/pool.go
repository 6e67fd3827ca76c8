package wire

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
)

// buffers serves this package's connections alone. gRPC's default pool, which zeroes
// a whole MiB for every message over 32 KiB, belongs to the program that imports us.
var buffers pool

// Buffers returns the pool behind this package's connections. Its buffers are not zeroed.
func Buffers() mem.BufferPool { return &buffers }

// pool is a mem.BufferPool whose buffers keep their old contents. Tier i holds
// those of a little over 2^i bytes, so that a round size and its header fit.
type pool [26]sync.Pool

func tierSize(tier int) int { return 1<<tier + 1<<tier/16 }

func (p *pool) Get(length int) *[]byte {
	tier := bits.Len(uint(length|1)) - 1
	if length > tierSize(tier) {
		tier++
	}
	if tier >= len(p) {
		return new(make([]byte, length))
	}
	if buffer, ok := p[tier].Get().(*[]byte); ok {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, tierSize(tier)))
}

func (p *pool) Put(buffer *[]byte) {
	if tier := bits.Len(uint(cap(*buffer)|1)) - 1; tier < len(p) && cap(*buffer) == tierSize(tier) {
		p[tier].Put(buffer)
	}
}
