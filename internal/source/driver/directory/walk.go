package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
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
	// shownNames is how many names of each end of a deep path a message has.
	shownNames = 16
)

var errChanging = errors.New("it has changed")

// entry is one name of a file, during a walk.
type entry struct {
	tree.Link
	*record
	walker *walker
}

// path is relative to the top, and only for messages: the middle of a long one is left out.
func (e entry) path() string { return e.walker.pathOf(e.Name) }

func (e entry) isInTop() bool { return len(e.walker.way) == 1 }

// open opens a regular file for reading. It is good only during the visit.
func (e entry) open() (*os.File, error) {
	dir, shown := int(e.walker.dir.Fd()), e.path()
	file, err := get(e.walker.calls, func() (*os.File, error) { return openIn(dir, e.Name, shown, unix.O_NONBLOCK) })
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: shown, Err: err}
	}
	return file, nil
}

func openIn(dir int, name, shown string, flag int) (*os.File, error) {
	fd, err := unix.Openat(dir, name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_CLOEXEC|flag, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), shown), nil
}

// visit takes one name of a file. For a directory, it sets the record's Ino, and may
// call SetUnlisted to keep the walk out of it.
type visit func(entry) error

// walk visits every name under a top, parents first and in a repeatable order. It
// keeps only the directories that it has yet to read, and one of them open, so its cost
// doesn't grow with their depth. Mount points are empty directories.
func walk(ctx context.Context, t *top, visit visit) error {
	return walkPast(ctx, t, ".", visit, func(_ uint64, err error) error { return err })
}

// walkPast is walk from some directory. It goes on past one below that which can't be listed,
// if spare returns nil. The error that spare gets is an errUnlistable.
func walkPast(ctx context.Context, t *top, from string, visit visit, spare func(inode uint64, err error) error) error {
	fuse, err := fuseNames()
	if err != nil {
		return err
	}
	dir, err := get(&t.calls, func() (*os.File, error) { return t.Open(from + "/.") })
	if err != nil {
		return err
	}
	w := &walker{calls: &t.calls, dir: dir, top: t.identity, device: t.device, btrfs: t.Subvolume != none, fuse: fuse, visit: visit, omitted: lru.New[fileKey, []tree.Xattr](maxOmitted)}
	defer func() { w.dir.Close() }()
	tops, err := w.statAll([]string{"."})
	if err != nil {
		return err
	}
	r := &tops[0]
	if err := visit(entry{record: r, walker: w}); err != nil {
		return err
	}
	w.way = []subdir{{".", 0, r.Ino, r.inode, r.Ctime}}
	for err = w.read(ctx); err == nil && len(w.pending) > 0; {
		next := w.pending[len(w.pending)-1]
		w.pending = w.pending[:len(w.pending)-1]
		if err = w.enter(next); err == nil {
			err = w.read(ctx)
		}
		if errors.Is(err, errUnlistable) {
			err = spare(next.inode, err)
		}
	}
	if isMissing(err) || errors.Is(err, unix.ELOOP) {
		err = errChanging
	}
	if err != nil {
		return fmt.Errorf("%q: %w", w.pathOf("."), err)
	}
	return nil
}

type walker struct {
	calls   *calls
	top     identity
	device  uint64
	btrfs   bool
	fuse    map[string]bool // see fuseNames
	visit   visit
	way     []subdir // from the top down to dir
	dir     *os.File
	pending []subdir

	mu      sync.Mutex
	omitted *lru.Cache[fileKey, []tree.Xattr]
}

type subdir struct {
	name  string
	depth int
	ino   tree.Ino
	inode uint64
	ctime tree.Time
}

func (w *walker) pathOf(name string) string {
	var all []string
	for i := 0; i < len(w.way); i++ {
		if skipped := len(w.way) - 2*shownNames; i == shownNames && skipped > 0 {
			all, i = append(all, "..."), i+skipped
		}
		all = append(all, w.way[i].name)
	}
	return path.Join(append(all, name)...)
}

// enter goes up to a directory's parent, and then into it. After an errUnlistable it is in the parent.
func (w *walker) enter(u subdir) error {
	for len(w.way) > u.depth {
		w.way = w.way[:len(w.way)-1]
		if err := w.step("..", w.way[len(w.way)-1]); err != nil {
			return err
		}
	}
	if err := w.step(u.name, u); err != nil {
		return unlistable(fmt.Errorf("%q: %w", u.name, err))
	}
	w.way = append(w.way, u)
	return nil
}

// step opens a directory that has that name in the one that is open.
func (w *walker) step(name string, want subdir) error {
	parent := int(w.dir.Fd())
	dir, err := get(w.calls, func() (*os.File, error) {
		dir, err := openIn(parent, name, name, unix.O_DIRECTORY)
		if err == nil {
			if err = w.checkDir(dir, want); err != nil {
				dir.Close()
			}
		}
		return dir, err
	})
	if err == nil {
		w.dir.Close()
		w.dir = dir
	}
	return err
}

// checkDir needs leave to search the directory, as the way back up does.
func (w *walker) checkDir(dir *os.File, want subdir) error {
	var st unix.Stat_t
	err := unix.Fstatat(int(dir.Fd()), ".", &st, 0)
	if err == nil && (st.Dev != w.device || w.top.steady(st.Ino) != want.inode || driver.TimeOf(st.Ctim) != want.ctime) {
		return errChanging
	}
	return err
}

func (w *walker) read(ctx context.Context) error {
	for {
		names, err := get(w.calls, func() ([]string, error) {
			names, err := w.dir.Readdirnames(namesAtOnce)
			if errors.Is(err, io.EOF) {
				return nil, w.checkDir(w.dir, w.way[len(w.way)-1])
			}
			return names, unlistable(err)
		})
		if err != nil || len(names) == 0 {
			return err
		}
		if err := cmp.Or(ctx.Err(), w.visitAll(names)); err != nil {
			return err
		}
	}
}

func (w *walker) statAll(names []string) ([]record, error) {
	fd := int(w.dir.Fd())
	return get(w.calls, func() ([]record, error) {
		records := make([]record, len(names))
		var group errgroup.Group
		for first := range min(parallelCalls, len(names)) {
			group.Go(func() (err error) {
				for i := first; i < len(names) && err == nil; i += parallelCalls {
					records[i], err = w.stat(fd, names[i])
				}
				return err
			})
		}
		return records, group.Wait()
	})
}

func (w *walker) visitAll(names []string) error {
	records, err := w.statAll(names)
	if err != nil {
		return unlistable(err)
	}
	for i, name := range names {
		r := &records[i]
		if err := w.visit(entry{tree.Link{Parent: w.way[len(w.way)-1].ino, Name: name}, r, w}); err != nil {
			return err
		}
		if r.IsDir() && !r.foreign && !r.IsUnlisted() {
			w.pending = append(w.pending, subdir{name, len(w.way), r.Ino, r.inode, r.Ctime})
		}
	}
	return nil
}

// stat reads all of a file but its contents.
func (w *walker) stat(fd int, name string) (r record, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%q: %w", name, err)
		}
	}()
	if w.fuse[name] && isMountPoint(fd, name) {
		return record{Attr: tree.Attr{Mode: unix.S_IFDIR | 0o755, Nlink: 2}, foreign: true}, nil
	}
	var st unix.Statx_t
	if err := unix.Statx(fd, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &st); err != nil {
		return r, err
	}
	r = record{inode: w.top.steady(st.Ino), birth: birthOf(&st), Attr: tree.Attr{
		Mode: uint32(st.Mode), UID: st.Uid, GID: st.Gid, Nlink: st.Nlink, Rdev: unix.Mkdev(st.Rdev_major, st.Rdev_minor),
		Size: int64(st.Size), Blocks: int64(st.Blocks), Mtime: timeOf(st.Mtime), Ctime: timeOf(st.Ctime),
	}}
	device := unix.Mkdev(st.Dev_major, st.Dev_minor)
	if r.IsDir() && w.top.CephSnapshot != 0 { // Its size is that of all below it, and goes on changing in a snapshot.
		r.Size, r.Blocks = 0, 0
	}
	if r.IsDir() && name != "." {
		// btrfs shows a snapshot's nested subvolumes as directories with made-up times.
		if w.btrfs && r.inode == 2 && !isMountRoot(&st) {
			return record{Attr: tree.Attr{Mode: r.Mode, Nlink: r.Nlink}, foreign: true}, nil
		}
		r.foreign = device != w.device || isMountRoot(&st)
	}
	if r.IsSymlink() {
		if r.Target, err = driver.ReadSized(func(b []byte) (int, error) { return unix.Readlinkat(fd, name, b) }); err != nil {
			return r, err
		}
		r.Size = int64(len(r.Target)) // Some file systems give 0, and a worker's kernel would cut the target to that.
	}
	// The xattr calls take no directory, and a whole path may be too long.
	return r, w.readXattrs(fmt.Sprintf("/proc/self/fd/%d/%s", fd, name), device, &r)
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
