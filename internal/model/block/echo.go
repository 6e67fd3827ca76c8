package block

import (
	"bytes"
	"sync"

	"github.com/zeebo/xxh3"
)

// An echo is a frame that stands for an equal block of another version, its basis, on the same disk. Its payload is
//
//	ID of the basis (40) | 128-bit hash of the contents (16)
//
// The hash is of the contents and not of the frame, since the basis may be stored again in another encoding.

// EchoSize is the length of an echo. Other frames may have it too.
const EchoSize = HeaderSize + IDSize + 16

var scratches = sync.Pool{New: func() any { return new([ScratchSize]byte) }}

func (f Frame) withContents(fn func([]byte)) error {
	scratch := scratches.Get().(*[ScratchSize]byte)
	defer scratches.Put(scratch)
	data, err := f.Contents(scratch[:])
	if err == nil {
		fn(data)
	}
	return err
}

// Echo returns one for f, or nil unless the basis has the same bytes.
func (f Frame) Echo(basis Frame) (echo Frame) {
	_ = f.withContents(func(own []byte) {
		_ = basis.withContents(func(theirs []byte) {
			if bytes.Equal(own, theirs) {
				sum := xxh3.Hash128(own).Bytes()
				echo = finish(append(basis.ID().Append(begin(nil, f.ID())), sum[:]...), encodingEcho)
			}
		})
	})
	return echo
}

// Basis returns the block that f stands for, if it is an echo.
func (f Frame) Basis() (_ ID, isEcho bool) {
	if len(f) != EchoSize || f[encodingAt] != encodingEcho {
		return ID{}, false
	}
	return decodeID(f[HeaderSize:]), true
}

// Resolve turns the frame of an echo's basis into that of the echo's own block, in place.
func (f Frame) Resolve(basis Frame) (Frame, error) {
	var sum [16]byte
	err := basis.withContents(func(data []byte) { sum = xxh3.Hash128(data).Bytes() })
	if err != nil || !bytes.Equal(sum[:], f[HeaderSize+IDSize:]) {
		return nil, ErrDamaged
	}
	copy(basis[idAt:encodingAt], f[idAt:])
	return finish(basis, int(basis[encodingAt])), nil
}
