package wire

import (
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Encoded is a message that gives its own protobuf encoding, so that large
// fields are sent from where they lie. The bytes must never change afterwards.
type Encoded interface {
	Buffers() mem.BufferSlice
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
	l.buffer = data.MaterializeToBuffer(&buffers)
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

// codec is gRPC's protobuf codec, with short cuts for Encoded and Lent messages.
type codec struct{ encoding.CodecV2 }

func newCodec() codec { return codec{encoding.GetCodecV2(grpcproto.Name)} }

func (c codec) Marshal(message any) (mem.BufferSlice, error) {
	if encoded, ok := message.(Encoded); ok {
		return encoded.Buffers(), nil
	}
	return c.CodecV2.Marshal(message)
}

func (c codec) Unmarshal(data mem.BufferSlice, message any) error {
	if lent, ok := message.(*Lent); ok {
		return lent.unmarshal(data)
	}
	return c.CodecV2.Unmarshal(data, message)
}
