package kube

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"

	"farsnap/internal/worker/mounts"
)

const (
	// With hostPID, these lead to the node's own mounts. A hostPath volume has
	// copies of them, on which the agent can't mount.
	nodeRoot      = "/proc/1/root"
	nodeNamespace = "/proc/1/ns/mnt"

	// A backstop is a mount that fails all calls, and lies beneath each view. The kubelet doesn't ask
	// again before it restarts a container, which after `agent --stop` would get an empty directory.
	backstopType = "fuse.farsnap-ended"
)

// OnNode returns this process's path to one of the node's, whose symbolic links it follows as the node would.
func OnNode(path string) (string, error) { return securejoin.SecureJoin(nodeRoot, path) }

// A target is the directory that the kubelet binds into a pod's containers.
type target struct {
	name string // as the node knows it
	path string // as this process reaches it
}

func targetAt(name string) (target, error) {
	parent, err := OnNode(filepath.Dir(name)) // Looking at the target itself would call its view.
	return target{name, filepath.Join(parent, filepath.Base(name))}, err
}

// A cover is what is mounted uppermost on a target.
type cover int

const (
	coverNone cover = iota
	coverBackstop
	coverView
)

// cover asks the view nothing, so it doesn't wait for an agent that is down.
func (t target) cover() (cover, error) {
	dir, err := mounts.OpenDir(t.path)
	if errors.Is(err, fs.ErrNotExist) {
		return coverNone, nil
	} else if err != nil {
		return coverNone, err
	}
	defer dir.Close()
	spot, err := mounts.Inspect(dir)
	if err != nil || !spot.IsMountTop {
		return coverNone, err
	}
	table, err := mounts.ReadOf(1)
	switch mount := table[spot.Mount]; {
	case err != nil:
		return coverNone, err
	case table.View(spot.Mount) != "":
		return coverView, nil
	case mount != nil && mount.FSType == backstopType:
		return coverBackstop, nil
	}
	return coverNone, fmt.Errorf("something other than a view is mounted on %s; unmount it", t.name)
}

// create makes the directory and its backstop: a FUSE mount whose device is closed at once.
func (t target) create() error {
	return inNodeNamespace(func() error {
		if err := os.MkdirAll(t.name, 0o750); err != nil {
			return err
		}
		device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("open the node's /dev/fuse: %w", err)
		}
		defer unix.Close(device)
		options := fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=0,allow_other", device, unix.S_IFDIR)
		return os.NewSyscallError("mount", unix.Mount("farsnap", t.name, backstopType, unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, options))
	})
}

// remove undoes create, or as much of it as was done.
func (t target) remove() error {
	top, err := t.cover()
	switch top {
	case coverNone:
	case coverBackstop:
		err = inNodeNamespace(func() error { return os.NewSyscallError("umount", unix.Unmount(t.name, unix.MNT_DETACH)) })
	case coverView:
		err = fmt.Errorf("a view is still mounted on %s", t.name)
	}
	if err == nil {
		err = os.Remove(t.path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// inNodeNamespace runs work on a thread that has the node's mounts and root.
func inNodeNamespace(work func() error) error {
	namespace, err := os.Open(nodeNamespace)
	if err != nil {
		return err
	}
	defer namespace.Close()
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // It stays locked, so that nothing else runs on it.
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			done <- os.NewSyscallError("unshare", err)
		} else if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS); err != nil {
			done <- os.NewSyscallError("setns", err)
		} else {
			done <- work()
		}
	}()
	return <-done
}
