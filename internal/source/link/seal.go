package link

import (
	"runtime"
	"time"

	"farsnap/internal/model/block"
)

const (
	// sharedFile is the size up to which a file may well be code or a library,
	// which is sealed once and then sent to every worker.
	sharedFile = 64 << 20
	// quickSeal is the length below which a block isn't worth the cache misses of a
	// thorough search, nor, if a reader waits for it, a place in line.
	quickSeal = 32 << 10
	// A block that waits this long for a core shows that there is none to spare,
	// and then that compression is holding the link back.
	busyWait, overloadedWait = 200 * time.Microsecond, 10 * time.Millisecond

	sampleSize, samples = 512, 8
)

// cores is the line in which blocks wait to be compressed.
type cores chan struct{}

// newCores leaves a quarter of them for the network and for the tree.
func newCores() cores { return make(cores, max(1, runtime.GOMAXPROCS(0)*3/4)) }

// take returns how long it waited.
func (c cores) take() time.Duration {
	start := time.Now()
	c <- struct{}{}
	return time.Since(start)
}

func (c cores) give() { <-c }

// effort says how hard to compress a block that waited that long for a core.
//
// Light frames drain the line, and the others fill it. So the mix settles where the
// cores and the link are both full, and a link that is the limit gets no light frames.
// A store leaves a large file's light frames uncompressed, which even a busy one can afford.
func effort(id block.ID, waited time.Duration, storeIsBusy bool) block.Effort {
	shared := id.Stub.Size <= sharedFile
	switch {
	case waited > overloadedWait && (!shared || !storeIsBusy):
		return block.Light
	case waited < busyWait && shared && id.Len() >= quickSeal:
		return block.Thorough
	}
	return block.Fast
}

// looksRandom reports whether, in each of a few samples, two bytes are about as
// seldom equal as in noise.
func looksRandom(data []byte) bool {
	if len(data) < sampleSize {
		return false
	}
	const pairsInNoise = sampleSize * (sampleSize - 1) / 2 / 256
	for at := 0; at+sampleSize <= len(data); at += max(sampleSize, len(data)/samples) {
		var seen [256]uint16
		pairs := 0
		for _, b := range data[at : at+sampleSize] {
			pairs += int(seen[b])
			seen[b]++
		}
		if pairs > pairsInNoise*5/4 {
			return false
		}
	}
	return true
}
