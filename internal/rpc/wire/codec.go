package wire

import (
	"errors"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/extent"
)

// buffers serves this package's connections. gRPC's default pool belongs to the program that imports us.
var buffers = &extent.Pool

// Buffers returns the pool behind this package's connections. Its buffers are not zeroed.
func Buffers() mem.BufferPool { return buffers }

var errMalformed = errors.New("a message is malformed; run the same release at both ends")

// Encoded is a message that gives its own protobuf encoding, so that large
// fields are sent from where they lie. The bytes must never change afterwards.
type Encoded interface {
	Buffers() mem.BufferSlice
}

// Gathered sends a message with one field of bytes that lies in pieces.
type Gathered struct {
	Message proto.Message // the other fields, which hold no invalid string
	Field   protowire.Number
	Pieces  mem.BufferSlice
}

// Buffers implements Encoded. Protobuf allows fields in any order.
func (g Gathered) Buffers() mem.BufferSlice {
	header, _ := proto.Marshal(g.Message)
	header = protowire.AppendVarint(protowire.AppendTag(header, g.Field, protowire.BytesType), uint64(g.Pieces.Len()))
	return append(mem.BufferSlice{mem.SliceBuffer(header)}, g.Pieces...)
}

// Lent receives a message, except that one field of bytes is left in a pooled
// buffer and not copied out.
type Lent struct {
	Message proto.Message
	Field   protowire.Number
	Bytes   []byte // the field's, until Release or the next receive
	buffer  mem.Buffer
}

// Release gives the buffer back.
func (l *Lent) Release() {
	if l.buffer != nil {
		l.buffer.Free()
	}
	l.buffer, l.Bytes = nil, nil
}

func (l *Lent) unmarshal(data mem.BufferSlice) error {
	l.Release()
	l.buffer = data.MaterializeToBuffer(buffers)
	var others []byte
	for rest := l.buffer.ReadOnlyData(); len(rest) > 0; {
		number, kind, n := protowire.ConsumeField(rest)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if number == l.Field && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(rest)
			l.Bytes, _ = protowire.ConsumeBytes(rest[tag:])
		} else {
			others = append(others, rest[:n]...)
		}
		rest = rest[n:]
	}
	return proto.Unmarshal(others, l.Message)
}

// codec is protobuf on this package's pool, with short cuts for Encoded, Lent and streamed.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(message any) (mem.BufferSlice, error) {
	if encoded, ok := message.(Encoded); ok {
		return encoded.Buffers(), nil
	}
	m := message.(proto.Message)
	size, options := proto.Size(m), proto.MarshalOptions{UseCachedSize: true}
	if mem.IsBelowBufferPoolingThreshold(size) {
		data, err := options.Marshal(m)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	buffer := buffers.Get(size)
	if _, err := options.MarshalAppend((*buffer)[:0], m); err != nil {
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(buffer, buffers)}, nil
}

func (codec) Unmarshal(data mem.BufferSlice, message any) error {
	switch m := message.(type) {
	case *Lent:
		return m.unmarshal(data)
	case streamed:
		r := data.Reader()
		defer r.Close()
		return m.readFrom(r, data.Len())
	}
	buffer := data.MaterializeToBuffer(buffers)
	defer buffer.Free()
	return proto.Unmarshal(buffer.ReadOnlyData(), message.(proto.Message))
}
