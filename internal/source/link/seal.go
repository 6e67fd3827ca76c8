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
	// quickSeal is the length below which a block isn't worth a place in line, nor
	// the cache misses of a thorough search.
	quickSeal = 32 << 10
	// A block that waits this long for a core shows that there is none to spare,
	// and then that compression is holding the link back.
	busyWait, overloadedWait = 100 * time.Microsecond, 25 * time.Millisecond

	sampleSize, samples = 512, 8
)

// sealer compresses as hard as the data deserves and the CPU allows.
type sealer struct {
	cores chan struct{} // leaves a quarter of them for sending and for the tree
}

func newSealer() *sealer {
	return &sealer{cores: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4))}
}

func (s *sealer) seal(dst []byte, id block.ID, data []byte) block.Frame {
	if len(data) < quickSeal {
		return block.Seal(dst, id, data, block.Fast)
	}
	start := time.Now()
	s.cores <- struct{}{}
	defer func() { <-s.cores }()
	return block.Seal(dst, id, data, effort(id.Stub.Size, time.Since(start)))
}

// effort says how hard to compress a block that waited that long for a core.
func effort(fileSize int64, waited time.Duration) block.Effort {
	switch {
	case fileSize <= sharedFile && waited < busyWait:
		return block.Thorough
	case fileSize > sharedFile && waited > overloadedWait:
		return block.Plain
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
