package memory

import (
	"sync"

	"farsnap/internal/model/block"
)

// A frame that is longer than minBuffer lies in a buffer, which goes to another frame once the cache has dropped
// it and its last reader has finished. A stream would otherwise pay for clearing or faulting in each byte.
const minBuffer, bufferStep = 4 * bufferStep, 8 << 10

// buffers has a pool for each multiple of bufferStep.
var buffers [block.MaxFrameSize/bufferStep + 2]sync.Pool

func takeBuffer(length int) *[]byte {
	steps := (length + bufferStep - 1) / bufferStep
	if buffer, ok := buffers[steps].Get().(*[]byte); ok {
		return buffer
	}
	return new(make([]byte, steps*bufferStep))
}

func giveBuffer(buffer *[]byte) { buffers[len(*buffer)/bufferStep].Put(buffer) }
