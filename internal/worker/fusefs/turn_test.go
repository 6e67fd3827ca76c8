package fusefs

import (
	"context"
	"fmt"
	"path/filepath"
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
