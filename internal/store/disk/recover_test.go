package disk

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
)

// A lack of descriptors breaks the index, so it is likely to meet the rebuild too.
// A frame or a label that the rebuild left out would be evicted.
func TestRebuildOutlastsALackOfDescriptors(t *testing.T) {
	t.Parallel()
	for _, starved := range []string{".seg", labelSuffix, "/s"} {
		var refusals atomic.Int64
		d := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			opens := op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpList
			if opens && strings.HasSuffix(op.Path, starved) && refusals.Add(-1) >= 0 {
				return syscall.EMFILE
			}
			return nil
		})), "/s", MinCapacity)
		ids := fresh(4, 5000)
		require.NoError(t, put(d, Bulk, ids))
		mustLabel(t, d, "pin", ids)
		refusals.Store(3)
		d.generation().fail(errors.New("too many open files"))
		d.generation()
		refusals.Store(0)
		require.Equal(t, len(ids), present(t, d, ids), starved)
		require.Empty(t, d.Remove(ids), starved)
		require.NoError(t, d.Close())
	}
}

// A retirement that saw no claims would hand nothing over, and a repair counts on the labels' order.
func TestLabelsStayListedInOrderWhileTheIndexMovesToTheDisk(t *testing.T) {
	t.Parallel()
	mem, ids := vfs.NewMem(), fresh(20, 5000)
	require.NoError(t, mustOpen(t, mem, "/s", MinCapacity).Close())
	var roomy atomic.Bool
	var watched atomic.Pointer[Disk]
	d := mustOpen(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, "room") && !roomy.Load() {
			return syscall.ENOSPC
		} else if d := watched.Load(); d != nil && strings.HasSuffix(op.Path, labelSuffix) {
			assert.Equal(t, map[Claim]int{"pin": len(ids)}, d.Claims())
		}
		return nil
	})), "/s", MinCapacity)
	defer d.Close()
	require.NoError(t, put(d, Bulk, ids))
	for _, id := range ids {
		mustLabel(t, d, "pin", []block.ID{id})
	}
	before := d.Stats()
	require.Error(t, before.Failure)

	watched.Store(d)
	roomy.Store(true)
	require.Eventually(t, func() bool { return d.Stats().Failure == nil }, time.Minute, time.Millisecond)
	var listed []block.ID
	require.NoError(t, alone(d).Labelled("pin", 0, func(some []block.ID) error { listed = append(listed, some...); return nil }))
	assert.Equal(t, ids, listed)
	assert.Equal(t, before.Evacuated, d.Stats().Evacuated)
	assert.Greater(t, d.Stats().Doubts, before.Doubts)
}

func TestARebuildForgetsALabelWhoseFileIsDamaged(t *testing.T) {
	t.Parallel()
	dir, ids := t.TempDir(), fresh(4, 5000)
	d := mustOpen(t, vfs.Default, dir, MinCapacity)
	defer d.Close()
	require.NoError(t, put(d, Bulk, ids))
	mustLabel(t, d, "pin", ids)
	require.NoError(t, os.WriteFile(glob(t, dir, "*"+labelSuffix)[0], noise()[:500], 0o600))
	d.generation().fail(syscall.ENOSPC)
	d.generation()
	assert.Empty(t, d.Claims())
	assert.Zero(t, d.Stats().Evacuated)
	assert.Positive(t, d.Stats().Damaged)
}

// badSector reads like a file whose page at that offset gives EIO.
type badSector struct {
	data []byte
	at   int64
}

func (b badSector) ReadAt(p []byte, offset int64) (int, error) {
	if offset < b.at+alignment && offset+int64(len(p)) > b.at {
		return copy(p, b.data[min(offset, b.at):b.at]), syscall.EIO
	}
	return bytes.NewReader(b.data).ReadAt(p, offset)
}

func TestScanLosesOnlyWhatABadSectorTouches(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	d := mustOpen(t, vfs.Default, dir, 1<<30)
	for _, id := range fresh(40, 50_000) {
		require.NoError(t, d.carry[probation].append([]write{{frame: frameOf(id)}}))
	}
	salt := d.space.all()[0].salt
	require.NoError(t, d.Close())
	data, err := os.ReadFile(glob(t, dir, "*.seg")[0])
	require.NoError(t, err)
	for _, at := range []int64{0, block.Size, 1 << 20} {
		rows, err := scanRecords(badSector{data, at}, int64(len(data)), salt)
		require.ErrorIs(t, err, syscall.EIO)
		require.Len(t, rows, 39, "at %d", at)
	}
}
