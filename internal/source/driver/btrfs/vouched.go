package btrfs

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"sort"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A held file with a new ctime was either edited or deduplicated with a hole, and nothing in the snapshot
// tells which. If it has no checksums, the live file can: where it is as it was listed, the bytes that the two agree on are right.

// openVouched opens such a file. Its reads answer gone where the live file can't vouch for them.
func (s *snapshot) openVouched(open func(subvolume uint64) (*os.File, error), listed driver.Ref, gone error) (driver.Reader, error) {
	id, err := subvolumeID(s.top, s.origin)
	if id == 0 {
		return nil, cmp.Or(err, gone)
	}
	file, err := open(s.id)
	if err != nil {
		return nil, err
	}
	var st unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &st); err != nil || st.Ctim != st.Mtim { // Deduplication sets both.
		return nil, errors.Join(cmp.Or(err, gone), file.Close())
	}
	r := &vouchedReader{size: st.Size, intact: ranges{{End: st.Size}}, gone: gone}
	if r.held, err = driver.NewReader(file, st.Size, driver.TimeOf(st.Ctim)); err != nil {
		return nil, err
	}
	if file, err = open(id); err == nil {
		r.live, err = driver.NewReader(file, st.Size, listed.Ctime)
	}
	if errors.Is(err, driver.ErrGone) {
		if file, err = open(id); err == nil {
			r.live = file
			err = s.narrow(r, file, listed)
		}
	}
	if errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOENT) {
		err = gone
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// narrow is for a live file that has changed. It is intact where its extents are from before the snapshot.
func (s *snapshot) narrow(r *vouchedReader, live *os.File, listed driver.Ref) error {
	// A write shows in the tree only once it is on disk. Unlike fsync, this takes no writer's error.
	if err := Flush(live); err != nil {
		return err
	}
	object := uint64(listed.ID.Ino)
	stored, err := storedRanges(s.top, object, ^uint64(0))
	if err != nil {
		return err
	}
	if r.intact, err = storedRanges(live, object, s.transid); err != nil {
		return err
	}
	// A clone of an old file has old extents too, and one edit may have put it in both places.
	// Only a hole that the live file lacks shows a deduplication.
	holes := ranges{{End: r.size}}.without(stored)
	emptied := holes.total() - holes.without(r.intact).total()
	if emptied == 0 {
		return r.gone
	}
	// If those holes account for all that the file has lost, it has always had the others.
	if lost := listed.Blocks*512 - stored.total(); emptied <= lost && lost-emptied < int64(s.sectorSize) {
		r.holes = holes
	}
	return nil
}

// storedRanges returns where a file has extents from that transaction or before, but for one that is inline.
func storedRanges(in *os.File, object, until uint64) (found ranges, _ error) {
	c := newCursor(in, 0, endOf(object), 0)
	defer c.close()
	err := c.each(object, kindExtent, func() error {
		if e, ok := regularExtent(c.data); ok && e.address() != 0 && e.generation() <= until {
			found = found.with(tree.Range{Start: int64(c.key.offset), End: int64(c.key.offset) + e.length()})
		}
		return nil
	})
	return found, err
}

type vouchedReader struct {
	held, live driver.Reader
	size       int64
	// intact is where the live file is as listed, and holes are the held file's, if they need no witness elsewhere.
	intact, holes ranges
	gone          error
}

func (r *vouchedReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.held.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	wanted := ranges{{Start: offset, End: offset + int64(n)}}
	changed := wanted.without(r.intact)
	if len(changed.without(r.holes)) > 0 {
		return 0, fmt.Errorf("%w, and so was that part of the live file", r.gone)
	}
	for _, part := range wanted.without(changed) {
		other := make([]byte, part.Len())
		m, err := r.live.ReadAt(other, part.Start)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		} else if !bytes.Equal(p[part.Start-offset:part.End-offset], other[:m]) {
			return 0, r.gone
		}
	}
	return n, err
}

func (r *vouchedReader) Close() error {
	if r.live == nil {
		return r.held.Close()
	}
	return errors.Join(r.held.Close(), r.live.Close())
}

// ranges are in order, and don't overlap.
type ranges []tree.Range

// with adds one that follows the rest.
func (a ranges) with(r tree.Range) ranges {
	if n := len(a); n > 0 && a[n-1].End == r.Start {
		a[n-1].End = r.End
	} else if r.Len() > 0 {
		a = append(a, r)
	}
	return a
}

func (a ranges) without(b ranges) (rest ranges) {
	for _, r := range a {
		for _, cut := range b[sort.Search(len(b), func(i int) bool { return b[i].End > r.Start }):] {
			if cut.Start >= r.End {
				break
			}
			if cut.Start > r.Start {
				rest = rest.with(tree.Range{Start: r.Start, End: cut.Start})
			}
			r.Start = min(cut.End, r.End)
		}
		rest = rest.with(r)
	}
	return rest
}

func (a ranges) total() (sum int64) {
	for _, r := range a {
		sum += r.Len()
	}
	return sum
}
