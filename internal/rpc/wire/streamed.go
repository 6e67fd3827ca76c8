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

// streamed is a message that is taken as it arrives, so that its long field goes from TLS, or from HTTP/2's pieces, straight to its place.
type streamed interface {
	// readFrom takes a message of that length from r, and reads no further.
	readFrom(r io.Reader, length int) error
}

// Placed receives a message, with one field of bytes in memory of the caller's.
type Placed struct {
	Message proto.Message // the other fields
	Field   protowire.Number
	// Room returns where that many bytes go, or nil to refuse the message. Message then has the fields that came before them.
	Room func(length int) []byte

	fields
}

func (p *Placed) readFrom(r io.Reader, length int) error {
	return p.read(r, length, p.Message, p.Field, func(length int) error {
		if err := proto.Unmarshal(p.others, p.Message); err != nil {
			return err
		}
		room := p.Room(length)
		if len(room) != length {
			return errMalformed
		}
		_, err := io.ReadFull(p.in, room)
		return err
	})
}

// Frames receives a message in which one field of bytes, repeated or not, has frames end to end. Each goes
// into a buffer of its own, which the receiver may keep.
type Frames struct {
	Message proto.Message // the other fields
	Field   protowire.Number
	// Buffers are cut by the frames' headers, and are yet to be checked. They are lent until Release or the next receive.
	Buffers mem.BufferSlice

	fields
}

// Release frees the buffers.
func (f *Frames) Release() {
	f.Buffers.Free()
	clear(f.Buffers)
	f.Buffers = f.Buffers[:0]
}

func (f *Frames) readFrom(r io.Reader, length int) error {
	f.Release()
	return f.read(r, length, f.Message, f.Field, f.readFrames)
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

// fields reads messages a field at a time.
type fields struct {
	limited io.LimitedReader
	in      *bufio.Reader
	others  []byte // those of the message so far, but for the long one
}

// peekSize has a field's tag and length, and a frame's header. Longer reads pass the buffer by.
const peekSize = 64

// read has take read each value of the long field from f.in, and decodes the others.
func (f *fields) read(r io.Reader, length int, message proto.Message, long protowire.Number, take func(length int) error) error {
	f.limited, f.others = io.LimitedReader{R: r, N: int64(length)}, nil
	if f.in == nil {
		f.in = bufio.NewReaderSize(nil, peekSize)
	}
	f.in.Reset(&f.limited)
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
		if length -= size; number == long {
			_, _ = f.in.Discard(header) // Peek has shown them.
			err = take(int(body))
		} else {
			f.others = slices.Grow(f.others, size)[:len(f.others)+size]
			_, err = io.ReadFull(f.in, f.others[len(f.others)-size:])
		}
		if err != nil {
			return err
		}
	}
	return proto.Unmarshal(f.others, message)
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
