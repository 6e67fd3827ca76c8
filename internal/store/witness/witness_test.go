package witness

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/rpc/pb"
)

func open(t *testing.T, dir string) *Service {
	s, err := Open(dir, "store")
	require.NoError(t, err)
	return s
}

// next writes the revision that follows the store's.
func (s *Service) next(t *testing.T, changed pages) {
	has := s.current().Header.GetRevision()
	require.NoError(t, s.change(has, &pb.WitnessHeader{Revision: has + 1}, changed))
}

func TestFrozen(t *testing.T) {
	header := &pb.WitnessHeader{Revision: 1<<53 + 1, Head: 7, Custody: &pb.Custody{
		KnownAs: []byte("id"), Voters: []string{"a", "b"}, NextVoters: []string{"a"}, Lineage: []*pb.Span{{Epoch: 1 << 53, Last: 1<<53 + 1}},
	}}
	page := &pb.WitnessPage{
		Jobs: map[string]string{"slurm-7": "a"},
		Pins: []*pb.Pin{{
			Id: "a", Name: "job", Snapshot: &pb.Snapshot{Number: 5, Uuid: []byte("0123456789abcdef")}, Subtree: []byte("projects/\xff"),
			Owner: &pb.Owner{Uid: 1001, User: "alice"}, Revision: 1 << 53,
		}},
	}
	large := bytes.Repeat([]byte("x"), 512<<10+1)
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			s := open(t, dir)
			s.next(t, pages{1: large, 2: []byte("dropped")})
			data, err := proto.Marshal(page)
			require.NoError(t, err)
			require.NoError(t, s.change(1, header, pages{0: data, 2: nil}))
		},
		Read: func(t *testing.T, dir string) error {
			s, err := Open(dir, "store")
			if err != nil {
				return err
			}
			got, want, others := &pb.WitnessPage{}, proto.CloneOf(header), pages{1: large}
			if filepath.Base(t.Name()) == "1.zip" {
				want.Custody, others = nil, pages{}
			}
			require.NoError(t, proto.Unmarshal(s.all[0], got))
			require.True(t, proto.Equal(page, got), "%v", got)
			require.True(t, proto.Equal(want, s.stored.Header), "%v", s.stored.Header)
			require.Equal(t, others, s.all.with(pages{0: nil}).withoutEmpty())
			s.next(t, nil)
			require.Equal(t, s.all, open(t, dir).all, "after its first change")
			require.NoFileExists(t, basePath(dir, 1))
			return nil
		},
		Supersede: frozen.StateFile(fileName, format),
	}.Test(t)
}

// A restored leader mustn't overwrite the evidence of its restore.
func TestOnlyACopyThatWasSeenIsReplaced(t *testing.T) {
	s := open(t, t.TempDir())
	require.NoError(t, s.change(0, &pb.WitnessHeader{Revision: 5, Head: 7}, nil))
	require.Equal(t, codes.Aborted, status.Code(s.change(0, &pb.WitnessHeader{Revision: 1 << 60}, nil)))
	summary, err := s.Describe(t.Context(), &pb.Empty{})
	require.NoError(t, err)
	require.EqualValues(t, 7, summary.Header.Head)
}

func TestACopyFromABackupIsNotIntact(t *testing.T) {
	dir, elsewhere := t.TempDir(), t.TempDir()
	s := open(t, dir)
	require.False(t, s.stored.intact, "a new disk")
	s.next(t, pages{1: []byte("old")})
	require.True(t, open(t, dir).stored.intact, "a restart")

	require.NoError(t, os.CopyFS(elsewhere, os.DirFS(dir)))
	require.False(t, open(t, elsewhere).stored.intact)

	backup, err := os.ReadFile(filepath.Join(dir, fileName))
	require.NoError(t, err)
	s.next(t, pages{1: []byte("new")})
	require.NoError(t, os.WriteFile(filepath.Join(dir, fileName), backup, 0o600))
	restored := open(t, dir)
	require.False(t, restored.stored.intact, "written over in place")
	require.Equal(t, pages{1: []byte("old")}, restored.all, "it is still evidence")
	restored.next(t, nil)
	require.True(t, open(t, dir).stored.intact)
}

func TestAChangeWritesLittleOfALargeCopy(t *testing.T) {
	dir := t.TempDir()
	s, want := open(t, dir), pages{}
	turns := map[int]bool{}
	for i := range uint32(80) {
		changed := pages{i % 25: bytes.Repeat([]byte{byte(i)}, []int{10, maxRecent / 2, 100_000}[i%3]), (i + 7) % 25: nil}
		small, err := os.ReadFile(filepath.Join(dir, fileName))
		before := s.stored.Log
		s.next(t, changed)
		if err == nil && s.stored.Log.Turn == before.Turn {
			crashed := t.TempDir()
			require.NoError(t, errors.Join(os.CopyFS(crashed, os.DirFS(dir)), os.WriteFile(filepath.Join(crashed, fileName), small, 0o600)))
			require.Equal(t, want, open(t, crashed).all, "after a crash before the small file was replaced")
			require.Less(t, s.stored.Log.Bytes-before.Bytes, changed.size()+2*maxRecent)
		}
		want, turns[s.stored.Log.Turn] = want.with(changed).withoutEmpty(), true
		require.Equal(t, want, open(t, dir).all)
		require.LessOrEqual(t, s.stored.Recent.size(), maxRecent)
	}
	require.True(t, turns[1] && turns[2], "the log is rewritten before it has grown far")
	path := logPath(dir, s.stored.Log.Turn)
	log, err := os.ReadFile(path)
	require.NoError(t, errors.Join(err, os.Truncate(path, int64(s.stored.Log.Bytes-1))))
	require.Nil(t, open(t, dir).stored.Header, "half a copy is none")
	log[s.stored.Log.Bytes/2]++
	require.NoError(t, os.WriteFile(path, log, 0o600))
	require.Nil(t, open(t, dir).stored.Header, "nor is one with another log")
	require.NoError(t, os.Remove(path))
	require.Nil(t, open(t, dir).stored.Header, "or without its log")
}

func TestACopyOfFormat1MayBeFromABackup(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, durable.Save(filepath.Join(dir, fileName), 1, format1{Revision: 5, Head: 7}))
	summary, err := open(t, dir).Describe(t.Context(), &pb.Empty{})
	require.NoError(t, err)
	require.EqualValues(t, 7, summary.Header.Head)
	require.False(t, summary.Intact)
}
