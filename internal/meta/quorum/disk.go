package quorum

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
)

const (
	pointerName = "member.json"
	diskFormat  = 3 // of the pointer, and of the keys and values behind it
	dirPrefix   = "etcd-"
	damagedName = "damaged"
	// minFreeBytes is checked before etcd starts, since it ends the process when it
	// can't write.
	minFreeBytes = 4 * logFileBytes
)

// disk is a node's etcd directories, and the pointer to the one that counts. A
// new member's directory counts only once it has all that the old one had.
type disk struct {
	dir     string
	pointer pointer
}

type pointer struct {
	Epoch int64  `json:"epoch"`
	Dir   string `json:"dir"`
	// Returning says that the node was retired and emptied, and is yet to get its seat back.
	Returning bool `json:"returning,omitempty"`
}

func openDisk(dir string) (*disk, error) {
	d := &disk{dir: dir}
	switch err := durable.LoadSince(filepath.Join(dir, pointerName), 1, diskFormat, &d.pointer); {
	case errors.Is(err, durable.ErrDamaged):
		slog.Warn("this node's control state is damaged, and counts as empty", "file", filepath.Join(dir, pointerName))
	case err == nil || errors.Is(err, fs.ErrNotExist):
		d.sweep()
	default:
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("node.dir: %w", err)
	}
	return d, durable.SyncDir(filepath.Dir(dir))
}

func (d *disk) newDir() (string, error) {
	var space unix.Statfs_t
	if err := unix.Statfs(d.dir, &space); err != nil {
		return "", fmt.Errorf("%s: %w", d.dir, err)
	}
	if space.Bavail*uint64(space.Bsize) < minFreeBytes {
		return "", fmt.Errorf("the disk of %s is full; free at least %d MiB", d.dir, minFreeBytes>>20)
	}
	return os.MkdirTemp(d.dir, dirPrefix)
}

// adopt makes e's directory the one that counts, and deletes the others.
func (d *disk) adopt(e *etcd, returning bool) error {
	for _, dir := range []string{e.Cfg.SnapDir(), e.Cfg.MemberDir(), e.Cfg.DataDir, d.dir} {
		if err := durable.SyncDir(dir); err != nil {
			return err
		}
	}
	if err := saveMark(e.Cfg.DataDir, 0); err != nil {
		return err
	}
	// Even if saving fails, the file may name the new directory.
	d.pointer = pointer{Epoch: e.epoch, Dir: filepath.Base(e.Cfg.DataDir), Returning: returning}
	if err := d.save(); err != nil {
		return err
	}
	d.sweep()
	return nil
}

// noteSeated ends a return, so that the next retirement keeps this disk out.
func (d *disk) noteSeated() error {
	if !d.pointer.Returning {
		return nil
	}
	d.pointer.Returning = false
	return d.save()
}

func (d *disk) save() error {
	return durable.Save(filepath.Join(d.dir, pointerName), diskFormat, d.pointer)
}

func (d *disk) sweep() {
	entries, _ := os.ReadDir(d.dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), dirPrefix) {
			d.discard(filepath.Join(d.dir, entry.Name()))
		}
	}
}

// discard deletes a stopped member's directory, unless it is the one that counts.
func (d *disk) discard(dir string) {
	if filepath.Base(dir) != d.pointer.Dir {
		_ = os.RemoveAll(dir) // the next sweep tries again
	}
}

// read returns what the disk holds. A damaged directory counts as empty, and the
// last one is set aside for whoever wants to look.
func (d *disk) read() (*saved, error) {
	if d.pointer.Epoch == 0 {
		return &saved{}, nil
	}
	dir, aside := filepath.Join(d.dir, d.pointer.Dir), filepath.Join(d.dir, damagedName)
	s, err := readSaved(dir, d.pointer.Epoch)
	var errno unix.Errno
	switch {
	case errors.As(err, &errno) && errno != unix.ENOENT && errno != unix.EIO:
		return nil, err // it says nothing of the contents, and may pass
	case err != nil:
		slog.Warn("this node's control state is damaged, and counts as empty", "kept", aside, "error", err)
		if _, err := os.Stat(dir); err == nil {
			_ = os.RemoveAll(aside)
			_ = os.Rename(dir, aside)
		}
		d.pointer = pointer{}
		return &saved{}, nil
	}
	s.restored = mayBeRestored(dir, s.index)
	return s, nil
}
