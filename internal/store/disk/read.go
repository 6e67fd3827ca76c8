package disk

import (
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/mem"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/extent"
	"farsnap/internal/model/block"
)

// Way says whether a read goes through the page cache.
type Way int

// The ways.
const (
	Cached Way = iota
	// Direct spares the kernel a page's allocation and copy, for a frame that is unlikely to be read again.
	Direct
)

// reader returns that many bytes of a file, or fewer and an error. They may lie where its last did.
type reader func(f vfs.File, offset int64, length int) ([]byte, error)

// into returns a reader that uses buf, if that has room.
func into(buf []byte) reader {
	return func(f vfs.File, offset int64, length int) ([]byte, error) {
		buf = slices.Grow(buf[:0], length)[:length]
		n, err := f.ReadAt(buf, offset)
		return buf[:n], err
	}
}

// fromDevice is into, but reads past the page cache, which may have a sound copy of what is damaged.
func fromDevice(buf []byte) reader {
	return func(f vfs.File, offset int64, length int) ([]byte, error) {
		pages := extent.Pool.Get(block.MaxFrameSize + 2*alignment)
		defer extent.Pool.Put(pages)
		data, err := readPages(f, *pages, offset, length)
		buf = append(buf[:0], data...)
		return buf, err
	}
}

// readPages reads past the page cache into aligned memory, where the bytes keep their place in a page.
func readPages(f vfs.File, pages []byte, offset int64, length int) ([]byte, error) {
	skip := int(offset % alignment)
	bypassCache(f)
	n, err := f.ReadAt(pages[:alignUp(skip+length)], offset-int64(skip))
	if n%alignment != 0 { // ReadAt has tried on from there, which O_DIRECT may refuse.
		err = io.EOF
	} else if durable.IsReadError(err) { // Or repair would find the cached copy sound, and write nothing.
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
	return pages[skip:min(max(n, skip), skip+length)], err
}

// loan reads into a buffer that fits the frame.
type loan struct {
	way   Way
	whole mem.Buffer // of the last read
	skip  int        // where its bytes begin there
}

func (l *loan) read(f vfs.File, offset int64, length int) ([]byte, error) {
	var room []byte
	if l.way == Direct && length > extent.Small {
		l.skip = int(offset % alignment)
		l.whole, room = extent.New(alignUp(l.skip + length))
		return readPages(f, room, offset, length)
	}
	l.skip = 0
	l.whole, room = extent.New(length)
	return into(room)(f, offset, length)
}

// buffer returns that of a frame which begins where the last read did, or nil for none.
func (l *loan) buffer(frame block.Frame) mem.Buffer {
	if frame == nil {
		return nil
	}
	defer l.whole.Free()
	return l.whole.Slice(l.skip, l.skip+len(frame))
}
