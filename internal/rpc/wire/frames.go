package wire

import (
	"bufio"
	"io"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/extent"
	"farsnap/internal/model/block"
)

// Frames receives a message in which one field of bytes, repeated or not, has frames end to end. Each goes
// into a buffer of its own, which the receiver may keep. On a direct connection, TLS puts it there.
type Frames struct {
	Message proto.Message // the other fields
	Field   protowire.Number
	// Buffers are cut by the frames' headers, and are yet to be checked. They are lent until Release or the next receive.
	Buffers mem.BufferSlice

	limited io.LimitedReader
	in      *bufio.Reader
}

// peekSize has a field's tag and length, and a frame's header. Longer reads pass the buffer by.
const peekSize = 64

// Release frees the buffers.
func (f *Frames) Release() {
	f.Buffers.Free()
	clear(f.Buffers)
	f.Buffers = f.Buffers[:0]
}

// readFrom takes a message of that length from r, and reads no further.
func (f *Frames) readFrom(r io.Reader, length int) error {
	f.Release()
	if f.limited = (io.LimitedReader{R: r, N: int64(length)}); f.in == nil {
		f.in = bufio.NewReaderSize(nil, peekSize)
	}
	f.in.Reset(&f.limited)
	var others []byte
	for length > 0 {
		head, err := f.in.Peek(min(length, peekSize))
		if err != nil {
			return err
		}
		number, header, body := measureField(head)
		if header < 0 || body > uint64(length-header) {
			return errMalformed
		}
		size := header + int(body)
		if length -= size; number == f.Field {
			_, _ = f.in.Discard(header) // Peek has shown them.
			err = f.readFrames(int(body))
		} else {
			others = slices.Grow(others, size)[:len(others)+size]
			_, err = io.ReadFull(f.in, others[len(others)-size:])
		}
		if err != nil {
			return err
		}
	}
	return proto.Unmarshal(others, f.Message)
}

// measureField gives the number and the length of a field of bytes. Any other is all header. That is negative if it is malformed.
func measureField(head []byte) (_ protowire.Number, header int, body uint64) {
	number, kind, tag := protowire.ConsumeTag(head)
	if tag < 0 || kind != protowire.BytesType {
		_, _, header = protowire.ConsumeField(head)
		return 0, header, 0
	}
	body, n := protowire.ConsumeVarint(head[tag:])
	if n < 0 {
		return 0, n, 0
	}
	return number, tag + n, body
}

func (f *Frames) readFrames(length int) error {
	for length > 0 {
		header, err := f.in.Peek(min(length, block.HeaderSize))
		if err != nil {
			return err
		}
		buffer, room := extent.New(min(block.FrameLen(header), length))
		if _, err := io.ReadFull(f.in, room); err != nil {
			return err
		}
		f.Buffers, length = append(f.Buffers, buffer), length-len(room)
	}
	return nil
}
