package fusefs

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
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
			// The kernel drops advice when it has no free page at hand. The rest is still more than it has slots for.
			require.Eventually(t, func() bool { return files.Load() >= coldFiles-8 }, soon, tick)
			require.Eventually(t, func() bool {
				for i := range coldFiles {
					if _, arrived := asked.Load(fmt.Sprint("read cold", i)); !arrived {
						advise(r, i)
					}
				}
				return files.Load() == coldFiles
			}, soon, tick)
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
	w := waiting{load: NewLoad(0)}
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

func TestReadAheadOfThreadsInDirectReadsIsShed(t *testing.T) {
	r, v := newColdRig(t)
	go r.fs.Serve(r.device)
	var threads sync.WaitGroup
	defer threads.Wait()
	defer close(v.healed)
	direct := r.open("cold0", unix.O_DIRECT)
	const advisers = maxStalledReads + 100
	var advised atomic.Int32
	for i := range advisers {
		later := r.open(fmt.Sprint("cold", 1+i), 0)
		threads.Go(func() {
			runtime.LockOSThread()
			assert.NoError(t, unix.Fadvise(later, 0, 0, unix.FADV_WILLNEED))
			advised.Add(1)
			_, err := unix.Pread(direct, make([]byte, 1), 0)
			assert.NoError(t, err)
		})
	}
	require.Eventually(t, func() bool {
		var ahead, direct int
		for _, c := range r.waiters() {
			if c.mayBeReadAhead() {
				ahead++
			} else {
				direct++
			}
		}
		return direct == advisers && ahead <= maxStalledReads
	}, soon, tick)
}

func (r *rig) waiters() []waiter {
	r.fs.waiting.mu.Lock()
	defer r.fs.waiting.mu.Unlock()
	return slices.Collect(maps.Values(r.fs.waiting.calls))
}

// halfCold is a view in which only the first block of a file is hydrated.
type halfCold struct{ *fakeView }

func (v halfCold) ReadAt(ctx context.Context, file *tree.Entry, p []byte, offset int64) (int, error) {
	if offset+int64(len(p)) > block.Size {
		return 0, v.stall(ctx)
	}
	return v.fakeView.ReadAt(ctx, file, p, offset)
}

func TestHydratedBytesDoNotWaitForTheNextBlock(t *testing.T) {
	v := newFakeView()
	v.add(tree.Root, "file", unix.S_IFREG, 4*block.Size)
	r := newRig(t, v)
	r.fs.view = halfCold{v}
	go r.fs.Serve(r.device)
	const piece = 16 << 10
	require.NoError(t, unix.Fadvise(r.open("file", 0), block.Size-piece, 2*piece, unix.FADV_WILLNEED))
	said := r.await(r.start("dd", "if="+r.top+"/file", "of=/dev/null", "bs=16k", "count=1", fmt.Sprint("skip=", block.Size/piece-1)))
	assert.Contains(t, said, "1+0 records out")
}

// A program such as squashfuse goes back there after it has read from a view.
func TestAThreadThatWaitsForRequestsOfItsOwnMountWaitsForNoAnswer(t *testing.T) {
	r := newRig(t, newFakeView())
	go r.fs.Serve(r.device)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(thread(os.Getpid()).siblings(), func(worker thread) bool {
			before := worker.switches()
			sleeps := strings.HasPrefix(worker.channel(), "fuse_dev") && strings.HasPrefix(worker.channelByStack(), "fuse_dev")
			return sleeps && worker.outsideFUSE() && before != "" && worker.switches() == before
		})
	}, soon, tick)
}

func TestTheReadAheadOfAThreadThatSpinsIsShed(t *testing.T) {
	testenv.NeedPrograms(t, "python3")
	v := newFakeView()
	v.add(tree.Root, "file", unix.S_IFREG, 4*block.Size)
	r := newRig(t, v)
	r.fs.view = halfCold{v}
	go r.fs.Serve(r.device)
	const piece = 16 << 10
	spinner := r.start("python3", "-c", fmt.Sprintf("import os; os.posix_fadvise(os.open(%q, 0), %d, %d, os.POSIX_FADV_WILLNEED)\nwhile True: pass",
		r.top+"/file", block.Size-piece, 2*piece))
	defer func() { _ = spinner.Process.Kill() }()
	v.awaitWaiting(t, 1)
	said := r.await(r.start("dd", "if="+r.top+"/file", "of=/dev/null", "bs=16k", "count=1", fmt.Sprint("skip=", block.Size/piece-1)))
	assert.Contains(t, said, "1+0 records out")
}

func TestASignalThatADebuggerMayDropEndsNoWait(t *testing.T) {
	r, v := newColdRig(t)
	go r.fs.Serve(r.device)
	reader := exec.Command("dd", "if="+r.top+"/cold0", "iflag=direct", "bs=4k")
	require.NoError(t, reader.Start())
	v.awaitWaiting(t, 1)
	runtime.LockOSThread() // A tracer is a thread.
	defer runtime.UnlockOSThread()
	require.NoError(t, unix.PtraceSeize(reader.Process.Pid))
	require.NoError(t, reader.Process.Signal(unix.SIGTERM))
	assert.False(t, thread(reader.Process.Pid).dying())
	require.NoError(t, reader.Process.Kill())
	v.awaitWaiting(t, 0)
	_ = reader.Wait()
}

func TestWaitingIsUseAndDiskToolsAreNot(t *testing.T) {
	r, v := newColdRig(t)
	go r.fs.Serve(r.device)
	var stat unix.Statfs_t
	require.NoError(t, unix.Statfs(r.top, &stat))
	before := r.fs.Activity()
	require.NoError(t, unix.Statfs(r.top, &stat))
	require.NoError(t, unix.Statfs(filepath.Dir(r.top), &stat))
	assert.Equal(t, before, r.fs.Activity())

	reader := r.start("cat", r.top+"/cold0")
	v.awaitWaiting(t, 1)
	before = r.fs.Activity()
	assert.NotEqual(t, before, r.fs.Activity())
	close(v.healed)
	r.await(reader)
}

func TestAForkLeavesTheRoomForRequestsWritable(t *testing.T) {
	b := newBuffers()
	defer b.release()
	smaps, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	var within bool
	for line := range strings.Lines(string(smaps)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil {
			at := uintptr(unsafe.Pointer(b.request))
			within = start <= at && at < end
		} else if within && strings.HasPrefix(line, "VmFlags:") {
			assert.Contains(t, strings.Fields(line), "dc", "a fork must not copy it")
			return
		}
	}
	t.Fatal("it is in no mapping")
}
