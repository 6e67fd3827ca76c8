package link_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/lab"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// blocksOf returns those of each file's first bytes.
func blocksOf(files []tree.Stub, bytes int64) (ids []block.ID) {
	for _, file := range files {
		ids = block.Span(ids, file, 0, bytes)
	}
	return ids
}

// warm hydrates blocks, and returns the bytes that crossed the link.
func (f *firstSeconds) warm(ids []block.ID) float64 {
	before, err := f.Link(f.b.Context(), lab.LinkStats)
	require.NoError(f.b, err)
	var batches errgroup.Group
	batches.SetLimit(32)
	for batch := range slices.Chunk(ids, 4096) {
		batches.Go(func() error { return f.hydrate(pb.Class_CLASS_BACKGROUND, "0:job", batch) })
	}
	require.NoError(f.b, batches.Wait())
	after, err := f.Link(f.b.Context(), lab.LinkStats)
	require.NoError(f.b, err)
	return float64(after.BytesToDestination - before.BytesToDestination)
}

// BenchmarkTwoCores shows what a source of two cores sends on a link of 100 Gb/s.
func BenchmarkTwoCores(b *testing.B) {
	f := newPinnedLab(b, synthetic.Spec{Files: 1_000_000}, 2, 6, 12_500_000_000)
	big := func(path string) []block.ID {
		e, err := f.model.At(0).Lookup(path)
		require.NoError(b, err)
		return blocksOf([]tree.Stub{{Ino: e.Ino, Version: f.first, Size: e.Size}}, 3e9)
	}
	small := slices.DeleteFunc(f.files("projects"), func(file tree.Stub) bool { return file.Size > 8<<10 || file.Ino>>12%4 != 0 })
	for _, set := range []struct {
		name string
		ids  []block.ID
	}{{"noise", big(synthetic.BigRandom)}, {"text", big(synthetic.BigText)}, {"small", blocksOf(small, block.Size)}} {
		var bytes float64
		for _, id := range set.ids {
			bytes += float64(id.Len())
		}
		cpu, start := cpuOf(b, f.Cluster, lab.Source), time.Now()
		b.ReportMetric(100*f.warm(set.ids)/bytes, set.name+"-%wire")
		b.ReportMetric(bytes/1e6/time.Since(start).Seconds(), set.name+"-MB/s")
		b.ReportMetric((cpuOf(b, f.Cluster, lab.Source)-cpu)/bytes*1e9, set.name+"-cpu-s/GB")
	}
}

// BenchmarkSimilar hydrates what jobs read of one environment, and then of the 29 others at once, through 1 Gb/s.
func BenchmarkSimilar(b *testing.B) {
	f := newPinnedLab(b, synthetic.Spec{Files: 1_000_000, Similar: true}, 8, 8, 125_000_000)
	var files []tree.Stub
	for program := range synthetic.Programs {
		for _, read := range f.model.At(0).ProgramReads(program) {
			files = append(files, tree.Stub{Ino: read.File.Ino, Version: f.first, Size: read.File.Size})
		}
	}
	each := len(files) / synthetic.Programs
	one := f.warm(blocksOf(files[:each], block.SharedFile))
	start := time.Now()
	b.ReportMetric(1+f.warm(blocksOf(files[each:], block.SharedFile))/one, "times-one")
	b.ReportMetric(time.Since(start).Seconds(), "others-s")
}
