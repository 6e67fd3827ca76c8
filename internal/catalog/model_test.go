package catalog_test

import (
	"cmp"
	"context"
	"io/fs"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
)

var ctx = context.Background()

func open(t require.TestingT, disk vfs.FS) *catalog.Catalog {
	c, err := catalog.Open("catalog", catalog.Options{FS: disk, CacheSize: 1 << 20})
	require.NoError(t, err)
	return c
}

func versionsOf(states []*catalogtest.State) (versions []tree.Version) {
	for _, s := range states {
		versions = append(versions, s.Snapshot.Version())
	}
	return versions
}

func TestCatalogFollowsTheModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		disk := vfs.NewMem()
		c := open(t, disk)
		defer func() { require.NoError(t, c.Close()) }()
		model := catalogtest.New(rapid.Uint64().Draw(t, "seed"))
		kept := []*catalogtest.State{model.Fold(t, c, catalog.Full)}
		all := slices.Clone(kept)
		fold := func(mode catalog.Mode) func(*rapid.T) {
			return func(t *rapid.T) {
				model.Mutate(rapid.IntRange(0, 12).Draw(t, "changes"))
				state := model.Fold(t, c, mode)
				kept, all = append(kept, state), append(all, state)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"fold": fold(catalog.Changes), "fold again": fold(catalog.Changes), "fold once more": fold(catalog.Changes),
			"rescan": fold(catalog.Full),
			"reclaim": func(t *rapid.T) {
				newest := kept[len(kept)-1]
				kept = slices.DeleteFunc(kept, func(s *catalogtest.State) bool { return s != newest && rapid.Bool().Draw(t, "drop") })
				require.NoError(t, c.Reclaim(ctx, func(s tree.Snapshot) bool {
					return s != newest.Snapshot && slices.Contains(versionsOf(kept), s.Version())
				}))
			},
			"roll back": func(t *rapid.T) {
				if kept = kept[:rapid.IntRange(max(len(kept)-2, 0), len(kept)).Draw(t, "keep")]; len(kept) == 0 {
					require.NoError(t, c.Rollback(ctx, tree.Snapshot{}))
					model.Mutate(5)
					kept = append(kept, model.Fold(t, c, catalog.Full))
					return
				}
				require.NoError(t, c.Rollback(ctx, kept[len(kept)-1].Snapshot))
				model.Restore(kept[len(kept)-1])
			},
			"insert": func(t *rapid.T) {
				newest := kept[len(kept)-1]
				number := rapid.Uint64Range(1, newest.Snapshot.Number).Draw(t, "number")
				i := slices.IndexFunc(kept, func(s *catalogtest.State) bool { return s.Snapshot.Number >= number })
				if kept[i].Snapshot.Number == number {
					return
				}
				defer model.Restore(newest)
				mode := catalog.Full
				if i > 0 && rapid.Bool().Draw(t, "diff") {
					mode = catalog.Changes
					model.Restore(kept[i-1])
				} else {
					model.Restore(rapid.SampledFrom(kept).Draw(t, "like"))
				}
				model.Mutate(rapid.IntRange(0, 12).Draw(t, "changes"))
				state, produce := model.Take(number, mode)
				if rapid.IntRange(0, 3).Draw(t, "attempt") == 0 {
					_, err := c.Fold(ctx, state.Snapshot, mode, func(tree.Emit) error { return fs.ErrClosed })
					require.ErrorIs(t, err, fs.ErrClosed)
					return
				}
				var err error
				state.Snapshot, err = c.Fold(ctx, state.Snapshot, mode, produce)
				require.NoError(t, err)
				kept, all = slices.Insert(kept, i, state), append(all, state)
			},
			"reopen": func(t *rapid.T) {
				require.NoError(t, c.Close())
				c = open(t, disk)
			},
			"": func(t *rapid.T) {
				require.Len(t, c.Snapshots(), len(kept))
				i := rapid.IntRange(0, len(kept)-1).Draw(t, "older")
				older, newer := kept[i], kept[rapid.IntRange(i, len(kept)-1).Draw(t, "newer")]
				older.Check(t, c)
				checkDiff(t, c, older, newer)
			},
		})
		for _, s := range kept {
			s.Check(t, c)
			checkPoints(t, c, s)
		}
		checkHistory(t, c, all, kept)
		checkFinder(t, c, kept)
		require.NoError(t, c.Reclaim(ctx, func(tree.Snapshot) bool { return false }))
		require.EqualValues(t, 2*c.Newest().Entries+2, c.StoredKeys(), "two records a name, and the list, should be all that is left")
	})
}

func checkDiff(t *rapid.T, c *catalog.Catalog, older, newer *catalogtest.State) {
	before, after := older.Records(), newer.Records()
	want, got := map[string]string{}, map[string]string{}
	for _, records := range []map[string]string{before, after} {
		for key := range records {
			if before[key] != after[key] {
				want[key] = after[key]
			}
		}
	}
	require.NoError(t, c.Diff(ctx, older.Snapshot, newer.Snapshot, catalog.Range{}, func(key, value []byte) bool {
		got[string(key)] = string(value)
		return true
	}))
	require.Equal(t, want, got)

	var lost, reported []tree.Entry
	for _, e := range older.Entries() {
		if e.IsRegular() && !newer.Has(e.Stub()) && !slices.ContainsFunc(lost, func(o tree.Entry) bool { return o.Ino == e.Ino }) {
			lost = append(lost, e)
		}
	}
	require.NoError(t, c.ChangedFiles(ctx, older.Snapshot, newer.Snapshot, func(e tree.Entry) error {
		reported = append(reported, e)
		return nil
	}))
	slices.SortFunc(lost, func(a, b tree.Entry) int { return cmp.Compare(a.Ino, b.Ino) })
	require.Equal(t, lost, reported)
}

func checkPoints(t *rapid.T, c *catalog.Catalog, s *catalogtest.State) {
	r, err := c.At(s.Snapshot.Version())
	require.NoError(t, err)
	defer r.Close()
	for ino := tree.Ino(1); ino < 64; ino++ {
		file, exists := s.Files[ino]
		e, err := r.Stat(ino)
		if !exists {
			require.ErrorIs(t, err, fs.ErrNotExist)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, file.Attr, e.Attr)
		links, err := r.Links(ino)
		require.NoError(t, err)
		require.ElementsMatch(t, file.Links, links)
		path, err := r.Path(ino)
		require.NoError(t, err)
		resolved, err := r.Resolve(path)
		require.NoError(t, err)
		require.Equal(t, e, resolved)
		_, err = r.Lookup(e.Parent, e.Name+"\x00")
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}

// checkFinder asks about every directory of every snapshot at once.
func checkFinder(t *rapid.T, c *catalog.Catalog, kept []*catalogtest.State) {
	var subtrees []catalog.Subtree
	var states []*catalogtest.State
	for _, s := range kept {
		for top, dir := range s.Files {
			if dir.Attr.IsDir() {
				subtrees, states = append(subtrees, catalog.Subtree{Snapshot: s.Snapshot.Version(), Top: top}), append(states, s)
			}
		}
	}
	finder, err := c.NewFinder(subtrees)
	require.NoError(t, err)
	defer finder.Close()
	since := kept[rapid.IntRange(0, len(kept)-1).Draw(t, "since")].Snapshot.Number
	for ino := tree.Root + 1; ino < 64; ino++ {
		var want []int
		for i, s := range states {
			if _, exists := s.Files[ino]; exists && s.Snapshot.Number >= since && ino != subtrees[i].Top && s.Under(ino, subtrees[i].Top) {
				want = append(want, i)
			}
		}
		found, err := finder.Find(ino, since)
		require.NoError(t, err)
		require.Equal(t, want, found, "inode %d", ino)
	}
}

func checkHistory(t *rapid.T, c *catalog.Catalog, all, kept []*catalogtest.State) {
	var stubs []tree.Stub
	var want []bool
	for _, s := range all {
		if !slices.Contains(kept, s) {
			_, err := c.At(s.Snapshot.Version())
			require.ErrorIs(t, err, catalog.ErrNoSnapshot)
		}
		for _, e := range s.Entries() {
			stubs = append(stubs, e.Stub())
			want = append(want, slices.ContainsFunc(kept, func(k *catalogtest.State) bool { return k.Has(e.Stub()) }))
		}
	}
	live, newest, err := c.Live(stubs)
	require.NoError(t, err)
	require.Equal(t, want, live)
	require.Equal(t, c.Newest(), newest)
}
