// Package loopdisk gives a process a file system of its own, which can fill up or
// lose power. It needs root.
package loopdisk

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Kind is a file system, with the options that it is mounted with.
type Kind struct{ name, options string }

var (
	// Ext4 here writes nothing early that it wasn't told to sync.
	Ext4 = Kind{"ext4", "noauto_da_alloc,commit=600,discard"}
	// Btrfs gives back freed space to the image's file system.
	Btrfs = Kind{"btrfs", "discard=async"}
)

// releaseWait bounds the wait for a file system's last user to let go.
const releaseWait = 30 * time.Second

// Disk is a file system on a sparse image.
type Disk struct {
	kind      Kind
	image, at string
}

// New makes a file system in a new image, and mounts it at a directory, which it
// makes if need be.
func New(kind Kind, image, at string, size int64) (*Disk, error) {
	d := &Disk{kind, image, at}
	err := errors.Join(os.WriteFile(image, nil, 0o600), os.Truncate(image, size))
	if err == nil {
		err = Run("mkfs."+kind.name, "-q", image)
	}
	if err == nil {
		err = d.mount()
	}
	return d, err
}

// Run runs a program, and returns its output as part of any error.
func Run(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", name, strings.Join(args, " "), err, strings.TrimSpace(string(out)))
	}
	return nil
}

func (d *Disk) mount() error {
	return Run("mount", "-t", d.kind.name, "-o", "loop,X-mount.mkdir,"+d.kind.options, d.image, d.at)
}

// Unmount leaves only the image. The loop device goes with its last user.
func (d *Disk) Unmount() error {
	if err := unix.Unmount(d.at, unix.MNT_DETACH); err != nil {
		return fmt.Errorf("unmount %s: %w", d.at, err)
	}
	// This detaches the copies in mount namespaces that were made meanwhile.
	return os.Remove(d.at)
}

// CutPower stops an Ext4 disk without flushing its data or its journal.
func (d *Disk) CutPower() error {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	dir, err := os.Open(d.at)
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, noLogFlush)
}

// RestorePower mounts what CutPower left, once its users have ended.
func (d *Disk) RestorePower() error {
	// While anything refers to the stopped file system, mounting gives that again.
	for deadline := time.Now().Add(releaseWait); ; time.Sleep(50 * time.Millisecond) {
		if err := d.Unmount(); err != nil {
			return err
		}
		for d.mount() != nil {
			time.Sleep(50 * time.Millisecond)
			if time.Now().After(deadline) {
				return d.mount()
			}
		}
		if err := os.Chtimes(d.at, time.Now(), time.Now()); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// Fill takes all free space, until free is called.
func (d *Disk) Fill() (free func() error, err error) {
	f, err := os.Create(filepath.Join(d.at, "filler"))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for offset, step := int64(0), int64(64<<20); step >= 1024; {
		switch err := unix.Fallocate(int(f.Fd()), 0, offset, step); {
		case err == nil:
			offset += step
		case errors.Is(err, unix.ENOSPC):
			step /= 2
		case !errors.Is(err, unix.EINTR):
			return nil, fmt.Errorf("fill %s: %w", d.at, err)
		}
	}
	return func() error { return os.Remove(f.Name()) }, nil
}
