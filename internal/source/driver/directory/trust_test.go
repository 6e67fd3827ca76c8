package directory

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

func requireNothingNew(t *testing.T, h *drivertest.Harness) {
	t.Helper()
	_, err := h.Driver.Take(t.Context())
	require.ErrorIs(t, err, driver.ErrNothingNew)
}

func requireOlder(t *testing.T, h *drivertest.Harness) {
	t.Helper()
	_, err := h.Driver.Take(t.Context())
	require.ErrorIs(t, err, driver.ErrOlder)
}

// requireProblem requires that one problem or, for "", none.
func requireProblem(t *testing.T, h *drivertest.Harness, want string) {
	t.Helper()
	problems := h.Driver.Problems()
	if want == "" {
		require.Empty(t, problems)
		return
	}
	require.Len(t, problems, 1)
	require.Contains(t, problems[0].What, want)
}

// requireAdopts takes a snapshot, and requires that it is the one with that file.
func requireAdopts(t *testing.T, h *drivertest.Harness, name string) {
	t.Helper()
	snapshot, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	for _, f := range h.Scan(&drivertest.Taken{Snapshot: snapshot}) {
		if f.Links[0].Name == name {
			return
		}
	}
	t.Fatalf("the snapshot lacks %q", name)
}

// A page that is dirty already takes more writes with no fault, and so with no new ctime.
func TestWritesThroughAMappingAreCaught(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	s := newSite(t, t.TempDir())
	h := drivertest.New(t, s.subject("publish snaps/.new; mv snaps/.new %s"))
	s.shell("mkdir snaps/.new; truncate -s 1M snaps/.new/f; touch -d @5 snaps/.new")
	f, err := os.OpenFile(s.dir+"/snaps/.new/f", os.O_RDWR, 0)
	require.NoError(t, err)
	mapped, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, f.Close())
	copy(mapped, bytes.Repeat([]byte("old "), size/4))
	a := h.Take()
	require.NoError(t, h.Read(a, "f"))

	copy(mapped[size/2:], "new ")
	require.NoError(t, unix.Munmap(mapped))
	require.ErrorIs(t, h.Read(a, "f"), driver.ErrGone)
	_, err = h.Driver.Open(t.Context(), a.UUID, a.Ref("f"))
	require.ErrorIs(t, err, driver.ErrGone, "only a file that doesn't open is named in the status")

	s.shell("cp -a snaps/1 snaps/.new")
	b := h.Take()
	require.False(t, h.Changes(a, b)[b.Inos["f"]].SameContents)
}

func TestAnOpenFileGoesWithItsSnapshot(t *testing.T) {
	t.Parallel()
	h := drivertest.New(t, onBtrfs(t))
	require.NoError(t, os.WriteFile(h.Live+"/f", []byte("one"), 0o644))
	a := h.Take()
	r, err := h.Driver.Open(t.Context(), a.UUID, a.Ref("f"))
	require.NoError(t, err)
	defer r.Close()
	h.Destroy(h.Path(a.Snapshot))
	_, err = r.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, driver.ErrGone)
}

func TestAWholeCopyIsAdoptedWhileTheNextIsMade(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("touch data/one; " + fmt.Sprintf(publish, "snaps/1") + "; sleep 0.02; mkdir snaps/2")
	requireAdopts(t, h, "one")
	requireProblem(t, h, "snaps/2")
	s.shell("touch snaps/2/two; publish snaps/2")
	requireAdopts(t, h, "two")
}

func TestSnapshotsAreFollowedByAgeWhateverTheirNames(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 2<<30).Mount)
	h := drivertest.New(t, s.subject(""))
	snapshot := func(name string) {
		s.shell("sleep 0.02; touch data/" + name + "; btrfs subvolume snapshot -r data snaps/" + name)
	}
	requireNothingNew(t, h)
	requireProblem(t, h, "matches no directory")

	snapshot("auto-weekly-2027-01-03_0130")
	snapshot("auto-15min-2027-01-03_0145")
	s.shell("ln -s auto-weekly-2027-01-03_0130 snaps/latest; touch snaps/notes; btrfs subvolume snapshot -r data early")
	requireAdopts(t, h, "auto-15min-2027-01-03_0145")
	for _, name := range []string{"auto-hourly-2027-01-03_0200", "z", "a"} {
		snapshot(name)
		requireAdopts(t, h, name)
		h.Restart(func() {})
		requireNothingNew(t, h)
		requireProblem(t, h, "")
	}
	s.shell("btrfs subvolume delete snaps/z; touch data/again")
	snapshot("z")
	requireAdopts(t, h, "again")

	s.shell("btrfs subvolume delete snaps/z; btrfs subvolume snapshot -r early snaps/auto-2028")
	for range 2 {
		requireOlder(t, h)
	}
	snapshot("b")
	requireAdopts(t, h, "b")
	requireProblem(t, h, "")

	h.Restart(func() { s.config.Follow = s.dir + "/earl*" })
	requireOlder(t, h)
	h.Driver.UseGuard(func() driver.Age { return driver.Age{} }) // The operator's word
	requireAdopts(t, h, "auto-15min-2027-01-03_0145")
}

func TestOnlyWhatTheFileSystemKeepsStillIsTrusted(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 2<<30).Mount)
	s.shell("btrfs subvolume snapshot -r data ro; btrfs subvolume snapshot data rw; mkdir bound frozen; mount -o bind,ro rw bound; mount -t tmpfs -o ro none frozen")
	defer s.shell("umount bound frozen")
	for name, want := range map[string]kind{"ro": snapshot, "frozen": snapshot, "rw": plainCopy, "bound": plainCopy, "snaps": plainCopy} {
		require.Equal(t, want, kindAt(t, s.dir+"/*", s.dir+"/"+name), name)
	}
}

func kindAt(t *testing.T, follow, path string) kind {
	top, err := openTop(path)
	require.NoError(t, err)
	defer top.Close()
	k, err := parsePattern(follow).kindOf(path, top)
	require.NoError(t, err)
	return k
}

func TestNoWriteLandsInABtrfsSnapshotAfterItsAdoption(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, 2<<30)
	h := drivertest.New(t, newSite(t, fs.Mount).subject("btrfs subvolume snapshot -r data %s"))
	stop := fs.QueueDirectWrites(h.Live)
	s := h.Take() // This reads the file at once.
	stop()
	h.Restart(fs.Remount)
	h.ReadAll(s)
}

// stalledWrite begins one write of zeros over a file, which waits half way for a page until finish.
func stalledWrite(t *testing.T, path string, size int) (finish func()) {
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno != 0 {
		testenv.Need(t, "userfaultfd", errno)
	}
	zeros, err := unix.Mmap(-1, 0, size, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	const api, register, version, missing = 0xc018aa3f, 0xc020aa00, 0xaa, 1
	for _, call := range []struct {
		request uintptr
		args    [4]uint64
	}{{api, [4]uint64{version}}, {register, [4]uint64{uint64(uintptr(unsafe.Pointer(&zeros[size/2]))), uint64(size / 2), missing}}} {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, fd, call.request, uintptr(unsafe.Pointer(&call.args)))
		require.Zero(t, errno)
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	written := make(chan error, 1)
	go func() {
		_, err := f.Write(zeros)
		written <- errors.Join(err, f.Close(), unix.Munmap(zeros))
	}()
	_, err = unix.Read(int(fd), make([]byte, 32)) // the fault
	require.NoError(t, err)
	finish = sync.OnceFunc(func() { require.NoError(t, errors.Join(unix.Close(int(fd)), <-written)) })
	t.Cleanup(finish)
	return finish
}

func TestAWriteThatLastsIsNoticed(t *testing.T) {
	t.Parallel()
	const size = 8 << 20
	h := drivertest.New(t, onBtrfs(t))
	require.NoError(t, os.WriteFile(h.Live+"/f", bytes.Repeat([]byte("x"), size), 0o644))
	finish := stalledWrite(t, h.Live+"/f", size)
	a := h.Take()
	finish()
	// As if the write had begun an hour before the snapshot.
	h.Driver.(*Driver).state.amend(func(s *state) { s.Holds[0].NewestCtime = s.Holds[0].NewestCtime.Add(time.Hour) })
	b := h.Take()
	require.NotEqual(t, a.Truth["f"].Sum, b.Truth["f"].Sum)
	require.Equal(t, a.Truth["f"].Ctime, b.Truth["f"].Ctime)
	h.Changes(a, b)
}

func TestAnAuditLooksAtTheFileSystem(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]string{"touch -a .": "", "rm f": "lacks 1", "echo two >d/g": `"g"`, "mv d/g d/h": `"d"`} {
		s, h := copying(t)
		s.shell("mkdir data/d; touch data/f data/d/g")
		a := h.Take()
		s.shell("cd snaps/1; " + script)
		difference, err := h.Driver.(driver.Reholder).Audit(t.Context(), a.UUID)
		require.NoError(t, err)
		require.Contains(t, difference, want)
		require.Equal(t, want == "", difference == "")
	}
}

func TestSnapshotsAreAdoptedAfterTheDiskIsRestored(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, 300<<20)
	s := newSite(t, fs.Mount)
	h := drivertest.New(t, s.subject("sleep 0.02; touch data/$$; btrfs subvolume snapshot -r data %s"))
	h.Take()
	restore := fs.Image()
	s.shell("for n in $(seq 40); do echo $n >data/f; sync -f .; done")
	lost := h.Take()
	h.Restart(restore)
	requireNothingNew(t, h)
	next := h.Take()
	require.Less(t, next.Age.Transaction, lost.Age.Transaction)
	require.False(t, next.Age.Before(lost.Age))
}

func TestACopysChecksumsShowItsHoles(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	h := drivertest.New(t, s.subject(""))
	s.shell("echo start >data/f; truncate -s 1T data/f; echo end >>data/f; " + fmt.Sprintf(publish, "snaps/1"))
	taken, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	r, err := h.Driver.Open(t.Context(), taken.UUID, driver.Ref{ID: tree.FileID{Ino: 2}, Path: func() (string, error) { return "f", nil }})
	require.NoError(t, err)
	defer r.Close()
	require.Equal(t, tree.Range{Start: 1, End: block.Size}, driver.Data(r, 1))
	require.Equal(t, tree.Range{Start: 1 << 40, End: 1<<40 + 4}, driver.Data(r, block.Size))
	require.Zero(t, driver.Data(r, 1<<40+4))
}

func TestABlockSnapshotMayHaveAWriteWithoutItsTime(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.shell(`echo first-bytes >data/f; mkfs.ext4 -q -d data 1.img 8M >/dev/null; debugfs -w -R "set_inode_field f ctime @1000" 1.img
		sed s/first-bytes/other-bytes/ 1.img >2.img`)
	h := drivertest.New(t, s.subject("n=%s; mkdir $n; mount -o loop,ro ${n##*/}.img $n; publish $n"))
	a, b := h.Take(), h.Take()
	changes := h.Changes(a, b)
	require.Len(t, changes, 1)
	require.False(t, changes[b.Inos["f"]].SameContents)
}

func TestOnlyLVMsOwnSnapshotsAreKnownToBeFrozen(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	for id, want := range map[string]bool{"LVM-aB1-cow": true, "LVM-aB1-tpool": true, "LVM-aB1": false, "mpath-36001": false} {
		s.shell("mkdir -p slaves/dm-1/dm; echo " + id + " >slaves/dm-1/dm/uuid")
		require.Equal(t, want, isLVMSnapshot(s.dir), id)
	}
}

func TestABlockSnapshotsFilesAreKnownAfterItHasGone(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.shell("echo same >data/g")
	h, a := twoImages(t, s)
	s.shell(unmount + "snaps/1; rmdir snaps/1; mkdir snaps/2; mount -o loop,ro new snaps/2")
	b := h.Take()
	require.NotContains(t, h.Changes(a, b), b.Inos["g"])
}

func TestABlockSnapshotOfBtrfsGetsChecksums(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	h := drivertest.New(t, s.subject("n=%s; mkdir $n; truncate -s 128M img; mkfs.btrfs -q img; mount -o loop,ro img $n; publish $n"))
	h.Take()
	require.True(t, h.Driver.(*Driver).state.get().newestHold().Summed)
}
