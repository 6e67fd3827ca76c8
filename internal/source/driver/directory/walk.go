package directory

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

const (
	// namesAtOnce bounds the records in memory, each of which may have 3 MiB of xattrs.
	namesAtOnce = 128
	// parallelCalls hides a network file system's round trips.
	parallelCalls = 16
	// maxOmitted is how many files a walk remembers the omitted xattrs of.
	maxOmitted = 4096
)

var errChanging = errors.New("it changed while it was read")

// visit takes one name of a file. For a directory, it sets the record's Ino.
type visit func(tree.Link, *record) error

// walk visits every name under top, parents first and in a repeatable order. It
// keeps only the directories that it has yet to read. Other file systems' mount
// points are empty directories.
func walk(ctx context.Context, top string, visit visit) error {
	root, err := os.OpenRoot(top)
	if err != nil {
		return err
	}
	defer root.Close()
	dir, err := root.Open(".")
	if err != nil {
		return err
	}
	w := walker{root: root, visit: visit, omitted: lru.New[fileKey, []tree.Xattr](maxOmitted)}
	r, device, err := w.stat(dir, ".")
	dir.Close()
	if err != nil {
		return err
	}
	if err := visit(tree.Link{}, &r); err != nil {
		return err
	}
	w.device, w.pending = device, []unread{{".", r.Ino, r.Ctime}}
	for n := 1; n > 0; n = len(w.pending) {
		next := w.pending[n-1]
		w.pending = w.pending[:n-1]
		if err := w.read(ctx, next); err != nil {
			return fmt.Errorf("%q: %w", next.path, err)
		}
	}
	return nil
}

type walker struct {
	root    *os.Root
	device  uint64
	visit   visit
	pending []unread

	mu      sync.Mutex
	omitted *lru.Cache[fileKey, []tree.Xattr]
}

type unread struct {
	path  string
	ino   tree.Ino
	ctime tree.Time
}

func (w *walker) read(ctx context.Context, u unread) error {
	dir, err := w.root.OpenFile(u.path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer dir.Close()
	for {
		names, err := dir.Readdirnames(namesAtOnce)
		if errors.Is(err, io.EOF) {
			break
		}
		if err := errors.Join(err, ctx.Err(), w.visitAll(dir, u, names)); err != nil {
			return err
		}
	}
	after, _, err := w.stat(dir, ".")
	if err == nil && after.Ctime != u.ctime {
		err = errChanging
	}
	return err
}

func (w *walker) visitAll(dir *os.File, u unread, names []string) error {
	records, devices := make([]record, len(names)), make([]uint64, len(names))
	var group errgroup.Group
	for first := range min(parallelCalls, len(names)) {
		group.Go(func() (err error) {
			for i := first; i < len(names) && err == nil; i += parallelCalls {
				records[i], devices[i], err = w.stat(dir, names[i])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, name := range names {
		r := &records[i]
		// btrfs shows a snapshot's nested subvolumes as directories with made-up times.
		if r.IsDir() && r.inode == 2 && r.Size == 0 {
			*r, devices[i] = record{Attr: tree.Attr{Mode: r.Mode, Nlink: r.Nlink}}, 0
		}
		if err := w.visit(tree.Link{Parent: u.ino, Name: name}, r); err != nil {
			return err
		}
		if r.IsDir() && devices[i] == w.device {
			w.pending = append(w.pending, unread{path.Join(u.path, name), r.Ino, r.Ctime})
		}
	}
	return nil
}

// stat reads all of a file but its contents, and returns its device.
func (w *walker) stat(dir *os.File, name string) (r record, device uint64, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%q: %w", name, err)
		}
	}()
	fd := int(dir.Fd())
	var st unix.Statx_t
	if err := unix.Statx(fd, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &st); err != nil {
		return r, 0, err
	}
	r = record{inode: st.Ino, Attr: tree.Attr{
		Mode: uint32(st.Mode), UID: st.Uid, GID: st.Gid, Nlink: st.Nlink, Rdev: unix.Mkdev(st.Rdev_major, st.Rdev_minor),
		Size: int64(st.Size), Blocks: int64(st.Blocks),
		Mtime: tree.Time{Sec: st.Mtime.Sec, Nsec: st.Mtime.Nsec}, Ctime: tree.Time{Sec: st.Ctime.Sec, Nsec: st.Ctime.Nsec},
	}}
	if st.Mask&unix.STATX_BTIME != 0 {
		r.birth = st.Btime.Sec*1e9 + int64(st.Btime.Nsec)
	}
	if r.IsSymlink() {
		if r.Target, err = driver.ReadSized(func(b []byte) (int, error) { return unix.Readlinkat(fd, name, b) }); err != nil {
			return r, 0, err
		}
	}
	device = unix.Mkdev(st.Dev_major, st.Dev_minor)
	// The xattr calls take no directory, and a whole path may be too long.
	return r, device, w.readXattrs(fmt.Sprintf("/proc/self/fd/%d/%s", fd, name), device, &r)
}

type fileKey struct {
	device, inode uint64
	ctime         tree.Time
}

// readXattrs doesn't read 3 MiB again for each of 65,000 hard links, only to omit them.
func (w *walker) readXattrs(path string, device uint64, r *record) (err error) {
	if r.IsDir() || r.Nlink <= 1 {
		r.Xattrs, err = driver.ReadXattrs(path)
		return err
	}
	key := fileKey{device, r.inode, r.Ctime}
	var known bool
	w.mu.Lock()
	r.Xattrs, known = w.omitted.Get(key)
	w.mu.Unlock()
	if known {
		return nil
	}
	r.Xattrs, err = driver.ReadXattrs(path)
	r.LimitXattrs(int(r.Nlink))
	if r.XattrsOmitted() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.omitted.Add(key, r.Xattrs)
	}
	return err
}
