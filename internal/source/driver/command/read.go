package command

import (
	"context"
	"fmt"
	"os"
	"path"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// Open implements driver.Driver.
func (d *Driver) Open(ctx context.Context, id uuid.UUID, ref driver.Ref) (driver.Reader, error) {
	name, err := ref.Path()
	if err != nil {
		return nil, err
	}
	var file driver.Reader
	err = d.within(ctx, id, func(t *top) (err error) {
		file, err = t.open(name, ref)
		return err
	})
	switch {
	case err == nil:
		return reader{file, d, id}, nil
	case file != nil:
		file.Close()
	case driver.IsGone(err):
		d.audit.Suspect(id)
	}
	return nil, err
}

// open looks first, since a wrong catalog could lead it to a device or a pipe.
func (t *top) open(name string, ref driver.Ref) (driver.Reader, error) {
	var st unix.Statx_t
	dir, err := t.openDir(path.Dir(name), unix.O_PATH)
	if err == nil {
		defer dir.Close()
		st, err = statx(int(dir.Fd()), path.Base(name))
	}
	if a := t.attrOf(&st); isMissing(err) || err == nil && (a.FileID != ref.ID || !a.IsRegular() || a.Mtime != ref.Mtime) {
		return nil, fmt.Errorf("%w: %.300q isn't the file that the catalog has", driver.ErrGone, name)
	} else if err != nil {
		return nil, pathError("find", name, err)
	}
	fd, err := unix.Openat(int(dir.Fd()), path.Base(name), unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, pathError("open", name, err)
	}
	return driver.NewReader(os.NewFile(uintptr(fd), name), ref.Size, ref.Ctime)
}

func refTo(a tree.Attr) driver.Ref {
	return driver.Ref{ID: a.FileID, Size: a.Size, Mtime: a.Mtime, Ctime: a.Ctime}
}

// holes returns those of the file at a path.
func (t *top) holes(name string, a tree.Attr) tree.Holes {
	return driver.HolesOf(&a, func() (driver.Reader, error) { return t.open(name, refTo(a)) })
}

// reader looks for the snapshot after each read, since a removed one can read as zeros.
type reader struct {
	driver.Reader
	driver *Driver
	id     uuid.UUID
}

func (r reader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.Reader.ReadAt(p, offset)
	h, held := r.driver.known()[r.id]
	if !held {
		return 0, fmt.Errorf("%w: snapshot %s", driver.ErrDeleted, r.id)
	} else if now, _ := identify(h.Path); now != h.Top || h.Released {
		return 0, fmt.Errorf("snapshot %s went out of sight during a read", r.id)
	} else if driver.IsGone(err) {
		r.driver.audit.Suspect(r.id)
	}
	return n, err
}

// Data implements driver.Sparse.
func (r reader) Data(offset int64) tree.Range { return driver.Data(r.Reader, offset) }
