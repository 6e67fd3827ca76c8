// Package btrfstest makes btrfs file systems on loop images for tests.
package btrfstest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
)

// FS is a mounted btrfs with one empty subvolume.
type FS struct {
	Mount     string // the top level
	Subvolume string // Mount/data

	t       testing.TB
	image   string
	options string
}

// New makes a file system of that many bytes, at least 256 MiB, on a sparse
// image, and removes it when the test ends. The options are mount's.
func New(t testing.TB, size int64, options ...string) *FS {
	t.Helper()
	testenv.NeedRoot(t)
	testenv.NeedPrograms(t, "mkfs.btrfs", "btrfs", "mount")
	dir := t.TempDir()
	require.NoError(t, errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o755))) // or no user may have a view
	f := &FS{
		Mount: filepath.Join(dir, "btrfs"), Subvolume: filepath.Join(dir, "btrfs", "data"),
		t: t, image: filepath.Join(dir, "btrfs.img"), options: strings.Join(append([]string{"loop", "X-mount.mkdir"}, options...), ","),
	}
	require.NoError(t, os.WriteFile(f.image, nil, 0o600))
	require.NoError(t, os.Truncate(f.image, size))
	require.NoError(t, run("mkfs.btrfs", "--quiet", "--metadata", "single", f.image))
	testenv.Need(t, "btrfs on a loop device", f.mount())
	// The loop device goes with the file system's last user.
	t.Cleanup(func() { require.NoError(t, unix.Unmount(f.Mount, unix.MNT_DETACH)) })
	f.Btrfs("subvolume", "create", f.Subvolume)
	return f
}

// Config returns a driver's settings for the subvolume.
func (f *FS) Config() config.Btrfs {
	return config.Btrfs{Subvolume: f.Subvolume, Snapshots: filepath.Join(f.Mount, "snapshots")}
}

// Btrfs runs the btrfs command, which must succeed.
func (f *FS) Btrfs(args ...string) {
	f.t.Helper()
	require.NoError(f.t, run("btrfs", args...))
}

// Deduplicate makes a file share the extents of its twin. It may be in a read-only snapshot.
func (f *FS) Deduplicate(twin, path string) {
	f.t.Helper()
	from, err := os.Open(twin)
	require.NoError(f.t, err)
	defer from.Close()
	to, err := os.Open(path)
	require.NoError(f.t, err)
	defer to.Close()
	info, err := to.Stat()
	require.NoError(f.t, err)
	request := unix.FileDedupeRange{Src_length: uint64(info.Size()), Info: []unix.FileDedupeRangeInfo{{Dest_fd: int64(to.Fd())}}}
	require.NoError(f.t, unix.IoctlFileDedupeRange(int(from.Fd()), &request))
	require.Equal(f.t, request.Src_length, request.Info[0].Bytes_deduped)
}

// Used is the file system's own figure, once it has freed all that was deleted.
func (f *FS) Used() int64 {
	f.t.Helper()
	f.Btrfs("filesystem", "sync", f.Mount)
	f.Btrfs("subvolume", "sync", f.Mount)
	f.Btrfs("filesystem", "sync", f.Mount)
	var st unix.Statfs_t
	require.NoError(f.t, unix.Statfs(f.Mount, &st))
	return int64(st.Blocks-st.Bfree) * st.Frsize
}

// Remount unmounts and mounts again, after which btrfs has nothing cached and
// reuses inode numbers and subvolume ids. No file may be open, nor a driver.
func (f *FS) Remount() {
	f.t.Helper()
	// Another test's child process has our descriptors between its fork and its exec.
	err := unix.Unmount(f.Mount, 0)
	for deadline := time.Now().Add(10 * time.Second); errors.Is(err, unix.EBUSY) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
		err = unix.Unmount(f.Mount, 0)
	}
	require.NoError(f.t, err)
	// This detaches the copies in mount namespaces that were made meanwhile.
	require.NoError(f.t, os.Remove(f.Mount))
	// One of those may be in use for a moment yet, and a mount would then join the old superblock.
	require.Eventually(f.t, func() bool { return !f.attached() }, time.Minute, 10*time.Millisecond, "the file system is still in use")
	require.NoError(f.t, f.mount())
}

// attached reports whether a loop device has the image, or one that Crash has replaced.
func (f *FS) attached() bool {
	paths, _ := filepath.Glob("/sys/block/loop*/loop/backing_file")
	return slices.ContainsFunc(paths, func(path string) bool {
		image, _ := os.ReadFile(path)
		return strings.HasPrefix(string(image), f.image)
	})
}

// Crash is Remount after a loss of power: only what had reached the image is there.
func (f *FS) Crash() { f.Image()() }

// Image copies the disk. Its result, which may be called once, is Remount with the copy.
func (f *FS) Image() (restore func()) {
	f.t.Helper()
	image := filepath.Join(f.t.TempDir(), "copy")
	require.NoError(f.t, run("cp", "--sparse=always", f.image, image))
	return func() {
		require.NoError(f.t, os.Rename(image, f.image))
		f.Remount()
	}
}

func (f *FS) mount() error { return run("mount", "-t", "btrfs", "-o", f.options, f.image, f.Mount) }

func run(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", name, strings.Join(args, " "), err, out)
	}
	return nil
}
