package feed

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

var (
	slabMu sync.Mutex
	slab   []byte
)

func packMemory(n int) []byte {
	if os.Getenv("X_HUGE") == "" {
		return make([]byte, 0, n)
	}
	slabMu.Lock()
	defer slabMu.Unlock()
	if len(slab) < n {
		slab = make([]byte, 32<<20)
		_ = unix.Madvise(slab, unix.MADV_HUGEPAGE)
	}
	p := slab[:0:n]
	slab = slab[n:]
	return p
}
