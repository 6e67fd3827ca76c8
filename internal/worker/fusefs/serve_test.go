package fusefs

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/worker/mounts"
)

// statBesideTop starts a process that asks the mount's own root for a name.
func (r *rig) statBesideTop(name string) *process {
	return r.start("stat", filepath.Join(r.top, "..", name))
}

func TestInterruptOfAnUnknownRequestHoldsUpNothing(t *testing.T) {
	r := newRig(t, newFakeView())
	r.take(r.device, true) // INIT
	lost := r.statBesideTop("lost")
	r.take(r.device, false)
	go r.fs.Serve(r.device)
	began := time.Now()
	require.NoError(t, lost.Process.Kill())
	require.Eventually(t, func() bool { return r.fs.Requests() > 3 }, soon, tick)
	require.Contains(t, r.await(r.statBesideTop("other")), "No such file")
	require.Less(t, r.fs.Requests(), 10+int64(time.Since(began)/signalCheckInterval))
}

func TestClosingACloneFailsOnlyItsRequests(t *testing.T) {
	r := newRig(t, newFakeView())
	r.take(r.device, true) // INIT
	clone, err := mounts.Clone(r.device)
	require.NoError(t, err)
	lost := r.statBesideTop("lost")
	r.take(clone, false)
	later := r.statBesideTop("later")
	require.NoError(t, clone.Close())
	require.Contains(t, r.await(lost), "connection abort")
	go r.fs.Serve(r.device)
	require.Contains(t, r.await(later), "No such file")
}

func TestServeTakesUpANonBlockingDevice(t *testing.T) {
	r := newRig(t, newFakeView())
	require.NoError(t, unix.SetNonblock(int(r.device.Fd()), true))
	go r.fs.Serve(r.device)
	require.NoError(t, unix.Stat(r.top, new(unix.Stat_t)))
	flags, err := unix.FcntlInt(r.device.Fd(), unix.F_GETFL, 0)
	require.NoError(t, err)
	assert.Zero(t, flags&unix.O_NONBLOCK, "the worker would spin")
}

func TestServeEndsWithTheMount(t *testing.T) {
	v := newFakeView()
	v.before = func(ctx context.Context, _ string) error { return v.stall(ctx) }
	r, ended := newRig(t, v), make(chan struct{})
	go func() {
		r.fs.Serve(r.device)
		close(ended)
	}()
	waiter := r.start("stat", r.top+"/slow")
	v.awaitWaiting(t, 1)
	require.NoError(t, mounts.Destroy(filepath.Dir(r.top), viewID(t)))
	assert.Contains(t, r.await(waiter), "abort")
	select {
	case <-ended:
	case <-time.After(soon):
		require.FailNow(t, "Serve didn't return")
	}
}

func TestAFileCostsThreeRequestsOnce(t *testing.T) {
	v := newFakeView()
	v.add(tree.Root, "first", unix.S_IFREG, 1)
	v.add(tree.Root, "file", unix.S_IFREG, 10_000)
	r := mount(t, v)
	_, err := r.readFile("first") // The kernel learns what not to ask.
	require.NoError(t, err)
	before := r.fs.Requests()
	for range 2 {
		_, err = r.readFile("absent")
		require.ErrorIs(t, err, unix.ENOENT)
		data, err := r.readFile("file")
		require.NoError(t, err)
		require.Len(t, data, 10_000)
		assert.EqualValues(t, 3, r.fs.Requests()-before)
	}
}

func TestACachedReadAllocatesNothing(t *testing.T) {
	f := New(cachedView{newFakeView()}, tree.Snapshot{}, NewEntries(MaxEntriesBytes))
	f.entries.put(&tree.Entry{Attr: tree.Attr{FileID: tree.FileID{Ino: 2}, Mode: unix.S_IFREG, Size: 5000}})
	s, b := &server{fs: f}, newBuffers()
	c, in := &call{server: s}, fuse.ReadIn{Size: 8192}
	in.Opcode, in.NodeId = opRead, 2
	size := put(b.request[:], in)
	var reply []byte
	assert.Zero(t, testing.AllocsPerRun(100, func() { reply = s.answer(c, b, size) }))
	assert.Len(t, reply, 16+5000)
}

type cachedView struct{ *fakeView }

func (cachedView) ReadAt(_ context.Context, file *tree.Entry, _ []byte, _ int64) (int, error) {
	return int(file.Size), nil
}

func TestParallel(t *testing.T) {
	after := func(requests int, thread func(i int) int) (parallel bool) {
		var s server
		for i := range requests {
			var in fuse.ReadIn
			in.Pid = uint32(1 + thread(i))
			parallel = s.parallel(&in) || parallel
		}
		return parallel
	}
	require.False(t, after(100, func(i int) int { return i / 10 }), "a goroutine that changes threads")
	require.True(t, after(parallelSigns, func(i int) int { return i % 2 }), "two threads")
}
