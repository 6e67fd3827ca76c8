package transfer_test

import (
	"context"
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

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/wire/wiretest"
	"farsnap/internal/source/driver"
)

var (
	benchFiles   = flag.Int64("files", 1_000_000, "files in the benchmark's tree")
	benchChanges = flag.Int64("changes", 60_000, "changes in each large diff")
	benchNodes   = flag.Int("nodes", 3, "its catalog nodes")
	benchDiffs   = flag.Int("diffs", 20, "diffs that BenchmarkChurn folds")
	benchHistory = flag.Uint64("history", 0, "snapshots that it keeps beside the newest")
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
		timed(b, fmt.Sprint("fold ", step+1), func() { foldNext(b, d, source) })
		timed(b, fmt.Sprint("pull ", step+1), func() { pullEverywhere(b, source, nodes) })
		p := nodes[0].Progress()
		b.Logf("snapshot %d: %d records, %d bytes on the wire, %d on disk, %d entries", p.To.Number, p.Records, p.Bytes, diskBytes(dir), p.To.Entries)
	}
	for i, what := range []string{"reclaim two large", "reclaim one small"} {
		timed(b, what, func() {
			require.NoError(b, source.Reclaim(ctx, func(s tree.Snapshot) bool { return s.Number > uint64(2+i) }))
		})
	}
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
	to := foldNext(b, d, source)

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

// foldNext takes a snapshot and adds it to the source's catalog.
func foldNext(b *testing.B, d driver.Driver, source *node) tree.Snapshot {
	taken, err := d.Take(ctx)
	require.NoError(b, err)
	older := source.Newest()
	mode, produce := catalog.Changes, func(emit tree.Emit) error { return d.Changes(ctx, older.UUID, taken.UUID, emit) }
	if older.Number == 0 {
		mode, produce = catalog.Full, func(emit tree.Emit) error { return d.Scan(ctx, taken.UUID, emit) }
	}
	folded, err := source.Fold(ctx, tree.Snapshot{Number: older.Number + 1, UUID: taken.UUID}, mode, produce)
	require.NoError(b, err)
	return folded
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

// timed also waits for the compactions that run sets off, and reports their cost.
func timed(b *testing.B, what string, run func()) {
	start, before := time.Now(), cpuSeconds(b)
	pprof.Do(ctx, pprof.Labels("step", what), func(context.Context) { run() })
	took, after := time.Since(start), cpuSeconds(b)
	settled := settle(b)
	b.Logf("%s: %.3f s, %.1f s of CPU and %.1f afterwards, peak memory so far %d MiB", what, took.Seconds(), after-before, settled-after, usage(b).Maxrss>>10)
}

// settle waits until the process is idle, and returns the CPU-seconds that it has used.
func settle(b *testing.B) float64 {
	for {
		before := cpuSeconds(b)
		time.Sleep(300 * time.Millisecond)
		if after := cpuSeconds(b); after-before <= 0.02 {
			return after
		}
	}
}

func usage(b *testing.B) (u syscall.Rusage) {
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return u
}

func cpuSeconds(b *testing.B) float64 {
	u := usage(b)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds()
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

// BenchmarkChurn folds diff after diff and reclaims after each, to show where their
// costs level off. It lets compactions finish in between, as five minutes would.
func BenchmarkChurn(b *testing.B) {
	const group = 5
	d, err := synthetic.Open(config.Synthetic{Files: *benchFiles, Changes: []int64{*benchChanges}, Seed: 1}, b.TempDir())
	require.NoError(b, err)
	defer d.Close()
	dir := b.TempDir()
	source := newNode(b, wiretest.NewSite(b), vfs.Default, dir)
	newest := foldNext(b, d, source)
	for done := group; done <= *benchDiffs; done += group {
		var took time.Duration
		var fold, reclaim, compact float64
		for range group {
			began, start := time.Now(), cpuSeconds(b)
			pprof.Do(ctx, pprof.Labels("step", fmt.Sprint("folds to ", done)), func(context.Context) { newest = foldNext(b, d, source) })
			took += time.Since(began)
			folded := cpuSeconds(b)
			require.NoError(b, source.Reclaim(ctx, func(s tree.Snapshot) bool { return s.Number+*benchHistory >= newest.Number }))
			reclaimed := cpuSeconds(b)
			fold, reclaim, compact = fold+folded-start, reclaim+reclaimed-folded, compact+settle(b)-reclaimed
		}
		b.Logf("to diff %d: %.2f s a fold; CPU-seconds a diff: %.2f to fold, %.2f to reclaim, %.2f afterwards; %d bytes a name",
			done, took.Seconds()/group, fold/group, reclaim/group, compact/group, diskBytes(dir)/newest.Entries)
	}
}
