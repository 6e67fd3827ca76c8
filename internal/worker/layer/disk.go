package layer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/mounts"
)

const blockSize = 4096

// makeDisk sets the layer's space aside, and mounts an empty file system in it.
func (l *layer) makeDisk(ctx context.Context) error {
	if err := cmp.Or(os.Mkdir(l.dir, 0o700), os.WriteFile(l.path(unusedFile), nil, 0o600)); err != nil {
		return err
	}
	image, err := os.OpenFile(l.path(imageFile), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer image.Close()
	if err := image.Truncate(l.Size); err != nil {
		return err
	}
	// ea_inode has room for any xattr of the source's. Only a kept layer has to outlast a power cut.
	features := "ea_inode,sparse_super2,^resize_inode,^has_journal"
	if l.isKept() {
		features += ",has_journal"
	}
	mkfs := exec.CommandContext(ctx, "mkfs.ext4", "-q", "-m0", "-b", fmt.Sprint(blockSize), "-I256", "-i8192", "-O", features,
		"-E", "nodiscard,lazy_itable_init=1,lazy_journal_init=1,num_backup_sb=0", image.Name())
	if output, err := mkfs.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	// This comes after mkfs, which may punch holes to write zeros.
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Fallocate(int(image.Fd()), 0, 0, l.Size)
	}
	if err != nil {
		return os.NewSyscallError("fallocate", err)
	}
	return l.mountDisk()
}

// mountDisk does nothing if the image is mounted.
func (l *layer) mountDisk() error {
	at := l.path(diskDir)
	if isMounted(at) {
		return nil
	}
	image, err := os.OpenFile(l.path(imageFile), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer image.Close()
	// The loop device keeps this lock for as long as it lives. Two mounts of one image would ruin it.
	if err := unix.Flock(int(image.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("a process of the job still has the layer (%w), and must end first", err)
	}
	device, err := attachLoop(image)
	if err != nil {
		return err
	}
	defer device.Close()
	if err := cmp.Or(unmount(at), os.Mkdir(at, 0o700)); err != nil { // A reboot leaves hideDisk's file there.
		return err
	}
	options := "noinit_itable" // A new image reads as zeros already.
	if !l.isKept() {
		options += ",nobarrier"
	}
	return mount(device.Name(), at, "ext4", options)
}

// attachLoop returns a loop device that goes with its last user.
func attachLoop(image *os.File) (*os.File, error) {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	for {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, os.NewSyscallError("find a loop device", err)
		}
		device, err := os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		err = unix.IoctlLoopConfigure(int(device.Fd()), &unix.LoopConfig{
			Fd: uint32(image.Fd()), Size: blockSize, Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO},
		})
		if err == nil {
			return device, nil
		}
		device.Close()
		if !errors.Is(err, unix.EBUSY) { // EBUSY: another process took it first.
			return nil, os.NewSyscallError("set up a loop device", err)
		}
	}
}

// hideDisk replaces the image's mount with that of one empty file in it. fstrim, which would give the
// layer's room back to the worker's disk, takes only directories.
func (l *layer) hideDisk() error {
	at := l.path(diskDir)
	if err := os.WriteFile(at+"/anchor", nil, 0o600); err != nil {
		return err
	}
	anchor, err := unix.OpenTree(unix.AT_FDCWD, at+"/anchor", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("open_tree", err)
	}
	defer unix.Close(anchor)
	if err := cmp.Or(unmount(at), os.WriteFile(at, nil, 0o600)); err != nil {
		return err
	}
	return os.NewSyscallError("move_mount", unix.MoveMount(anchor, "", unix.AT_FDCWD, at, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

// enterLayer makes a layer's directory a task's working directory, and returns a path to the top of its image that lasts as long as the task.
func enterLayer(dir string) (disk string, err error) {
	if err := os.Chdir(dir); err != nil {
		return "", err
	} else if info, err := os.Stat(diskDir); err != nil || info.IsDir() {
		return diskDir, err
	}
	top, err := mountAgain(diskDir)
	return fmt.Sprint("/proc/self/fd/", top), err
}

// mountAgain returns the top of a new mount of the image that is mounted at path. That has no place, and ends with its descriptor.
func mountAgain(path string) (top int, _ error) {
	device, err := deviceAt(path)
	if err != nil {
		return 0, err
	}
	defer device.Close()
	config, err := unix.Fsopen("ext4", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(config)
	if err := cmp.Or(unix.FsconfigSetString(config, "source", device.Name()), unix.FsconfigCreate(config)); err != nil {
		return 0, os.NewSyscallError("fsconfig", err)
	}
	top, err = unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOATIME)
	return top, os.NewSyscallError("fsmount", err)
}

// copiesOnWrite reports whether a file system may lack room for a write to space that was set aside.
func copiesOnWrite(path string) bool {
	const zfsMagic = 0x2fc12fc1
	var stat unix.Statfs_t
	return unix.Statfs(path, &stat) == nil && (stat.Type == unix.BTRFS_SUPER_MAGIC || stat.Type == zfsMagic)
}

// unmountAll leaves the image as it is.
func (l *layer) unmountAll() error {
	return errors.Join(unmount(l.path(topDir)), unmount(l.path(diskDir)))
}

// mount makes a private mount. Otherwise what is mounted within one copy would show in all the others.
func mount(source, at, fsType, options string) error {
	err := unix.Mount(source, at, fsType, unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOATIME, options)
	if err == nil {
		err = unix.Mount("", at, "", unix.MS_PRIVATE, "")
	}
	return os.NewSyscallError("mount "+fsType, err)
}

// openMount opens the top of the mount at path, and returns its id. Without a mount there, it returns fs.ErrNotExist.
func openMount(path string, flags int) (*os.File, uint64, error) {
	dir, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return nil, 0, err
	}
	spot, err := mounts.Inspect(dir)
	if err == nil && !spot.IsMountTop {
		err = fs.ErrNotExist
	}
	if err != nil {
		dir.Close()
		return nil, 0, err
	}
	return dir, spot.Mount, nil
}

// isMounted is false only if there surely is no mount at path.
func isMounted(path string) bool {
	dir, _, err := openMount(path, unix.O_PATH)
	dir.Close()
	return !errors.Is(err, fs.ErrNotExist)
}

// unmount also removes the directory, which takes the mount out of the namespaces that were copied from ours.
func unmount(path string) error {
	err := unix.Unmount(path, unix.MNT_DETACH)
	if err == nil || errors.Is(err, unix.EINVAL) {
		err = os.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// destroyMounts drops what the layer holds, and frees its space even if a process that has
// outlived the job still has it. That process gets errors from then on.
func (l *layer) destroyMounts() error {
	at := l.path(diskDir)
	device, err := deviceAt(at)
	if errors.Is(err, fs.ErrNotExist) {
		return l.unmountAll()
	} else if err != nil {
		return err
	}
	defer device.Close()
	// The kernel logs the shutdown of a journal like a disk's failure, so that comes only if it must.
	if l.isKept() {
		if err := l.unmountAll(); err != nil {
			return err
		}
		if unused, err := os.OpenFile(device.Name(), os.O_RDONLY|os.O_EXCL, 0); err == nil {
			return errors.Join(unused.Close(), os.Truncate(l.path(imageFile), 0))
		}
		if err := errors.Join(os.Mkdir(at, 0o700), mount(device.Name(), at, "ext4", "")); err != nil {
			return err
		}
	}
	if err := cmp.Or(shutDown(at), l.unmountAll()); err != nil {
		return err
	}
	// The device shrinks first, or it would read as zeros beyond the image's end.
	if err := unix.IoctlLoopSetStatus64(int(device.Fd()), &unix.LoopInfo64{Sizelimit: blockSize, Flags: unix.LO_FLAGS_AUTOCLEAR}); err != nil {
		return os.NewSyscallError("shrink a loop device", err)
	}
	return os.Truncate(l.path(imageFile), blockSize)
}

// deviceAt opens the device that is mounted at path. While that is open, no other image gets its name.
func deviceAt(path string) (*os.File, error) {
	top, id, err := openMount(path, unix.O_PATH)
	if err != nil {
		return nil, err
	}
	defer top.Close()
	table, err := mounts.Read()
	if err != nil || table[id] == nil {
		return nil, cmp.Or(err, fs.ErrNotExist)
	}
	return os.Open(table[id].Source)
}

// shutDown stops the file system that is mounted at path, without writing what is in memory.
func shutDown(path string) error {
	const shutdown, noFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	// It must be the mount's top. The directory beneath is on the worker's own file system.
	top, _, err := openMount(path, os.O_RDONLY)
	if errors.Is(err, unix.EIO) { // It has stopped already, as under an agent that then died.
		return nil
	} else if err != nil {
		return err
	}
	defer top.Close()
	return os.NewSyscallError("shut a layer down", unix.IoctlSetPointerInt(int(top.Fd()), shutdown, noFlush))
}

func syncFileSystem(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(dir.Fd())))
}
