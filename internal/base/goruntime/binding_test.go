package goruntime

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestABindingGivesItsThreadAllCoresBack(t *testing.T) {
	runtime.LockOSThread() // so that the last look is at the same thread
	defer runtime.UnlockOSThread()
	cores := func() (set unix.CPUSet) {
		require.NoError(t, unix.SchedGetaffinity(0, &set))
		return set
	}
	var b Binding
	all := cores()
	for core, left := 0, min(all.Count(), 2); left > 0; core++ {
		if all.IsSet(core) {
			var one unix.CPUSet
			one.Set(core)
			b.MoveTo(core)
			require.Equal(t, one, cores())
			left--
		}
	}
	b.MoveTo(Anywhere)
	require.Equal(t, all, cores())
}
