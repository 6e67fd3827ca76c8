package store

import (
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/wire/pb"
)

const (
	// replyBytes is the size at which a reply is sent without waiting for more.
	replyBytes = 512 << 10
)

// reply is a pb.BlockReply whose frames stay where they are: gRPC copies them
// from the cache straight into the connection's buffer.
type reply struct {
	rest   *pb.BlockReply  // all but the frames; nil if there is nothing
	frames mem.BufferSlice // after a place for the header
	bytes  int
}

func (r *reply) add(frame mem.Buffer, expected int) {
	if r.frames == nil {
		r.frames = make(mem.BufferSlice, 1, 1+min(expected, 128))
	}
	r.frames = append(r.frames, frame)
	r.bytes += frame.Len()
}

func (r *reply) fields() *pb.BlockReply {
	if r.rest == nil {
		r.rest = &pb.BlockReply{}
	}
	return r.rest
}

func (r *reply) empty() bool { return r.rest == nil && r.frames == nil }

// Buffers returns the reply's encoding. Protobuf allows fields in any order.
func (r *reply) Buffers() mem.BufferSlice {
	header := make([]byte, 0, 8)
	if r.rest != nil {
		header, _ = proto.Marshal(r.rest) // It fails only on strings, and there are none.
	}
	if r.frames == nil {
		return mem.BufferSlice{mem.SliceBuffer(header)}
	}
	header = protowire.AppendVarint(protowire.AppendTag(header, pb.FramesField, protowire.BytesType), uint64(r.bytes))
	r.frames[0] = mem.SliceBuffer(header)
	return r.frames
}
