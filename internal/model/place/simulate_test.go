package place

import (
	"fmt"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// layouts map a block of a file to one that Ring places where the layout would.
var layouts = []struct {
	name string
	as   func(file *tree.Entry, id block.ID) block.ID
}{
	{"farsnap", func(_ *tree.Entry, id block.ID) block.ID { return id }},
	{"stripe-1", func(_ *tree.Entry, id block.ID) block.ID { return striped(id, 1) }},
	{"stripe-4", func(_ *tree.Entry, id block.ID) block.ID { return striped(id, 4) }},
	{"stripe-32", func(_ *tree.Entry, id block.ID) block.ID { return striped(id, 32) }},
	{"directory", func(file *tree.Entry, id block.ID) block.ID {
		if file.Size <= 1<<20 {
			return block.ID{Stub: tree.Stub{Ino: file.Parent, Version: id.Stub.Version}}
		}
		return striped(id, (8<<20)/block.Size)
	}},
	{"inodes-16", byInodes(16)},
	{"inodes-64", byInodes(64)},
	{"inodes-256", byInodes(256)},
}

// byInodes keeps the files of one block together if their inode numbers are in one run, and has 65,536 groups.
func byInodes(run tree.Ino) func(*tree.Entry, block.ID) block.ID {
	return func(_ *tree.Entry, id block.ID) block.ID {
		if id.Stub.Size <= block.Size {
			id = block.ID{Stub: tree.Stub{Ino: id.Stub.Ino / run}}
		}
		return nth(int(ungroupedKey(id) % 65536))
	}
}

func striped(id block.ID, blocks int64) block.ID {
	id.Index, id.Stub.Size = id.Index/blocks, 0
	return id
}

// BenchmarkLayouts places the burst's shared set on 64 stores. It reports the busiest
// store's frames over the mean, and the calls of a worker that fetches one file, or
// 2,048, at a time, and of one that streams a GiB in steps of 1 MiB, or reads small files with
// neighbouring inode numbers 128 at a time. Run it with -benchtime 1x.
func BenchmarkLayouts(b *testing.B) {
	const stores, placements = 64, 20
	model, err := synthetic.New(synthetic.Spec{Files: 50e6, Seed: 1})
	require.NoError(b, err)
	reads, frames := model.At(0).SharedReads(), map[block.ID]int{}
	data, total := make([]byte, block.Size), 0
	for _, read := range reads {
		read.File.Parent = tree.Ino(xxh3.HashString(path.Dir(read.Path)))
		for _, id := range block.Span(nil, read.File.Stub(), 0, read.File.Size) {
			_, _ = read.File.ReadAt(data[:id.Len()], id.Offset())
			frames[id] = len(block.Seal(nil, id, data[:id.Len()], block.Fast))
			total += frames[id]
		}
	}
	b.Logf("%d files, %d blocks, %d bytes of frames", len(reads), len(frames), total)
	for _, layout := range layouts {
		b.Run(layout.name, func(b *testing.B) {
			var busiest []float64
			var single, batched, streamed, scanned int
			for placement := range placements {
				names := make([]Store, stores)
				for i := range names {
					names[i].Name = fmt.Sprint(placement, "-", i)
				}
				ring, load := NewRing(names), make([]int, stores)
				if layout.name != "farsnap" {
					ring = ring.Ungrouped()
				}
				// Each has the pairs of a request and a store.
				files, batches, steps := map[[2]int]bool{}, map[[2]int]bool{}, map[[2]int]bool{}
				owner := func(file *tree.Entry, id block.ID) int {
					return ring.Best(layout.as(file, id), func(int) bool { return true })
				}
				for i, read := range reads {
					for _, id := range block.Span(nil, read.File.Stub(), 0, read.File.Size) {
						store := owner(&read.File.Entry, id)
						load[store] += frames[id]
						files[[2]int{i, store}], batches[[2]int{i / 2048, store}] = true, true
					}
				}
				var large tree.Entry
				large.Size = 1 << 30
				for _, id := range block.Span(nil, large.Stub(), 0, large.Size) {
					steps[[2]int{int(id.Offset() >> 20), owner(&large, id)}] = true
				}
				scans := map[[2]int]bool{}
				for i := range 4096 {
					var small tree.Entry
					small.Parent = tree.Ino(i / 1024)
					scans[[2]int{i / 128, owner(&small, block.ID{Stub: tree.Stub{Ino: tree.Ino(1e6 + i), Size: 1}})}] = true
				}
				scanned += len(scans)
				busiest = append(busiest, float64(slices.Max(load)*stores)/float64(total))
				single, batched, streamed = single+len(files), batched+len(batches), streamed+len(steps)
			}
			slices.Sort(busiest)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(busiest[placements/2], "busiest/mean")
			b.ReportMetric(busiest[placements-1], "worst-busiest/mean")
			b.ReportMetric(float64(single)/placements, "calls-singly")
			b.ReportMetric(float64(batched)/placements, "calls-batched")
			b.ReportMetric(float64(streamed)/placements, "calls/GiB")
			b.ReportMetric(float64(scanned)/placements/4096, "calls/neighbour")
		})
	}
}
