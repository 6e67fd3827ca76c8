package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/evict"
)

const (
	pagesSuffix, rowsSuffix = ".pages", ".rows"

	maxSegmentSize = pageSize << pageBits
	// A row is a block's key (8), its extent (4), and a check of those (4).
	rowSize = 16
)

// row lists a block of a segment. Rows only say where to look: the pages prove what they hold.
type row struct {
	key uint64
	extent
}

// segment is a file of pages, and beside it a file of their rows. Both only grow.
type segment struct {
	folder *folder
	serial uint64 // its name, which rises in a folder, and gives its lane
	number uint32 // in the index
	unit   *evict.Unit[*segment]
	file   *os.File
	raw    syscall.RawConn
	gone   atomic.Bool

	size, rows int64 // only for the drive's goroutine
}

// lane keeps apart the blocks that are to leave a full cache first.
type lane uint64

const mainLane, spareLane, lanes lane = 0, 1, 2

func (s *segment) lane() lane { return lane(s.serial) % lanes }

func (s *segment) name(suffix string) string { return fmt.Sprintf("%016x%s", s.serial, suffix) }

func (s *segment) open(flags int) (err error) {
	if s.file, err = s.folder.root.OpenFile(s.name(pagesSuffix), flags|unix.O_NOATIME, 0o600); err != nil {
		return err
	}
	// The job's mount has these bytes in the page cache already. A file system that refuses this caches them twice.
	_, _ = unix.FcntlInt(s.file.Fd(), unix.F_SETFL, unix.O_DIRECT|unix.O_NOATIME)
	s.raw, err = s.file.SyscallConn()
	return err
}

// transfer reads or writes all of pages, by that system call.
func (s *segment) transfer(call uintptr, pages []byte, offset int64) (err error) {
	closed := s.raw.Control(func(fd uintptr) {
		for len(pages) > 0 && err == nil {
			switch n, errno := s.folder.drive.cache.options.transferAt(call, fd, pages, offset); {
			case errno == unix.EINTR:
			case errno != 0:
				err = errno
			case n == 0:
				err = io.ErrUnexpectedEOF
			default:
				pages, offset = pages[n:], offset+int64(n)
			}
		}
	})
	return cmp.Or(closed, err)
}

func (s *segment) rowCheck(row []byte) uint32 {
	return uint32(xxh3.HashSeed(row[:rowSize-4], s.folder.secret+s.serial))
}

// append writes pages, and then the rows that list them.
func (s *segment) append(pages []byte, rows []row) error {
	if err := s.transfer(unix.SYS_PWRITE64, pages, s.size); err != nil {
		return err
	}
	text := make([]byte, 0, len(rows)*rowSize)
	for i, r := range rows {
		text = le.AppendUint32(le.AppendUint64(text, r.key), uint32(r.extent))
		text = le.AppendUint32(text, s.rowCheck(text[i*rowSize:]))
	}
	file, err := s.folder.root.OpenFile(s.name(rowsSuffix), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Close())
}

// readRows leaves out those that are damaged, or whose pages a crash has lost.
func (s *segment) readRows(size int64) ([]row, error) {
	file, err := s.folder.root.Open(s.name(rowsSuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, size/pageSize*rowSize))
	rows := make([]row, 0, len(text)/rowSize)
	for text := range slices.Chunk(text[:len(text)/rowSize*rowSize], rowSize) {
		r := row{le.Uint64(text), extent(le.Uint32(text[8:]))}
		if le.Uint32(text[12:]) == s.rowCheck(text) && r.page()+int64(r.pages()) <= size/pageSize && r.pages() <= maxPages {
			rows = append(rows, r)
		}
	}
	return rows, err
}

func (s *segment) delete() error {
	for _, suffix := range []string{rowsSuffix, pagesSuffix} {
		if err := s.folder.root.Remove(s.name(suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
