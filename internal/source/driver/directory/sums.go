package directory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

var (
	zeros   [block.Size]byte
	buffers = sync.Pool{New: func() any { return new([block.Size]byte) }}
)

// sumOf returns nil for zeros, so that holes take neither time nor keys.
func sumOf(data []byte) []byte {
	if bytes.Equal(data, zeros[:len(data)]) {
		return nil
	}
	return be.AppendUint64(nil, xxh3.Hash(data))
}

func (m manifest) blockKey(ino tree.Ino, number int64) []byte {
	return be.AppendUint64(m.key(sums, uint64(ino), ""), uint64(number))
}

// fileSum is nil for a file that has failed a check.
func (m manifest) fileSum(ino tree.Ino) ([]byte, error) { return m.get(m.key(sums, uint64(ino), "")) }

// These stand in for checksums.
const (
	// unread is that of a block that gave an error, and that of its file.
	unread = "?"
	// unopened is that of a file of which nothing was read.
	unopened = "!"
)

const (
	// maxBadBlocks tells a disk that has failed from a bad sector.
	maxBadBlocks = 1024
	// leasePoll is how often a file is tried while another program gives up its lease.
	leasePoll = 100 * time.Millisecond
)

// summer reads the files of a walk, several at once, and stores their checksums or compares them.
type summer struct {
	ctx      context.Context
	manifest manifest
	store    bool
	group    *errgroup.Group

	mu        sync.Mutex
	all       tree.Digest
	unread    error
	badBlocks int
}

func newSummer(ctx context.Context, m manifest, store bool) *summer {
	s := &summer{manifest: m, store: store}
	s.group, s.ctx = errgroup.WithContext(ctx)
	s.group.SetLimit(parallelCalls)
	return s
}

func (s *summer) wait() error {
	err := s.group.Wait()
	if errors.Is(err, driver.ErrGone) {
		return errChanging
	}
	return err
}

func (s *summer) add(e entry) error {
	if !e.IsRegular() || e.Size == 0 {
		return s.ctx.Err()
	}
	r, key := *e.record, s.manifest.key(sums, uint64(e.Ino), "")
	was, err := s.manifest.get(key)
	if err != nil || s.store && was != nil { // It has another name.
		return err
	}
	if s.store {
		if err := s.manifest.set(key, []byte(unopened)); err != nil {
			return err
		}
	}
	file, err := e.open()
	for errors.Is(err, unix.EAGAIN) && monitor.Sleep(s.ctx, leasePoll) {
		file, err = e.open()
	}
	if errors.Is(err, fs.ErrPermission) || driver.IsDamage(err) {
		return s.spare(err) // Only the reads of this file fail.
	} else if err != nil {
		return err
	}
	s.group.Go(func() error {
		sum, err := s.sum(e.walker.calls, file, &r)
		switch {
		case err != nil:
			return fmt.Errorf("%q: %w", file.Name(), err)
		case s.store:
			return s.manifest.set(key, sum)
		case isChecksum(was) && isChecksum(sum) && !bytes.Equal(was, sum):
			return errChanging
		}
		return nil
	})
	return s.ctx.Err()
}

func isChecksum(fileSum []byte) bool { return len(fileSum) > len(unread) }

// spare notes a file or block that can't be read, and returns its error only if there are many.
func (s *summer) spare(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unread = cmp.Or(s.unread, err)
	if driver.IsDamage(err) {
		s.badBlocks++
	}
	if s.badBlocks > maxBadBlocks {
		return err
	}
	return nil
}

// sum takes over the file, and returns its checksum.
func (s *summer) sum(c *calls, file *os.File, f *record) ([]byte, error) {
	checked, err := get(c, func() (driver.Reader, error) { return driver.NewReader(file, f.Size, f.Ctime) })
	if err != nil {
		return nil, err
	}
	r := c.blocksOf(checked)
	defer r.close()
	var sum tree.Digest
	whole := true
	for at := c.nextData(file, 0, f.Size); at < f.Size; {
		key := s.manifest.blockKey(f.Ino, at/block.Size)
		var value []byte
		data, err := r.read(at, min(block.Size, f.Size-at))
		if driver.IsDamage(err) {
			value, whole, err = []byte(unread), false, s.spare(err)
		} else if value = sumOf(data); value != nil {
			sum = sum.Add(tree.DigestOf(key[len(s.manifest.id):], value))
		}
		if err == nil && value != nil && s.store {
			err = s.manifest.set(key, value)
		}
		if err = cmp.Or(err, s.ctx.Err()); err != nil {
			return nil, err
		}
		at = c.nextData(file, at+int64(len(data)), f.Size)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all = s.all.Add(sum); !whole {
		return []byte(unread), nil
	}
	return []byte(sum.String()), nil
}

// nextData returns the start of the first block, from one that starts at offset, that isn't all
// hole. That is size if there is none.
func (c *calls) nextData(file *os.File, offset, size int64) int64 {
	if offset >= size {
		return size
	}
	at, err := get(c, func() (int64, error) { return file.Seek(offset, unix.SEEK_DATA) })
	if errors.Is(err, unix.ENXIO) || at >= size {
		return size
	} else if err != nil {
		return offset
	}
	return at - at%block.Size
}

func errAltered(name string) error {
	return fmt.Errorf("%w: %q was changed after its snapshot was taken", driver.ErrGone, name)
}

// summedReader gives only bytes that match their block's checksum.
type summedReader struct {
	driver.Reader
	manifests *manifests
	hold      *hold
	record    *record
	name      string
}

func (r *summedReader) ReadAt(p []byte, offset int64) (n int, err error) {
	buffer := buffers.Get().(*[block.Size]byte)
	defer buffers.Put(buffer)
	for n < len(p) {
		at := offset + int64(n)
		if at >= r.record.Size {
			return n, io.EOF
		}
		start := at - at%block.Size
		data := buffer[:min(block.Size, r.record.Size-start)]
		if at == start && len(p)-n >= len(data) {
			data = p[n:][:len(data)] // A whole block needs no copy.
		}
		if _, err := r.Reader.ReadAt(data, start); err != nil {
			return 0, err
		}
		if err := r.check(data, start/block.Size); err != nil {
			return 0, err
		}
		n += copy(p[n:], data[at-start:])
	}
	return n, nil
}

// Data implements driver.Sparse. It goes by the checksums, which no change to the file can get past.
func (r *summedReader) Data(offset int64) (data tree.Range) {
	all := tree.Range{Start: offset, End: max(offset, r.record.Size)} // Taking a hole for data is safe.
	if all.Len() == 0 {
		return tree.Range{}
	}
	done, err := r.manifests.use(r.hold)
	if err != nil {
		return all
	}
	defer done()
	m := r.manifests.of(r.hold)
	it, err := m.db.NewIter(&pebble.IterOptions{LowerBound: m.blockKey(r.record.Ino, offset/block.Size), UpperBound: m.key(sums, uint64(r.record.Ino)+1, "")})
	if err != nil {
		return all
	}
	if it.First() {
		start := int64(be.Uint64(it.Key()[len(it.Key())-8:])) * block.Size
		data = tree.Range{Start: max(start, offset), End: start + min(block.Size, r.record.Size-start)}
	}
	if it.Close() != nil {
		return all
	}
	return data
}

func (r *summedReader) check(data []byte, number int64) error {
	done, err := r.manifests.use(r.hold)
	if err != nil {
		return err
	}
	defer done()
	m := r.manifests.of(r.hold)
	want, err := m.get(m.blockKey(r.record.Ino, number))
	// A block that has no checksum was on a disk since mended. The file's ctime must do for it.
	if err != nil || string(want) == unread || bytes.Equal(sumOf(data), want) {
		return err
	}
	// From now on it doesn't open, so the source turns to another snapshot, or names the file.
	return cmp.Or(m.db.Delete(m.key(sums, uint64(r.record.Ino), ""), pebble.NoSync), errAltered(r.name))
}
