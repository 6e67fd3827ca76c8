package transfer_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/catalog"
	"farsnap/internal/config"
	"farsnap/internal/driver"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/monitor"
	"farsnap/internal/tree"
	"farsnap/internal/wire/wiretest"
)

var (
	benchFiles   = flag.Int64("files", 1_000_000, "files in the benchmark's tree")
	benchChanges = flag.Int64("changes", 60_000, "changes in each large diff")
	benchNodes   = flag.Int("nodes", 3, "its catalog nodes")
)

// BenchmarkReplicate folds a synthetic tree, two large diffs and a small one, and pulls each to
// catalog nodes in this process, over loopback: the first node from the source,
// and the others from the first. Run it with -benchtime 1x -v.
func BenchmarkReplicate(b *testing.B) {
	site, dir := wiretest.NewSite(b), b.TempDir()
	d, err := synthetic.Open(config.Synthetic{Files: *benchFiles, Changes: []int64{*benchChanges, *benchChanges, 1000}, Seed: 1}, b.TempDir())
	require.NoError(b, err)
	defer d.Close()
	source := newNode(b, site, vfs.Default, dir)
	var nodes []*node
	for range *benchNodes {
		nodes = append(nodes, newNode(b, site, vfs.Default, b.TempDir()))
	}
	for step := range 4 {
		taken, err := d.Take(ctx)
		require.NoError(b, err)
		older := source.Newest()
		mode, produce := catalog.Changes, func(emit driver.Emit) error { return d.Changes(ctx, older.UUID, taken.UUID, emit) }
		if step == 0 {
			mode, produce = catalog.Full, func(emit driver.Emit) error { return d.Scan(ctx, taken.UUID, emit) }
		}
		timed(b, "driver alone", func() { require.NoError(b, produce(func([]driver.File) error { return nil })) })
		timed(b, fmt.Sprint("fold ", step+1), func() {
			_, err := source.Fold(ctx, tree.Snapshot{Number: older.Number + 1, UUID: taken.UUID}, mode, produce)
			require.NoError(b, err)
		})
		timed(b, fmt.Sprint("pull ", step+1), func() { pullEverywhere(b, source, nodes) })
		p := nodes[0].Progress()
		b.Logf("snapshot %d: %d records, %d bytes on the wire, %d on disk, %d entries", p.To.Number, p.Records, p.Bytes, diskBytes(dir), p.To.Entries)
	}
	timed(b, "reclaim", func() { require.NoError(b, source.Reclaim(ctx, func(s tree.Snapshot) bool { return s.Number != 1 })) })
	timed(b, "verify", func() { require.NoError(b, source.Verify(ctx, source.Newest())) })
}

// BenchmarkResume ends a seed's pull when 90% of its records are applied, pulls
// again, and reports how much was sent twice.
func BenchmarkResume(b *testing.B) {
	site := wiretest.NewSite(b)
	d, err := synthetic.Open(config.Synthetic{Files: *benchFiles, Seed: 1}, b.TempDir())
	require.NoError(b, err)
	defer d.Close()
	source, replica := newNode(b, site, vfs.Default, b.TempDir()), newNode(b, site, vfs.Default, b.TempDir())
	taken, err := d.Take(ctx)
	require.NoError(b, err)
	to, err := source.Fold(ctx, tree.Snapshot{Number: 1, UUID: taken.UUID}, catalog.Full, func(emit driver.Emit) error { return d.Scan(ctx, taken.UUID, emit) })
	require.NoError(b, err)

	doomed, kill := context.WithCancel(ctx)
	defer kill()
	go func() {
		for replica.Progress().Records < 2*to.Entries*9/10 && monitor.Sleep(doomed, time.Millisecond) {
			continue
		}
		kill()
	}()
	require.Error(b, replica.Pull(doomed, source.conns, to), "the tree is too small to interrupt")
	require.NoError(b, replica.Pull(ctx, source.conns, to))
	p := replica.Progress()
	whole := p.Bytes + p.ResumedBytes
	b.ReportMetric(100*float64(source.sender.Sent()-whole)/float64(whole), "%resent")
	b.ReportMetric(100*float64(p.ResumedBytes)/float64(whole), "%kept")
}

func pullEverywhere(b *testing.B, source *node, nodes []*node) {
	to := source.Newest()
	var pulls sync.WaitGroup
	pulls.Go(func() { assert.NoError(b, nodes[0].Pull(ctx, source.conns, to)) })
	for _, n := range nodes[1:] {
		pulls.Go(func() {
			err := n.Pull(ctx, nodes[0].conns, to)
			for status.Code(err) == codes.Unavailable && !b.Failed() { // The first node hasn't begun.
				err = n.Pull(ctx, nodes[0].conns, to)
			}
			assert.NoError(b, err)
		})
	}
	pulls.Wait()
}

func timed(b *testing.B, what string, run func()) {
	var before, after syscall.Rusage
	start, err := time.Now(), syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	pprof.Do(ctx, pprof.Labels("step", what), func(context.Context) { run() })
	require.NoError(b, errors.Join(err, syscall.Getrusage(syscall.RUSAGE_SELF, &after)))
	cpu := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	b.Logf("%s: %.3f s, %.1f s of CPU, peak memory so far %d MiB", what, time.Since(start).Seconds(), cpu.Seconds(), after.Maxrss>>10)
}

func diskBytes(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // A compaction may remove a file meanwhile.
			total += info.Size()
		}
		return nil
	})
	return total
}
