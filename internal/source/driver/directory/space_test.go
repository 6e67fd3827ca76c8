package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
)

func spaceOf(t *testing.T, h *drivertest.Harness) driver.Space {
	t.Helper()
	space, err := h.Driver.Space(t.Context())
	require.NoError(t, err)
	return space
}

func TestTheDiskUnderAnUnmountedFolderIsNotMeasured(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.shell("touch data/f; mkdir real; mount -t tmpfs -o size=1M none real; mount --bind real snaps")
	h := drivertest.New(t, s.subject(publish))
	a := h.Take()
	require.EqualValues(t, 1<<20, spaceOf(t, h).Total)
	s.shell(unmount + "snaps")
	require.Zero(t, spaceOf(t, h).Total)
	require.Error(t, spaceOf(t, h).Doubt)

	s.shell("mount -t tmpfs -o size=2M none snaps")
	h.Take()
	require.EqualValues(t, 2<<20, spaceOf(t, h).Total)
	require.True(t, spaceOf(t, h).Apart[a.UUID])
}

func TestTheDiskOfTheMountPointsIsNotMeasured(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	h := drivertest.New(t, s.subject(ext4Images))
	h.Take()
	require.Zero(t, spaceOf(t, h).Total)
	require.ErrorIs(t, spaceOf(t, h).Doubt, driver.ErrUnmeasured)

	s.shell("mkdir real snaps/bound; mount -t tmpfs -o size=1M none real; mkdir real/1; touch real/1/f; mount --bind real/1 snaps/bound; publish snaps/bound")
	requireAdopts(t, h, "f")
	require.EqualValues(t, 1<<20, spaceOf(t, h).Total)
}
