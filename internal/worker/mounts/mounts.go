// Package mounts makes, copies, finds and removes the kernel's mounts of views.
//
// Each view has one master mount, in a directory that only root can enter. Users
// get copies of it. Nothing here makes this process send a request to a mount:
// a process that waits on a mount which it serves can't be killed.
package mounts

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/mounttable"
	"farsnap/internal/worker/helper"
	"farsnap/internal/worker/local"
)

const (
	fsType       = "fuse.farsnap"
	sourcePrefix = "farsnap:" // then the view's id
	devicePath   = "/dev/fuse"
)

// Check says what this process lacks to make mounts.
func Check() error {
	// fsopen needs the same privilege as mounting, and changes nothing.
	fd, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	switch {
	case errors.Is(err, unix.EPERM):
		return errors.New("the agent isn't allowed to mount; run it as root, and give a container CAP_SYS_ADMIN")
	case errors.Is(err, unix.ENOSYS):
		return errors.New("this kernel is too old for the agent, which needs Linux 5.8 or later")
	case err != nil:
		return fmt.Errorf("this kernel offers no FUSE (%w); run `modprobe fuse`", err)
	}
	unix.Close(fd)
	if !helper.Has(unix.CAP_SYS_PTRACE) || !helper.Has(unix.CAP_KILL) {
		return errors.New("the agent isn't allowed to see or signal the readers whose reads fail; give a container CAP_SYS_PTRACE and CAP_KILL")
	}
	if fd, err = openDevice(); err != nil {
		return err
	}
	return unix.Close(fd)
}

// openDevice avoids os.Open, which would have the runtime poll the device. The poller's
// thread would then wake at each request.
func openDevice() (int, error) {
	fd, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w; run `modprobe fuse`, and give a container that device", devicePath, err)
	}
	return fd, nil
}

// Create makes the directory path and a view's master mount on it. It returns
// the device from which the mount's requests are to be read.
func Create(path, view string) (*os.File, error) {
	if err := os.Mkdir(path, 0o700); err != nil {
		return nil, err
	}
	device, err := openDevice()
	if err != nil {
		return nil, err
	}
	options := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,allow_other,default_permissions",
		device, unix.S_IFDIR, os.Geteuid(), os.Getegid())
	err = unix.Mount(sourcePrefix+view, path, fsType, unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, options)
	if err == nil {
		// Otherwise what is mounted within one copy would show in all the others.
		err = unix.Mount("", path, "", unix.MS_PRIVATE, "")
	}
	if err != nil {
		unix.Close(device)
		return nil, fmt.Errorf("mount %s: %w", path, err)
	}
	return os.NewFile(uintptr(device), devicePath), nil
}

// Destroy ends the view whose master is at path, however busy it is. Calls on it
// fail from now on, in every namespace, and those that were waiting too.
func Destroy(path, view string) error {
	table, err := Read()
	if err != nil {
		return err
	}
	return errors.Join(table.unmountAll(view, unix.MNT_FORCE|unix.MNT_DETACH), removeMaster(path))
}

// DestroyMaster is Destroy for a view, with that device number, of which this namespace has no copy.
func DestroyMaster(path string, device uint64) error {
	return unmountMaster(path, device, unix.MNT_FORCE|unix.MNT_DETACH)
}

// DetachMaster is DestroyMaster, but the view lives on if a process has a copy.
func DetachMaster(path string, device uint64) error {
	return unmountMaster(path, device, unix.MNT_DETACH)
}

func unmountMaster(path string, device uint64, flags int) (err error) {
	if spot := spotAt(path); spot.IsMountTop && spot.Device == device {
		err = unmountAt(path, spot.Mount, flags)
	}
	return errors.Join(err, removeMaster(path))
}

// controls is a mount of fusectl that is in no namespace.
var controls = sync.OnceValues(func() (int, error) {
	config, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer unix.Close(config)
	if err := unix.FsconfigCreate(config); err != nil {
		return 0, err
	}
	return unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
})

// OpenAbort returns a file to which any write ends the view with that master and device, even once it
// has no mount here. It does nothing to a later one that gets the number.
func OpenAbort(path string, device uint64) (*os.File, error) {
	dir, err := controls()
	if err != nil {
		return nil, fmt.Errorf("mount fusectl: %w", err)
	}
	fd, err := unix.Openat(dir, fmt.Sprint(unix.Minor(device), "/abort"), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("open the view in fusectl", err)
	} else if DeviceAt(path) != device {
		unix.Close(fd)
		return nil, errors.New("the view's master has gone")
	}
	return os.NewFile(uintptr(fd), "abort"), nil
}

// removeMaster also takes the master out of the namespaces that were copied from ours.
func removeMaster(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// DeviceAt returns the device number of what is mounted at path, or 0.
func DeviceAt(path string) uint64 {
	if spot := spotAt(path); spot.IsMountTop {
		return spot.Device
	}
	return 0
}

// spotAt is zero after any error.
func spotAt(path string) (spot Spot) {
	if dir, err := OpenDir(path); err == nil {
		spot, _ = Inspect(dir)
		dir.Close()
	}
	return spot
}

// Abort has all calls on a view fail, as Destroy does, but leaves its mounts where they are.
func Abort(view string) error {
	table, err := Read()
	if err != nil {
		return err
	}
	// The kernel ends the connection before it finds the mount busy, as unmountAt's own handle makes it.
	if err = table.unmountAll(view, unix.MNT_FORCE); errors.Is(err, unix.EBUSY) {
		return nil
	}
	return err
}

func (t Table) unmountAll(view string, flags int) (err error) {
	for id, mount := range t {
		if t.View(id) == view {
			err = errors.Join(err, unmountAt(mount.Mountpoint, id, flags))
		}
	}
	return err
}

// unmountAt makes sure of the mount first, since its user can change where the
// path leads. One that no path reaches stays, and fails all calls once its master has gone.
func unmountAt(path string, id uint64, flags int) error {
	dir, err := OpenDir(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENAMETOOLONG) {
		return nil
	} else if err != nil {
		return err
	}
	defer dir.Close()
	if spot, err := Inspect(dir); err != nil || spot.Mount != id {
		return err
	}
	return os.NewSyscallError("umount", unix.Unmount(local.PathOf(dir), flags))
}

// Detach removes the mount whose top is dir. Files that are open in it stay open.
func Detach(dir *os.File) error {
	return os.NewSyscallError("umount", unix.Unmount(local.PathOf(dir), unix.MNT_DETACH))
}

// Attach puts a copy on a directory of this process's namespace.
func Attach(tree, dir *os.File) error {
	return os.NewSyscallError("move_mount",
		unix.MoveMount(int(tree.Fd()), "", int(dir.Fd()), "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH))
}

// Shelter keeps the machine's later mounts from covering a path in this thread's namespace,
// which must be its own.
//
// A mount that arrives on the path itself is put beneath what is there, and one on the root
// directory isn't seen. For each directory between the two, or on the way to a symbolic link
// that the path follows, the mount that holds it stops taking others. An automounter's must go
// on, or its other directories would fail.
func Shelter(path string) error {
	const maxLinks = 40 // as in the kernel
	at, rest := "/", strings.Split(path, "/")
	for links := 0; len(rest) > 0; {
		at, rest = filepath.Join(at, rest[0]), rest[1:]
		target, err := os.Readlink(at)
		if errors.Is(err, unix.EINVAL) {
			continue
		} else if links++; err == nil && links > maxLinks {
			err = &fs.PathError{Op: "follow", Path: path, Err: unix.ELOOP}
		}
		if err == nil {
			err = shelterWay(at)
		}
		if err != nil {
			return err
		}
		if at, rest = filepath.Dir(at), append(strings.Split(target, "/"), rest...); filepath.IsAbs(target) {
			at = "/"
		}
	}
	return shelterWay(at)
}

// shelterWay takes a path with no symbolic link before its last name.
func shelterWay(path string) error {
	for holds := false; path != "/"; {
		path = filepath.Dir(path)
		if holds = holds || path != "/"; !holds {
			break
		}
		var stat unix.Statfs_t
		var err error
		if unix.Statfs(path, &stat) != nil || stat.Type != unix.AUTOFS_SUPER_MAGIC {
			err = unix.Mount("", path, "", unix.MS_PRIVATE, "")
		}
		if holds = errors.Is(err, unix.EINVAL); err != nil && !holds { // EINVAL: its mount's top is further up
			return os.NewSyscallError("mount", err)
		}
	}
	return nil
}

// AttachView is Attach for a descriptor that may be of anything. The kernel tells a mount's
// type only once it is attached, so after an error this thread's namespace must be given up.
func AttachView(tree, dir *os.File) error {
	list, err := os.Open("/proc/thread-self/mountinfo") // now, since the mount may cover /proc
	if err != nil {
		return err
	}
	defer list.Close()
	spot, err := Inspect(tree)
	if err != nil {
		return err
	}
	if err := Attach(tree, dir); err != nil {
		return err
	}
	table, err := tableOf(mounttable.Parse(list, nil))
	if err == nil && table.View(spot.Mount) == "" && table.Under(spot.Mount) == "" {
		return errors.New("that mount is not a view; use `farsnap run`")
	}
	return err
}

// OpenDir gets a handle on a directory without asking its file system anything.
func OpenDir(path string) (*os.File, error) {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

// Spot describes a file as a place to mount on.
type Spot struct {
	Mount      uint64 // the id of the mount that it lies in
	Device     uint64
	IsDir      bool
	IsMountTop bool
	Owner      uint32
}

// Inspect describes f from what the kernel has cached.
func Inspect(f *os.File) (Spot, error) {
	var stat unix.Statx_t
	err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_UID|unix.STATX_MNT_ID, &stat)
	if err != nil {
		return Spot{}, os.NewSyscallError("statx", err)
	}
	if stat.Mask&unix.STATX_MNT_ID == 0 {
		return Spot{}, errors.New("this kernel doesn't identify mounts; the agent needs Linux 5.8 or later")
	}
	return Spot{
		Mount: stat.Mnt_id, Device: unix.Mkdev(stat.Dev_major, stat.Dev_minor), Owner: stat.Uid,
		IsDir: stat.Mode&unix.S_IFMT == unix.S_IFDIR, IsMountTop: stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0,
	}, nil
}

// Beneath describes the directory that a mount at path covers.
func Beneath(path string) (Spot, error) {
	alone, err := unix.OpenTree(unix.AT_FDCWD, filepath.Dir(path), unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return Spot{}, os.NewSyscallError("open_tree", err)
	}
	defer unix.Close(alone)
	fd, err := unix.Openat(alone, filepath.Base(path), unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return Spot{}, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	covered := os.NewFile(uintptr(fd), path)
	defer covered.Close()
	return Inspect(covered)
}
