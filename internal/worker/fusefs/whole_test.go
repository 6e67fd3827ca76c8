package fusefs

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
)

// cachedPage is the last of its block.
const cachedPage = 2*block.Size - 4096

// openPartlyCached opens a file under a read timeout. The kernel has only cachedPage, and
// the view's next calls for contents time out, so many times.
func openPartlyCached(t *testing.T, timeouts int32) (r *rig, v *fakeView, file int) {
	v = newFakeView()
	v.add(tree.Root, "long", unix.S_IFREG, 8*block.Size)
	var left atomic.Int32
	v.timeout, v.before = time.Hour, func(_ context.Context, name string) error {
		if name == "read long" && left.Add(-1) >= 0 {
			return view.ErrTimeout
		}
		return nil
	}
	r = mount(t, v)
	file = r.open("long", 0)
	require.NoError(t, unix.Fadvise(file, 0, 0, unix.FADV_RANDOM))
	_, err := unix.Pread(file, make([]byte, 1), cachedPage)
	require.NoError(t, err)
	left.Store(timeouts)
	return r, v, file
}

func TestATimeoutFailsAReadWhole(t *testing.T) {
	_, _, file := openPartlyCached(t, 100)
	_, err := unix.Seek(file, cachedPage, unix.SEEK_SET)
	require.NoError(t, err)
	room := make([]byte, 4097)
	vectors := [][]byte{room[:4000], room[4000:]}
	for name, read := range map[string]func() (int, error){
		"read":    func() (int, error) { return unix.Read(file, room) },
		"pread":   func() (int, error) { return unix.Pread(file, room, cachedPage) },
		"readv":   func() (int, error) { return unix.Readv(file, vectors) },
		"preadv":  func() (int, error) { return unix.Preadv(file, vectors, cachedPage) },
		"preadv2": func() (int, error) { return unix.Preadv2(file, vectors, -1, 0) },
	} {
		n, err := read()
		require.ErrorIs(t, err, unix.EIO, "%s gave %d bytes", name, n)
	}
	n, err := unix.Read(file, room[:4096])
	require.NoError(t, err)
	assert.Equal(t, 4096, n)
}

func TestAReadThatHasCopiedSomethingWaitsOn(t *testing.T) {
	_, v, file := openPartlyCached(t, 10)
	v.obtained.Store(true)
	room := make([]byte, 4097)
	_, err := unix.Pread(file, room, 0)
	require.ErrorIs(t, err, unix.EIO)
	n, err := unix.Pread(file, room, cachedPage)
	require.NoError(t, err)
	assert.Equal(t, len(room), n)
}

func TestCachedReadsOfAnObtainedFileCostNoRequest(t *testing.T) {
	r, v, file := openPartlyCached(t, 0)
	v.obtained.Store(true)
	before := r.fs.Requests()
	for range 100 {
		_, err := unix.Pread(file, make([]byte, 1), cachedPage)
		require.NoError(t, err)
	}
	assert.Less(t, r.fs.Requests()-before, int64(50))
}

func TestAReadFromAHoleIntoItsBlocksDataFailsWhole(t *testing.T) {
	v := newFakeView()
	sparse := v.add(tree.Root, "sparse", unix.S_IFREG, 8*block.Size)
	v.entries[sparse].Holes = tree.HolesAt(tree.Range{End: cachedPage})
	var calls atomic.Int32
	v.timeout, v.before = time.Hour, func(_ context.Context, name string) error {
		if name == "read sparse" && calls.Add(1) == 1 { // The kernel would repeat any request for pages.
			return view.ErrGone
		}
		return nil
	}
	_, err := unix.Pread(mount(t, v).open("sparse", 0), make([]byte, 2), cachedPage-1)
	require.ErrorIs(t, err, unix.EIO)
}
