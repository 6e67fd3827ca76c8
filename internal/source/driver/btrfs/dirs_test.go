package btrfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
	"farsnap/internal/source/driver/history"
)

// resuming opens the driver as a source does, with the default snapshots directory of wherever the subvolume is.
func resuming(t *testing.T, subvolume *string) *drivertest.Harness {
	return resumingIn(t, subvolume, t.TempDir())
}

func resumingIn(t *testing.T, subvolume *string, stateDir string) *drivertest.Harness {
	return drivertest.New(t, drivertest.Subject{
		Open: func() driver.Driver {
			d, err := Resume(config.Btrfs{Subvolume: *subvolume}, stateDir, "ashford")
			require.NoError(t, err)
			return d
		},
		Truth: func(s driver.Snapshot) history.Tree {
			dir, err := DefaultSnapshots(*subvolume)
			require.NoError(t, err)
			truth, err := history.Walk(filepath.Join(dir, namePrefix+s.Taken.Format(timeLayout)))
			require.NoError(t, err)
			return truth
		},
	})
}

func requireRoll(t *testing.T, h *drivertest.Harness) {
	roll, err := h.Driver.(driver.Witness).Destinations()
	require.NoError(t, err)
	require.Equal(t, []string{"kestrel"}, roll)
}

func TestHoldsOutlastAMoveOfTheSubvolume(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	subvolume := fs.Subvolume
	h := resuming(t, &subvolume)
	shell(t, subvolume, "echo one >f")
	first := h.Take()
	require.NoError(t, h.Driver.(driver.Witness).NoteDestinations([]string{"kestrel"}))
	h.Restart(func() {
		shell(t, fs.Mount, "mkdir new; mv data new/renamed; mv .farsnap-data elsewhere; echo two >new/renamed/f")
		subvolume = fs.Mount + "/new/renamed"
	})
	requireRoll(t, h)
	require.False(t, h.Driver.(driver.Witness).NeverOffered(first.UUID))
	second := h.Take()
	h.Restart(fs.Remount)
	h.RequireHeld(first, second)
	h.ReadAll(first)
	h.Changes(first, second)
	h.Release(first)
	h.RequireHeld(second)
	require.Empty(t, h.Driver.Notes())
	shell(t, fs.Mount, "rmdir elsewhere")
}

func TestTheShelterFollowsItsDirectory(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := resuming(t, &fs.Subvolume)
	first := h.Take()
	inShelter := func(use func(path string) error) {
		require.NoError(t, h.Driver.Shelter(t.Context(), true, func(dir string) error { return use(filepath.Join(dir, ".farsnap-note")) }))
	}
	shell(t, fs.Mount, "mv .farsnap-data elsewhere")
	inShelter(func(path string) error { return os.WriteFile(path, []byte("kept"), 0o600) })
	h.Restart(func() {})
	h.Take()
	h.Release(first)
	_, err := h.Driver.Held(t.Context())
	require.NoError(t, err)
	inShelter(func(path string) error {
		text, err := os.ReadFile(path)
		require.Equal(t, "kept", string(text))
		return err
	})
	require.NoError(t, os.Remove(fs.Mount+"/elsewhere"), "nothing is left there")
}

func TestMovedHoldsOutlastTheLossOfTheState(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	subvolume, stateDir := fs.Subvolume, t.TempDir()
	for i, other := range [][2]string{{stateDir, "another CA"}, {t.TempDir(), "ashford"}} {
		d, err := Resume(config.Btrfs{Subvolume: subvolume, Snapshots: fmt.Sprint(fs.Mount, "/other", i)}, other[0], other[1])
		require.NoError(t, err)
		_, err = d.Take(t.Context())
		require.NoError(t, errors.Join(err, d.Close(), os.RemoveAll(stateDir)))
	}
	h := resumingIn(t, &subvolume, stateDir)
	shell(t, subvolume, "echo one >f")
	first := h.Take()
	require.NoError(t, h.Driver.(driver.Witness).NoteDestinations([]string{"kestrel"}))
	lose := func() { require.NoError(t, os.RemoveAll(stateDir)) }
	h.Restart(func() {
		shell(t, fs.Mount, "mv data renamed; echo two >renamed/f")
		subvolume = fs.Mount + "/renamed"
		lose()
	})
	requireRoll(t, h)
	second := h.Take()
	h.Restart(lose)
	requireRoll(t, h)
	h.RequireHeld(first, second)
	h.ReadAll(first)
}

func TestANewSetUpForAnotherSubvolumeLeavesTheEarlierOnesHolds(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	subvolume, stateDir := fs.Subvolume, t.TempDir()
	h := resumingIn(t, &subvolume, stateDir)
	h.Take()
	h.Restart(func() {
		shell(t, fs.Mount, "btrfs subvolume create real")
		subvolume = fs.Mount + "/real"
		require.NoError(t, os.RemoveAll(stateDir))
	})
	h.RequireHeld()
}

func TestARollbackOfAMountPointKeepsItsHolds(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	alone := t.TempDir()
	require.NoError(t, unix.Mount(fs.Subvolume, alone, "", unix.MS_BIND, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(alone, unix.MNT_DETACH)) })
	h := resuming(t, &alone)
	shell(t, fs.Mount, "echo one >data/f; btrfs subvolume snapshot -r data saved; echo two >data/f")
	before := h.Take()
	h.Restart(func() {
		require.NoError(t, unix.Unmount(alone, unix.MNT_DETACH))
		shell(t, fs.Mount, "mv data spoilt; btrfs subvolume snapshot saved data")
		require.NoError(t, unix.Mount(fs.Subvolume, alone, "", unix.MS_BIND, ""))
		_, err := Inspect(config.Btrfs{Subvolume: alone})
		require.NoError(t, err)
	})
	h.ReadAll(h.Take())
	h.ReadAll(before)
}

func TestADeletedSnapshotsDirectoryIsMadeAgain(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := resuming(t, &fs.Subvolume)
	h.Take()
	require.NoError(t, h.Driver.(driver.Witness).NoteDestinations([]string{"kestrel"}))
	shell(t, fs.Mount, "btrfs subvolume delete .farsnap-data/* .farsnap-data")
	h.RequireHeld(h.Take())
	requireRoll(t, h)
	_, err := Open(config.Btrfs{Subvolume: fs.Subvolume})
	require.ErrorContains(t, err, "another farsnap source")
}

func TestAMountThatIgnoresACLsIsRefused(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize, "noacl")
	_, err := Open(fs.Config())
	require.ErrorContains(t, err, "noacl")
	_, err = os.Stat(fs.Config().Snapshots)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestAMarkThatAnotherSourceLeftClaimsNoHolds(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	subvolume := fs.Subvolume
	first := resuming(t, &subvolume)
	first.Restart(func() {
		shell(t, fs.Mount, "mv data renamed; btrfs subvolume create data")
		subvolume = fs.Mount + "/renamed"
	})
	first.RequireHeld(first.Take())
	resuming(t, &fs.Subvolume).RequireHeld()
}
