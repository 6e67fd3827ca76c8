package block

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/blake3"
	"github.com/zeebo/xxh3"
)

// DigestSize is the length of a Digest.
const DigestSize = 32

// Digest proves that two blocks have the same contents. A Sum wouldn't: inode numbers
// pass between users, and one who could forge a match would read or replace another's bytes.
type Digest [DigestSize]byte

// DigestOf hashes a block's contents.
func DigestOf(data []byte) Digest { return blake3.Sum256(data) }

// Candidate is what a block may hold, going by another version or a copy of its file. It is no
// Frame until the source has found the same digest.
type Candidate struct {
	Digest Digest
	frame  Frame
}

// CandidateFor returns a copy of f's contents as a candidate for id, which must be as long.
func (f Frame) CandidateFor(id ID, scratch []byte) (*Candidate, error) {
	data, err := f.Contents(scratch)
	if err != nil || len(data) != id.Len() {
		return nil, ErrDamaged
	}
	return &Candidate{DigestOf(data), f.CopyAs(id)}, nil
}

// CopyAs returns the frame of another block, which the caller knows to have f's contents.
func (f Frame) CopyAs(id ID) Frame {
	frame := slices.Clone(f)
	id.Append(frame[:idAt])
	binary.BigEndian.PutUint64(frame, xxh3.Hash(frame[idAt:]))
	return frame
}

// Confirmed returns the frame of a candidate that the source has confirmed.
func (c *Candidate) Confirmed() Frame { return c.frame }

// IsZeros reports whether a block's contents are all zeros.
func IsZeros(data []byte) bool { return bytes.Equal(data, zeros[:len(data)]) }
