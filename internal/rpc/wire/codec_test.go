package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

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
