package fusefs

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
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

func TestAReadOfOneBlockFailsWholeIfTheKernelHasItsStart(t *testing.T) {
	v := newFakeView()
	v.add(tree.Root, "long", unix.S_IFREG, 8*block.Size)
	var lost atomic.Bool
	v.timeout, v.before = time.Hour, func(context.Context, string) error {
		if lost.Load() {
			return view.ErrGone
		}
		return nil
	}
	file := mount(t, v).open("long", 0)
	require.NoError(t, unix.Fadvise(file, 0, 0, unix.FADV_RANDOM))
	keepCached(t, file, 0, 4096)
	lost.Store(true)
	n, err := unix.Pread(file, make([]byte, 4097), 0)
	require.ErrorIs(t, err, unix.EIO, "got %d bytes", n)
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

func TestAnAgentThatKnowsNothingAnswersCachedReadsAndSeeks(t *testing.T) {
	v := newFakeView()
	v.add(tree.Root, "long", unix.S_IFREG, 8*block.Size)
	v.timeout, v.before = time.Hour, func(context.Context, string) error {
		if v.noCatalog.Load() {
			return view.ErrTimeout
		}
		return nil
	}
	r := mount(t, v)
	file, room := r.open("long", 0), make([]byte, 2*block.Size+1)
	require.NoError(t, unix.Fadvise(file, 0, 0, unix.FADV_RANDOM))
	keepCached(t, file, 0, 2*block.Size)
	v.noCatalog.Store(true)
	for _, forgets := range []bool{false, true} {
		if forgets {
			r.fs.entries.mu.Lock()
			clear(r.fs.entries.newer.offsets)
			r.fs.entries.mu.Unlock()
		}
		n, err := unix.Pread(file, room[1:], 0)
		require.NoError(t, err)
		assert.Equal(t, 2*block.Size, n)
		_, err = unix.Pread(file, room, 0)
		require.ErrorIs(t, err, unix.EIO)
		size, err := unix.Seek(file, 0, unix.SEEK_END)
		require.NoError(t, err)
		assert.EqualValues(t, 8*block.Size, size)
	}
	var stat unix.Statx_t
	require.NoError(t, unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MODE, &stat))
	assert.EqualValues(t, unix.S_IFREG|0o755, stat.Mode)
}

// keepCached reads a part of a file, and has the kernel keep it.
func keepCached(t *testing.T, file int, offset int64, length int) {
	_, err := unix.Pread(file, make([]byte, length), offset)
	require.NoError(t, err)
	pages, err := unix.Mmap(file, offset, length, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_LOCKED)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unix.Munmap(pages)) })
}

func TestAPageIsUnfilledFromItsFailureUntilItIsRead(t *testing.T) {
	r, _, file := openPartlyCached(t, 2)
	node, page := uint64(2), tree.Range{End: 1}
	_, err := unix.Pread(file, make([]byte, 1), 0)
	require.ErrorIs(t, err, unix.EIO)
	assert.True(t, r.fs.unfilled(node, page))
	assert.False(t, r.fs.unfilled(node, tree.Range{Start: 4096, End: block.Size}))
	_, err = unix.Pread(file, make([]byte, 1), 0)
	require.NoError(t, err)
	assert.False(t, r.fs.unfilled(node, page))
}

func TestAProcessBehindASeekCanBeKilledWithNoAgent(t *testing.T) {
	for whence, want := range map[string]int{"SEEK_END": 8*block.Size + 5, "SEEK_DATA": 5, "SEEK_HOLE": 8 * block.Size} {
		t.Run(whence, func(t *testing.T) { killBehindSeek(t, whence, want) })
	}
}

func killBehindSeek(t *testing.T, whence string, want int) {
	testenv.NeedPrograms(t, "python3")
	v := newFakeView()
	v.add(tree.Root, "long", unix.S_IFREG, 8*block.Size)
	v.timeout = time.Hour
	r := newRig(t, v)
	r.fs.device = r.device
	var seekers [2]*process
	sleepsIn := func(p *process, function string) bool {
		stack, _ := thread(p.Process.Pid).read("stack")
		return strings.Contains(stack, function)
	}
	for i := range seekers {
		seekers[i] = r.start("python3", "-c", `import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
os.close(os.open(sys.argv[1], os.O_RDONLY))
file = os.open(sys.argv[1], os.O_RDONLY)
signal.sigwait([signal.SIGUSR1])
print(os.lseek(file, 5, getattr(os, sys.argv[2])))`, r.top+"/long", whence)
		require.Eventually(t, func() bool {
			if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(r.device.Fd()), Events: unix.POLLIN}}, 0); n > 0 {
				r.take(r.device, true)
			}
			return sleepsIn(seekers[i], "sigtimedwait")
		}, soon, tick)
	}
	for _, p := range seekers {
		require.NoError(t, p.Process.Signal(unix.SIGUSR1))
		require.Eventually(t, func() bool { return sleepsIn(p, "llseek") && thread(seekers[0].Process.Pid).waitsForAnswer() }, soon, tick)
	}
	require.NoError(t, seekers[1].Process.Kill())
	devices := map[string]int{filepath.Join(t.TempDir(), "walks"): int(r.device.Fd())}
	require.Eventually(t, func() bool { return Unlock(devices) > 0 }, soon, tick)
	r.await(seekers[1])
	assert.Equal(t, fmt.Sprintln(want), r.await(seekers[0]))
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
