package catalog_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
)

// A diff's files records aren't looked up. Each diff here has the digest that a
// sender would claim who believed them, so only the stored names can refute it.
func TestFilesRecordsMustFollowFromStoredNames(t *testing.T) {
	c := open(t, vfs.NewMem())
	defer c.Close()
	model := catalogtest.New(6)
	ino := model.Add(tree.Root, "kept", syscall.S_IFREG)
	base := model.Fold(t, c, catalog.Full)
	file := func(ino tree.Ino, name string) string {
		return string(catalog.Key{Space: catalog.FilesSpace, Ino: ino, Parent: tree.Root, Name: []byte(name)}.Append(nil))
	}
	name := string(catalog.Key{Space: catalog.NamesSpace, Parent: tree.Root, Name: []byte("kept")}.Append(nil))
	believed, present := base.Records(), string(catalog.Present)
	believed[file(ino, "never")] = present
	apply := func(diff map[string]string) error {
		next := base.Snapshot
		next.Number++
		b, err := c.Begin(ctx, next.Number, catalog.Changes)
		require.NoError(t, err)
		defer b.Close()
		require.NoError(t, b.Write(catalog.Range{}, func(put func(key, value []byte) error) error {
			for _, key := range slices.Sorted(maps.Keys(diff)) {
				require.NoError(t, put([]byte(key), []byte(diff[key])))
				if diff[key] != "" {
					next.Digest = next.Digest.Add(tree.DigestOf([]byte(key), []byte(diff[key])))
					continue
				}
				if next.Digest = next.Digest.Sub(tree.DigestOf([]byte(key), []byte(believed[key]))); key == name {
					next.Entries--
				}
			}
			return nil
		}))
		return b.Commit(ctx, next)
	}
	for what, diff := range map[string]map[string]string{
		"adding one that is stored":   {file(ino, "kept"): present},
		"deleting one that isn't":     {file(ino, "never"): ""},
		"deleting one but no name":    {file(ino, "kept"): ""},
		"deleting a name alone":       {name: ""},
		"deleting another for a name": {name: "", file(ino, "never"): ""},
	} {
		require.ErrorIs(t, apply(diff), catalog.ErrDigest, what)
	}
	require.NoError(t, apply(map[string]string{name: "", file(ino, "kept"): ""}))
	require.NoError(t, c.Verify(ctx, c.Newest()))
}

func TestFoldNoticesAFileThatTheDriverMissed(t *testing.T) {
	c := open(t, vfs.NewMem())
	defer c.Close()
	model := catalogtest.New(7)
	model.Add(tree.Root, "taken", syscall.S_IFREG)
	first := model.Fold(t, c, catalog.Full)
	usurper := tree.File{Attr: tree.Attr{FileID: tree.FileID{Ino: 1000}, Mode: syscall.S_IFREG}, Links: []tree.Link{{Parent: tree.Root, Name: "taken"}}}
	_, err := c.Fold(ctx, tree.Snapshot{Number: 9}, catalog.Changes, func(emit tree.Emit) error { return emit([]tree.File{usurper}) })
	require.ErrorIs(t, err, tree.ErrNoDiff)
	require.Equal(t, first.Snapshot, c.Newest())
}

// The names here are too many to look up at once, so a former name may lie before,
// among or after those at hand.
func TestManyRenamedFilesKeepTheirContents(t *testing.T) {
	t.Parallel()
	const files = 30_000
	c := open(t, vfs.NewMem())
	defer c.Close()
	model := catalogtest.New(9)
	dir := model.Fill("many", files)
	model.Fold(t, c, catalog.Full)
	for i := range tree.Ino(files) {
		if i%3 != 0 {
			model.Rename(dir+1+i, tree.Link{Parent: dir, Name: fmt.Sprintf("%04x-%0100d", uint16(i*40503), i)})
		}
		if i%5 == 0 {
			model.Overwrite(dir + 1 + i)
		}
	}
	model.Fold(t, c, catalog.Changes).Check(t, c)
}

// The changes here are short, and what they replace is too long to hold at once.
func TestFilesThatLoseLongAttributesKeepTheirContents(t *testing.T) {
	t.Parallel()
	const files = 600
	c := open(t, vfs.NewMem())
	defer c.Close()
	model := catalogtest.New(9)
	dir := model.Fill("many", files)
	for i := range tree.Ino(files) {
		model.SetXattrs(dir+1+i, tree.Xattr{Name: "user.long", Value: strings.Repeat("x", 16<<10)})
	}
	model.Fold(t, c, catalog.Full)
	for i := range tree.Ino(files) {
		if model.SetXattrs(dir + 1 + i); i%2 == 0 {
			model.Rename(dir+1+i, tree.Link{Parent: dir, Name: fmt.Sprintf("%04x", uint16(i*40503))})
		}
	}
	model.Fold(t, c, catalog.Changes).Check(t, c)
}

func TestFirstSnapshotMayComeAsChanges(t *testing.T) {
	t.Parallel()
	c := open(t, vfs.NewMem())
	defer c.Close()
	catalogtest.New(9).Fold(t, c, catalog.Changes).Check(t, c)
}

func TestReclaimInParts(t *testing.T) {
	t.Parallel()
	const files = 100_000
	c := open(t, vfs.NewMem())
	defer c.Close()
	model := catalogtest.New(8)
	dir := model.Fill("many", files)
	first := model.Fold(t, c, catalog.Full)
	for i := range tree.Ino(files) {
		model.Overwrite(dir + 1 + i)
	}
	second := model.Fold(t, c, catalog.Changes)
	splits, err := c.Splits(first.Snapshot, second.Snapshot, catalog.Range{})
	require.NoError(t, err)
	require.NotEmpty(t, splits)
	require.NoError(t, c.Reclaim(ctx, func(tree.Snapshot) bool { return false }))
	require.EqualValues(t, 2*second.Snapshot.Entries+2, c.StoredKeys())
	require.NoError(t, c.Verify(ctx, second.Snapshot))
}

// Evacuation goes by a later snapshot's list than a pin does, so they must be one list.
func TestHolesStayWithTheirStub(t *testing.T) {
	t.Parallel()
	c := open(t, vfs.NewMem())
	defer c.Close()
	first, second := tree.HolesAt(tree.Range{End: 1 << 20}), tree.HolesAt(tree.Range{End: 2 << 20})
	top := tree.File{Attr: tree.Attr{FileID: tree.FileID{Ino: tree.Root}, Mode: syscall.S_IFDIR}, Links: []tree.Link{{}}}
	for i, step := range []struct {
		same           bool
		reported, want tree.Holes
	}{{false, "", ""}, {true, first, ""}, {false, first, first}, {true, second, first}, {true, "", first}, {false, second, second}} {
		f := tree.File{
			Attr:  tree.Attr{FileID: tree.FileID{Ino: 2}, Mode: syscall.S_IFREG, Size: 3 << 20, Holes: step.reported},
			Links: []tree.Link{{Parent: tree.Root, Name: fmt.Sprint(i / 2)}}, SameContents: step.same,
		}
		s, err := c.Fold(ctx, tree.Snapshot{Number: uint64(i + 1)}, catalog.Changes, func(emit tree.Emit) error { return emit([]tree.File{top, f}) })
		require.NoError(t, err)
		r, err := c.At(s.Version())
		require.NoError(t, err)
		e, err := r.Stat(2)
		r.Close()
		require.NoError(t, err)
		require.Equal(t, step.want, e.Holes, i)
	}
}
