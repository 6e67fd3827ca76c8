package fusefs

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

const coldFiles, coldSize = maxBackground + 76, 3000

// newColdRig returns an unserved mount with a file "hot", and many whose reads stall.
func newColdRig(t *testing.T) (*rig, *fakeView) {
	v := newFakeView()
	for i := range coldFiles {
		v.add(tree.Root, fmt.Sprint("cold", i), unix.S_IFREG, coldSize)
	}
	v.add(tree.Root, "hot", unix.S_IFREG, 1)
	v.before = func(ctx context.Context, name string) error {
		if strings.HasPrefix(name, "read cold") {
			return v.stall(ctx)
		}
		return nil
	}
	return newRig(t, v), v
}

func (r *rig) checkCold(i int) {
	data, err := r.readFile(fmt.Sprint("cold", i))
	if assert.NoError(r.t, err) {
		assert.True(r.t, bytes.Equal(bytes.Repeat([]byte{byte(i + 2)}, coldSize), data))
	}
}

func TestStalledReadAheadLeavesSlotsFree(t *testing.T) {
	advise := func(r *rig, i int) {
		fd, err := unix.Open(fmt.Sprint(r.top, "/cold", i), unix.O_CLOEXEC, 0)
		assert.NoError(r.t, err)
		assert.NoError(r.t, unix.Fadvise(fd, 0, 0, unix.FADV_WILLNEED))
		unix.Close(fd)
	}
	// Each is run on a thread of its own for each i, and the thread ends with it.
	for name, c := range map[string]struct {
		threads int
		work    func(r *rig, v *fakeView, i int)
	}{
		"one thread advises all": {1, func(r *rig, _ *fakeView, _ int) {
			for i := range coldFiles {
				advise(r, i)
			}
		}},
		"threads advise and end":   {coldFiles, func(r *rig, _ *fakeView, i int) { advise(r, i) }},
		"threads advise and sleep": {coldFiles, func(r *rig, v *fakeView, i int) { advise(r, i); <-v.healed }},
		// These wait out the outage, although their read-ahead is failed.
		"threads read": {coldFiles, func(r *rig, _ *fakeView, i int) { r.checkCold(i) }},
	} {
		t.Run(name, func(t *testing.T) {
			r, v := newColdRig(t)
			var threads sync.WaitGroup
			var asked sync.Map
			var files atomic.Int32 // whose reads have arrived
			stalled := v.before
			v.before = func(ctx context.Context, name string) error {
				if _, again := asked.Swap(name, true); !again && strings.HasPrefix(name, "read cold") {
					files.Add(1)
				}
				return stalled(ctx, name)
			}
			go r.fs.Serve(r.device)
			for i := range c.threads {
				threads.Go(func() {
					runtime.LockOSThread()
					c.work(r, v, i)
				})
			}
			defer threads.Wait()
			heal := sync.OnceFunc(func() { close(v.healed) })
			defer heal()
			// The kernel may drop advice, as it does when memory is short. The rest is still more than it has slots for.
			const dropped = 8
			require.Eventually(t, func() bool { return files.Load() >= coldFiles-dropped }, soon, tick)
			assert.Equal(t, "1", strings.Fields(r.await(r.start("sh", "-c", `cat $0 | wc -c`, r.top+"/hot")))[0])
			heal()
			for i := range coldFiles {
				r.checkCold(i)
			}
		})
	}
}

// Racing threads can pass maxBackground, and the kernel numbers their read-ahead only once a slot is free:
//
//	thread: read-ahead, held back    a read that it waits for, numbered n
//	agent:                                                                 frees a slot
//	kernel:                                                                numbers the read-ahead n+2
func TestAReadThatOvertookItsThreadsReadAheadIsNotShed(t *testing.T) {
	var w waiting
	w.calls = map[uint64]waiter{}
	add := func(pid uint32) *call {
		c := &call{}
		c.in.Opcode, c.in.Pid, c.in.Unique = opRead, pid, uint64(2*len(w.calls))
		c.wait, c.cancel = context.WithCancelCause(t.Context())
		context.AfterFunc(c.wait, func() { w.remove(c) })
		w.calls[c.in.Unique] = waiter{c, time.Now().Add(-stallTime)}
		return c
	}
	// The thread that looks at these is running, so it can't be said to be outside of FUSE.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readAhead, awaited := add(uint32(unix.Gettid())), add(uint32(unix.Gettid()))
	add(uint32(unix.Gettid()))
	const ended = 1 << 30 // above any thread's id
	for len(w.calls) < maxBackground {
		add(ended)
	}
	w.shed()
	assert.ErrorIs(t, context.Cause(readAhead.wait), errShed)
	assert.NoError(t, context.Cause(awaited.wait))
}

func TestOnlyAFatalSignalEndsAWait(t *testing.T) {
	r, v := newColdRig(t)
	go r.fs.Serve(r.device)
	reader := r.start("dd", "if="+r.top+"/cold0", "iflag=direct", "bs=4k")
	v.awaitWaiting(t, 1)
	require.NoError(t, reader.Process.Signal(unix.SIGUSR1)) // dd catches it.
	require.Eventually(t, func() bool {
		status, _ := thread(reader.Process.Pid).read("status")
		return strings.HasPrefix(field(status, "State"), "D") // The kernel has sent its one interrupt.
	}, soon, tick)
	_, err := r.readFile("hot") // Interrupts come before other requests.
	require.NoError(t, err)
	assert.EqualValues(t, 1, v.waiting.Load())
	require.NoError(t, reader.Process.Signal(unix.SIGTERM))
	r.await(reader)
	v.awaitWaiting(t, 0)
}

// The second waits in the kernel, and not even SIGKILL reaches it there.
func TestASecondLookupOfANameEndsWithTheFirst(t *testing.T) {
	v := newFakeView()
	v.before = func(ctx context.Context, _ string) error { return v.stall(ctx) }
	r := mount(t, v)
	first := r.start("stat", r.top+"/slow")
	v.awaitWaiting(t, 1)
	second := r.start("stat", r.top+"/slow")
	require.Eventually(t, func() bool {
		place, _ := thread(second.Process.Pid).read("wchan")
		return strings.HasPrefix(place, "d_")
	}, soon, tick)
	require.NoError(t, second.Process.Kill())
	require.NoError(t, first.Process.Kill())
	r.await(first)
	r.await(second)
}
