package pb

import (
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// replyBytes is the size at which a reply is sent without waiting for more.
const replyBytes = 512 << 10

// Reply is a BlockReply whose frames stay where they are: gRPC copies them
// from a cache straight into the connection's buffer.
type Reply struct {
	Rest  *BlockReply // all but the frames; nil if there is nothing
	Bytes int         // of the frames

	frames mem.BufferSlice // after a place for the header
}

// Add appends a frame, the first of about so many.
func (r *Reply) Add(frame mem.Buffer, expected int) {
	if r.frames == nil {
		r.frames = make(mem.BufferSlice, 1, 1+min(expected, 128))
	}
	r.frames = append(r.frames, frame)
	r.Bytes += frame.Len()
}

// Prove adds a proof of each frame.
func (r *Reply) Prove(prove func(frame []byte) ([]byte, error)) error {
	for _, frame := range r.frames[min(len(r.frames), 1):] {
		proof, err := prove(frame.ReadOnlyData())
		if err != nil {
			return err
		}
		r.Fields().Proofs = append(r.Fields().Proofs, proof)
	}
	return nil
}

// Fields returns Rest, for changing.
func (r *Reply) Fields() *BlockReply {
	if r.Rest == nil {
		r.Rest = &BlockReply{}
	}
	return r.Rest
}

// Empty reports whether there is nothing to send.
func (r *Reply) Empty() bool { return r.Rest == nil && r.frames == nil }

// Full reports whether the reply should go without waiting for more.
func (r *Reply) Full() bool { return r.Bytes >= replyBytes }

// Buffers implements wire.Encoded. Protobuf allows fields in any order.
func (r *Reply) Buffers() mem.BufferSlice {
	header := make([]byte, 0, 8)
	if r.Rest != nil {
		header, _ = proto.Marshal(r.Rest) // It fails only on strings, and there are none.
	}
	if r.frames == nil {
		return mem.BufferSlice{mem.SliceBuffer(header)}
	}
	header = protowire.AppendVarint(protowire.AppendTag(header, FramesField, protowire.BytesType), uint64(r.Bytes))
	r.frames[0] = mem.SliceBuffer(header)
	return r.frames
}
