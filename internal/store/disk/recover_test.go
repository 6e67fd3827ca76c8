package disk

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
