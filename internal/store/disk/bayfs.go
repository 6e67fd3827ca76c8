package disk

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/timedfs"
)

var (
	errInUse   = errors.New("another store has it, or it is listed twice")
	errSevered = errors.New("the store has given this disk up")
)

// bayFS is one Disk's way to its files. Once that disk is given up the paths may lead to its
// successor, so whatever it still tries fails.
type bayFS struct {
	*timedfs.FS
	severed atomic.Bool
	logs    sync.Map // of vfs.File
}

func newBayFS(inner vfs.FS) *bayFS {
	f := &bayFS{}
	f.FS = timedfs.New(errorfs.Wrap(inner, errorfs.InjectorFunc(func(errorfs.Op) error {
		if f.severed.Load() {
			return errSevered
		}
		return nil
	})))
	return f
}

// Create notes Pebble's log. Pebble makes one even if it isn't to write any, and then never closes it.
func (f *bayFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, ".log") {
		f.logs.Store(file, nil)
	}
	return file, err
}

// closeLogs lets the disk be unmounted.
func (f *bayFS) closeLogs() {
	for file := range f.logs.Range {
		_ = file.(vfs.File).Close()
	}
}

// Lock takes a lock that belongs to the open file, which it returns. Pebble's own go by the path, which a
// disk that hangs would keep from its successor, and are taken under a mutex of the whole process.
func (f *bayFS) Lock(name string) (io.Closer, error) {
	file, err := f.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return lock(file, unix.F_WRLCK)
}

// lockForReading keeps writers out, should the file system take them again.
func lockForReading(files vfs.FS, name string) (io.Closer, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	return lock(file, unix.F_RDLCK)
}

func lock(file vfs.File, kind int16) (io.Closer, error) {
	err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind})
	if errors.Is(err, unix.EAGAIN) {
		err = errInUse
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// check finds out whether a Disk on a bayFS is still in place, and can be read. An idle one shows neither.
func (d *Disk) check() error {
	defer d.reads.endProbe(d.reads.begin())
	_, formatErr := d.opts.FS.Stat(d.path(formatFile))
	there, lockErr := d.opts.FS.Stat(d.path(lockFile))
	locked, err := d.lock.(vfs.File).Stat()
	if err = cmp.Or(formatErr, lockErr, err); errors.Is(err, fs.ErrNotExist) || err == nil && fileID(there) != fileID(locked) {
		return errReplaced
	}
	if err != nil {
		return err
	}
	return d.readAnySegment()
}

func (d *Disk) readAnySegment() error {
	segments := d.space.all()
	if len(segments) == 0 {
		return nil
	}
	return readAnySegment(d.opts.FS, d.dir, []string{segments[rand.N(len(segments))].name()})
}

type fileIdentity struct{ device, inode uint64 }

func fileID(info fs.FileInfo) fileIdentity {
	stat := info.Sys().(*syscall.Stat_t)
	return fileIdentity{stat.Dev, stat.Ino}
}

// readAnySegment reads a page of one of those named from the device itself.
func readAnySegment(files vfs.FS, dir string, names []string) error {
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) }); len(names) == 0 {
		return nil
	}
	f, err := files.Open(files.PathJoin(dir, names[rand.N(len(names))]))
	if err == nil {
		defer f.Close()
		bypassCache(f)
		_, err = f.ReadAt(alignedBuffer(alignment)[:alignment], 0)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) { // It has just been evicted, or begun.
		return nil
	}
	return err
}
