package driver

import (
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
)

func TestWhichGapsAreExcluded(t *testing.T) {
	for gap, excluded := range map[string]bool{
		".snapshots": true, ".snap/1": true, ".farsnap": true, "team/.farsnap-data": true, "scratch": true, "scratch/a/b": true, "home/ada/.cache": true,
		"team/.snapshots": false, ".farsnapper": false, "scratch2": false, "team/scratch": false, "home": false, "home/ada": false, "": false,
	} {
		assert.Equal(t, excluded, IsExcluded([]string{"scratch", "home/*/.cache"}, gap), gap)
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
