package disk

import (
	"errors"
	"io"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
)

// alignment is what O_DIRECT asks of buffers, offsets and lengths.
const alignment = 4096

const hugePage = 2 << 20

const tempSuffix = ".tmp"

func (d *Disk) path(name string) string { return d.opts.FS.PathJoin(d.dir, name) }

// writeFile makes a whole file appear durably. It goes through Options.FS, so
// that tests can lose what it didn't sync.
func (d *Disk) writeFile(name string, data []byte) error {
	fs, temp := d.opts.FS, d.path(name+tempSuffix)
	f, err := fs.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		_ = fs.Remove(temp)
		return err
	}
	if err := fs.Rename(temp, d.path(name)); err != nil {
		return err
	}
	return d.syncDir(d.dir)
}

func (d *Disk) readFile(name string, limit int64) ([]byte, error) {
	f, err := d.opts.FS.Open(d.path(name))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, limit))
}

func (d *Disk) syncDir(dir string) error { return durable.SyncDirWith(d.opts.FS.OpenDir, dir) }

// bypassCache asks for O_DIRECT. A file system without it refuses, and its
// writes then go through the page cache, which is only slower.
func bypassCache(f vfs.File) {
	if fd := f.Fd(); fd != vfs.InvalidFd {
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	}
}

// alignedBuffer returns an empty buffer with room for n bytes and their padding.
func alignedBuffer(n int) []byte {
	buf := make([]byte, alignUp(n)+alignment)
	skip := int(-uintptr(unsafe.Pointer(&buf[0])) % alignment)
	return buf[skip:skip]
}

// hugeBuffer returns an empty buffer of one huge page, which lasts as long as its owner. A direct
// write from it is one segment of one request. From small pages it is 512 segments, and a
// device takes only 128 or so in a request.
func hugeBuffer[T any](owner *T) ([]byte, error) {
	mapping, err := unix.Mmap(-1, 0, 2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	runtime.AddCleanup(owner, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	page := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePage:][:hugePage:hugePage]
	_ = unix.Madvise(page, unix.MADV_HUGEPAGE) // Small pages are only slower.
	return page[:0], nil
}

func alignUp(n int) int { return (n + alignment - 1) &^ (alignment - 1) }

// transient reports an error that says nothing about the data.
func transient(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

func full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
