package witness

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/rpc/pb"
)

func sample() *pb.WitnessRecord {
	return &pb.WitnessRecord{
		Revision: 1<<53 + 1, Head: 7, Jobs: map[string]string{"slurm-7": "a"},
		Pins: []*pb.Pin{{
			Id: "a", Name: "job", Snapshot: &pb.Snapshot{Number: 5, Uuid: []byte("0123456789abcdef")}, Subtree: []byte("projects/\xff"),
			Owner: &pb.Owner{Uid: 1001, User: "alice"}, Revision: 1 << 53,
		}},
	}
}

func TestFrozen(t *testing.T) {
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			s, err := Open(dir)
			require.NoError(t, err)
			_, err = s.Replace(t.Context(), &pb.ReplaceRequest{Record: sample()})
			require.NoError(t, err)
		},
		Read: func(t *testing.T, dir string) error {
			s, err := Open(dir)
			if err == nil {
				require.True(t, proto.Equal(sample(), s.record), "%v", s.record)
			}
			return err
		},
		Supersede: frozen.StateFile(fileName, format),
	}.Test(t)
}

// A restored leader mustn't overwrite the evidence of its restore.
func TestOnlyACopyThatWasSeenIsReplaced(t *testing.T) {
	s, err := Open(t.TempDir())
	require.NoError(t, err)
	_, err = s.Replace(t.Context(), &pb.ReplaceRequest{Record: sample()})
	require.NoError(t, err)
	_, err = s.Replace(t.Context(), &pb.ReplaceRequest{Record: &pb.WitnessRecord{Revision: 1 << 60}})
	require.Equal(t, codes.Aborted, status.Code(err))
	record, err := s.Recall(t.Context(), &pb.RecallRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 7, record.Head)
}
