package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/source/driver/btrfs"
)

func TestLabDownLeavesNothingBesideTheSubvolume(t *testing.T) {
	subvolume := newSite(t).btrfs.Subvolume
	l := labtest.Up(t, lab.Options{Btrfs: &config.Btrfs{Subvolume: subvolume}, Catalogs: 1, Stores: 1, Copies: 1})
	snapshots, err := btrfs.DefaultSnapshots(subvolume)
	require.NoError(t, err)
	require.DirExists(t, snapshots)
	require.NoError(t, l.Down())
	assert.NoDirExists(t, snapshots)
}
