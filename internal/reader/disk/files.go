package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const pagesSuffix, rowsSuffix = ".pages", ".rows"

// files is a folder as its porter has it.
type files struct {
	dir      string
	root     *os.Root
	lock     *os.File
	self     fs.FileInfo
	label    fs.FileInfo
	mended   uint64   // as in the label
	segments sync.Map // of a serial number to the *os.File with its pages
}

func fileName(serial uint64, suffix string) string { return fmt.Sprintf("%016x%s", serial, suffix) }

func openFiles(dir string) (_ *files, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if err := os.Mkdir(filepath.Join(dir, Folder), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	f := &files{dir: dir}
	if f.root, err = openPrivate(dir); err != nil {
		return nil, err
	} else if err := f.takeLock(); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *files) takeLock() (err error) {
	if f.lock, err = f.root.Open("."); err != nil {
		return err
	} else if f.self, err = f.lock.Stat(); err != nil {
		return err
	}
	if err = unix.Flock(int(f.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return errors.New("another agent is using it, or it is listed twice")
	} else if err != nil {
		return err
	}
	return f.lock.Chmod(0o700)
}

func (f *files) close() {
	for _, file := range f.segments.Range {
		file.(*os.File).Close()
	}
	f.lock.Close()
	f.root.Close()
}

// list returns the segments, oldest first.
func (f *files) list() (segments []listed, _ error) {
	entries, err := fs.ReadDir(f.root.FS(), ".")
	for _, entry := range entries {
		serial, _ := strconv.ParseUint(strings.TrimSuffix(entry.Name(), pagesSuffix), 16, 63)
		if info, err := entry.Info(); err == nil && entry.Name() == fileName(serial, pagesSuffix) {
			segments = append(segments, listed{serial, info.Size()})
		}
	}
	return segments, err
}

func (f *files) space(a *answer) error {
	var stat unix.Statfs_t
	err := unix.Fstatfs(int(f.lock.Fd()), &stat)
	a.Total, a.Free = int64(stat.Blocks)*stat.Frsize, int64(stat.Bavail)*stat.Frsize
	return err
}

// segment returns nil, whose methods fail, unless both the folder and that segment are open.
func (f *files) segment(serial uint64) (file *os.File) {
	if f != nil {
		found, _ := f.segments.Load(serial)
		file, _ = found.(*os.File)
	}
	return file
}

func (f *files) open(serial uint64, flags int) error {
	file, err := f.root.OpenFile(fileName(serial, pagesSuffix), flags|unix.O_NOATIME, 0o600)
	if err != nil {
		return err
	}
	// The job's mount has these bytes in the page cache already. A file system that refuses this caches them twice.
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT|unix.O_NOATIME)
	f.segments.Store(serial, file)
	return nil
}

func (f *files) create(serial uint64) error {
	if err := f.delete(serial); err != nil { // A crash may have left rows without their pages.
		return err
	}
	return f.open(serial, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

func (f *files) appendRows(serial uint64, text []byte) error {
	file, err := f.root.OpenFile(fileName(serial, rowsSuffix), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Close())
}

// readRows reads no more rows than a segment of that size can have.
func (f *files) readRows(serial uint64, size int64) ([]byte, error) {
	file, err := f.root.Open(fileName(serial, rowsSuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, size/pageSize*rowSize))
}

func (f *files) delete(serial uint64) error {
	f.segment(serial).Close()
	f.segments.Delete(serial)
	for _, suffix := range []string{rowsSuffix, pagesSuffix} {
		if err := f.root.Remove(fileName(serial, suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
