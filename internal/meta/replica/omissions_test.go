package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func TestFrozenOmissionsLastAsLongAsTheirSnapshots(t *testing.T) {
	var o omissions
	require.NoError(t, o.open("testdata/omissions-1"))
	names := []*pb.WrongName{{Path: []byte("a/b"), Parent: 2, Ino: 3}}
	require.Equal(t, []*pb.Omission{{First: 2, Last: 3, Names: names}}, o.all())

	longer := []*pb.Omission{{First: 2, Last: 4, Names: names}}
	o.note(longer, tree.History{{Number: 3}})
	o.note(nil, tree.History{{Number: 3}, {Number: 5}})
	require.Equal(t, longer, o.all())
	o.note(nil, tree.History{{Number: 1}, {Number: 5}})
	require.Empty(t, o.all())
}

func TestFrozenOmissionsSayWhichNamesAreRightlyListed(t *testing.T) {
	var o omissions
	require.NoError(t, o.open("testdata/omissions-2"))
	require.Equal(t, []*pb.Omission{{First: 2, Last: 3, Names: []*pb.WrongName{{Path: []byte("a/b"), Parent: 2, Ino: 3, Listed: true}}}}, o.all())

	later := t.TempDir()
	frozen.StateFile(omissionsFile, omissionsFormat)(t, later)
	frozen.RequireRefused(t, later, func() error { return new(omissions).open(later) })
}
