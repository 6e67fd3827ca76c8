package catalog_test

import (
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// sampleHistory has every kind of attribute, a hard link, a rewrite, a rename and a
// deletion. It returns three snapshots, and what a driver would emit for each.
func sampleHistory(format int) (states []*catalogtest.State, changes [][]tree.File) {
	in := func(parent tree.Ino, name string) tree.Link { return tree.Link{Parent: parent, Name: name} }
	file := func(ino tree.Ino, a tree.Attr, links ...tree.Link) tree.File {
		a.FileID, a.Nlink = tree.FileID{Ino: ino, Gen: uint64(ino) + 7}, uint32(len(links))
		return tree.File{Attr: a, Links: links}
	}
	rich := tree.Attr{
		Mode: syscall.S_IFREG | 0o4751, UID: 1001, GID: 1 << 31, Size: 1 << 40, Blocks: 8,
		Mtime: tree.Time{Sec: -5, Nsec: 1}, Ctime: tree.Time{Sec: 1 << 33, Nsec: 999_999_999},
		Xattrs: []tree.Xattr{{Name: "user.a", Value: "\x00\xff"}, {Name: "user.empty"}},
	}
	renamed := file(3, rich, in(2, "two"), in(2, "uno"))
	renamed.SameContents = true
	changes = [][]tree.File{{
		file(tree.Root, tree.Attr{Mode: syscall.S_IFDIR | 0o755}, in(0, "")),
		file(2, tree.Attr{Mode: syscall.S_IFDIR | 0o2770, GID: 20}, in(tree.Root, "dir \xff")),
		file(3, rich, in(tree.Root, "one"), in(2, "two")),
		file(4, tree.Attr{Mode: syscall.S_IFLNK | 0o777, Size: 6, Target: "../one"}, in(2, "link")),
		file(5, tree.Attr{Mode: syscall.S_IFCHR | 0o600, Rdev: 0x103}, in(2, "device")),
		file(6, tree.Attr{Mode: syscall.S_IFREG | 0o644, Size: 5000, Blocks: 16}, in(2, "plain")),
	}, {
		renamed, driver.Deleted(5),
	}, {
		file(6, tree.Attr{Mode: syscall.S_IFREG | 0o644}, in(2, "plain")),
	}}
	if format >= 2 {
		changes[0] = append(changes[0], file(7, tree.Attr{
			Mode: syscall.S_IFREG | 0o644, Size: 1 << 46, Holes: tree.HolesAt(tree.Range{End: 1 << 20}, tree.Range{Start: 2 << 20, End: 1 << 46}),
			Xattrs: []tree.Xattr{{Name: tree.OmittedXattr, Value: "all"}},
		}, in(2, "sparse")))
	}
	files := map[tree.Ino]tree.File{}
	for i, changed := range changes {
		s := tree.Snapshot{Number: uint64(i + 1), UUID: uuid.UUID{3: 9, 15: byte(i)}, Taken: time.Unix(int64(i+1), 5)}
		for _, f := range changed {
			if f.SameContents {
				f.Attr.Version = files[f.Attr.Ino].Attr.Version
			} else if f.Attr.IsRegular() {
				f.Attr.Version = s.Version()
			}
			if files[f.Attr.Ino] = f; len(f.Links) == 0 {
				delete(files, f.Attr.Ino)
			}
		}
		states = append(states, &catalogtest.State{Snapshot: s, Files: maps.Clone(files)})
	}
	return states, changes
}

func TestFrozen(t *testing.T) {
	options := catalog.Options{CacheSize: 1 << 20}
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			states, changes := sampleHistory(2)
			c, err := catalog.Open(dir, options)
			require.NoError(t, err)
			for i, mode := range []catalog.Mode{catalog.Full, catalog.Changes, catalog.Changes} {
				_, err := c.Fold(ctx, states[i].Snapshot, mode, func(emit tree.Emit) error { return emit(changes[i]) })
				require.NoError(t, err)
			}
			require.NoError(t, c.Reclaim(ctx, func(s tree.Snapshot) bool { return s.Number != 2 }))
			require.NoError(t, c.Close())
		},
		Read: func(t *testing.T, dir string) error {
			format := 2
			if _, err := os.Stat(filepath.Join(dir, "v1")); err == nil {
				format = 1
			}
			states, _ := sampleHistory(format)
			c, err := catalog.OpenOrEmpty(dir, options)
			if err != nil {
				return err
			}
			defer c.Close()
			listed := c.Snapshots()
			require.Len(t, listed, 2)
			for i, state := range []catalogtest.State{*states[0], *states[2]} {
				state.Snapshot.Digest, state.Snapshot.Entries = listed[i].Digest, listed[i].Entries
				require.Equal(t, state.Snapshot, listed[i])
				state.Check(t, c)
			}
			r, err := c.At(listed[1].Version())
			require.NoError(t, err)
			omitted := 0
			require.NoError(t, r.Omitted(func(tree.Entry) bool { omitted++; return true }))
			r.Close()
			require.Equal(t, format-1, omitted)
			records := states[0].Records()
			require.NoError(t, c.Diff(ctx, listed[0], listed[1], catalog.Range{}, func(key, value []byte) bool {
				if records[string(key)] = string(value); len(value) == 0 {
					delete(records, string(key))
				}
				return true
			}))
			require.Equal(t, states[2].Records(), records)
			return nil
		},
		Supersede: func(t *testing.T, dir string) {
			require.NoError(t, os.Rename(filepath.Join(dir, "v2"), filepath.Join(dir, "v3")))
		},
	}.Test(t)
}
