package disk

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/evict"
)

// folder is the cache on one disk, while that is in use. Only the drive's goroutine changes it.
type folder struct {
	drive  *drive
	root   *os.Root
	lock   *os.File
	self   fs.FileInfo
	label  fs.FileInfo
	secret uint64
	policy *evict.Policy[*segment]

	share, segmentSize int64
	segments           map[*segment]struct{}
	open               [lanes]*segment // take the next writes
	freeing            freeing
	lastSerial         uint64

	used, rows atomic.Int64
	room       atomic.Int64 // what it may hold now
	spare      atomic.Int64 // what it takes before it counts as full
}

// openFolder locks a drive's folder, and lists its blocks in the index.
func openFolder(d *drive) (_ *folder, err error) {
	if err := os.MkdirAll(d.dir, 0o755); err != nil {
		return nil, err
	}
	if err := os.Mkdir(filepath.Join(d.dir, Folder), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	f := &folder{drive: d, segments: map[*segment]struct{}{}}
	if f.root, err = openPrivate(d.dir); err != nil {
		return nil, err
	}
	for _, step := range []func() error{f.takeLock, f.readLabel, f.takeShare, f.load} {
		if err := step(); err != nil {
			f.close()
			return nil, err
		}
	}
	return f, nil
}

func (f *folder) takeLock() (err error) {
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

// load takes the segments oldest first, and deletes those that it can't use.
func (f *folder) load() error {
	entries, err := fs.ReadDir(f.root.FS(), ".")
	for _, entry := range entries {
		f.drive.watch.upkeep.begin()
		digits, _ := strings.CutSuffix(entry.Name(), pagesSuffix)
		serial, _ := strconv.ParseUint(digits, 16, 63)
		seg := &segment{folder: f, serial: serial}
		info, err := entry.Info()
		if err != nil || entry.Name() != seg.name(pagesSuffix) {
			continue
		}
		f.lastSerial = serial
		if rows, _ := seg.readRows(min(info.Size(), maxSegmentSize)); len(rows) == 0 || seg.open(os.O_RDONLY) != nil {
			_ = seg.delete() // The next start tries again.
		} else {
			f.adopt(seg)
			f.grow(seg, 0, rows, info.Size())
		}
	}
	return err
}

func (f *folder) adopt(seg *segment) {
	add := f.policy.Add
	if seg.lane() == spareLane {
		add = f.policy.AddSpare
	}
	seg.unit, f.segments[seg] = add(seg), struct{}{}
	f.drive.cache.index.enrol(seg)
}

func (f *folder) grow(seg *segment, job evict.Job, rows []row, bytes int64) {
	seg.size, seg.rows = seg.size+bytes, seg.rows+int64(len(rows))
	f.used.Add(bytes)
	f.rows.Add(int64(len(rows)))
	f.spare.Add(-bytes)
	f.policy.Wrote(seg.unit, job, int64(len(rows)), bytes)
	f.drive.cache.index.add(seg, rows)
}

func (f *folder) forget(seg *segment) {
	if seg == f.open[seg.lane()] {
		f.open[seg.lane()] = nil
	}
	seg.gone.Store(true)
	f.drive.cache.index.remove(seg)
	f.policy.Remove(seg.unit)
	delete(f.segments, seg)
	f.used.Add(-seg.size)
	f.rows.Add(-seg.rows)
	seg.file.Close()
}

func (f *folder) close() {
	for seg := range f.segments {
		f.forget(seg)
	}
	f.lock.Close()
	f.root.Close()
}

func (f *folder) write(b *batch) error {
	size := int64(len(b.pages))
	if err := f.makeRoom(size); err != nil {
		return err
	}
	if open := f.open[b.lane]; open == nil || open.size+size > f.segmentSize {
		f.lastSerial = (f.lastSerial/uint64(lanes)+1)*uint64(lanes) + uint64(b.lane)
		seg := &segment{folder: f, serial: f.lastSerial}
		if err := seg.delete(); err != nil { // A crash may have left rows without their pages.
			return err
		} else if err := seg.open(os.O_RDWR | os.O_CREATE | os.O_EXCL); err != nil {
			return err
		}
		f.adopt(seg)
		f.open[b.lane] = seg
	}
	seg := f.open[b.lane]
	for i := range b.rows {
		b.rows[i].extent += extent(seg.size / pageSize)
	}
	if err := seg.append(b.pages, b.rows); err != nil {
		if f.open[b.lane] = nil; seg.size == 0 {
			f.forget(seg)
			_ = seg.delete() // The next start tries again.
		}
		return err
	}
	f.grow(seg, b.job, b.rows, size)
	writtenBytes.Add(float64(size))
	return nil
}

// probe finds out whether the disk takes writes. No segment has the serial number 0.
func (f *folder) probe() error {
	seg := &segment{folder: f}
	if err := seg.open(os.O_RDWR | os.O_CREATE); err != nil {
		return err
	}
	return cmp.Or(seg.transfer(unix.SYS_PWRITE64, alignedPages(1), 0), seg.file.Close(), seg.delete())
}
