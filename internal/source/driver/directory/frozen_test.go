package directory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// No copy of a snapshot has the inodes that were walked, so the sample is made up.
func TestFrozen(t *testing.T) {
	const dirMode, fileMode = syscall.S_IFDIR | 0o755, syscall.S_IFREG | 0o640
	files := []file{
		{&record{Attr: tree.Attr{FileID: tree.FileID{Ino: tree.Root}, Mode: dirMode, Nlink: 3}, inode: 100}, []tree.Link{{}}},
		{&record{Attr: tree.Attr{FileID: tree.FileID{Ino: 2}, Mode: dirMode, Nlink: 2}, inode: 200, birth: -1}, []tree.Link{{Parent: tree.Root, Name: "dir"}}},
		{
			&record{Attr: tree.Attr{FileID: tree.FileID{Ino: 3}, Mode: fileMode, Nlink: 2, UID: 1001, Size: 5}, inode: 1 << 63, birth: 1e18},
			[]tree.Link{{Parent: tree.Root, Name: "one"}, {Parent: 2, Name: "two \xff"}},
		},
	}
	h := hold{
		UUID: uuid.UUID{1, 2}, Manifest: uuid.UUID{1, 2}, Taken: time.Unix(1e9, 2).UTC(), Path: []byte("/snapshots/\xff"), Ready: true,
		Files: 3, TopInode: 100, TopCtime: tree.Time{Sec: 7, Nsec: 8}, NewestCtime: time.Unix(1e9, 1).UTC(),
	}
	cfg := config.Directory{Follow: "/snapshots/*", KeptFor: keptFor}
	// Opening seals the manifests of the earlier formats, and dates their holds.
	h.Sealed, h.Age = true, driver.Age{Time: h.NewestCtime}
	first := state{Holds: []hold{h}, Newest: h.Path, LastIno: 3, Last: h.Age, Follow: []byte(cfg.Follow)}
	// Format 2 adds these, and the checksums.
	h.Manifest, h.Summed = uuid.UUID{3, 4}, true
	second := first
	second.Holds = []hold{h}
	// Format 3 adds these.
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }
	h.Trust, h.Identity = plainCopy, identity{Inode: 100, Birth: 9, Handle: 1 << 63, Subvolume: uuid.UUID{5}}
	h.Way = []step{{FileSystem: 6}, {FileSystem: 1 << 63, Mount: true, Own: true}}
	h.Age = driver.Age{Time: at(1)} // Opening ranks it by its name, which has no date.
	third := first
	third.Holds = []hold{h, {Manifest: uuid.UUID{6}, Path: []byte("/snapshots/2"), Inherited: true, Commanded: true, Replaced: true}}
	third.Last, third.Found = h.Age, h.UUID
	// Format 4 adds these.
	h.Made, h.Age.Series, h.Age.Rank = at(2), dateSeries, "20010909014640"
	sample := third
	sample.Holds, sample.Last, sample.Looked = []hold{h, third.Holds[1]}, h.Age, []uint64{7, 1 << 63}
	// The fifth sample adds these.
	fourth := sample
	h.HeldBy = 1 << 63
	sample.Holds, sample.CutShort = []hold{h, third.Holds[1]}, at(3)
	kept := keptHolds{Gaps: []gap{{at(1), at(2)}}, Paths: map[uuid.UUID][]byte{{7}: []byte("/snapshots/0")}}
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			d, err := Open(cfg, dir)
			require.NoError(t, err)
			batch := d.manifests.db.NewIndexedBatch()
			w := &recorder{next: manifest{d.manifests.db, batch, h.Manifest}, previous: d.manifests.of(&hold{}), batch: batch, lastIno: tree.Root}
			for _, f := range files {
				for _, l := range f.links {
					require.NoError(t, w.add(l, new(*f.record)))
				}
			}
			require.NoError(t, batch.Set(w.next.blockKey(3, 0), sumOf([]byte("hello")), nil))
			require.NoError(t, batch.Commit(pebble.NoSync))
			require.NoError(t, d.manifests.seal(t.Context(), &h))
			require.NoError(t, d.state.update(func(s *state) { *s = sample }))
			d.kept.read, d.kept.earlier = true, kept
			require.NoError(t, d.keepIn(t.Context(), dir, dir+"/farsnap.toml", &keptHolds{}))
			require.NoError(t, d.Close())
		},
		Read: func(t *testing.T, dir string) error {
			d, err := Open(cfg, dir)
			if err != nil {
				return err
			}
			m := d.manifests.of(&d.state.get().Holds[0])
			want, earlier := map[string]state{"1.zip": first, "2.zip": second, "3.zip": third}[filepath.Base(t.Name())]
			if !earlier {
				if want = sample; filepath.Base(t.Name()) == "4.zip" {
					want = fourth
				}
				copied, err := d.loadKept(filepath.Join(dir, ".farsnap-holds.json"))
				require.NoError(t, err)
				require.Equal(t, keptHolds{want.Holds, want.LastIno, kept.Gaps, kept.Paths}, copied)
			}
			require.Equal(t, want, *d.state.get())
			require.NoError(t, d.manifests.check(&want.Holds[0]))
			if want.Holds[0].Summed {
				sum, err := m.get(m.blockKey(3, 0))
				require.NoError(t, err)
				require.Equal(t, sumOf([]byte("hello")), sum)
			}
			var got []file
			for f, err := range m.files(0) {
				require.NoError(t, err)
				got = append(got, f)
				r, err := m.lookup(byInode, f.inode, "")
				require.NoError(t, err)
				require.Equal(t, f.record, r)
				r, err = m.lookup(byName, uint64(f.links[0].Parent), f.links[0].Name)
				require.NoError(t, err)
				require.Equal(t, f.record, r)
			}
			require.Equal(t, files, got)
			return d.Close()
		},
		Supersede: frozen.StateFile("directory.json", format),
	}.Test(t)
}

// A later release must find a snapshot by the UUID that this one gave it. No archive can keep
// inodes and ctimes, so this spells the hashes out apart from the driver.
func TestFrozenUUID(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	d, err := Open(s.config, s.stateDir)
	require.NoError(t, err)
	defer d.Close()
	s.shell("printf hello >data/file; " + fmt.Sprintf(publish, "snaps/1"))
	taken, err := d.Take(t.Context())
	require.NoError(t, err)

	packed := func(fields ...any) (all []byte) {
		for _, field := range fields {
			all, err = binary.Append(all, binary.BigEndian, field)
			require.NoError(t, err)
		}
		return all
	}
	top := s.dir + "/snaps/1"
	digest := tree.DigestOf(packed(byte('s'), uint64(2), uint64(0)), packed(xxh3.HashString("hello")))
	for _, e := range []struct {
		name        string
		parent, ino uint64
	}{{"", 0, 1}, {"file", 1, 2}} {
		var st unix.Stat_t
		require.NoError(t, unix.Stat(filepath.Join(top, e.name), &st))
		digest = digest.Add(tree.DigestOf(packed(e.parent, e.ino), []byte(e.name)))
		digest = digest.Add(tree.DigestOf([]byte(e.name), packed(st.Ino, st.Size, st.Ctim.Sec, uint32(st.Ctim.Nsec))))
	}
	var st unix.Statx_t
	var fsys unix.Statfs_t
	require.NoError(t, errors.Join(unix.Statx(unix.AT_FDCWD, top, 0, unix.STATX_INO|unix.STATX_BTIME, &st), unix.Statfs(top, &fsys)))
	if fsys.Type != unix.BTRFS_SUPER_MAGIC {
		fsys.Fsid.Val[1] = 0
	}
	where := xxh3.HashString(fmt.Sprintf("%s[%d %d %d]", top, st.Ino, st.Btime.Sec*1e9+int64(st.Btime.Nsec), fsys.Fsid.Val[1]))
	require.Equal(t, slices.Concat(packed(where)[:5], packed(digest.Hi)[:6]), taken.UUID[:11])
}
