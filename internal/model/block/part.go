package block

import "encoding/binary"

// partOffsetSize begins the payload of a part.
const partOffsetSize = 4

// Part is a stretch of a block. The zero Part stands for all of it.
type Part struct{ Skip, Length int }

// Within reports whether p is some of that block.
func (p Part) Within(id ID) bool {
	return p.Skip >= 0 && p.Length > 0 && p.Length <= id.Len()-p.Skip
}

// Seal returns a frame that has only that part of a block's contents, under a checksum that also
// binds its place. Such a frame answers one read, and is never kept.
func (p Part) Seal(id ID, contents []byte) Frame {
	f := binary.BigEndian.AppendUint32(begin(make([]byte, 0, HeaderSize+partOffsetSize+p.Length), id), uint32(p.Skip))
	return finish(append(f, contents[p.Skip:][:p.Length]...), encodingPart)
}

// Partial reports whether f is from Part.Seal. Its Contents then fails.
func (f Frame) Partial() bool { return f[encodingAt] == encodingPart }

// Contents returns the bytes of a partial frame, which must be of just that part.
func (p Part) Contents(f Frame) ([]byte, error) {
	payload := f[HeaderSize:]
	if !f.Partial() || len(payload) != partOffsetSize+p.Length || int(binary.BigEndian.Uint32(payload)) != p.Skip {
		return nil, ErrDamaged
	}
	return payload[partOffsetSize:], nil
}
