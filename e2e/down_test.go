package e2e

import (
	"errors"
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

func TestALabLeavesAnotherSourcesHoldsAlone(t *testing.T) {
	options := lab.Options{Btrfs: &config.Btrfs{Subvolume: newSite(t).btrfs.Subvolume}, Catalogs: 1, Stores: 1, Copies: 1}
	l := labtest.Up(t, options)
	require.NoError(t, l.Kill(lab.Source))
	_, err := lab.Create(t.TempDir(), options)
	require.ErrorContains(t, err, "another farsnap source holds snapshots there")

	// The other way round, a real source starts where the lab's has stopped.
	d, err := btrfs.Open(*options.Btrfs)
	require.NoError(t, err)
	roll, err := d.Destinations()
	require.NoError(t, errors.Join(err, d.NoteDestinations(append(roll, "kestrel")), d.Close()))
	require.NoError(t, l.Down())
	held, err := btrfs.HasHolds(*options.Btrfs)
	require.NoError(t, err)
	assert.True(t, held)
}
