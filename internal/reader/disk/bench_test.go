package disk

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"farsnap/internal/model/block"
)

// BenchmarkIndex lists as many blocks as it is given iterations. 40 million are 4 TB of files of 100 KB.
func BenchmarkIndex(b *testing.B) {
	x, rows := newIndex(), make([]row, 10_000)
	for done := 0; done < b.N; done += len(rows) {
		for i := range rows {
			rows[i] = row{rand.Uint64(), newExtent(26*i, 26, 0)}
		}
		seg := &segment{}
		x.enrol(seg)
		x.add(seg, rows)
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(x.rows), "bytes/block")
}

// BenchmarkStream reads a file from the temporary directory's disk, in the kernel's pieces.
func BenchmarkStream(b *testing.B) {
	const size = 512 << 20
	options, ids := Options{Dirs: []string{b.TempDir()}, Capacity: 2 * size, Porter: process.Command}, blocksOf(noise, size)
	c := Open(options)
	for ; c.Usage().Blocks < int64(len(ids)); c = Open(options) {
		put(c, 1, ids...)
		c.Close()
	}
	defer c.Close()
	b.SetBytes(size)
	piece := make([]byte, block.Size/2)
	for b.Loop() {
		for _, id := range ids {
			if !c.Copy(1, id, 0, piece) || !c.Copy(1, id, len(piece), piece) {
				b.Fatal("a miss")
			}
		}
	}
}
