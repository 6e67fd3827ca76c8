package store

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
)

// shortFS has only so much room for a store's segments and labels.
type shortFS struct {
	vfs.FS
	room atomic.Int64
}

func (f *shortFS) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	free := f.room.Load()
	names, err := f.List(dir)
	for _, name := range names {
		if info, err := f.Stat(f.PathJoin(dir, name)); err == nil {
			free -= info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(free, 0))}, err
}

// startShort adds a store whose file system has 16 MiB.
func (r *rig) startShort() (*node, *shortFS) {
	n, fs := r.plan(), &shortFS{FS: vfs.NewMem()}
	fs.room.Store(16 << 20)
	n.fs = fs
	n.start()
	r.eventually("it to see its room", func() bool { return n.Report().UsableBytes < 20<<20 })
	r.settle()
	return n, fs
}

func TestAnEvacuationsShareIsOfTheRoomThatThereIs(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 1, func(r *rig) { r.capacity = 64 << 20 }, acceptingOneCopy)
	n, fs := r.startShort()
	assert.True(t, LacksRoom(r.keepFor(0, files(32, block.Size), r.pin())))
	pin := r.pinOf(1)
	require.NoError(t, r.keepFor(1, files(1, block.Size), pin))

	fs.room.Store(0)
	r.eventually("it to see that it has none", n.disk.ShareSpent)
	assert.ErrorIs(t, r.keepFor(1, files(1, block.Size), pin), ErrNoRoom)
}

func TestASecondCopyMayPassAShortDisksShare(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(r *rig) { r.capacity = 64 << 20 })
	ids := files(32, block.Size)
	r.evacuate(ids, r.pin())
	n, _ := r.startShort()
	r.eventually("it to keep them all", func() bool { return len(n.labelled()) == len(ids) })
}
