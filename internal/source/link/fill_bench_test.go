package link_test

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/lab"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// setting returns the number in an environment variable.
func setting(b *testing.B, name string, usual int) int {
	n, err := strconv.Atoi(cmp.Or(os.Getenv(name), strconv.Itoa(usual)))
	require.NoError(b, err)
	return n
}

// BenchmarkFills reads one environment as look-ahead would, and then several similar ones at once. It reports the CPU
// of the source and of the stores, which keep two copies. FILES=5000000 gives environments of 1.4 GB.
func BenchmarkFills(b *testing.B) {
	files, others := int64(setting(b, "FILES", 1_000_000)), setting(b, "OTHERS", 8)
	f := newFillLab(b, files)
	f.fill("new", synthetic.SharedSet)
	var dirs []string
	for i := range others {
		dirs = append(dirs, fmt.Sprintf("%s-%d", synthetic.SharedSet, i+2))
	}
	f.fill("similar", dirs...)
}

func newFillLab(b *testing.B, files int64) *firstSeconds {
	return newLab(b, synthetic.Spec{Files: files, Similar: true}, lab.Options{
		Stores: setting(b, "STORES", 10), Copies: 2, Rate: 1_250_000_000, Program: os.Getenv("FARSNAP"), StoreCapacity: 4 << 30, StoreCache: 128 << 20,
	}, 0)
}

func (f *firstSeconds) stores() []string {
	names, err := f.Names(lab.Destination)
	require.NoError(f.b, err)
	return slices.DeleteFunc(names, func(name string) bool { return lab.KindOf(name) != "store" })
}

// fill hydrates directories and reads them, all at once, each with its small files first.
func (f *firstSeconds) fill(name string, dirs ...string) {
	stores := f.stores()
	var sets [][]block.ID
	var blocks float64
	for _, dir := range dirs {
		ids := blocksOf(f.files(dir), block.SharedFile)
		slices.SortStableFunc(ids, func(a, b block.ID) int {
			return cmp.Or(cmp.Compare(min(a.Stub.Size>>16, 1), min(b.Stub.Size>>16, 1)), cmp.Compare(a.Stub.Ino, b.Stub.Ino))
		})
		sets, blocks = append(sets, ids), blocks+float64(len(ids))
	}
	source, stored, start := cpuOf(f.b, f.Cluster, lab.Source), cpuOf(f.b, f.Cluster, stores...), time.Now()
	var reads errgroup.Group
	for i, ids := range sets {
		ask := site.Ask{Class: pb.Class_CLASS_LOOK_AHEAD, Job: fmt.Sprint(i, ":job"), HydratedOnly: true}
		for batch := range slices.Chunk(ids, 2048) {
			reads.Go(func() error {
				if err := f.hydrate(ask.Class, ask.Job, batch); err != nil {
					return err
				}
				_, err := f.site.Read(f.b.Context(), ask, batch, func(block.Frame) {})
				return err
			})
		}
	}
	require.NoError(f.b, reads.Wait())
	f.b.ReportMetric(time.Since(start).Seconds(), name+"-s")
	time.Sleep(time.Second) // for late second copies
	f.b.ReportMetric(blocks, name+"-blocks")
	f.b.ReportMetric((cpuOf(f.b, f.Cluster, lab.Source)-source)/blocks*1e6, name+"-source-µs/block")
	f.b.ReportMetric((cpuOf(f.b, f.Cluster, stores...)-stored)/blocks*1e6, name+"-stores-µs/block")
}
