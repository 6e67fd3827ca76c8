package storm

import (
	"context"
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxTouched is more than any role uses in a burst.
	maxTouched = 14 << 30
	touchStep  = 8 << 20
)

// touchMemory writes to most of the free memory and frees it again, for at most limit.
// A virtual machine's host supplies each page at its first use, which is slow enough to
// show in a burst. It returns the share of the pages that it reached.
func touchMemory(ctx context.Context, limit time.Duration) (float64, error) {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil || limit <= 0 {
		return 0, err
	}
	size := min(int(info.Freeram)*int(info.Unit)/100*85, maxTouched)
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return 0, os.NewSyscallError("mmap", err)
	}
	// Huge pages are only faster. A child must not copy the mapping.
	_, _ = unix.Madvise(memory, unix.MADV_HUGEPAGE), unix.Madvise(memory, unix.MADV_DONTFORK)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	pieces := make(chan []byte)
	var touching sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		touching.Go(func() {
			for piece := range pieces {
				// MADV_POPULATE_WRITE would hold a lock that starting a process needs.
				for i, page := 0, os.Getpagesize(); i < len(piece); i += page {
					piece[i] = 1
				}
			}
		})
	}
	touched := 0
	for piece := range slices.Chunk(memory, touchStep) {
		if ctx.Err() != nil {
			break
		}
		pieces <- piece
		touched += len(piece)
	}
	close(pieces)
	touching.Wait()
	// The second call resets the peak memory that the report gives for this process.
	return float64(touched) / float64(size), errors.Join(unix.Munmap(memory), os.WriteFile("/proc/self/clear_refs", []byte("5"), 0))
}
