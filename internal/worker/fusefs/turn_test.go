package fusefs

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAJobsThreadIsNicerUntilItsTurnLapses(t *testing.T) {
	v := newFakeView()
	var nice atomic.Int32
	v.before = func(context.Context, string) error {
		priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
		nice.Store(int32(20 - priority))
		return err
	}
	r, lookups := mount(t, v), 0
	for _, turn := range []int{7, 3, 0} {
		v.turn.Store(int32(turn))
		require.Eventually(t, func() bool {
			lookups++
			_ = unix.Access(filepath.Join(r.top, fmt.Sprint(lookups)), unix.F_OK)
			return int(nice.Load()) == min(processNice+turn, 19)
		}, soon, tick)
	}
}

// A container's root often lacks CAP_SYS_NICE, and can then only make a thread nicer.
func TestAThreadTakesNoTurnThatItCannotEnd(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and so does its loss.
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	require.NoError(t, unix.Capget(&header, &sets[0]))
	sets[0].Effective &^= 1 << unix.CAP_SYS_NICE
	require.NoError(t, unix.Capset(&header, &sets[0]))
	var own turn
	own.take(7)
	own.take(0)
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	require.NoError(t, err)
	require.Equal(t, processNice, 20-priority)
}
