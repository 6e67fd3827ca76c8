package block

import (
	"time"

	"farsnap/internal/base/goruntime"
)

const (
	// SharedFile is the size up to which a file may well be code or a library,
	// which is sealed once and then read often.
	SharedFile = 64 << 20
	// QuickSeal is the length below which a block that a reader waits for isn't worth a place in line.
	QuickSeal = 32 << 10
	// OverloadedWait shows that compression is holding the link back. It is about one
	// block's time, so that the network's goroutines still find a core.
	OverloadedWait = 2 * time.Millisecond
)

// Cores is the line in which blocks wait to be compressed.
type Cores chan struct{}

// NewCores leaves a quarter of them for the network and for the tree.
func NewCores() Cores { return make(Cores, max(1, goruntime.Cores()*3/4)) }

// Take returns how long it waited.
func (c Cores) Take() time.Duration {
	start := time.Now()
	c <- struct{}{}
	return time.Since(start)
}

// Give ends what Take began.
func (c Cores) Give() { <-c }

// EffortFor says how hard to compress a block that waited that long for a core.
//
// Light frames drain the line, and the others fill it. So the mix settles where the
// cores and the link are both full, and a link that is the limit gets no light frames.
func EffortFor(waited time.Duration) Effort {
	if waited > OverloadedWait {
		return Light
	}
	return Fast
}
