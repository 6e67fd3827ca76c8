package feed

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/blake3"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
)

// A pack is a segment's frames, signed by the store that gathered them:
//
//	frames | joint | its length (4) | certificate | signature | their two lengths (2 each)
//
// It has a joint, and that length, only if its first frame is joined. The signature covers the
// segment's name and all before the certificate. So a pack can pass through any
// worker, and its reader needs no call to check it. Frames name their own blocks, so even
// the wrong pack could give no wrong byte.
const (
	lengthSize, trailerSize = 4, 4
	maxPackSize             = 2*list.SegmentBytes + list.SegmentBlocks*block.HeaderSize
)

var errBadPack = errors.New("a damaged pack")

// Pack is immutable.
type Pack struct {
	// Frames lack the blocks that weren't hydrated. They share one piece of memory, of Size bytes.
	Frames []block.Frame
	// Joint has the contents of those that are joined, in the same memory.
	Joint  block.Joint
	bytes  []byte
	recipe recipe // its codec is stored unless this machine has recoded it
}

// Size returns the pack's length on the wire and in memory.
func (p *Pack) Size() int64 { return int64(cap(p.bytes)) }

// digest is BLAKE3, which takes a third of the time of SHA-256. Every follower hashes every pack.
func digest(segment list.Segment, signed []byte) (sum [32]byte) {
	name := block.ID{Stub: segment.File}.Append([]byte("farsnap pack 5\x00"))
	for _, n := range []uint64{segment.List, uint64(segment.From), uint64(segment.To)} {
		name = binary.BigEndian.AppendUint64(name, n)
	}
	h := blake3.New()
	_, _ = h.Write(name) // It never fails.
	_, _ = h.Write(signed)
	h.Sum(sum[:0])
	return sum
}

// seal makes a pack.
func seal(network Network, segment list.Segment, frames []block.Frame, joint block.Joint) (*Pack, error) {
	const usualSigning = 1 << 10
	length := len(joint) + lengthSize
	for _, frame := range frames {
		length += len(frame)
	}
	bytes := make([]byte, 0, length+usualSigning)
	for _, joined := range []bool{true, false} {
		for _, frame := range frames {
			if frame.Joined() == joined {
				bytes = append(bytes, frame...)
			}
		}
	}
	if len(joint) > 0 {
		bytes = binary.BigEndian.AppendUint32(append(bytes, joint...), uint32(len(joint)))
	}
	length = len(bytes)
	certificate, signature, err := network.Sign(digest(segment, bytes))
	if err != nil {
		return nil, err
	}
	bytes = append(append(bytes, certificate...), signature...)
	bytes = binary.BigEndian.AppendUint16(bytes, uint16(len(certificate)))
	return split(binary.BigEndian.AppendUint16(bytes, uint16(len(signature))), length)
}

// open checks a pack that has come from another machine.
func open(network Network, segment list.Segment, bytes []byte) (*Pack, error) {
	end := len(bytes) - trailerSize
	if end < 0 {
		return nil, errBadPack
	}
	signatureAt := end - int(binary.BigEndian.Uint16(bytes[end+2:]))
	certificateAt := signatureAt - int(binary.BigEndian.Uint16(bytes[end:]))
	if certificateAt < 0 {
		return nil, errBadPack
	}
	if err := network.Verify(digest(segment, bytes[:certificateAt]), bytes[certificateAt:signatureAt], bytes[signatureAt:end]); err != nil {
		return nil, errors.Join(errBadPack, err)
	}
	return split(bytes, certificateAt)
}

// split takes apart a pack whose signed part has that length.
func split(bytes []byte, length int) (*Pack, error) {
	p, rest := &Pack{bytes: bytes}, bytes[:length]
	if first, _, err := block.Parse(rest); err == nil && first.Joined() {
		end := length - lengthSize
		jointAt := end - int(binary.BigEndian.Uint32(rest[end:]))
		if jointAt < 0 {
			return nil, errBadPack
		}
		p.Joint, rest = rest[jointAt:end], rest[:jointAt]
	}
	for len(rest) > 0 {
		frame, after, err := block.Parse(rest)
		if err != nil {
			return nil, err
		}
		p.Frames, rest = append(p.Frames, frame), after
	}
	return p, nil
}
