package zfs

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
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
	bonus []byte // of an object, unless it is encrypted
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

// visitor says whether it has seen enough of the record's object.
type visitor func(record) (enough bool, err error)

// send shows visit the records of some objects, which are in order and in the newer
// snapshot. The stream goes by the blocks' birth, so it misses no write. It has every
// other change too, so after restartBytes of those it starts again at the next object
// that is wanted. Without older, everything is a change.
//
// The stream is raw, so nothing is decompressed or decrypted.
func (d *Driver) send(ctx context.Context, older, newer *member, wanted []uint64, visit visitor) error {
	for len(wanted) > 0 {
		d.counts.add(sends, 1)
		args, from := nvlist{"rawok": true, "resume_object": wanted[0], "resume_offset": uint64(0)}, uint64(0)
		if older != nil {
			args["fromsnap"], from = older.name, older.guid
		}
		err := stream(ctx, func(fd int) error {
			args["fd"] = int32(fd)
			_, err := d.device.run(iocSend, newer.name, args)
			return err
		}, func(r io.Reader) (err error) {
			wanted, err = d.readStream(bufio.NewReaderSize(r, 64<<10), from, newer.guid, wanted, visit)
			return err
		})
		if err != nil {
			return fmt.Errorf("read the changes of %s: %w", newer.name, err)
		}
	}
	return nil
}

// readStream returns the objects that are still wanted, which are fewer.
func (d *Driver) readStream(in *bufio.Reader, from, to uint64, wanted []uint64, visit visitor) ([]uint64, error) {
	head, first := make([]byte, recordSize), wanted[0]
	for wasted := 0; len(wanted) > 0 && wasted < restartBytes; {
		if _, err := io.ReadFull(in, head); err != nil {
			return nil, err
		}
		r := record{head: head}
		size, err := r.payload()
		if err != nil {
			return nil, err
		}
		d.counts.add(streamBytes, recordSize+size)
		switch r.kind() {
		case recordEnd:
			return nil, nil
		case recordBegin:
			if native.Uint64(head[40:]) != to || native.Uint64(head[48:]) != from {
				return nil, errors.New("a snapshot was renamed meanwhile")
			}
		case recordFreeObjects, recordObjectRange:
		default:
			for len(wanted) > 0 && wanted[0] < r.object() {
				wanted, wasted = wanted[1:], 0
			}
			if len(wanted) == 0 || wanted[0] != r.object() {
				if len(wanted) > 0 && wanted[0] != first {
					wasted += recordSize + size
				}
				break
			}
			if r.kind() == recordObject && native.Uint32(head[36:]) == 0 {
				if r.bonus, err = in.Peek(size); err != nil {
					return nil, err
				}
			}
			enough, err := visit(r)
			if err != nil {
				return nil, err
			}
			wasted = 0
			if enough {
				wanted = wanted[1:]
			}
		}
		if _, err := in.Discard(size); err != nil {
			return nil, err
		}
	}
	return wanted, nil
}
