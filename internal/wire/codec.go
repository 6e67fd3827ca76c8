package wire

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// Encoded is a message that gives its own protobuf encoding, so that large
// fields are sent from where they lie. The bytes must never change afterwards.
type Encoded interface {
	Buffers() mem.BufferSlice
}

// codec is gRPC's protobuf codec, with a short cut for Encoded messages.
type codec struct{ encoding.CodecV2 }

func newCodec() codec { return codec{encoding.GetCodecV2(proto.Name)} }

func (c codec) Marshal(message any) (mem.BufferSlice, error) {
	if encoded, ok := message.(Encoded); ok {
		return encoded.Buffers(), nil
	}
	return c.CodecV2.Marshal(message)
}
