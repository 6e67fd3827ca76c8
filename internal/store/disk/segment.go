package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/model/block"
)

// A segment file is records, with zeros between batches, and then a table:
//
//	record:  salt (8) | frame
//	table:   rows | zeros | number of rows (8) | checksum (8)
//	row:     ID (40) | offset of the frame (4) | its length (4)
//
// The salt is random, and is also in the file's name. It lets a scan find the
// next record after damage, without ever taking a frame that lies inside some
// user's file for a real one.
const (
	saltSize    = 8
	rowSize     = block.IDSize + 8
	trailerSize = 16

	// maxRows bounds a table, which is in memory while its segment is open.
	maxRows = 1 << 16

	segmentSuffix = ".seg"
	segmentName   = "%016x-%016x" + segmentSuffix
)

// pool says when a segment is evicted.
type pool int

const (
	probation pool = iota // all that is new
	protected             // read by several jobs
	evacuated             // labelled
	marked                // covered by a rule
	pools
)

type segment struct {
	number uint64 // rises with age
	salt   uint64
	// sizeAtOpen shows which frames were cut off behind the index's back. It is nil in a newer segment.
	sizeAtOpen *int64

	// Guarded by space.mu.
	segmentState
	unread    error     // why some of its frames may not be in the index
	retryAt   time.Time // before which eviction passes it over
	thinned   bool
	ungrouped bool // see Set.Regroup
	size      int64
	authors   authors
	passing   bool // see loops
	filled    tally
	writer    *writer // nil once sealed
}

// mostlyDead compares records with records. Against the file's size, small frames
// that were synced one by one would never outweigh their padding.
func (s *segment) mostlyDead() bool { return s.dead > 0 && s.dead >= s.records/2 }

// holds reports whether the segment, which may be nil, reaches as far as a frame that was written to it.
func (s *segment) holds(at location) bool {
	return s != nil && (s.sizeAtOpen == nil || int64(at.offset)+int64(at.length) <= *s.sizeAtOpen)
}

type row struct {
	id             block.ID
	offset, length uint32
}

func (s *segment) name() string { return fmt.Sprintf(segmentName, s.number, s.salt) }

func parseSegmentName(name string) (*segment, bool) {
	s := &segment{}
	_, err := fmt.Sscanf(name, segmentName, &s.number, &s.salt)
	return s, err == nil && s.name() == name
}

func (s *segment) locationOf(r row, use Use) location {
	return location{salt: s.salt, offset: r.offset, length: r.length, use: use}
}

// read returns a frame in buf, if that has room.
func (d *Disk) read(buf []byte, seg *segment, id block.ID, at location) (block.Frame, error) {
	return d.readBy(into(buf), seg, id, at)
}

func (d *Disk) readBy(read reader, seg *segment, id block.ID, at location) (block.Frame, error) {
	defer d.reads.end(d.reads.begin())
	f, err := d.opts.FS.Open(d.path(seg.name()))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	length := int(min(at.length, block.MaxFrameSize))
	buf, err := read(f, int64(at.offset), length)
	if len(buf) < length {
		buf, err = read(f, int64(at.offset), length) // One passing error shouldn't cost the frame.
	}
	if len(buf) < length {
		return nil, err
	}
	frame, _, err := block.Parse(buf)
	if err == nil && frame.ID() != id {
		return nil, block.ErrDamaged
	}
	return frame, err
}

// rows lists a segment's frames: from its table, or failing that by a scan,
// which leaves out the damaged. With an error, they are those that could be read.
func (d *Disk) rows(seg *segment) (rows []row, scanned bool, err error) {
	f, err := d.opts.FS.Open(d.path(seg.name()))
	if err != nil {
		return nil, true, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, true, err
	}
	if rows, err := readTable(f, info.Size(), seg.salt); err == nil {
		return rows, false, nil
	}
	rows, err = scanRecords(f, info.Size(), seg.salt)
	return rows, true, err
}

func tableSize(rows int) int { return alignUp(rows*rowSize + trailerSize) }

func encodeTable(rows []row, salt uint64) []byte {
	size := tableSize(len(rows))
	buf := alignedBuffer(size)
	for _, r := range rows {
		buf = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(r.id.Append(buf), r.offset), r.length)
	}
	buf = binary.BigEndian.AppendUint64(buf[:size-trailerSize], uint64(len(rows)))
	return binary.BigEndian.AppendUint64(buf, xxh3.HashSeed(buf, salt))
}

func readTable(f io.ReaderAt, size int64, salt uint64) ([]row, error) {
	var trailer [trailerSize]byte
	if size < alignment {
		return nil, block.ErrDamaged
	}
	if n, err := f.ReadAt(trailer[:], size-trailerSize); n < trailerSize {
		return nil, err
	}
	count := binary.BigEndian.Uint64(trailer[:])
	if count > maxRows || int64(tableSize(int(count))) > size {
		return nil, block.ErrDamaged
	}
	buf := make([]byte, tableSize(int(count)))
	if n, err := f.ReadAt(buf, size-int64(len(buf))); n < len(buf) {
		return nil, err
	}
	if xxh3.HashSeed(buf[:len(buf)-8], salt) != binary.BigEndian.Uint64(trailer[8:]) {
		return nil, block.ErrDamaged
	}
	rows := make([]row, count)
	for i := range rows {
		id, err := block.ParseID(buf)
		if err != nil {
			return nil, err
		}
		rows[i] = row{id, binary.BigEndian.Uint32(buf[block.IDSize:]), binary.BigEndian.Uint32(buf[block.IDSize+4:])}
		buf = buf[rowSize:]
	}
	return rows, nil
}

// readAround fills buf from an aligned offset, with zeros for each page that
// can't be read.
func readAround(f io.ReaderAt, buf []byte, offset int64) (failure error) {
	for at := 0; at < len(buf); {
		n, err := f.ReadAt(buf[at:], offset+int64(at))
		if at+n < len(buf) {
			failure = err
		}
		next := min(alignUp(at+n+1), len(buf))
		clear(buf[at+n : next])
		at = next
	}
	return failure
}

// scanRecords finds every whole record. It goes on past what can't be read, and returns that error too.
func scanRecords(f io.ReaderAt, size int64, salt uint64) (rows []row, failure error) {
	const step = 1 << 20
	mark := binary.BigEndian.AppendUint64(nil, salt)
	// Windows overlap, so each holds all of any record that starts in its step.
	buf := make([]byte, min(size, step+saltSize+block.MaxFrameSize))
	for start := int64(0); start < size; start += step {
		n := int(min(int64(len(buf)), size-start))
		failure = cmp.Or(readAround(f, buf[:n], start), failure)
		for at := 0; ; {
			skip := bytes.Index(buf[at:n], mark)
			if skip < 0 || at+skip >= step {
				break
			}
			at += skip + saltSize
			if frame, _, err := block.Parse(buf[at:n]); err == nil {
				rows = append(rows, row{frame.ID(), uint32(start) + uint32(at), uint32(len(frame))})
				at += len(frame)
			}
		}
	}
	return rows, failure
}
