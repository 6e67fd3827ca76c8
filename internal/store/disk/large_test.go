package disk

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/model/tree"
)

var indexBlocks = flag.Int("blocks", 1e6, "in the index of BenchmarkLargeIndex")

// streamed returns the nth block of a run of 1 GiB files, each in a segment of its own.
func streamed(n int) relocation {
	file, index := uint64(n/4096), n%4096
	id := block.ID{Stub: tree.Stub{Ino: tree.Ino(file), Version: tree.Version{Number: 1, Tag: 7}, Size: 1 << 30}, Index: int64(index)}
	return relocation{id: id, to: location{salt: file * 0x9e3779b97f4a7c15, offset: uint32(index * block.Size), length: uint32(1 + Hash(id)%block.Size), use: Use{Job: 1}}}
}

// ingest gives the index that many blocks in sorted tables, which takes a small part of the time that writing them would.
func ingest(b *testing.B, x *index, dir string, blocks int) {
	var w *sstable.Writer
	var paths []string
	keys := 0
	set := func(key, value []byte) {
		if keys%2e6 == 0 {
			if w != nil {
				require.NoError(b, w.Close())
			}
			paths = append(paths, filepath.Join(dir, fmt.Sprint(keys)))
			file, err := vfs.Default.Create(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
			require.NoError(b, err)
			w = sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: x.db.TableFormat(), FilterPolicy: bloom.FilterPolicy(10)})
		}
		if keys++; w.Set(key, value) != nil {
			b.Fatal(w.Error())
		}
	}
	members := make([][]uint32, place.Groups)
	for n := range blocks {
		m := streamed(n)
		set(blockKey(m.id), m.to.encode())
		members[place.GroupOf(m.id)] = append(members[place.GroupOf(m.id)], uint32(n))
	}
	digests := make([]Digest, place.Groups)
	for g, numbers := range members {
		for _, n := range numbers {
			id := streamed(int(n)).id
			set(id.Append(groupKey(memberPrefix, place.Group(g))), nil)
			digests[g] = Digest{digests[g].Count + 1, digests[g].Sum + Hash(id)}
		}
	}
	require.NoError(b, w.Close())
	require.NoError(b, x.db.Ingest(b.Context(), paths))
	x.write(func(batch *pebble.Batch) {
		for g, d := range digests {
			setCounted(batch, groupKey(digestPrefix, place.Group(g)), d.Count, d.Sum)
		}
	})
}

// BenchmarkLargeIndex reports CPU for each block, compactions included. Run it with -benchtime 1x -blocks 100000000.
func BenchmarkLargeIndex(b *testing.B) {
	dir, blocks := b.TempDir(), *indexBlocks
	d := &Disk{}
	open := func() {
		var err error
		d.index, err = openIndex(vfs.Default, filepath.Join(dir, indexDir))
		require.NoError(b, err)
		d.index.loadGroups()
	}
	measure := func(unit string, work func() (count int)) {
		cpu := func() int64 {
			var usage syscall.Rusage
			require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
			return usage.Utime.Nano() + usage.Stime.Nano()
		}
		before, count := cpu(), work()
		require.NoError(b, d.index.db.Flush())
		for d.index.db.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(100 * time.Millisecond)
		}
		b.ReportMetric(float64(cpu()-before)/1e3/float64(count), unit)
	}
	open()
	ingest(b, d.index, dir, blocks)
	b.ReportMetric(float64(d.index.db.Metrics().DiskSpaceUsage())/float64(blocks), "B/block")
	require.NoError(b, d.index.close())
	measure("µs/open", func() int { open(); return 1 })
	defer func() { require.NoError(b, d.index.close()) }()

	const sample = 200_000
	measure("µs/lookup", func() int {
		for range sample {
			m := streamed(rand.N(blocks))
			if at, _ := d.index.location(m.id); at != m.to {
				b.Fatal("wrong location")
			}
		}
		return sample
	})
	measure("µs/listed", func() (listed int) {
		for listed < sample*5 {
			require.NoError(b, d.pages(groupKey(memberPrefix, place.Group(rand.N(place.Groups)))...).each(func(ids []block.ID) error { listed += len(ids); return nil }))
		}
		return listed
	})
	measure("µs/write", func() int {
		for n := blocks; n < blocks+sample*5; n += 8 {
			var moves []relocation
			for i := range 8 {
				m := streamed(n + i)
				m.from = d.index.sight(m.id).at
				moves = append(moves, m)
			}
			d.index.relocate(moves)
		}
		return sample * 5
	})
}
