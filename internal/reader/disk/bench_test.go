package disk

import (
	"math/rand/v2"
	"runtime"
	"testing"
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
