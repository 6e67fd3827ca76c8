package zfs

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"
)

// The types of a send stream's records.
const (
	recordBegin = iota
	recordObject
	recordFreeObjects
	recordWrite
	recordFree
	recordEnd
	_
	recordSpill
	recordEmbedded
	recordObjectRange
	recordRedact
)

const (
	recordSize = 312
	// restartBytes is about what it costs to start a stream again.
	restartBytes = 4 << 20
)

// record is a dmu_replay_record_t about one object.
type record struct {
	head  []byte
	bonus []byte // of an object, unless it is still encrypted
}

func (r record) kind() uint32   { return native.Uint32(r.head) }
func (r record) object() uint64 { return native.Uint64(r.head[8:]) }

// writes reports whether the record has, or stands for, a block that is new.
func (r record) writes() bool {
	return r.kind() == recordWrite || r.kind() == recordEmbedded || r.kind() == recordRedact
}

// freed is a hole in the newer snapshot. The older may have had it too.
func (r record) freed() (offset, length uint64) {
	return native.Uint64(r.head[16:]), native.Uint64(r.head[24:])
}

// xattrParent returns the parent of an object that holds extended attributes, or zero.
func (r record) xattrParent() uint64 {
	const magic, parentAt, flagsAt, isXattr = 0x2f505a, 40, 48, 1
	if len(r.bonus) < 8 || native.Uint32(r.bonus) != magic {
		return 0
	}
	attributes := r.bonus[min(int(native.Uint16(r.bonus[4:])>>10)*8, len(r.bonus)):]
	if len(attributes) < flagsAt+8 || native.Uint64(attributes[flagsAt:])&isXattr == 0 {
		return 0
	}
	return native.Uint64(attributes[parentAt:])
}

// payload returns how many bytes follow the record.
func (r record) payload() (int, error) {
	u32 := func(at int) int { return int(native.Uint32(r.head[at:])) }
	u64 := func(at int) int { return int(native.Uint64(r.head[at:])) }
	switch kind := r.kind(); {
	case kind == recordBegin:
		return u32(4), nil
	case kind == recordObject && u32(36) != 0: // encrypted
		return u32(36), nil
	case kind == recordObject:
		return (u32(28) + 7) &^ 7, nil
	case kind == recordWrite && r.head[50] != 0: // compressed
		return u64(96), nil
	case kind == recordWrite:
		return u64(32), nil
	case kind == recordSpill && u64(40) != 0: // compressed
		return u64(40), nil
	case kind == recordSpill:
		return u64(16), nil
	case kind == recordEmbedded:
		return (u32(52) + 7) &^ 7, nil
	case kind == recordFreeObjects, kind == recordFree, kind == recordEnd, kind == recordObjectRange, kind == recordRedact:
		return 0, nil
	}
	return 0, fmt.Errorf("the stream has a record of the unknown type %d", r.kind())
}

// isNoObject is for a stream that was to start at one. The second error is for a large dnode's further slots.
func isNoObject(err error) bool { return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EEXIST) }

// visitor says whether it has seen enough of the record's object.
type visitor func(record) (enough bool, err error)

// search is a look at some objects in a send stream. The stream goes by the blocks' birth, so it
// misses no write.
type search struct {
	older, newer *member  // Without older, everything is a change.
	wanted       []uint64 // in order, and in the newer snapshot
	visit        visitor
	// damaged takes an object that has a block which can't be read. Without it, that is an error.
	damaged func(object uint64)
	// decrypt is for the objects' attributes. Otherwise the stream is raw, which costs less.
	decrypt bool
}

// send shows s.visit the records of the objects that are wanted. The stream has every other change
// too, so after restartBytes of those it starts again at the next object that is wanted.
func (d *Driver) send(ctx context.Context, s search) error {
	for len(s.wanted) > 0 {
		first := s.wanted[0]
		err := d.sendOnce(ctx, &s)
		// A stream ends at a damaged block, which may be any object's unless it started at that one.
		switch damage := errors.Is(err, unix.EIO) && s.damaged != nil; {
		case damage && s.wanted[0] == first:
			s.damaged(first)
			s.wanted = s.wanted[1:]
		case !damage && err != nil:
			return fmt.Errorf("read the changes of %s: %w", s.newer.name, err)
		}
	}
	return nil
}

// sendOnce reads one stream, and takes off s.wanted the objects that it has dealt with.
func (d *Driver) sendOnce(ctx context.Context, s *search) error {
	snapshots, done := []snapshot{s.newer.snapshot}, false
	if s.older != nil {
		snapshots = append(snapshots, s.older.snapshot)
	}
	return d.pool.withNames(ctx, func(names []string) error {
		if done { // The stream itself has shown whose it is.
			return nil
		}
		d.counts.add(sends, 1)
		args := nvlist{"rawok": true}
		if s.decrypt {
			args = nvlist{"compressok": true, "largeblockok": true}
		}
		args["resume_object"], args["resume_offset"] = s.wanted[0], uint64(0)
		if s.older != nil {
			args["fromsnap"] = names[1]
		}
		err := stream(ctx, func(fd int) error {
			args["fd"] = int32(fd)
			_, err := d.pool.run(iocSend, names[0], args)
			return err
		}, func(r io.Reader) error { return d.readStream(bufio.NewReaderSize(r, 64<<10), s) })
		done = len(s.wanted) == 0 || err == nil
		if done {
			return ctx.Err()
		}
		return err
	}, snapshots...)
}

func (d *Driver) readStream(in *bufio.Reader, s *search) error {
	head, first := make([]byte, recordSize), s.wanted[0]
	for wasted := 0; len(s.wanted) > 0 && wasted < restartBytes; {
		if _, err := io.ReadFull(in, head); err != nil {
			return err
		}
		r := record{head: head}
		size, err := r.payload()
		if err != nil {
			return err
		}
		d.counts.add(streamBytes, recordSize+size)
		switch r.kind() {
		case recordEnd:
			s.wanted = nil
			return nil
		case recordBegin:
			if native.Uint64(head[40:]) != s.newer.guid || s.older != nil && native.Uint64(head[48:]) != s.older.guid {
				return errRenamed
			}
		case recordFreeObjects, recordObjectRange:
		default:
			for len(s.wanted) > 0 && s.wanted[0] < r.object() {
				s.wanted, wasted = s.wanted[1:], 0
			}
			if len(s.wanted) == 0 || s.wanted[0] != r.object() {
				if len(s.wanted) > 0 && s.wanted[0] != first {
					wasted += recordSize + size
				}
				break
			}
			if r.kind() == recordObject && native.Uint32(head[36:]) == 0 {
				if r.bonus, err = in.Peek(size); err != nil {
					return err
				}
			}
			enough, err := s.visit(r)
			if err != nil {
				return err
			}
			wasted = 0
			if enough {
				s.wanted = s.wanted[1:]
			}
		}
		if _, err := in.Discard(size); err != nil {
			return err
		}
	}
	return nil
}
