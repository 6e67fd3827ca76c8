package fusefs

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestQuiet(t *testing.T) {
	assert.True(t, quiet("44.78 59.72 63.45 5/1234 5678\n", 8))
	assert.False(t, quiet("0.00 0.00 0.00 6/1234 5678\n", 8))
	assert.False(t, quiet("0.00 0.00 0.00 1/1234 5678\n", 2), "the watchdog needs a core")
	assert.False(t, quiet("", 8))
}

func TestAWorkerSharesItsReadersCoreOnlyWhileThatPays(t *testing.T) {
	v := newFakeView()
	var worker atomic.Int32
	v.before = func(context.Context, string) error {
		worker.Store(int32(unix.Gettid()))
		return nil
	}
	r := newRig(t, v)
	if !mayLeaveIdlePolicy() {
		t.Skip("colocation needs CAP_SYS_NICE")
	}
	var busy atomic.Bool
	r.fs.quiet = func() bool { return !busy.Load() }
	go r.fs.Serve(r.device)

	var all, one unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &all))
	runtime.LockOSThread() // The thread ends with the test, and its affinity with it.
	core, known := thread(unix.Gettid()).core()
	require.True(t, known)
	one.Set(core)
	require.NoError(t, unix.SchedSetaffinity(0, &one))

	lookups := 0
	ask := func() {
		lookups++
		require.ErrorIs(t, unix.Access(fmt.Sprint(r.top, "/", lookups), unix.F_OK), unix.ENOENT)
	}
	// until repeats step until the worker's thread has that policy and those cores.
	until := func(policy uint32, cores unix.CPUSet, step func()) {
		t.Helper()
		for began := time.Now(); time.Since(began) < soon; {
			step()
			var has unix.CPUSet
			attr, err := unix.SchedGetAttr(int(worker.Load()), 0)
			if err == nil && unix.SchedGetaffinity(int(worker.Load()), &has) == nil && attr.Policy == policy && has == cores {
				return
			}
		}
		require.FailNow(t, "the worker's thread didn't change", "want policy %d", policy)
	}

	until(unix.SCHED_IDLE, one, ask)
	until(unix.SCHED_NORMAL, all, func() {}) // The reader computes, and leaves the worker no time.
	until(unix.SCHED_IDLE, one, ask)
	busy.Store(true)
	until(unix.SCHED_NORMAL, all, ask)
}
