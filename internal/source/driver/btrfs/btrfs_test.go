package btrfs

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

func TestOpenRefuses(t *testing.T) {
	t.Parallel()
	fs, other := btrfstest.New(t, imageSize), btrfstest.New(t, imageSize)
	shell(t, fs.Mount, "mkdir data/dir; mkdir -m 755 shared; touch shared/theirs; mkdir -p -m 755 later/farsnap-v2-x; ln -s data alias")
	busy, err := Open(config.Btrfs{Subvolume: fs.Subvolume})
	require.NoError(t, err)
	defer busy.Close()
	snapshots := func(path string) config.Btrfs { return config.Btrfs{Subvolume: fs.Subvolume, Snapshots: path} }
	for _, c := range []struct {
		config config.Btrfs
		want   string
	}{
		{config.Btrfs{Subvolume: fs.Mount + "/absent"}, "no such file"},
		{config.Btrfs{Subvolume: "/proc"}, "not on btrfs"},
		{config.Btrfs{Subvolume: fs.Subvolume + "/dir"}, "not a btrfs subvolume"},
		{config.Btrfs{Subvolume: fs.Subvolume, Follow: "["}, "not a valid pattern"},
		{snapshots(fs.Subvolume), "inside the subvolume"},
		{snapshots(fs.Subvolume + "/dir"), "inside the subvolume"},
		{snapshots(fs.Mount + "/alias/new/snapshots"), "inside the subvolume"},
		{snapshots(other.Mount + "/new"), "not on the file system"},
		{snapshots(fs.Mount + "/shared"), "other users can read"},
		{snapshots(fs.Mount + "/later"), "format 2"},
		{snapshots(""), "another farsnap source"},
	} {
		_, err := Open(c.config)
		require.ErrorContains(t, err, c.want)
		require.NotContains(t, err.Error(), "\n")
	}
	require.NoDirExists(t, fs.Subvolume+"/new")
	require.NoDirExists(t, other.Mount+"/new")
	shell(t, fs.Mount, `test "$(stat -c %a shared later | uniq)" = 755`)
}

func TestOpenNamesTheMissingPrivilege(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	for _, capability := range []int{unix.CAP_SYS_ADMIN, unix.CAP_DAC_READ_SEARCH} {
		result := make(chan error)
		go func() {
			runtime.LockOSThread() // The thread, without the capability, ends with the goroutine.
			header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
			err := unix.Capget(&header, &sets[0])
			if sets[0].Effective &^= 1 << capability; err == nil {
				err = unix.Capset(&header, &sets[0])
			}
			if err == nil {
				_, err = Open(fs.Config())
			}
			result <- err
		}()
		require.ErrorContains(t, <-result, "run the source as root")
	}
	require.NoDirExists(t, fs.Config().Snapshots)
}

func TestDotsAfterALinkLeadWhereTheKernelGoes(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, 300<<20)
	link := t.TempDir() + "/link"
	require.NoError(t, os.Symlink(fs.Subvolume, link))
	place, err := DefaultSnapshots(link + "/../data")
	require.NoError(t, err)
	require.Equal(t, fs.Mount+"/.farsnap-data", place)

	want, err := driver.WaysTo(fs.Subvolume)
	require.NoError(t, err)
	got, err := driver.WaysTo(link + "/../data")
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestDefaultSnapshots(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	alone := t.TempDir()
	require.NoError(t, unix.Mount(fs.Subvolume, alone, "", unix.MS_BIND, ""))
	defer func() { require.NoError(t, unix.Unmount(alone, unix.MNT_DETACH)) }()
	for subvolume, want := range map[string]string{fs.Subvolume + "/": fs.Mount + "/.farsnap-data", fs.Mount: fs.Mount + "/.farsnap", alone: alone + "/.farsnap"} {
		got, err := DefaultSnapshots(subvolume)
		require.NoError(t, err)
		require.Equal(t, want, got)
		h := drivertest.New(t, subject(t, fs, config.Btrfs{Subvolume: subvolume, Snapshots: got}))
		a := h.Take()
		require.Empty(t, h.Changes(a, h.Take()), "taking a snapshot changes nothing in the next")
		info, err := os.Stat(got)
		require.NoError(t, err)
		require.EqualValues(t, 0o700, info.Mode().Perm())
	}
}

func TestOnlyOurOwnIsDeleted(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	shell(t, fs.Subvolume, "echo ours >f")
	s := h.Take()
	path := h.Path(s.Snapshot)
	shell(t, filepath.Dir(path), "echo other >../data/f; btrfs subvolume snapshot -r ../data theirs; mkdir "+namePrefix+"20200101T000000.000000000Z")
	h.RequireHeld(s)

	h.Destroy(path)
	fs.Btrfs("subvolume", "snapshot", "-r", fs.Subvolume, path)
	require.ErrorIs(t, h.Read(s, "f"), driver.ErrGone)
	h.Release(s)
	require.DirExists(t, path)
}

func TestReusedSubvolumeID(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	id := func() uint64 {
		holds, err := h.Driver.(*Driver).holds()
		require.NoError(t, err)
		return holds[0].id
	}
	shell(t, fs.Subvolume, "echo one >f")
	s := h.Take()
	first := id()
	h.Destroy(h.Path(s.Snapshot))
	shell(t, fs.Subvolume, "echo two >f; btrfs filesystem sync .; btrfs subvolume sync .")
	h.Restart(fs.Remount)
	h.Take()
	require.Equal(t, first, id(), "btrfs should reuse the id")
	require.ErrorIs(t, h.Read(s, "f"), driver.ErrGone)
}

// TestMadeReadOnlyAgain covers the time before writeback, in which the snapshot
// shows no sign of a write, and the times after.
func TestMadeReadOnlyAgain(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	shell(t, fs.Subvolume, "seq 9999 >f; seq 9999 >other")
	s := h.Take()
	path := h.Path(s.Snapshot)
	h.Unlock(path)
	require.Contains(t, h.Driver.Notes()[0], "made writable")
	shell(t, path, "echo X | dd of=f conv=notrunc")
	fs.Btrfs("property", "set", "-ts", path, "ro", "true")
	require.ErrorIs(t, h.Read(s, "f"), driver.ErrGone)
	fs.Btrfs("filesystem", "sync", fs.Mount)
	h.Restart(fs.Remount)
	require.ErrorIs(t, h.Read(s, "f"), driver.ErrGone)
	require.ErrorIs(t, h.Driver.Scan(t.Context(), s.UUID, nil), driver.ErrGone)
	require.NoError(t, h.Read(s, "other"))
}

func TestFollowChooses(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	cfg := fs.Config()
	cfg.Follow = fs.Mount + "/site/*"
	h := drivertest.New(t, subject(t, fs, cfg))
	nothingNew := func() {
		t.Helper()
		_, err := h.Driver.Take(t.Context())
		require.ErrorIs(t, err, driver.ErrNothingNew)
	}
	nothingNew()
	require.Contains(t, h.Driver.Notes()[0], "matches no read-only snapshot")

	shell(t, fs.Mount, `mkdir site site/plain
		echo 1 >data/f; btrfs subvolume snapshot -r data site/z-old
		echo 22 >data/f; btrfs subvolume snapshot -r data site/a-new
		echo 333 >data/f; btrfs subvolume snapshot data site/writable
		btrfs subvolume snapshot data site/edited; touch site/edited/g; btrfs property set -ts site/edited ro true
		btrfs subvolume snapshot -r site/z-old site/second-hand
		btrfs subvolume create other; btrfs subvolume snapshot -r other site/foreign`)
	a := h.Take()
	require.EqualValues(t, 3, a.Truth["f"].Size)
	nothingNew()

	// The write came before the clone was made, and after the original was.
	fs.Btrfs("subvolume", "snapshot", "-r", fs.Subvolume, fs.Mount+"/site/newest")
	b := h.Take()
	require.Contains(t, h.Changes(a, b), b.Inos["f"])

	shell(t, fs.Mount, "btrfs subvolume delete site/a-new site/newest")
	h.ReadAll(a)
	h.Release(a)
	h.Release(b)
	h.Restart(fs.Remount)
	published := b.Age
	h.Driver.UseGuard(func() driver.Age { return published })
	_, err := h.Driver.Take(t.Context())
	require.ErrorIs(t, err, driver.ErrOlder)
	h.RequireHeld()
	published = driver.Age{}
	require.EqualValues(t, 2, h.Take().Truth["f"].Size, "on the operator's word")
}

func FuzzItems(f *testing.F) {
	f.Add([]byte("\x02\x00\x00\x00\x00\x00\x00\x00\x01\x00a"))
	f.Add(append(make([]byte, 25), "\x01\x00\x01\x00\x08kv"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, kind := range []uint32{kindRef, kindExtraRef} {
			links, _ := appendLinks(nil, key{kind: kind}, data)
			require.LessOrEqual(t, 10*len(links), len(data))
		}
		var xattrs tree.XattrSet
		_ = addXattrs(&xattrs, data)
		require.LessOrEqual(t, entryBytes*len(xattrs.List()), len(data))
	})
}
