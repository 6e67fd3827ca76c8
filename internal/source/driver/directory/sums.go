package directory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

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

// sumAll reads every file of a hold into checksums, and returns a digest of them all.
func (d *Driver) sumAll(ctx context.Context, h *hold) (all tree.Digest, err error) {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	for f, failed := range d.manifest(h).files(0) {
		if err = cmp.Or(failed, ctx.Err()); err != nil {
			break
		}
		if f.IsRegular() && f.Size > 0 {
			group.Go(func() error {
				sum, err := d.sum(ctx, h, f)
				mu.Lock()
				defer mu.Unlock()
				all = all.Add(sum)
				return err
			})
		}
	}
	if err = cmp.Or(group.Wait(), err); errors.Is(err, driver.ErrGone) {
		err = errChanging
	}
	return all, err
}

func (d *Driver) sum(ctx context.Context, h *hold, f file) (sum tree.Digest, err error) {
	m := d.manifest(h)
	path, err := m.path(f.links[0])
	if err != nil {
		return sum, err
	}
	opened, err := h.open(path, f.record)
	if errors.Is(err, fs.ErrPermission) {
		return sum, nil // Only the reads of this file fail.
	} else if err != nil {
		return sum, err
	}
	r, err := driver.NewReader(opened, f.Size, f.Ctime)
	if err != nil {
		return sum, err
	}
	defer r.Close()
	buffer := buffers.Get().(*[block.Size]byte)
	defer buffers.Put(buffer)
	for number := int64(0); number*block.Size < f.Size; number++ {
		if at, err := opened.Seek(number*block.Size, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) || at >= f.Size {
			break
		} else if err == nil {
			number = at / block.Size
		}
		data := buffer[:min(block.Size, f.Size-number*block.Size)]
		if _, err := r.ReadAt(data, number*block.Size); err != nil || ctx.Err() != nil {
			return sum, cmp.Or(err, ctx.Err())
		}
		if value := sumOf(data); value != nil {
			key := m.blockKey(f.Ino, number)
			sum = sum.Add(tree.DigestOf(key[len(m.id):], value))
			if err := d.db.Set(key, value, pebble.NoSync); err != nil {
				return sum, err
			}
		}
	}
	return sum, d.db.Set(m.key(sums, uint64(f.Ino), ""), []byte(sum.String()), pebble.NoSync)
}

func errAltered(name string) error {
	return fmt.Errorf("%w: %q was changed after its snapshot was taken", driver.ErrGone, name)
}

// summedReader gives only bytes that match their block's checksum.
type summedReader struct {
	driver.Reader
	manifest manifest
	record   *record
	name     string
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
		if _, err := r.Reader.ReadAt(data, start); err != nil {
			return 0, err
		}
		want, err := r.manifest.get(r.manifest.blockKey(r.record.Ino, start/block.Size))
		if err != nil {
			return 0, err
		}
		if !bytes.Equal(sumOf(data), want) {
			// From now on it doesn't open, so the source turns to another snapshot, or names the file.
			spoilt := r.manifest.db.Delete(r.manifest.key(sums, uint64(r.record.Ino), ""), pebble.NoSync)
			return 0, cmp.Or(spoilt, errAltered(r.name))
		}
		n += copy(p[n:], data[at-start:])
	}
	return n, nil
}
