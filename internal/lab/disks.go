package lab

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Disk returns the directory that stands for one of a store's disks.
func (c *Cluster) Disk(store string, number int) string {
	return filepath.Join(c.Data(store), fmt.Sprint("disk-", number))
}

// LoseDisk destroys a disk under its store. It leaves a file there, so that all use of the disk fails.
func (c *Cluster) LoseDisk(store string, number int) error {
	return c.swapDisk(store, number, func(path string) error { return os.WriteFile(path, nil, 0o600) })
}

// ReplaceDisk puts an empty disk in place of one, lost or not.
func (c *Cluster) ReplaceDisk(store string, number int) error {
	return c.swapDisk(store, number, func(path string) error { return os.Mkdir(path, 0o700) })
}

func (c *Cluster) swapDisk(store string, number int, create func(path string) error) error {
	dir := c.Disk(store, number)
	if _, err := c.Names(store); err != nil {
		return err
	} else if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has no disk %d; name one store of a lab that was made with --disks, and count from 0", store, number)
	}
	spare := dir + ".spare"
	if err := create(spare); err != nil {
		return err
	}
	err := unix.Renameat2(unix.AT_FDCWD, spare, unix.AT_FDCWD, dir, unix.RENAME_EXCHANGE)
	return errors.Join(err, os.RemoveAll(spare))
}
