package e2e

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/console"
)

var seedFiles = flag.Int64("seed-files", 5_000_000, "the size of BenchmarkKilledSeed's tree")

// BenchmarkKilledSeed reports how much more of the tree crosses the link when one
// side is killed at 90% of a seed.
func BenchmarkKilledSeed(b *testing.B) {
	ctx := b.Context()
	c, err := lab.Up(ctx, b.TempDir(), lab.Options{
		Synthetic: &config.Synthetic{Files: *seedFiles, Seed: 1, Changes: []int64{10}}, Stores: 1, Program: labtest.Program(b),
		RTT: config.Duration(60 * time.Millisecond), Rate: 10e9 / 8, Interval: config.Duration(time.Hour),
	})
	require.NoError(b, err)
	defer func() { require.NoError(b, c.Down()) }()
	sent := func() int64 {
		stats, err := c.Link(ctx, lab.LinkStats)
		require.NoError(b, err)
		return stats.BytesToDestination
	}
	whole := sent()
	b.ReportMetric(float64(whole)/1e6, "seed-MB")
	for _, side := range []string{lab.Destination, lab.Source} {
		require.NoError(b, c.Wipe(lab.Destination))
		before := sent()
		require.NoError(b, c.Start(ctx, lab.All))
		for sent()-before < whole*9/10 {
			time.Sleep(5 * time.Millisecond)
		}
		require.NoError(b, c.Kill(side))
		b.ReportMetric(100*float64(sent()-before)/float64(whole), "%-at-kill-of-"+side)
		require.NoError(b, c.Start(ctx, lab.All))
		require.NoError(b, c.AwaitSnapshot(ctx, 1))
		b.ReportMetric(100*float64(sent()-before-whole)/float64(whole), "%-resent-for-"+side)
	}
}

func TestAResyncAfter72SnapshotsShipsTheNetChangeAndWalksNothing(t *testing.T) {
	const files, hot = 20_000, 1000
	s := newSite(t)
	for i := range files {
		s.write(fmt.Sprintf("d%d/f%d", i%100, i), 1)
	}
	s.up()
	cfg, err := config.Load(s.SourceConfig())
	require.NoError(t, err)
	daemon, err := console.Dial(cfg)
	require.NoError(t, err)
	defer daemon.Close()
	report := func() *pb.SourceReport {
		report, err := daemon.Report(t.Context())
		require.NoError(t, err)
		return report
	}
	var last []byte
	churn := func(round int) {
		for i := range hot {
			last = s.write(fmt.Sprintf("d%d/f%d", i%100, i), 2)
		}
		s.write(fmt.Sprint("scratch/", round), 1)
		_ = os.Remove(s.live(fmt.Sprint("scratch/", round-1))) // The first has no predecessor.
	}
	// The link's own count would include the handshakes of connections that a long cut
	// has ended.
	treeBytes := func(r *pb.SourceReport) int64 {
		i := slices.IndexFunc(r.Link.Classes, func(c *pb.LinkUse) bool { return c.Name == "tree" })
		return r.Link.Classes[i].WireBytes
	}
	seeded := report()
	churn(0)
	s.snapshot()
	before := report()
	one := treeBytes(before) - treeBytes(seeded)

	s.link(lab.LinkCut)
	for round := range 72 {
		churn(round + 1)
		s.Run("source", "snapshot")
	}
	s.link(lab.LinkHeal)
	s.snapshot()
	after := report()
	resync := treeBytes(after) - treeBytes(before)
	t.Logf("one snapshot moved %d bytes and the resync %d; the source scanned %d files and read %d changes",
		one, resync, after.FilesScanned-before.FilesScanned, after.ChangesRead-before.ChangesRead)
	require.Positive(t, one)
	require.Less(t, resync, 3*one, "the offer that the cut held up, and the net change")
	for _, class := range after.Link.Classes {
		require.True(t, class.Name == "tree" || class.WireBytes == 0, "contents crossed: %v", class)
	}
	require.Equal(t, before.FilesScanned, after.FilesScanned)
	s.requireFile(fmt.Sprintf("%s/d%d/f%d", s.mount("worker-0"), (hot-1)%100, hot-1), last)
}
