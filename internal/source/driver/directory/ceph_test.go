package directory

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/model/tree"
)

func TestAnIdentityHashesAsItAlwaysHas(t *testing.T) {
	type released struct {
		Inode, Birth, Handle int
		Subvolume            uuid.UUID
	}
	id := uuid.New()
	assert.Equal(t, hash(released{1, -2, 3, id}), hash(identity{Inode: 1, Birth: -2, Handle: 3, Subvolume: id}))
}

func TestOnlyAFileThatWasLongStillKeepsItsChecksums(t *testing.T) {
	d, err := Open(config.Directory{Follow: "/none/*", KeptFor: config.Duration(time.Hour)}, t.TempDir())
	require.NoError(t, err)
	defer d.Close()
	taken := time.Now()
	for i, c := range []struct {
		age     time.Duration
		change  func(last manifest, r *record)
		carried bool
	}{
		{time.Hour, func(manifest, *record) {}, true},
		{time.Minute, func(manifest, *record) {}, false},
		{-time.Hour, func(manifest, *record) {}, false},
		{time.Hour, func(_ manifest, r *record) { r.Ctime.Nsec++ }, false},
		{time.Hour, func(_ manifest, r *record) { r.inode++ }, false},
		{time.Hour, func(last manifest, r *record) {
			require.NoError(t, last.db.Delete(last.blockKey(r.Ino, 3), pebble.NoSync))
		}, false},
	} {
		last, next := d.manifests.of(&hold{Manifest: uuid.New()}), d.manifests.of(&hold{Manifest: uuid.New()})
		r := &record{inode: 9, Attr: tree.Attr{FileID: tree.FileID{Ino: 5}, Mode: unix.S_IFREG, Nlink: 1, Size: 1 << 20, Ctime: tree.Time{Sec: taken.Add(-c.age).Unix()}}}
		key, sum := last.blockKey(r.Ino, 3), sumOf([]byte("data"))
		whole := tree.DigestOf(key[len(last.id):], sum)
		require.NoError(t, last.set(last.key(byIno, 5, ""), r.encode()))
		require.NoError(t, last.set(key, sum))
		require.NoError(t, last.set(last.key(sums, 5, ""), []byte(whole.String())))
		c.change(last, r)

		s := newSummer(t.Context(), next, true)
		carried, err := s.carry(last, taken.UnixNano(), r)
		require.NoError(t, err)
		got, _ := next.get(next.blockKey(r.Ino, 3))
		assert.Equal(t, [3]bool{c.carried, c.carried, c.carried}, [3]bool{carried, string(got) == string(sum), s.all == whole}, fmt.Sprint("case ", i))
	}
}

func TestOnlyCephLosesTheTopBitsOfAnInodeNumber(t *testing.T) {
	testenv.NeedRoot(t)
	mount := func(kind, options string) string {
		dir := t.TempDir()
		require.NoError(t, unix.Mount(kind, dir, kind, 0, options))
		t.Cleanup(func() { assert.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) })
		return dir
	}
	upper, lower := mount("tmpfs", ""), mount("tmpfs", "")
	require.NoError(t, os.MkdirAll(lower+"/.snap/1", 0o755))
	path := mount("overlay", "xino=on,lowerdir="+upper+":"+lower) + "/.snap/1" // Those bits name the layer.
	st, err := lstat(path)
	require.NoError(t, err)
	require.NotZero(t, st.Ino>>cephInodeBits)
	marks, err := marksOf(path)
	require.NoError(t, err)
	assert.Equal(t, int64(st.Ino), marks[0])
}

func TestPublishIsSuggestedOnlyWhereASealCanBeWritten(t *testing.T) {
	for _, m := range []match{{path: "/ceph/.snap/a", kind: unsteady}, {path: "/tank/.zfs/snapshot/a"}, {path: "/filer/.snapshot/a"}} {
		assert.Contains(t, remedyFor(m, m.unfit()), "date and time")
		assert.NotContains(t, remedyFor(m, m.unfit()), "publish")
	}
	m := match{path: "/btrfs/.snap/a", kind: snapshot}
	assert.Contains(t, remedyFor(m, m.unfit()), "publish")
}
