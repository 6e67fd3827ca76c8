package driver

import (
	"os"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWhichGapsAreExcluded(t *testing.T) {
	top := t.TempDir()
	for _, dir := range []string{".snapshots", ".snap/1", ".farsnap", ".farsnapper", "team/.farsnap-data", "team/.snapshots"} {
		require.NoError(t, os.MkdirAll(top+"/"+dir, 0o700))
	}
	for gap, excluded := range map[string]bool{
		".snapshots": true, ".snap/1": true, ".farsnap": true, "team/.farsnap-data": false, ".snapshot": false, "scratch": true, "scratch/a/b": true, "home/ada/.cache": true,
		"team/.snapshots": false, ".farsnapper": false, "scratch2": false, "team/scratch": false, "home": false, "home/ada": false, "": false,
	} {
		assert.Equal(t, excluded, IsExcluded([]string{"scratch", "home/*/.cache"}, top, gap), gap)
	}
}

func TestADirectoryBoundOntoItselfHidesNothing(t *testing.T) {
	table := []*mountinfo.Info{
		{ID: 1, Minor: 1, Root: "/data", Mountpoint: "/srv"},
		{ID: 2, Parent: 1, Minor: 1, Root: "/data/a", Mountpoint: "/srv/a"},
		{ID: 3, Parent: 2, Minor: 2, Root: "/", Mountpoint: "/srv/a/tmp"},
		{ID: 4, Parent: 1, Minor: 1, Root: "/data/a", Mountpoint: "/srv/b"},
		{ID: 5, Parent: 4, Minor: 3, Root: "/", Mountpoint: "/srv/b/deeper"},
	}
	assert.Equal(t, table[2:4], MountsOn(table, table[0]))
}

func TestAMountOnADirectoryThatIsBoundOntoItselfHidesIt(t *testing.T) {
	table := []*mountinfo.Info{
		{ID: 1, Minor: 1, Root: "/", Mountpoint: "/srv"},
		{ID: 2, Parent: 1, Minor: 1, Root: "/a", Mountpoint: "/srv/a"},
		{ID: 3, Parent: 2, Minor: 1, Root: "/a", Mountpoint: "/srv/a"},
		{ID: 4, Parent: 3, Minor: 2, Root: "/", Mountpoint: "/srv/a"},
	}
	assert.Equal(t, table[3:], MountsOn(table, table[0]))
}

func TestMountsAreFoundInAChroot(t *testing.T) {
	table := []*mountinfo.Info{
		{ID: 2, Parent: 1, Minor: 2, Root: "/", Mountpoint: "/proc"},
		{ID: 3, Parent: 1, Minor: 3, Root: "/", Mountpoint: "/data/a"},
	}
	assert.Equal(t, []string{"a"}, pointsIn(table, 1, "/data"))
}
