package catalog_test

import (
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
)

func TestRebase(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		c := open(t, vfs.NewMem())
		defer func() { require.NoError(t, c.Close()) }()
		model := catalogtest.New(rapid.Uint64().Draw(t, "seed"))
		older := model.Fold(t, c, catalog.Full)
		newest := older
		for range rapid.IntRange(1, 3).Draw(t, "lost snapshots") {
			model.Mutate(6)
			newest = model.Fold(t, c, catalog.Changes)
		}
		require.NoError(t, c.Reclaim(ctx, older.Snapshot.Same))
		if rapid.Bool().Draw(t, "undo") {
			model.Restore(older)
		}
		model.Mutate(6)
		next, _ := model.Take(c.Newest().Number+1, catalog.Changes)

		var changes []tree.File
		for ino := tree.Ino(1); ino < 128; ino++ {
			was, is := older.Files[ino], next.Files[ino]
			same := is.Attr.IsRegular() && is.Attr.Stub() == was.Attr.Stub()
			if !reflect.DeepEqual(was, is) {
				f := is
				f.Attr.Ino, f.Attr.Version, f.SameContents = ino, tree.Version{}, same
				changes = append(changes, f)
			}
			// Only contents that all three snapshots have keep their version.
			if is.Attr.IsRegular() && (!same || !newest.Has(is.Attr.Stub())) {
				is.Attr.Version = next.Snapshot.Version()
				next.Files[ino] = is
			}
		}
		var err error
		next.Snapshot, err = c.Fold(ctx, next.Snapshot, catalog.Changes, func(emit tree.Emit) error {
			return c.Rebase(ctx, older.Snapshot, newest.Snapshot, func(emit tree.Emit) error { return emit(changes) }, emit)
		})
		require.NoError(t, err)
		next.Check(t, c)
	})
}
