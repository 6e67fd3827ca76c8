package block

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/zeebo/xxh3"
)

// A frame is laid out as
//
//	checksum (8) | ID (40) | encoding (1) | payload length (3) | payload
//
// and the checksum covers all that follows it.
const (
	idAt       = 8
	encodingAt = idAt + IDSize

	// HeaderSize is the length of a frame without its payload.
	HeaderSize = encodingAt + 4
	// MaxFrameSize is the length of the longest frame.
	MaxFrameSize = HeaderSize + Size
	// ScratchSize is the room in which Contents is fastest: with a little to spare,
	// zstd copies in whole words.
	ScratchSize = Size + 64
)

const (
	encodingRaw = iota
	encodingZstd
	encodingHole
	// encodingEcho is only for a store's disk.
	encodingEcho

	encodingS2 = 0x80
	// encodingLZ4 is for feeds, and no store keeps it.
	encodingLZ4 = 0x81
	// encodingJoined is for feeds, and is never stored. It has no payload.
	encodingJoined = 0x82
	// encodingPart is for one read, and is never stored.
	encodingPart = 0x83
	// encodingRetired is of an earlier release's feeds, and may lie in a worker's cache.
	encodingRetired = 0x84
)

// Effort is how hard Seal tries to compress.
type Effort int

// Efforts, from the cheapest.
const (
	Plain Effort = iota
	// Light takes a third of Fast's time for 30% more bytes, and its frames unpack in half the time.
	Light
	Fast
	// ForMany takes the longest, and its frames unpack in a third of the time, for a fifth
	// more bytes. No store keeps them.
	ForMany
)

// Frame is a sealed block. The same bytes cross the link, lie on a store's disk and reach the reader,
// so one checksum binds the stub, the offset and the contents all the way. Only Seal and Parse make one.
type Frame []byte

var zeros [Size]byte

// Seal appends to dst the frame of block id, whose contents are data. A block
// of zeros has no payload, and one that doesn't shrink is left as it is. With
// Plain, data may already lie where the payload goes.
func Seal(dst []byte, id ID, data []byte, effort Effort) Frame {
	start := len(dst)
	dst = begin(dst, id)
	encoding, payloadAt := encodingRaw, len(dst)
	if bytes.Equal(data, zeros[:len(data)]) {
		encoding = encodingHole
	} else if effort != Plain {
		if dst, encoding = compress(dst, data, effort); len(dst)-payloadAt >= len(data)-len(data)/32 {
			encoding = encodingRaw
		}
	}
	if encoding == encodingRaw {
		dst = append(dst[:payloadAt], data...)
	}
	return finish(dst[start:], encoding)
}

// begin appends a header, for finish to complete once the payload follows it.
func begin(dst []byte, id ID) []byte {
	return append(id.Append(append(dst, zeros[:idAt]...)), zeros[:4]...)
}

func finish(f Frame, encoding int) Frame {
	binary.BigEndian.PutUint32(f[encodingAt:], uint32(encoding<<24|(len(f)-HeaderSize)))
	binary.BigEndian.PutUint64(f, xxh3.Hash(f[idAt:]))
	return f
}

// SealRoom returns the room in which Seal needn't allocate, for a block of that length.
func SealRoom(length int) int { return HeaderSize + s2.MaxEncodedLen(length) }

func compress(dst, data []byte, effort Effort) (_ []byte, encoding int) {
	if effort == Light {
		dst = slices.Grow(dst, s2.MaxEncodedLen(len(data)))
		return dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], data))], encodingS2
	}
	if effort == ForMany {
		compressor := lz4Compressors.Get().(*lz4.CompressorHC)
		defer lz4Compressors.Put(compressor)
		dst = slices.Grow(dst, lz4.CompressBlockBound(len(data)))
		n, _ := compressor.CompressBlock(data, dst[len(dst):cap(dst)]) // It can't fail with that room.
		return dst[:len(dst)+n], encodingLZ4
	}
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	return encoder.EncodeAll(data, dst), encodingZstd
}

// Light reports whether f has the encoding that Light gives.
func (f Frame) Light() bool { return f[encodingAt] == encodingS2 }

// Retired reports whether f is sound, but in an encoding that Contents no longer reads.
func (f Frame) Retired() bool { return f[encodingAt] == encodingRetired }

// Slow reports whether f takes longer to unpack than another core takes to wake.
func (f Frame) Slow() bool { return f[encodingAt] == encodingZstd || f.Light() }

// Parse checks the frame at the start of src, and returns it and the bytes
// after it. The frame shares src's memory. The caller still has to see that
// its ID is the one asked for.
func Parse(src []byte) (f Frame, rest []byte, err error) {
	n := FrameLen(src)
	if n > min(len(src), MaxFrameSize) || binary.BigEndian.Uint64(src) != xxh3.Hash(src[idAt:n]) {
		return nil, nil, ErrDamaged
	}
	if _, err := ParseID(src[idAt:]); err != nil {
		return nil, nil, err
	}
	return Frame(src[:n:n]), src[n:], nil
}

// FrameLen returns the length that the frame at the start of src claims, which is at least a header's.
func FrameLen(src []byte) int {
	if len(src) < HeaderSize {
		return HeaderSize
	}
	return HeaderSize + int(binary.BigEndian.Uint32(src[encodingAt:])&(1<<24-1))
}

// ParseWhole is Parse for bytes that must be just one frame.
func ParseWhole(src []byte) (Frame, error) {
	f, rest, err := Parse(src)
	if len(rest) > 0 {
		return nil, ErrDamaged
	}
	return f, err
}

// Checksum returns what binds the frame's ID, encoding and payload.
func (f Frame) Checksum() uint64 { return binary.BigEndian.Uint64(f) }

// ID returns the block that f holds.
func (f Frame) ID() ID { return decodeID(f[idAt:]) }

// Compressed reports whether Contents has to decompress.
func (f Frame) Compressed() bool {
	return f[encodingAt] != encodingRaw && f[encodingAt] != encodingHole
}

// Contents returns the block's bytes, which the caller must not change. A
// compressed block is unpacked into scratch, which must have room for
// f.ID().Len() bytes; any other is returned without copying.
func (f Frame) Contents(scratch []byte) ([]byte, error) {
	id := f.ID()
	var data []byte
	switch f[encodingAt] {
	case encodingRaw:
		data = f[HeaderSize:]
	case encodingHole:
		data = zeros[:id.Len()]
	case encodingS2:
		// The length comes first, so that a false one allocates nothing.
		if n, err := s2.DecodedLen(f[HeaderSize:]); err != nil || n != id.Len() {
			return nil, fmt.Errorf("%w: %v has the wrong length", ErrDamaged, id)
		}
		var err error
		if data, err = s2.Decode(scratch, f[HeaderSize:]); err != nil {
			return nil, fmt.Errorf("%w: %v: %w", ErrDamaged, id, err)
		}
	case encodingLZ4:
		scratch = slices.Grow(scratch[:0], id.Len())
		n, err := lz4.UncompressBlock(f[HeaderSize:], scratch[:cap(scratch)])
		if err != nil {
			return nil, fmt.Errorf("%w: %v: %w", ErrDamaged, id, err)
		}
		data = scratch[:n]
	case encodingZstd:
		var err error
		decoder := decoders.Get().(*zstd.Decoder)
		defer decoders.Put(decoder)
		if data, err = decoder.DecodeAll(f[HeaderSize:], scratch[:0]); err != nil {
			return nil, fmt.Errorf("%w: %v: %w", ErrDamaged, id, err)
		}
	}
	if len(data) != id.Len() {
		return nil, fmt.Errorf("%w: %v has %d bytes, not %d", ErrDamaged, id, len(data), id.Len())
	}
	return data, nil
}

// encoders are pooled singly, so that a core finds its last one's tables in its
// cache. One shared Encoder rotates its states, which halves the speed of small blocks.
var encoders = sync.Pool{New: func() any {
	return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(Size), zstd.WithEncoderConcurrency(1)))
}}

// lz4Depth is how many earlier matches are tried.
const lz4Depth = 16

var lz4Compressors = sync.Pool{New: func() any { return &lz4.CompressorHC{Level: lz4Depth} }}

var decoders = sync.Pool{New: func() any {
	return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(Size)))
}}

// must is for constructors that fail only on options, which are constants here.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
