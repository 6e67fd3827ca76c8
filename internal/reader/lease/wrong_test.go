package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func TestAFindingMisleadsOnlyWhereAViewHasLooked(t *testing.T) {
	const top, a, b, file = tree.Root, 10, 11, 12
	inA := &pb.Omission{First: 4, Last: 5, Names: []*pb.WrongName{{Path: []byte("a/file"), Parent: a, Ino: file}}}
	allOfB := &pb.Omission{First: 5, Last: 5, Names: []*pb.WrongName{{Path: []byte("b"), Parent: uint64(top), Ino: b, Below: true}}}
	begin := func(number uint64, subtree string, source *pb.SourceNews, looks ...tree.Ino) *Lease {
		l := &Lease{pin: &pb.Pin{Snapshot: &pb.Snapshot{Number: number}, Subtree: []byte(subtree)}}
		l.beginLooks(source)
		for _, dir := range looks {
			l.LookIn(dir)
		}
		l.hearRenewed([]*pb.Omission{inA, allOfB})
		return l
	}
	audits := &pb.SourceNews{Audits: true}

	l := begin(5, "", audits, top)
	require.NoError(t, l.Misled())
	w := l.LookIn(a)
	require.True(t, w.Name(a, "file") && w.File(file) && w.Listing(a) && w.Name(b, "any") && w.Listing(b))
	require.False(t, w.Name(a, "other") || w.Listing(top))
	l.hearRenewed([]*pb.Omission{inA})
	require.NoError(t, l.Misled(), "it was refused the file")

	require.ErrorIs(t, begin(5, "", audits, top, a).Misled(), ErrWrong)
	require.ErrorIs(t, begin(5, "", audits, top, b).Misled(), ErrWrong)
	require.ErrorIs(t, begin(5, "", nil).Misled(), ErrWrong, "where it has looked isn't known")
	require.ErrorIs(t, begin(5, "b/below", audits).Misled(), ErrWrong)
	require.NoError(t, begin(4, "", &pb.SourceNews{Audits: true, Omissions: []*pb.Omission{inA}}, a).Misled())
	require.Nil(t, begin(5, "c", nil).Wrong())
	require.Nil(t, begin(6, "", nil).Wrong())
}
