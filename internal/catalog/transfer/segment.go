// Package transfer moves the net difference between two snapshots from one
// catalog to another. A seed, a diff, a resync and a neighbour's catch-up are
// all this one transfer.
//
// The receiver asks for a key range. The answer is a segment: the records at the
// start of that range, and keys that divide the rest into ranges to ask for
// next. So a small diff is one round trip, and a large one fans out.
package transfer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

var (
	// ErrNoBase reports a sender that has the wanted snapshot, but not the
	// receiver's newest.
	ErrNoBase = errors.New("the sender doesn't have the snapshot to start from")
	// ErrDamaged reports a segment that is malformed or fails its checksum.
	ErrDamaged = errors.New("damaged segment")
)

const (
	// format is part of every request's id, so that no segment of another format
	// passes its checksum.
	format = 2
	// segmentBytes is the length of the keys and values after which a segment
	// ends. It makes a segment one table at both ends.
	segmentBytes = catalog.TableBytes
	// maxColumnBytes bounds a segment's columns together, decompressed.
	maxColumnBytes = 32 << 20
	// matchBytes is how far back a column's compressor looks. Each worker keeps
	// twice that in memory.
	matchBytes = 512 << 10
)

// firstKey precedes every record.
var firstKey = []byte{catalog.FilesSpace}

// Only bad options make these constructors fail.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderCRC(false), zstd.WithZeroFrames(false), zstd.WithWindowSize(matchBytes), zstd.WithEncoderConcurrency(catalog.AllWorkers()))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxColumnBytes), zstd.WithDecoderConcurrency(catalog.AllWorkers()))
		return d
	})
)

// request names a segment.
type request struct {
	from, to tree.Snapshot
	catalog.Range
}

func requestOf(m *pb.SegmentRequest) request {
	return request{m.GetFrom().Tree(), m.GetTo().Tree(), catalog.Range{Lo: m.GetLo(), Hi: m.GetHi()}}
}

func (q request) message() *pb.SegmentRequest {
	return &pb.SegmentRequest{From: pb.FromSnapshot(q.from), To: pb.FromSnapshot(q.to), Lo: q.Lo, Hi: q.Hi}
}

type requestID [16]byte

func (q request) id() requestID {
	b := []byte{format}
	for _, s := range []tree.Snapshot{q.from, q.to} {
		b = append(append(binary.BigEndian.AppendUint64(b, s.Number), s.UUID[:]...), s.Digest.String()...)
	}
	return xxh3.Hash128(appendBytes(appendBytes(b, q.Lo), q.Hi)).Bytes()
}

// checksum binds a segment to the request that it answers.
func (id requestID) checksum(body []byte) uint64 {
	return xxh3.HashSeed(body, binary.BigEndian.Uint64(id[:]))
}

func (id requestID) matches(segment []byte) bool {
	return len(segment) >= 8 && binary.BigEndian.Uint64(segment) == id.checksum(segment[8:])
}

func appendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

func cutBytes(src []byte) (b, rest []byte, ok bool) {
	length, n := binary.Uvarint(src)
	if n <= 0 || length > uint64(len(src)-n) {
		return nil, nil, false
	}
	return src[n:][:length], src[n:][length:], true
}

// spareColumns lets segments reuse the memory of their columns.
var spareColumns = sync.Pool{New: func() any { return new([columnCount][]byte) }}

// seal returns a segment: a checksum, the compressed columns, then the splits.
func seal(id requestID, c *columns, splits [][]byte) []byte {
	size := 0
	for _, column := range c.data {
		size += len(column)
	}
	segment := make([]byte, 8, 1024+size/2)
	for _, column := range c.data {
		start := len(segment) + 4
		segment = compressor().EncodeAll(column, append(segment, 0, 0, 0, 0))
		binary.BigEndian.PutUint32(segment[start-4:], uint32(len(segment)-start))
	}
	for _, split := range splits {
		segment = appendBytes(segment, split)
	}
	binary.BigEndian.PutUint64(segment, id.checksum(segment[8:]))
	return segment
}

// parsed is a segment whose columns are still compressed.
type parsed struct {
	packed [columnCount][]byte
	covers catalog.Range
	rest   []catalog.Range
}

// maxSplits is well above what a catalog makes.
const maxSplits = 1024

// parse checks a segment against its request.
func parse(q request, segment []byte) (*parsed, error) {
	if !q.id().matches(segment) {
		return nil, ErrDamaged
	}
	p, body := &parsed{}, segment[8:]
	for i := range p.packed {
		if len(body) < 4 || uint64(binary.BigEndian.Uint32(body)) > uint64(len(body)-4) {
			return nil, ErrDamaged
		}
		end := 4 + int(binary.BigEndian.Uint32(body))
		p.packed[i], body = body[4:end], body[end:]
	}
	var splits [][]byte
	for last := q.Lo; len(body) > 0; {
		split, rest, ok := cutBytes(body)
		if !ok || !isBound(split) || !q.Contains(split) || bytes.Compare(last, split) >= 0 || len(splits) == maxSplits {
			return nil, ErrDamaged
		}
		splits, last, body = append(splits, bytes.Clone(split)), split, rest
	}
	parts := q.Cut(splits)
	p.covers, p.rest = parts[0], parts[1:]
	return p, nil
}

// isBound reports whether key may start or end a range.
func isBound(key []byte) bool {
	_, ok := catalog.ParseKey(key)
	return ok || len(key) == 0 || bytes.Equal(key, firstKey)
}

// each calls fn for the segment's records, and returns their number.
func (p *parsed) each(fn func(key, value []byte) error) (count int, err error) {
	memory := spareColumns.Get().(*[columnCount][]byte)
	defer spareColumns.Put(memory)
	size := 0
	for i, packed := range p.packed {
		memory[i], err = decompressor().DecodeAll(packed, memory[i][:0])
		if size += len(memory[i]); err != nil || size > maxColumnBytes {
			clear(memory[:])
			return 0, catalog.ErrRecord
		}
	}
	c := columns{data: *memory}
	return c.each(fn)
}
