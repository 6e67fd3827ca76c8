package wire

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func FuzzLentAgreesWithProtobuf(f *testing.F) {
	whole, err := proto.Marshal(&pb.BlockReply{Frames: make([]byte, 3000), Gone: []byte("gone"), ColdBytes: 7})
	require.NoError(f, err)
	for _, seed := range [][]byte{nil, whole, whole[:100], append(whole, 0x0a, 1, 9), {0x0a, 0xff, 0xff, 0xff, 0xff, 0x7f}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		want, got := &pb.BlockReply{}, &pb.BlockReply{DoneBytes: 1}
		lent := &Lent{Message: got, Field: 1}
		defer lent.Release()
		half := len(data) / 2
		err := codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data[:half]), mem.SliceBuffer(data[half:])}, lent)
		require.Equal(t, proto.Unmarshal(data, want) == nil, err == nil)
		got.Frames = lent.Bytes
		require.True(t, err != nil || proto.Equal(want, got))
	})
}

func FuzzFramesAgreeWithProtobuf(f *testing.F) {
	large, small := frameOf(block.Size), frameOf(100)
	whole, err := proto.Marshal(&pb.LinkReplies{Tickets: []uint64{1, 2}, Frames: [][]byte{large, small}, Padding: make([]byte, 300)})
	require.NoError(f, err)
	for _, seed := range [][]byte{nil, whole, whole[:100], append(whole, 0x12, 1, 9), {0x12, 0xff, 0xff, 0xff, 0xff, 0x7f}, {0x10, 7, 0x12, 0}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		want, got := &pb.LinkReplies{}, &pb.LinkReplies{Gone: []uint64{1}}
		frames := &Frames{Message: got, Field: pb.LinkFramesField}
		defer frames.Release()
		half := len(data) / 2
		err := codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data[:half]), mem.SliceBuffer(data[half:])}, frames)
		if proto.Unmarshal(data, want) != nil {
			require.Error(t, err)
		} else if err == nil || bytes.Equal(data, whole) { // It refuses long groups, which the protocol doesn't have.
			require.NoError(t, err)
			require.True(t, bytes.Equal(bytes.Join(want.Frames, nil), frames.Buffers.Materialize()))
			want.Frames = nil
			require.True(t, proto.Equal(want, got))
		}
	})
}

func frameOf(length int) block.Frame {
	data := make([]byte, length)
	_, _ = rand.Read(data)
	return block.Seal(nil, block.ID{Stub: tree.Stub{Size: int64(length)}}, data, block.Plain)
}

func TestEachFrameGetsABufferThatOutlastsItsMessage(t *testing.T) {
	sent := [][]byte{frameOf(block.Size), frameOf(1), frameOf(100_000)}
	message, err := proto.Marshal(&pb.BlockReply{Frames: bytes.Join(sent, nil), ColdBytes: 7})
	require.NoError(t, err)
	reply, connection := &pb.BlockReply{}, bytes.NewReader(slices.Concat(message, message))
	frames := &Frames{Message: reply, Field: pb.FramesField}
	require.NoError(t, frames.readFrom(connection, len(message)))
	require.Equal(t, len(message), connection.Len(), "it has read into the next message")
	kept := slices.Clone(frames.Buffers)
	kept.Ref()
	require.NoError(t, frames.readFrom(connection, len(message)))
	frames.Release()
	require.EqualValues(t, 7, reply.ColdBytes)
	require.Len(t, kept, len(sent))
	for i, buffer := range kept {
		require.True(t, bytes.Equal(sent[i], buffer.ReadOnlyData()))
	}
	require.Error(t, frames.readFrom(bytes.NewReader(message[:1000]), len(message)))
}

func TestAFieldGoesWhereTheFieldsBeforeItSay(t *testing.T) {
	message := Gathered{Message: &pb.PackPiece{Length: 500}, Field: 1, Pieces: mem.BufferSlice{mem.SliceBuffer(frameOf(300))}}
	for _, size := range []int{500, 100} {
		rest, memory := &pb.PackPiece{}, make([]byte, size)
		err := codec{}.Unmarshal(message.Buffers(), &Placed{Message: rest, Field: 1, Room: func(length int) []byte {
			require.EqualValues(t, 500, rest.Length)
			return memory[:min(length, size)]
		}})
		if size < message.Pieces.Len() {
			require.ErrorIs(t, err, errMalformed)
		} else {
			require.NoError(t, err)
			require.True(t, bytes.HasPrefix(memory, message.Pieces.Materialize()))
		}
	}
}
