package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// use keeps a held snapshot and its manifest open until done.
func (d *Driver) use(id uuid.UUID) (h *hold, t *top, done func(), err error) {
	if h, err = d.find(id); err != nil {
		return nil, nil, nil, err
	}
	if t, err = d.reach(h); err != nil {
		return nil, nil, nil, err
	}
	unuse, err := d.manifests.use(h)
	if err != nil {
		t.Close()
		return nil, nil, nil, err
	}
	return h, t, func() { unuse(); t.Close() }, nil
}

// Open implements driver.Driver.
func (d *Driver) Open(_ context.Context, id uuid.UUID, ref driver.Ref) (driver.Reader, error) {
	h, err := d.find(id)
	if err != nil {
		return nil, err
	}
	reader, err := d.open(h, ref, false)
	if !driver.IsGone(err) || errors.Is(err, driver.ErrDeleted) {
		return reader, err
	} else if err := d.check(h); err != nil {
		return nil, err
	}
	return d.open(h, ref, true)
}

// open may go by cached names unless it is fresh, so only then is its ErrGone a proof.
func (d *Driver) open(h *hold, ref driver.Ref, fresh bool) (driver.Reader, error) {
	t, err := d.reach(h)
	if err != nil {
		return nil, err
	}
	defer t.Close()
	path, r, err := d.recordOf(h, ref)
	if err != nil {
		return nil, err
	}
	if fresh {
		refresh(d.pattern.own(filepath.Join(string(h.Path), path))...)
	}
	_, reader, err := d.openRecorded(h, t, path, r)
	return reader, err
}

// recordOf leaves the manifest before the file is opened. That may hang, and mustn't keep the driver from closing.
func (d *Driver) recordOf(h *hold, ref driver.Ref) (path string, r *record, err error) {
	done, err := d.manifests.use(h)
	if err != nil {
		return "", nil, err
	}
	defer done()
	if r, err = d.manifests.of(h).lookup(byIno, uint64(ref.ID.Ino), ""); err != nil {
		return "", nil, err
	} else if r == nil || r.FileID != ref.ID || !r.IsRegular() {
		return "", nil, fmt.Errorf("%w: %q has no such file", driver.ErrGone, h.Path)
	}
	if path, err = ref.Path(); err != nil {
		return "", nil, err
	}
	return path, r, d.checkSummed(h, path, r)
}

func (d *Driver) checkSummed(h *hold, path string, r *record) error {
	if !h.Summed || r.Size == 0 {
		return nil
	}
	sum, err := d.manifests.of(h).fileSum(r.Ino)
	if sum == nil {
		return cmp.Or(err, errAltered(path))
	} else if string(sum) == unopened {
		return fmt.Errorf("%w: %q could not be opened when its snapshot was adopted", driver.ErrUnreadable, path)
	}
	return nil
}

// openRecorded returns a file, and the reader that checks and closes it.
func (d *Driver) openRecorded(h *hold, t *top, path string, r *record) (*os.File, driver.Reader, error) {
	f, err := t.openFile(path, r)
	if err != nil {
		return nil, nil, err
	}
	checked, err := driver.NewReader(f, r.Size, r.Ctime)
	if err != nil {
		return nil, nil, err
	}
	if h.Summed {
		checked = &summedReader{checked, d.manifests, h, r, path}
	}
	return f, &heldReader{checked, d, h.UUID}, nil
}

// heldReader looks for the snapshot after each read. An open file outlives its
// snapshot, and on some file systems then reads as zeros, with an unchanged fstat.
type heldReader struct {
	driver.Reader
	driver *Driver
	id     uuid.UUID
}

func (r *heldReader) Data(offset int64) tree.Range { return driver.Data(r.Reader, offset) }

func (r *heldReader) ReadAt(p []byte, offset int64) (int, error) {
	n, readErr := r.Reader.ReadAt(p, offset)
	h, err := r.driver.find(r.id)
	if err != nil {
		return 0, err
	}
	t, err := r.driver.reach(h)
	if err != nil {
		return 0, err
	}
	t.Close()
	return n, readErr
}

// openFile opens a path of the snapshot, if it still leads to the file recorded. Another
// program's lease on it gives EAGAIN, and is asked for.
func (t *top) openFile(path string, r *record) (*os.File, error) {
	gone := fmt.Errorf("%w: %q in %q was deleted or replaced", driver.ErrGone, path, filepath.Clean(t.Name()))
	check := func(info os.FileInfo, err error) error {
		if isMissing(err) || errors.Is(err, syscall.ELOOP) || err == nil && (!info.Mode().IsRegular() || t.steady(info.Sys().(*syscall.Stat_t).Ino) != t.steady(r.inode)) {
			return gone
		}
		return err
	}
	// Only a name on the way is opened as a directory, and never as a pipe.
	dir, err := t.OpenRoot(filepath.Dir(path) + "/.")
	if _, isErrno := errors.AsType[syscall.Errno](err); err != nil && !isErrno {
		return nil, gone // A link that leads out of the snapshot has taken a directory's place.
	} else if err != nil {
		return nil, check(nil, err)
	}
	defer dir.Close()
	name := filepath.Base(path)
	// Look first, since merely opening a device or a pipe has effects.
	if err := check(dir.Lstat(name)); err != nil {
		return nil, err
	}
	f, err := dir.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, check(nil, err)
	}
	if err := check(f.Stat()); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}
