package directory

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/uuid"

	"farsnap/internal/source/driver"
)

// Open implements driver.Driver.
func (d *Driver) Open(_ context.Context, id uuid.UUID, ref driver.Ref) (driver.Reader, error) {
	h, err := d.intact(id)
	if err != nil {
		return nil, err
	}
	r, err := d.manifest(h).lookup(byIno, uint64(ref.ID.Ino), "")
	if err != nil {
		return nil, err
	}
	if r == nil || r.FileID != ref.ID || !r.IsRegular() {
		return nil, fmt.Errorf("%w: %q has no such file", driver.ErrGone, h.Path)
	}
	path, err := ref.Path()
	if err != nil {
		return nil, err
	}
	return d.open(h, path, r)
}

func (d *Driver) open(h *hold, path string, r *record) (driver.Reader, error) {
	f, err := h.open(path, r)
	if err != nil {
		return nil, err
	}
	if h.Summed && r.Size > 0 {
		if sum, err := d.manifest(h).fileSum(r.Ino); sum == nil {
			f.Close()
			return nil, cmp.Or(err, errAltered(path))
		}
	}
	checked, err := driver.NewReader(f, r.Size, r.Ctime)
	if err != nil {
		return nil, err
	}
	if h.Summed {
		checked = &summedReader{checked, d.manifest(h), r, path}
	}
	return &heldReader{checked, d, h}, nil
}

// heldReader looks for the snapshot after each read. An open file outlives its
// snapshot, and on some file systems then reads as zeros, with an unchanged fstat.
type heldReader struct {
	driver.Reader
	driver *Driver
	hold   *hold
}

func (r *heldReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.Reader.ReadAt(p, offset)
	if _, err := r.driver.intact(r.hold.UUID); err != nil {
		return 0, err
	}
	return n, err
}

// open opens a path of the snapshot, if it still leads to the file recorded.
func (h *hold) open(path string, r *record) (*os.File, error) {
	gone := func() error { return fmt.Errorf("%w: %q in %q was deleted or replaced", driver.ErrGone, path, h.Path) }
	isRecorded := func(info os.FileInfo) bool {
		return info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Ino == r.inode
	}
	dir, err := h.openDir(filepath.Dir(path))
	if isMissing(err) {
		return nil, gone()
	} else if err != nil {
		return nil, err
	}
	defer dir.Close()
	name := filepath.Base(path)
	// Look first, since merely opening a device or a pipe has effects.
	if info, err := dir.Lstat(name); isMissing(err) || err == nil && !isRecorded(info) {
		return nil, gone()
	}
	f, err := dir.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if info, err := f.Stat(); err != nil || !isRecorded(info) {
		f.Close()
		return nil, gone()
	}
	return f, nil
}

// openDir costs system calls for each name on the way.
func (h *hold) openDir(path string) (*os.Root, error) {
	top, err := os.OpenRoot(string(h.Path))
	if err != nil {
		return nil, err
	}
	defer top.Close()
	return top.OpenRoot(path + "/.") // Only a name on the way is opened as a directory, and never as a pipe.
}
