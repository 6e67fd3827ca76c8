package view_test

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/site"
)

func init() { labtest.DetectRaces = true }

// longDir entries fill three pages exactly. Their names are the even numbers.
const longDir = 3 * tree.PageEntries

func nameOf(n int) string { return fmt.Sprintf("%05d", n) }

// rig is a lab whose source has long/ and sub/dir/file, which is also called link.
type rig struct {
	*labtest.Lab
	t      *testing.T
	site   *site.Site
	leases *lease.Manager
	source string
}

func up(t *testing.T) *rig {
	t.Parallel()
	r := &rig{t: t, source: t.TempDir()}
	top := r.write("snapshot-1", "old")
	require.NoError(t, os.Mkdir(filepath.Join(top, "long"), 0o755))
	for i := range longDir {
		require.NoError(t, os.WriteFile(filepath.Join(top, "long", nameOf(2*i)), nil, 0o644))
	}
	require.NoError(t, os.Link(filepath.Join(top, "sub/dir/file"), filepath.Join(top, "link")))
	r.finish(top)
	r.Lab = labtest.Up(t, lab.Options{Directory: &config.Directory{Follow: r.source + "/snapshot-*"}, Catalogs: 1, Stores: 1, Copies: 1})
	r.site = r.Site()
	var err error
	r.leases, err = lease.NewManager(r.site, "")
	require.NoError(t, err)
	t.Cleanup(r.leases.Close)
	return r
}

// write makes a tree whose sub/dir/file has those contents.
func (r *rig) write(name, contents string) (top string) {
	top = filepath.Join(r.source, name)
	require.NoError(r.t, os.MkdirAll(filepath.Join(top, "sub/dir"), 0o755))
	require.NoError(r.t, os.WriteFile(filepath.Join(top, "sub/dir/file"), []byte(contents), 0o644))
	return top
}

// finish ends a copy, so that the source adopts it.
func (r *rig) finish(top string) string {
	require.NoError(r.t, lab.FinishCopy(top))
	return top
}

// advance has a newer snapshot applied, which has only sub/dir/file.
func (r *rig) advance(contents string) {
	require.NoError(r.t, os.Rename(r.finish(r.write("next", contents)), filepath.Join(r.source, "snapshot-2")))
	r.Run(lab.Source, "snapshot", "--wait")
}

func (r *rig) tryOpen(h *view.Host, request lease.Request, options view.Options) (*view.View, error) {
	request.Owner = lease.OwnerOf(uint32(os.Getuid()))
	l, err := r.leases.Acquire(r.t.Context(), request)
	require.NoError(r.t, err)
	v, err := h.Open(r.t.Context(), l, options)
	if err == nil {
		r.t.Cleanup(v.Close)
	}
	return v, err
}

func (r *rig) open(h *view.Host, request lease.Request) *view.View {
	v, err := r.tryOpen(h, request, view.Options{})
	require.NoError(r.t, err)
	return v
}

func (r *rig) find(v *view.View, names ...string) tree.Entry {
	e := v.Root()
	for _, name := range names {
		var err error
		e, err = v.Lookup(r.t.Context(), e.Ino, name)
		require.NoError(r.t, err, name)
	}
	return e
}

func read(ctx context.Context, v *view.View, file tree.Entry) (string, error) {
	data := make([]byte, 100)
	n, err := v.ReadAt(ctx, &file, data, 0)
	return string(data[:n]), err
}

// probe lists a few entries of the long directory from an offset, and looks up the
// names around there.
func probe(t *testing.T, v *view.View, dir tree.Ino, offset int, namesOnly bool) {
	for n := 2*offset - 1; n <= 2*offset+1; n++ {
		e, err := v.Lookup(t.Context(), dir, nameOf(n))
		if n%2 == 0 && offset < longDir {
			assert.NoError(t, err)
			assert.Equal(t, tree.Link{Parent: dir, Name: nameOf(n)}, e.Link)
			assert.NotZero(t, e.Mtime)
		} else {
			assert.ErrorIs(t, err, fs.ErrNotExist, n)
		}
	}
	var got, want []string
	for i := offset; i < min(offset+3, longDir); i++ {
		want = append(want, nameOf(2*i))
	}
	list := v.ReadDir
	if namesOnly {
		list = v.ReadNames
	}
	assert.NoError(t, list(t.Context(), dir, int64(offset), func(e *tree.Entry) bool {
		assert.True(t, namesOnly || e.Mtime != tree.Time{})
		got = append(got, e.Name)
		return len(got) < 3
	}))
	assert.Equal(t, want, got)
}

func TestALongDirectoryFromAnyOffsetWithAnyCache(t *testing.T) {
	r := up(t)
	for _, cacheBytes := range []int64{0, 200 << 10, 64 << 20} { // no page, one page, all
		v := r.open(view.NewHost(r.site, cacheBytes), lease.Request{})
		dir := r.find(v, "long").Ino
		var readers sync.WaitGroup
		for seed := range uint64(4) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 20 {
					probe(t, v, dir, max(random.IntN(4)*tree.PageEntries+random.IntN(5)-2, 0), random.IntN(2) == 0)
				}
			})
		}
		readers.Wait()
		require.NoError(t, v.ReadDir(t.Context(), dir, math.MaxInt64, func(e *tree.Entry) bool { return assert.Fail(t, e.Name) }))
		for _, name := range []string{"\x00", nameOf(2*longDir-2) + "\x00", nameOf(2*longDir-2) + "\x00\x00\x00\x00\x00\x00\x00\x00\x00"} {
			_, err := v.Lookup(t.Context(), dir, name)
			assert.ErrorIs(t, err, fs.ErrNotExist, "%q", name)
		}
	}
}

func TestManyLookupsInALongDirectoryBringItsPagesIfTheyFit(t *testing.T) {
	r := up(t)
	for cacheBytes, fits := range map[int64]bool{1 << 20: false, 64 << 20: true} {
		v := r.open(view.NewHost(r.site, cacheBytes), lease.Request{})
		dir := r.find(v, "long").Ino
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(longDir)[:200] {
			_, err := v.Lookup(t.Context(), dir, nameOf(2*i))
			require.NoError(t, err)
		}
		assert.Equal(t, fits, v.ListStats().Entries >= longDir)
	}
}

func TestViewsOfOneHostKeepTheirOwnTrees(t *testing.T) {
	r := up(t)
	host := view.NewHost(r.site, 64<<20)
	older, part := r.open(host, lease.Request{}), r.open(host, lease.Request{Subtree: "/./sub/"})
	file := r.find(older, "sub", "dir", "file")
	assert.Equal(t, file.Attr, r.find(older, "link").Attr)
	assert.Equal(t, file, r.find(part, "dir", "file"))
	for _, name := range []string{"..", ".", "link", "dir/file"} {
		_, err := part.Lookup(t.Context(), part.Root().Ino, name)
		assert.ErrorIs(t, err, fs.ErrNotExist, name)
	}
	for _, subtree := range []string{"absent", "link", "link/below"} {
		_, err := r.tryOpen(host, lease.Request{Subtree: subtree}, view.Options{})
		assert.ErrorContains(t, err, "has no directory", subtree)
	}

	r.advance("new")
	newer := r.open(host, lease.Request{})
	for v, want := range map[*view.View]string{older: "old", newer: "new"} {
		got, err := read(t.Context(), v, r.find(v, "sub", "dir", "file"))
		require.NoError(t, err)
		assert.Equal(t, want, got)
	}
	_, err := newer.Lookup(t.Context(), tree.Root, "link")
	assert.ErrorIs(t, err, fs.ErrNotExist)
}

func TestAWaitForAListingEndsForItsOwnCallerAlone(t *testing.T) {
	r := up(t)
	host := view.NewHost(r.site, 64<<20)
	patient := r.open(host, lease.Request{Name: "job"})
	l := r.leases.Resume(patient.Pin())
	hasty := host.Reopen(l, view.Options{ReadTimeout: 200 * time.Millisecond}, patient.Root())
	defer hasty.Close()
	require.NoError(t, r.Pause("catalog-0"))

	ctx, cancel := context.WithCancel(t.Context())
	cancelled, answered := make(chan error), make(chan error)
	lookup := func(ctx context.Context, v *view.View) error {
		_, err := v.Lookup(ctx, tree.Root, "link")
		return err
	}
	go func() { cancelled <- lookup(ctx, patient) }()
	require.ErrorIs(t, lookup(t.Context(), hasty), view.ErrTimeout)
	go func() { answered <- lookup(t.Context(), patient) }()
	require.ErrorIs(t, lookup(t.Context(), hasty), view.ErrTimeout)
	cancel()
	require.ErrorIs(t, <-cancelled, context.Canceled)
	require.NoError(t, r.Resume("catalog-0"))
	assert.NoError(t, <-answered)
}

func TestContentsThatWentWithThePinAreStale(t *testing.T) {
	r := up(t)
	v := r.open(view.NewHost(r.site, 64<<20), lease.Request{Name: "job"})
	file := r.find(v, "link")
	r.advance("new")
	r.Run("catalog-0", "unpin", "job")
	require.Eventually(t, func() bool {
		var held []any
		r.RunJSON(&held, lab.Source, "holds")
		return len(held) == 1
	}, time.Minute, 100*time.Millisecond)
	_, err := read(t.Context(), v, file)
	assert.ErrorIs(t, err, view.ErrStale, "also before the next renewal would have told")
}
