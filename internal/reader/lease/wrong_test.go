package lease

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const top, inA, inB, inC, deleted = tree.Root, 10, 11, 12, 13

var (
	audits   = &pb.SourceNews{Audits: true}
	findings = []*pb.Omission{
		{First: 4, Last: 5, Names: []*pb.WrongName{{Path: []byte("a/deleted"), Parent: inA, Ino: deleted}}},
		{First: 5, Last: 5, Names: []*pb.WrongName{{Path: []byte("b"), Parent: uint64(top), Ino: inB, Below: true}}},
		{First: 5, Last: 5, Names: []*pb.WrongName{{Path: []byte("c/edited"), Parent: inC, Ino: deleted + 1, Listed: true}}},
	}
)

func leaseOf(number uint64, subtree string, source *pb.SourceNews) *Lease {
	l := &Lease{pin: &pb.Pin{Snapshot: &pb.Snapshot{Number: number}, Subtree: []byte(subtree)}}
	l.beginLooks(source)
	return l
}

func heard(l *Lease) *Lease {
	l.hearRenewed(findings)
	return l
}

func TestAFindingMisleadsOnlyAViewThatHasShownIt(t *testing.T) {
	for look, misleads := range map[tree.Link]bool{
		{Parent: top, Name: "b"}: false, {Parent: top, Name: Listing}: false, {Parent: inB, Name: "any"}: true,
		{Parent: inA, Name: "right"}: false, {Parent: inA, Name: "deleted"}: true, {Parent: inA, Name: Listing}: true,
		{Parent: inC, Name: "deleted"}: false, {Parent: inC, Name: "edited"}: true, {Parent: inC, Name: Listing}: false,
	} {
		l := leaseOf(5, "", audits)
		l.LookIn(look.Parent, look.Name)
		require.Equal(t, misleads, heard(l).Misled() != nil, look)
	}

	l := heard(leaseOf(5, "", audits))
	w := l.LookIn(inA, "deleted")
	require.True(t, w.Name(inA, "deleted") && w.File(deleted) && w.Listing(inA) && w.Name(inB, "any") && w.Listing(inB) && w.Name(inC, "edited"))
	require.False(t, w.Name(inA, "other") || w.Listing(top) || w.Listing(inC))
	require.NoError(t, heard(l).Misled(), "it was refused the file")

	require.ErrorIs(t, heard(leaseOf(5, "", nil)).Misled(), ErrWrong, "where it has looked isn't known")
	require.ErrorIs(t, heard(leaseOf(5, "b/below", audits)).Misled(), ErrWrong)
	l = leaseOf(4, "", &pb.SourceNews{Audits: true, Omissions: findings})
	l.LookIn(inA, "deleted")
	require.NoError(t, heard(l).Misled())
	require.Nil(t, heard(leaseOf(5, "d", nil)).Wrong())
	require.Nil(t, heard(leaseOf(6, "", nil)).Wrong())
}

func TestLooksOutliveTheirAgent(t *testing.T) {
	for run := range 4 { // The wrong name is shown before there is a file, after that, by the second agent, or never.
		path, l := filepath.Join(t.TempDir(), "looks"), leaseOf(5, "", audits)
		restart := func() {
			l = leaseOf(5, "", nil)
			l.ResumeLooks(path)
		}
		for i, next := range []func(){func() { l.KeepLooks(path) }, restart, restart} {
			if l.LookIn(inC, fmt.Sprint("right", i)); i == run {
				l.LookIn(inC, "edited")
			}
			next()
		}
		require.Equal(t, run < 3, heard(l).Misled() != nil, run)
		l.endLooks()
		require.NoFileExists(t, path)
	}
}

func TestDirectoriesStandForTooManyNames(t *testing.T) {
	l := leaseOf(5, "", audits)
	for key := range uint64(maxNames) {
		l.looks.keys[key] = struct{}{}
	}
	l.LookIn(top, "right")
	l.LookIn(inC, Listing)
	require.False(t, l.looks.reachLocked(findings[2]))
	l.LookIn(inC, "right")
	require.True(t, l.looks.reachLocked(findings[2]))
	require.False(t, l.looks.reachLocked(findings[0]))
}
