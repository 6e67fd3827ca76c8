package catalog_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
)

func TestUnknownFormatIsLeftAlone(t *testing.T) {
	disk := vfs.NewMem()
	require.NoError(t, disk.MkdirAll("catalog/v3", 0o700))
	before := disk.String()
	_, err := catalog.Open("catalog", catalog.Options{FS: disk})
	require.ErrorContains(t, err, "format v3")
	require.NotErrorIs(t, err, catalog.ErrCorrupt)
	require.Equal(t, before, disk.String())
}

func TestFoldRefusesAFaultyDriver(t *testing.T) {
	c := open(t, vfs.NewMem())
	defer c.Close()
	first := catalogtest.New(1).Fold(t, c, catalog.Full)
	file := func(ino tree.Ino, name string) tree.File {
		return tree.File{Attr: tree.Attr{FileID: tree.FileID{Ino: ino}, Mode: syscall.S_IFREG}, Links: []tree.Link{{Parent: tree.Root, Name: name}}}
	}
	for want, files := range map[string][]tree.File{
		`the name "a/b"`:       {file(100, "a/b")},
		`the name "a\x00"`:     {file(100, "a\x00")},
		`the name ""`:          {file(100, "")},
		"inode 0":              {file(0, "x")},
		"inode 100 twice":      {file(100, "x"), file(100, "y")},
		"in directory 1 twice": {file(100, "x"), file(101, "x")},
		"for inode 1":          {file(tree.Root, "x")},
	} {
		_, err := c.Fold(ctx, tree.Snapshot{Number: 9}, catalog.Changes, func(emit tree.Emit) error { return emit(files) })
		assert.ErrorContains(t, err, want)
	}
	_, err := c.Fold(ctx, tree.Snapshot{Number: 9}, catalog.Full, func(tree.Emit) error { return nil })
	assert.ErrorContains(t, err, "no top directory")
	_, err = c.Fold(ctx, first.Snapshot, catalog.Changes, func(tree.Emit) error { return nil })
	assert.ErrorContains(t, err, "can't take another")
	assert.Equal(t, []tree.Snapshot{first.Snapshot}, c.Snapshots())
}

func TestCompareFindsWhatTheDiffMissed(t *testing.T) {
	c := open(t, vfs.NewMem())
	defer c.Close()
	model := catalogtest.New(2)
	folded := model.Fold(t, c, catalog.Full)
	for _, changes := range []int{0, 40} {
		model.Mutate(changes)
		scanned, scan := model.Take(0, catalog.Full)
		want, got := map[tree.Link][2]*tree.Attr{}, map[tree.Link][2]*tree.Attr{}
		for side, state := range []*catalogtest.State{folded, scanned} {
			for _, e := range state.Entries() {
				pair := want[e.Link]
				e.Version = tree.Version{}
				pair[side] = &e.Attr
				if want[e.Link] = pair; assert.ObjectsAreEqual(pair[0], pair[1]) {
					delete(want, e.Link)
				}
			}
		}
		require.NoError(t, c.Compare(ctx, folded.Snapshot, scan, func(m catalog.Mismatch) error {
			got[m.Link] = [2]*tree.Attr{m.Stored, m.Scanned}
			return nil
		}))
		require.Equal(t, want, got)
		require.Equal(t, changes == 0, len(got) == 0)
	}
}

func TestManyVersionsOfOneName(t *testing.T) {
	c := open(t, vfs.NewMem())
	defer c.Close()
	model := catalogtest.New(3)
	dir := model.Fill("hot", 3)
	states := []*catalogtest.State{model.Fold(t, c, catalog.Full)}
	for range 40 {
		model.Overwrite(dir + 2)
		states = append(states, model.Fold(t, c, catalog.Changes))
	}
	for _, s := range states {
		s.Check(t, c)
	}
}

func TestStorageLevelsOff(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	c := open(t, disk)
	defer c.Close()
	model := catalogtest.New(4)
	dir := model.Fill("churn", 200)
	pinned := model.Fold(t, c, catalog.Full)
	for i := range 2000 {
		for j := range 10 {
			model.Overwrite(dir + 1 + tree.Ino((i*7+j*31)%200))
		}
		newest := model.Fold(t, c, catalog.Changes)
		if i%400 == 0 {
			pinned = newest
		}
		if i%4 != 0 {
			continue
		}
		require.NoError(t, c.Reclaim(ctx, func(s tree.Snapshot) bool { return s == pinned.Snapshot }))
		// At most the two trees, the changes between them, and the list.
		require.LessOrEqual(t, int64(c.StoredKeys()), 2*newest.Snapshot.Entries+2*200+3)
	}
	pinned.Check(t, c)
	names, err := disk.List("catalog/v2")
	require.NoError(t, err)
	t.Logf("%d files", len(names))
	require.Less(t, len(names), 500, "tables must not pile up with the snapshots")
}

func TestClosedCatalogRefuses(t *testing.T) {
	c := open(t, vfs.NewMem())
	s := catalogtest.New(5).Fold(t, c, catalog.Full).Snapshot
	require.NoError(t, c.Close())
	_, err := c.At(s.Version())
	assert.ErrorIs(t, err, catalog.ErrClosed)
	assert.ErrorIs(t, c.Wipe(), catalog.ErrClosed)
	assert.False(t, c.Has(s.Version()))
}

func TestUnlistedDirectoriesAreIndexed(t *testing.T) {
	c := open(t, vfs.NewMem())
	defer c.Close()
	catalogtest.New(1).Fold(t, c, catalog.Full)
	for i, unlisted := range []bool{true, true, false} {
		dir := tree.File{Attr: tree.Attr{FileID: tree.FileID{Ino: 100}, Mode: syscall.S_IFDIR, Size: int64(i)}, Links: []tree.Link{{Parent: tree.Root, Name: "d"}}}
		var want, got []tree.Link
		if unlisted {
			dir.Attr.SetUnlisted()
			want = dir.Links
		}
		_, err := c.Fold(ctx, tree.Snapshot{Number: uint64(9 + i)}, catalog.Changes, func(emit tree.Emit) error { return emit([]tree.File{dir}) })
		require.NoError(t, err)
		r, err := c.At(c.Newest().Version())
		require.NoError(t, err)
		require.NoError(t, r.Unlisted(func(e tree.Entry) bool { got = append(got, e.Link); return true }))
		r.Close()
		assert.Equal(t, want, got)
	}
}
