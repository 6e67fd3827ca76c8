package directory

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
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
	assert.ErrorIs(t, d.holdCommand(t.Context(), &hold{Path: []byte(top)}), reign.ErrLost)
	require.NoError(t, os.Remove(marker)) // The late release has hit a held snapshot.
	d.renew(t.Context())
	assert.NoFileExists(t, marker)
	d.UseFence(second)
	d.renew(t.Context())
	assert.FileExists(t, marker)
}

func TestTheNextTakerReleasesALateHold(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.markHolds()
	h := drivertest.New(t, s.subject(publish))
	old := h.Driver.(*Driver)
	r, err := reign.Place(s.dir+"/machines").Found(0, &pb.SourceMachine{})
	require.NoError(t, err)
	old.UseFence(r)
	h.Take()
	shared, err := old.Share()
	require.NoError(t, err)
	s.shell(nextHourly + "; echo mv machines away >before-hold")
	_, err = old.Take(t.Context())
	require.ErrorIs(t, err, reign.ErrLost)
	s.shell("mv away machines; echo mv machines away >before-hold")
	old.renew(t.Context())
	s.requireMarked("1 h.0")
	unfinished, err := old.Unfinished()
	require.NoError(t, err)

	next, err := Open(s.config, t.TempDir())
	require.NoError(t, err)
	defer next.Close()
	require.NoError(t, next.Mirror(t.Context(), shared, func(id uuid.UUID, take func([]byte) error) error { return old.Export(t.Context(), id, take) }))
	s.shell(rotate)
	require.NoError(t, cmp.Or(next.Finish(unfinished), next.Finish(unfinished), next.sweep(t.Context(), isAbandoned)))
	require.Len(t, next.state.get().Holds, 3)
	s.requireMarked("1 h.1")
	require.NoError(t, next.ReleaseStrays(t.Context()))
	s.requireMarked("1")

	s.shell("rm marks/*; touch marks/$(stat -c %d-%i snaps/h.1)")
	require.NoError(t, cmp.Or(next.Finish(unfinished), next.sweep(t.Context(), isAbandoned)))
	s.requireMarked("")
}
