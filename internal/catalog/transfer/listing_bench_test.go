package transfer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/meta/listing"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire/wiretest"
)

// BenchmarkListings times a node's listings, with no page cached, while it applies
// five large diffs and after each. Run it with -benchtime 1x -v.
func BenchmarkListings(b *testing.B) {
	site := wiretest.NewSite(b)
	d, err := synthetic.Open(config.Synthetic{Files: *benchFiles, Changes: []int64{*benchChanges}, Seed: 1}, b.TempDir())
	require.NoError(b, err)
	defer d.Close()
	source, replica := newNode(b, site, vfs.Default, b.TempDir()), newNode(b, site, vfs.Default, b.TempDir())
	first := foldNext(b, d, source)
	require.NoError(b, replica.Pull(ctx, source.conns, first))
	l := lister{b, listing.New(replica.Catalog, 0, nil), directories(b, replica, first)}
	l.report("the seed", first)
	for range 5 {
		older, to := replica.Newest(), foldNext(b, d, source)
		var applied atomic.Bool
		go func() { assert.NoError(b, replica.Pull(ctx, source.conns, to)); applied.Store(true) }()
		_, latencies := l.list(older, func(int) bool { return applied.Load() })
		b.Logf("while snapshot %d is applied: %s", to.Number, latencies)
		timed(b, "compacting", func() {})
		l.report(fmt.Sprint("snapshot ", to.Number), to)
	}
	l.report("the seed under them", first)
}

func directories(b *testing.B, n *node, s tree.Snapshot) []tree.Ino {
	r, err := n.At(s.Version())
	require.NoError(b, err)
	defer r.Close()
	dirs := []tree.Ino{tree.Root}
	for i := 0; i < len(dirs); i++ {
		require.NoError(b, r.List(dirs[i], "", func(_ []byte, a *tree.Attr) bool {
			if a.IsDir() {
				dirs = append(dirs, a.Ino)
			}
			return true
		}))
	}
	return dirs
}

type lister struct {
	b       *testing.B
	service *listing.Service
	dirs    []tree.Ino
}

// list asks for runs of neighbouring directories, as a walk does, until it has made
// enough calls.
func (l lister) list(s tree.Snapshot, enough func(calls int) bool) (packs [][]byte, latencies string) {
	var took []time.Duration
	for len(took) == 0 || !enough(len(took)) {
		run := l.dirs[rand.IntN(len(l.dirs)):]
		var starts []tree.PageStart
		for _, dir := range run[:min(len(run), 256)] {
			starts = append(starts, tree.PageStart{Dir: dir})
		}
		request := pb.NewListRequest(s.Version(), starts, tree.WithAttrs, 4096)
		start := time.Now()
		reply, err := l.service.List(ctx, request)
		require.NoError(l.b, err)
		took, packs = append(took, time.Since(start)), append(packs, reply.Packs...)
	}
	slices.Sort(took)
	return packs, fmt.Sprintf("a call takes %.1f ms at p50 and %.1f at p99", took[len(took)/2].Seconds()*1e3, took[len(took)*99/100].Seconds()*1e3)
}

func (l lister) report(what string, s tree.Snapshot) {
	start := cpuSeconds(l.b)
	packs, latencies := l.list(s, func(calls int) bool { return calls == 400 })
	listed, entries := cpuSeconds(l.b), 0
	pages, err := tree.Unpack(packs...)
	require.NoError(l.b, err)
	for _, page := range pages {
		entries += page.Len()
	}
	parsed := cpuSeconds(l.b)
	_, err = l.service.Measure(ctx, &pb.MeasureRequest{Snapshot: pb.FromVersion(s.Version()), Dir: uint64(tree.Root)})
	require.NoError(l.b, err)
	l.b.Logf("%s: %.0f ns of CPU an entry, %d entries a page; %s; the longest Measure takes %.0f ms of CPU",
		what, (listed-start)*1e9/float64(entries), entries/len(pages), latencies, (cpuSeconds(l.b)-parsed)*1e3)
}
