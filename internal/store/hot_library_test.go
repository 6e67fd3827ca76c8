package store

import (
	"math"
	"sync"
	"testing"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/store/disk"
)

type candidate struct {
	hit func(block.ID) bool
	add func(block.Frame)
}

func candidates(limit int64) map[string]candidate {
	own := newHotCache(limit)
	o := otter.Must(&otter.Options[block.ID, block.Frame]{
		MaximumWeight: uint64(limit), Executor: func(fn func()) { fn() },
		Weigher: func(_ block.ID, f block.Frame) uint32 { return uint32(cap(f) + hotOverhead) },
	})
	var mu sync.Mutex
	l := lru.NewSized[block.ID](func(f block.Frame) int64 { return int64(cap(f) + hotOverhead) })
	return map[string]candidate{
		"own": {func(id block.ID) bool {
			e := own.peek(id)
			if e != nil {
				e.hit()
			}
			return e != nil
		}, func(f block.Frame) { own.add(f, disk.Use{}) }},
		"otter": {func(id block.ID) bool { _, ok := o.GetIfPresent(id); return ok }, func(f block.Frame) { o.Set(f.ID(), f) }},
		"lru": {func(id block.ID) bool { mu.Lock(); defer mu.Unlock(); _, ok := l.Get(id); return ok },
			func(f block.Frame) { mu.Lock(); defer mu.Unlock(); l.Add(f.ID(), f); l.Trim(limit) }},
	}
}

// scaledFrame takes a 64th of a real frame's bytes, as do the caches.
func scaledFrame(ino, bytes int) block.Frame {
	id := block.ID{Stub: tree.Stub{Ino: tree.Ino(ino), Size: 1}}
	return block.Seal(make([]byte, 0, max(bytes/64, 64)), id, []byte{1}, block.Plain)[:]
}

// Jobs of five workers read 1,400 shared blocks in order, one job after another. Between two reads
// of a shared block, streams land so many bytes. Each stream block is read once, lag blocks later.
func TestHotLibrariesHitRates(t *testing.T) {
	const limit, shared, jobs = 640 << 20 / 64, 1400, 20
	for _, c := range []struct{ streams, lag int }{{1, 64}, {4, 64}, {4, 256}, {4, 1024}} {
		for name, cache := range candidates(limit) {
			var sharedHits, streamHits, streams int
			for range jobs {
				for i := range shared {
					f := scaledFrame(1+i, 64<<10)
					for range 5 {
						if cache.hit(f.ID()) {
							sharedHits++
						} else {
							cache.add(f)
						}
					}
					for range c.streams {
						streams++
						cache.add(scaledFrame(1<<20+streams, 256<<10))
						if cache.hit(scaledFrame(1<<20+streams-c.lag, 0).ID()) {
							streamHits++
						}
					}
				}
			}
			t.Logf("%v %-6s shared misses %6d, streams hit %3.0f%%", c, name, jobs*shared*5-sharedHits, math.Round(100*float64(streamHits)/float64(streams)))
		}
	}
}

func TestHotLibrariesCPU(t *testing.T) {
	const readers, hits = 8, 1_000_000
	cpu := func() int64 {
		var u unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &u)
		return u.Utime.Nano() + u.Stime.Nano()
	}
	for range 3 {
		for name, cache := range candidates(1 << 30) {
			var ids []block.ID
			for i := range 1400 {
				f := scaledFrame(1+i, 64<<10)
				cache.add(f)
				ids = append(ids, f.ID())
			}
			before := cpu()
			var running sync.WaitGroup
			for r := range readers {
				running.Go(func() {
					for i := range hits {
						cache.hit(ids[(i+100*r)%len(ids)])
					}
				})
			}
			running.Wait()
			t.Logf("%-6s %d ns of CPU a hit", name, (cpu()-before)/(readers*hits))
		}
	}
}
