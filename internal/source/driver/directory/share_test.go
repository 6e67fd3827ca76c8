package directory

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/reign"
)

func TestADeposedTakerRunsNoCommand(t *testing.T) {
	dir := t.TempDir()
	top, marker := filepath.Join(dir, "copies", "1"), filepath.Join(dir, "held")
	require.NoError(t, os.MkdirAll(filepath.Join(top, "data"), 0o755))
	_, err := Publish(t.Context(), top)
	require.NoError(t, err)
	d, err := Open(config.Directory{Follow: dir + "/copies/*", Hold: []string{"sh", "-c", "touch " + marker}, Release: []string{"sh", "-c", "rm " + marker}}, t.TempDir())
	require.NoError(t, err)
	defer d.Close()
	place := reign.Place(filepath.Join(dir, "machines"))
	first, err := place.Found(0, &pb.SourceMachine{})
	require.NoError(t, err)
	d.UseFence(first)
	taken, err := d.Take(t.Context())
	require.NoError(t, err)

	var second *reign.Reign
	require.NoError(t, first.Release(t.Context(), hash(top), func() (err error) {
		second, err = place.Succeed(first.Number, 0, &pb.SourceMachine{})
		assert.ErrorIs(t, second.CheckName(t.Context(), hash(top)), driver.ErrOccupied)
		return err
	}))
	assert.ErrorIs(t, d.Release(t.Context(), taken.UUID), reign.ErrLost)
	assert.FileExists(t, marker)
	assert.ErrorIs(t, d.holdCommand(t.Context(), top), reign.ErrLost)
	require.NoError(t, os.Remove(marker)) // The late release has hit a held snapshot.
	d.renew(t.Context())
	assert.NoFileExists(t, marker)
	d.UseFence(second)
	d.renew(t.Context())
	assert.FileExists(t, marker)
}
