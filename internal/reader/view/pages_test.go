package view_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/feed"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

var listedFiles = flag.Int64("listed-files", 5_000_000, "files in the tree that the benchmarks list")

// browser is a lab with a synthetic tree, for tests of listings alone.
type browser struct {
	testing.TB
	lab   *labtest.Lab
	truth synthetic.Tree
	site  *site.Site
	lease *lease.Lease
}

func browse(t testing.TB, files int64, catalogs int) *browser {
	return browseWith(t, files, catalogs, 1)
}

func browseWith(t testing.TB, files int64, catalogs, stores int) *browser {
	l := labtest.Up(t, lab.Options{Synthetic: &config.Synthetic{Files: files, Seed: 7}, Catalogs: catalogs, Stores: stores, Copies: 1})
	model, err := synthetic.New(synthetic.Spec{Files: files, Seed: 7})
	require.NoError(t, err)
	b := &browser{TB: t, lab: l, truth: model.At(0), site: l.Site()}
	leases, err := lease.NewManager(b.site, "")
	require.NoError(t, err)
	t.Cleanup(leases.Close)
	b.lease, err = leases.Acquire(t.Context(), lease.Request{Owner: lease.OwnerOf(uint32(os.Getuid()))})
	require.NoError(t, err)
	return b
}

func (b *browser) open(cacheBytes int64) *view.View {
	v, err := view.NewHost(b.site, cacheBytes).Open(b.Context(), b.lease, view.Options{})
	require.NoError(b, err)
	b.Cleanup(v.Close)
	return v
}

func (b *browser) resolve(v *view.View, name string) (e tree.Entry, err error) {
	e = v.Root()
	for part := range strings.SplitSeq(name, "/") {
		if e, err = v.Lookup(b.Context(), e.Ino, part); err != nil {
			break
		}
	}
	return e, err
}

// walk lists a subtree, one whole directory at a time and in no order among siblings.
func (b *browser) walk(v *view.View, top string, detail tree.Detail, visit func(*tree.Entry)) (entries int64) {
	e, err := b.resolve(v, top)
	require.NoError(b, err)
	list, random := v.ReadDir, rand.New(rand.NewPCG(1, 2))
	if detail == tree.NamesOnly {
		list = v.ReadNames
	}
	for todo := []tree.Ino{e.Ino}; len(todo) > 0; {
		dir, rest := todo[len(todo)-1], len(todo)-1
		todo = todo[:rest]
		if err := list(b.Context(), dir, 0, func(e *tree.Entry) bool {
			if entries++; e.IsDir() {
				todo = append(todo, e.Ino)
			}
			visit(e)
			return true
		}); err != nil {
			b.Error(err)
		}
		found := todo[rest:]
		random.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
	}
	return entries
}

// start looks up what a starting job does.
func (b *browser) start(v *view.View, reads []synthetic.SharedRead) {
	for _, read := range reads {
		if _, err := b.resolve(v, read.Missing); err != fs.ErrNotExist { //nolint:errorlint // It is never wrapped.
			b.Fatal(read.Missing, err)
		}
		if e, err := b.resolve(v, read.Path); err != nil || e.Size != read.File.Size {
			b.Fatal(read.Path, err)
		}
	}
}

func (b *browser) below(top string) map[tree.Link]tree.Attr {
	e, err := b.truth.Lookup(top)
	require.NoError(b, err)
	all := map[tree.Link]tree.Attr{}
	for _, e := range b.truth.Walk(&e) {
		all[e.Link] = e.Attr
	}
	return all
}

func TestListingsComeInBulkWithinABudget(t *testing.T) {
	t.Parallel()
	b := browse(t, 400_000, 1)
	truth := b.below("projects")

	t.Run("a walk", func(t *testing.T) {
		for detail, mostBytes := range map[tree.Detail]int64{tree.NamesOnly: 11, tree.WithAttrs: 23} {
			for _, cacheBytes := range []int64{256 << 20, 16 << 20} { // The tree fits, or far from it.
				v := b.open(cacheBytes)
				entries := b.walk(v, "projects", detail, func(e *tree.Entry) {
					want := truth[e.Link]
					if e.Ino != want.Ino || e.Mode&syscall.S_IFMT != want.Mode&syscall.S_IFMT || e.Mtime != want.Mtime && (detail == tree.WithAttrs || !e.IsRegular()) {
						t.Fatalf("listed %+v in place of %+v", e, want)
					}
				})
				require.EqualValues(t, len(truth), entries)
				got := v.ListStats()
				t.Logf("%d entries: %+v", entries, got)
				assert.Less(t, got.Calls, entries/2000)
				assert.Less(t, got.Entries, 2*entries)
				assert.Less(t, got.Bytes, mostBytes*got.Entries)
			}
		}
	})

	t.Run("shuffled lookups", func(t *testing.T) {
		v, reads := b.open(256<<20), b.truth.SharedReads()
		b.start(v, reads)
		got := v.ListStats()
		t.Logf("%d reads: %+v", len(reads), got)
		assert.Less(t, got.Calls, int64(len(reads)/100))
		assert.Less(t, got.Entries, int64(2*len(b.below(synthetic.SharedSet))))
	})

	t.Run("one path", func(t *testing.T) {
		v := b.open(256 << 20)
		_, err := b.resolve(v, b.truth.Slices()[0].Shares[0])
		require.NoError(t, err)
		assert.Less(t, v.ListStats().Entries, int64(4*tree.PageEntries))
	})

	t.Run("lookups all over", func(t *testing.T) {
		v := b.open(32 << 20)
		top, err := b.truth.Lookup("projects")
		require.NoError(t, err)
		var names []string
		for name := range b.truth.Walk(&top) {
			names = append(names, name)
		}
		random := rand.New(rand.NewPCG(3, 4))
		for range 300 {
			_, err := b.resolve(v, names[random.IntN(len(names))])
			require.NoError(t, err)
		}
		got := v.ListStats()
		t.Logf("%+v", got)
		assert.Less(t, got.Entries, 200_000+got.Calls*(256+tree.PageEntries), "the credit, and then the least budget")
	})

	t.Run("lookups all over a tree that is far too large for the cache", func(t *testing.T) {
		const lookups, cacheBytes = 2000, 4 << 20
		v, looked := b.open(cacheBytes), 0
		for l, want := range truth {
			e, err := v.Lookup(t.Context(), l.Parent, l.Name)
			require.NoError(t, err)
			e.Version = tree.Version{}
			require.Equal(t, want, e.Attr)
			if looked++; looked == lookups {
				break
			}
		}
		before := v.ListStats()
		assert.Less(t, before.Entries, int64(cacheBytes/64+20*lookups))
		reads := b.truth.SharedReads()
		b.start(v, reads)
		assert.Greater(t, v.ListStats().Calls, before.Calls, "lookups that lie together bring pages again")
	})

	t.Run("a lookup after a listing of names", func(t *testing.T) {
		v, share := b.open(256<<20), b.truth.Slices()[0].Shares[0]
		var links []tree.Link
		b.walk(v, share, tree.NamesOnly, func(e *tree.Entry) { links = append(links, e.Link) })
		before := v.ListStats()
		for _, l := range links {
			_, err := v.Lookup(t.Context(), l.Parent, l.Name+"~")
			require.ErrorIs(t, err, fs.ErrNotExist)
		}
		assert.Equal(t, before, v.ListStats(), "names tell what is absent")
		for _, l := range links {
			e, err := v.Lookup(t.Context(), l.Parent, l.Name)
			require.NoError(t, err)
			e.Version = tree.Version{}
			require.Equal(t, truth[l], e.Attr)
		}
	})
}

// loaded returns how many pages each node has read from its catalog, in rising order.
func (b *browser) loaded() (pages []int) {
	for i := range b.lab.Options.Catalogs {
		response, err := http.Get(b.lab.StatusURL(fmt.Sprint("catalog-", i)) + "metrics") //nolint:noctx // The lab is local.
		require.NoError(b, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(b, errors.Join(err, response.Body.Close()))
		_, rest, _ := strings.Cut(string(text), "\nfarsnap_listing_loads_total ")
		pages = append(pages, 0)
		_, err = fmt.Sscan(rest, &pages[i])
		require.NoError(b, err)
	}
	return slices.Sorted(slices.Values(pages))
}

// steadySite sends a call to the node that its affinity picks, and waits for that node however
// busy the machine is. A real site would turn to the next after a timeout; its own tests cover the picking.
type steadySite struct {
	*site.Site
	nodes []grpc.ClientConnInterface
	own   uint64 // the key of calls that have none
}

func (s steadySite) Catalog() pb.CatalogClient { return pb.NewCatalogClient(s) }

func (s steadySite) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	key := s.own
	for _, option := range options {
		if a, ok := option.(site.Affinity); ok {
			key = cmp.Or(a.Key, key)
		}
	}
	return s.nodes[key%uint64(len(s.nodes))].Invoke(ctx, method, request, reply)
}

func TestOneNodeServesAWalkUntilItIsPopular(t *testing.T) {
	t.Parallel()
	b := browse(t, 100_000, 3)
	var nodes []grpc.ClientConnInterface
	require.Eventually(t, func() bool { return len(b.site.Latest().GetCatalogs()) == 3 }, time.Minute, 10*time.Millisecond)
	for _, m := range b.site.Latest().Catalogs {
		node := b.site.CatalogNode(m.Address)
		require.Eventually(t, func() bool {
			_, err := pb.NewCatalogClient(node).Lookup(t.Context(), &pb.LookupRequest{Snapshot: pb.FromVersion(b.lease.Pin().Snapshot.Tree().Version())})
			return err == nil
		}, time.Minute, 10*time.Millisecond, "the node has the snapshot")
		nodes = append(nodes, node)
	}
	walk := func(workers uint64) {
		for worker := range workers {
			s := steadySite{b.site, nodes, worker}
			host := view.NewHostOn(s, feed.NewWorker(t.Context(), s, feed.NewNetwork(s.Site)), 64<<20)
			v, err := host.Open(t.Context(), b.lease, view.Options{})
			require.NoError(t, err)
			b.walk(v, "projects", tree.NamesOnly, func(*tree.Entry) {})
			v.Close()
		}
	}
	walk(8)
	few := b.loaded()
	require.Less(t, few[1], few[2]/10)
	walk(28) // for three groups in all
	assert.Greater(t, b.loaded()[0], few[2]/2)
}

// It isn't parallel, since it counts all of the process's allocations.
func TestACachedLookupAllocatesNothing(t *testing.T) {
	b := browse(t, 2000, 1)
	v, read := b.open(64<<20), b.truth.SharedReads()[0]
	dir, err := b.resolve(v, path.Dir(read.Path))
	require.NoError(t, err)
	ctx := t.Context()
	assert.Zero(t, testing.AllocsPerRun(1000, func() {
		_, dirErr := v.Lookup(ctx, dir.Parent, dir.Name)
		_, fileErr := v.Lookup(ctx, dir.Ino, path.Base(read.Path))
		_, absentErr := v.Lookup(ctx, dir.Ino, "absent")
		if dirErr != nil || fileErr != nil || absentErr == nil {
			t.Fatal(dirErr, fileErr, absentErr)
		}
	}))
}

// BenchmarkListings has new workers take a burst's steps, without reading contents.
// Its CPU time is the worker's.
func BenchmarkListings(b *testing.B) {
	lab := browse(b, *listedFiles, 1)
	all, reads := lab.truth.Slices(), lab.truth.SharedReads()
	measure := func(name string, work func(v *view.View, n int) (entries int64)) {
		b.Run(name, func(b *testing.B) {
			var sum view.ListStats
			var entries int64
			start := cpuNanos(b)
			for n := 0; b.Loop(); n++ {
				v := lab.open(1 << 30)
				entries += work(v, n)
				got := v.ListStats()
				sum = view.ListStats{Calls: sum.Calls + got.Calls, Entries: sum.Entries + got.Entries, Bytes: sum.Bytes + got.Bytes}
			}
			b.ReportMetric(float64(entries)/float64(b.N), "entries/op")
			b.ReportMetric(float64(sum.Calls)/float64(b.N), "calls/op")
			b.ReportMetric(float64(sum.Entries)/float64(entries), "sent/entry")
			b.ReportMetric(float64(sum.Bytes)/float64(entries), "bytes/entry")
			b.ReportMetric(float64(cpuNanos(b)-start)/float64(entries), "cpu-ns/entry")
		})
	}
	for name, detail := range map[string]tree.Detail{"names": tree.NamesOnly, "attrs": tree.WithAttrs} {
		measure(name, func(v *view.View, n int) int64 {
			return lab.walk(v, all[n%len(all)].Shares[n%synthetic.Shares], detail, func(*tree.Entry) {})
		})
	}
	shared := int64(len(lab.below(synthetic.SharedSet)))
	measure("shared", func(v *view.View, _ int) int64 { lab.start(v, reads); return shared })
}

func cpuNanos(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}
