package btrfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// Deduplication sets a ctime only where one hole replaces so many extents that btrfs runs out of the 16
// tree blocks that it reserved, and it works on dedupeBytes at a time. So only a file with a dense run of
// extents of zeros is at risk. A listing reads each such file into checksums, which stay beside the hold.
// Whatever then happens to the file, a block that has its checksum is right.

const (
	sumsPrefix = ".farsnap-sums-v1-"
	// surveyedXattr says that every file of some hold has been looked at, so that a diff need look only at the changed ones.
	surveyedXattr = "trusted.farsnap.v1.surveyed"
	sumBytes      = 8
	summedBytes   = 256 << 10
	dedupeBytes   = 16 << 20
	// leafPerExtent makes a group of extents a little more than a full leaf. Any run that can use
	// up the reserve has a whole group in it.
	leafPerExtent = 64
)

var (
	zeros     = make([]byte, summedBytes)
	zerosHash = xxh3.Hash(zeros)
)

// sumOf is zero for a whole block of zeros, so that a sparse file's checksums are sparse.
func sumOf(block []byte) uint64 { return xxh3.Hash(block) ^ zerosHash }

func sumsLength(size int64) int64 { return ((size-1)/summedBytes + 1) * sumBytes }

func sumsName(id uuid.UUID, object uint64) string {
	return fmt.Sprintf("%s%s-%d", sumsPrefix, id, object)
}

// summed returns the files of a hold that have checksums.
func summed(h hold) (objects map[uint64]bool, err error) {
	names, err := sumsIn(h.dir)
	objects = map[uint64]bool{}
	for _, name := range names {
		if object, err := strconv.ParseUint(strings.TrimPrefix(name, sumsPrefix+h.UUID.String()+"-"), 10, 64); err == nil {
			objects[object] = true
		}
	}
	return objects, err
}

func openIn(dir *os.File, name string, flags int) (*os.File, error) {
	fd, err := unix.Openat(int(dir.Fd()), name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: dir.Name() + "/" + name, Err: err}
	}
	return os.NewFile(uintptr(fd), name), nil
}

func sumsIn(dir *os.File) (found []string, err error) {
	again, err := openIn(dir, ".", unix.O_RDONLY) // with a position of its own
	if err != nil {
		return nil, err
	}
	defer again.Close()
	names, err := again.Readdirnames(0)
	for _, name := range names {
		if strings.HasPrefix(name, sumsPrefix) {
			found = append(found, name)
		}
	}
	return found, err
}

// dropSums deletes the checksums of each hold that has gone from dir. The next call retries a failure.
func dropSums(dir *os.File, gone func(uuid.UUID) bool) {
	names, _ := sumsIn(dir)
	for _, name := range names {
		if id, err := uuid.Parse(name[len(sumsPrefix):max(len(sumsPrefix), strings.LastIndexByte(name, '-'))]); err == nil && gone(id) {
			_ = unix.Unlinkat(int(dir.Fd()), name, 0)
		}
	}
}

// summer makes the checksums of one listing. A file that it fails on is left with the live file as its only witness.
type summer struct {
	older, newer *snapshot
	group        int // of extents
	surveyed     bool
	risky        map[uint64]bool // the older's files with checksums
	unsummed     *sync.Map       // the driver's

	mu sync.Mutex
	// same has the older's files with checksums, less those that have changed.
	same map[uint64]bool
	todo []driver.File
}

func (d *Driver) newSummer(older, newer *snapshot) (s *summer, err error) {
	s = &summer{older: older, newer: newer, group: int(d.filesystem.leafSize / leafPerExtent), unsummed: &d.unsummed}
	_, absent := unix.Fgetxattr(int(newer.dir.Fd()), surveyedXattr, nil)
	if s.surveyed = absent == nil; older.top != nil {
		s.same, err = summed(older.hold)
		s.risky = maps.Clone(s.same)
	}
	return s, err
}

func (s *summer) watch(emit driver.Emit) driver.Emit {
	return func(files []driver.File) error {
		for i := range files {
			f := &files[i]
			s.mu.Lock()
			if !f.SameContents {
				delete(s.same, uint64(f.Attr.Ino))
			}
			known := s.same[uint64(f.Attr.Ino)]
			s.mu.Unlock()
			if len(f.Links) > 0 && f.Attr.IsRegular() && !known && s.atRisk(f, s.since(f)) {
				s.mu.Lock()
				s.todo = append(s.todo, driver.File{Attr: f.Attr})
				s.mu.Unlock()
			}
		}
		return emit(files)
	}
}

// since returns the first transaction whose leaves can have put a file at risk.
func (s *summer) since(f *driver.File) uint64 {
	if _, failed := s.unsummed.Load(uint64(f.Attr.Ino)); failed || s.older.top == nil || s.risky[uint64(f.Attr.Ino)] {
		return 0
	}
	return s.older.transid + 1
}

// atRisk looks for a run that reaches into a leaf from that transaction or a later one. It reads only
// where extents are dense, and stops there at the first byte that isn't zero.
func (s *summer) atRisk(f *driver.File, since uint64) bool {
	if f.Attr.Size < int64(s.group)*int64(s.newer.sectorSize) {
		return false
	}
	groups := s.groups(uint64(f.Attr.Ino), since)
	if len(groups) == 0 {
		return false
	}
	r, err := s.newer.open(refOf(f))
	if err != nil {
		return false
	}
	defer r.Close()
	return slices.ContainsFunc(groups, func(group tree.Range) bool { return allZeros(r, group) })
}

func allZeros(r driver.Reader, part tree.Range) bool {
	page := make([]byte, 4096)
	for at := part.Start; at < part.End; at += int64(len(page)) {
		if _, err := r.ReadAt(page, at); err != nil || !bytes.Equal(page, zeros[:len(page)]) {
			return false
		}
	}
	return true
}

// groups returns the dense groups of extents that are in such leaves, or next to one that is.
func (s *summer) groups(object, since uint64) (found []tree.Range) {
	c := newCursor(s.newer.top, 0, endOf(object), 0)
	defer c.close()
	for _, near := range s.nearWritten(object, since) {
		var starts []int64
		var written []bool
		for k, count := (key{object, kindExtent, uint64(near.Start)}), 0; c.at(k) && c.key.offset <= uint64(near.End); k, count = c.key.after(), count+1 {
			if count%s.group == 0 {
				starts, written = append(starts, int64(c.key.offset)), append(written, false)
			}
			written[count/s.group] = written[count/s.group] || c.written >= since
		}
		for i := range len(starts) - 1 {
			if group := (tree.Range{Start: starts[i], End: starts[i+1]}); group.Len() <= dedupeBytes && slices.Contains(written[max(i-1, 0):i+2], true) {
				found = append(found, group)
			}
		}
	}
	return found
}

// nearWritten returns the parts of a file that one step of deduplication can share with such a leaf.
func (s *summer) nearWritten(object, since uint64) (near ranges) {
	if since == 0 {
		return ranges{{End: math.MaxInt64}}
	}
	c := newCursor(s.newer.top, 0, endOf(object), since)
	defer c.close()
	_ = c.each(object, kindExtent, func() error { // A tree that can't be read fails the listing.
		at := int64(c.key.offset)
		part := tree.Range{Start: max(at-dedupeBytes, 0), End: min(at, math.MaxInt64-dedupeBytes) + dedupeBytes}
		if len(near) > 0 {
			part.Start = max(part.Start, near[len(near)-1].End)
		}
		near = near.with(part)
		return nil
	})
	return near
}

// survey finds the files at risk that haven't changed since an earlier release listed them.
func (s *summer) survey(ctx context.Context) error {
	if s.surveyed || s.older.top == nil {
		return nil
	}
	return eachInode(s.newer.top, 0, func(object uint64, item *inodeItem) error {
		var f driver.File
		f.Attr.Ino, f.Attr.Gen, f.Attr.Size, f.Attr.Ctime = tree.Ino(object), item.generation(), item.size(), item.ctime()
		if item.is(unix.S_IFREG) && !s.same[object] && s.atRisk(&f, 0) {
			s.todo = append(s.todo, f)
		}
		return ctx.Err()
	})
}

// finish comes once no write can land in the newer.
func (s *summer) finish(ctx context.Context) error {
	failed := s.survey(ctx)
	note := func(object uint64, err error) {
		if failed = cmp.Or(failed, err); err != nil {
			s.unsummed.Store(object, true)
		}
	}
	for object := range s.same {
		from, to := sumsName(s.older.UUID, object), sumsName(s.newer.UUID, object)
		err := unix.Linkat(int(s.older.dir.Fd()), from, int(s.newer.dir.Fd()), to, 0)
		if errors.Is(err, unix.EXDEV) { // The subvolume has moved.
			err = s.copySums(from, to)
		}
		if !errors.Is(err, unix.EEXIST) {
			note(object, err)
		}
	}
	for i := range s.todo {
		note(uint64(s.todo[i].Attr.Ino), s.newer.sum(ctx, &s.todo[i]))
	}
	if !s.surveyed && ctx.Err() == nil {
		failed = cmp.Or(failed, unix.Fsetxattr(int(s.newer.dir.Fd()), surveyedXattr, nil, 0))
	}
	if failed != nil && ctx.Err() == nil {
		slog.Warn("could not keep checksums of a file, so deduplicating it in the held snapshot may make it unreadable", "error", failed)
	}
	return ctx.Err()
}

func (s *snapshot) sum(ctx context.Context, f *driver.File) error {
	name, size := sumsName(s.UUID, uint64(f.Attr.Ino)), f.Attr.Size
	if unix.Faccessat(int(s.dir.Fd()), name, unix.F_OK, 0) == nil {
		return nil
	}
	r, err := s.open(refOf(f))
	if err != nil {
		return err
	}
	defer r.Close()
	sums, err := openIn(s.dir, ".", unix.O_TMPFILE|unix.O_WRONLY)
	if err != nil {
		return err
	}
	defer sums.Close()
	buffer, last := make([]byte, summedBytes), (size-1)/summedBytes
	var dataEnd int64
	for i := int64(0); i <= last; i++ {
		if i*summedBytes >= dataEnd { // The last block is always read, which gives the length, and confirms the holes.
			data := driver.Data(r, i*summedBytes)
			if i, dataEnd = min(data.Start/summedBytes, last), data.End; data.Len() == 0 {
				i = last
			}
		}
		block := buffer[:min(summedBytes, size-i*summedBytes)]
		if _, err := r.ReadAt(block, i*summedBytes); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		if _, err := sums.WriteAt(le.AppendUint64(nil, sumOf(block)), i*sumBytes); err != nil {
			return err
		}
	}
	return s.keepSums(sums, name)
}

func (s *summer) copySums(from, to string) error {
	old, err := openIn(s.older.dir, from, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer old.Close()
	sums, err := openIn(s.newer.dir, ".", unix.O_TMPFILE|unix.O_WRONLY)
	if err != nil {
		return err
	}
	defer sums.Close()
	if _, err := io.Copy(sums, old); err != nil {
		return err
	}
	return s.newer.keepSums(sums, to)
}

// keepSums names a temporary file once it is on disk.
func (s *snapshot) keepSums(sums *os.File, name string) error {
	if err := sums.Sync(); err != nil {
		return err
	}
	if err := unix.Linkat(int(sums.Fd()), "", int(s.dir.Fd()), name, unix.AT_EMPTY_PATH); err != nil && !errors.Is(err, unix.EEXIST) {
		return err
	}
	return sums.Sync()
}

// summedReader reads a held file whose ctime has changed.
type summedReader struct {
	held, sums *os.File
	size       int64
	gone       error
}

// openSummed takes over sums. A file whose size has changed was edited.
func openSummed(sums *os.File, open func() (*os.File, error), gone error) (driver.Reader, error) {
	held, err := open()
	if err != nil {
		return nil, errors.Join(err, sums.Close())
	}
	r := &summedReader{held: held, sums: sums, gone: gone}
	var file, list unix.Stat_t
	if err := cmp.Or(unix.Fstat(int(held.Fd()), &file), unix.Fstat(int(sums.Fd()), &list)); err != nil || file.Size == 0 || sumsLength(file.Size) != list.Size {
		return nil, errors.Join(cmp.Or(err, gone), r.Close())
	}
	r.size = file.Size
	return r, nil
}

func (r *summedReader) ReadAt(p []byte, offset int64) (n int, _ error) {
	buffer, sum := make([]byte, summedBytes), make([]byte, sumBytes)
	for n < len(p) {
		at := offset + int64(n)
		if at >= r.size {
			return n, io.EOF
		}
		start := at - at%summedBytes
		block := buffer[:min(summedBytes, r.size-start)]
		_, err := r.held.ReadAt(block, start)
		if err == nil {
			_, err = r.sums.ReadAt(sum, start/summedBytes*sumBytes)
		}
		if errors.Is(err, io.EOF) || err == nil && le.Uint64(sum) != sumOf(block) {
			err = r.gone
		}
		if err != nil {
			return 0, err
		}
		n += copy(p[n:], block[at-start:])
	}
	return n, nil
}

func (r *summedReader) Close() error { return errors.Join(r.held.Close(), r.sums.Close()) }
