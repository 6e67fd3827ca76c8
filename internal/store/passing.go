package store

import (
	"hash/maphash"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/store/disk"
)

// unpacking has half of the cores. Unpacking a block for a part costs a store more than sending all of it.
var unpacking = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) / 2)

// passes reports whether the call's blocks are unlikely to be wanted again soon: it is a stream's, or a random read.
func (c *call) passes() bool { return c.class == pb.Class_CLASS_AHEAD || c.part.Length > 0 }

// passed has a mark for each block that a stream has lately read from the disk: roughly the last 250 GB.
// Most are never read again, and the page cache would cost more than sending them does.
var (
	passed     [1 << 20]atomic.Uint32
	passedSeed = maphash.MakeSeed()
)

// passesAgain notes a block, and reports whether it has come before. A wrong answer costs only time.
func passesAgain(id block.ID) bool {
	hash := maphash.Comparable(passedSeed, id)
	mark := uint32(hash>>32) | 1
	return passed[hash%uint64(len(passed))].Swap(mark) == mark
}

// answerInPassing answers from the disk. Only a block that several jobs read goes into the hot cache.
func (c *call) answerInPassing(id block.ID, expected int) (found bool) {
	way := disk.Cached
	if c.part.Length == 0 && !passesAgain(id) {
		way = disk.Direct
	}
	frame, use := c.s.disk.Lend(id, way)
	if frame == nil {
		return false
	}
	if use, _ = c.note(id, use); use.Shared && c.part.Length == 0 {
		c.s.hot.add(frame, use).hit()
	}
	c.add(frame, expected)
	return true
}

// add puts a checked frame in the reply, or the part of it that the call wants. It takes the buffer.
func (c *call) add(whole mem.Buffer, expected int) {
	if part := partOf(whole.ReadOnlyData(), c.part); part != nil {
		whole.Free()
		whole = mem.SliceBuffer(part)
	}
	c.out.Add(whole, expected)
}

// partOf returns nil if the whole frame should be sent.
func partOf(frame block.Frame, part block.Part) block.Frame {
	if part.Length == 0 || !part.Within(frame.ID()) || len(frame) <= 2*part.Length {
		return nil
	}
	var scratch []byte
	if frame.Compressed() {
		if !unpacking.TryAcquire(1) {
			return nil
		}
		defer unpacking.Release(1)
		buffer := wire.Buffers().Get(block.ScratchSize)
		defer wire.Buffers().Put(buffer)
		scratch = *buffer
	}
	contents, err := frame.Contents(scratch)
	if err != nil {
		return nil // Its reader will meet the error.
	}
	return part.Seal(frame.ID(), contents)
}
