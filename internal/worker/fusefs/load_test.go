package fusefs

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAllMountsShareTheirSpareWorkers(t *testing.T) {
	const mounts = 1000
	load, idle := NewLoad(0), 0
	for range mounts {
		s := &server{fs: &FS{}}
		s.fs.Share(load)
		for range maxIdle {
			s.becomeIdle(maxIdle)
		}
		require.Positive(t, s.idle.Load())
		idle += int(s.idle.Load())
	}
	assert.Equal(t, mounts+maxSpares, idle)
}

func TestAdviceIsDroppedWhileAllMountsHaveTooMuch(t *testing.T) {
	r, v := newColdRig(t)
	load := NewLoad(0)
	load.waiting.Store(load.maxWaiting) // of other mounts
	r.fs.Share(load)
	go r.fs.Serve(r.device)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const files = 100
	for i := range files {
		require.NoError(t, unix.Fadvise(r.open(fmt.Sprint("cold", i), 0), 0, 0, unix.FADV_WILLNEED))
	}
	require.Eventually(t, func() bool { return load.waiting.Load() <= load.maxWaiting+2 }, soon, tick)
	close(v.healed)
	for i := range files {
		r.checkCold(i)
	}
}
