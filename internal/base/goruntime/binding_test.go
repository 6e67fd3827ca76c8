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

// As `taskset -a -p` does, to keep a running agent off the jobs' cores.
func TestABindingKeepsToCoresThatItsThreadWasGivenMeanwhile(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, given, last unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &all))
	defer func() { require.NoError(t, unix.SchedSetaffinity(0, &all)) }()
	if all.Count() < 2 {
		t.Skip("it needs two cores")
	}
	var cores []int
	for core := 0; len(cores) < 2; core++ {
		if all.IsSet(core) {
			cores = append(cores, core)
		}
	}
	given.Set(cores[1])
	for _, moves := range [][]int{{Anywhere}, {cores[1], Anywhere}} {
		var b Binding
		require.NoError(t, unix.SchedSetaffinity(0, &all))
		b.MoveTo(cores[0])
		require.NoError(t, unix.SchedSetaffinity(0, &given))
		for _, core := range moves {
			b.MoveTo(core)
		}
		require.NoError(t, unix.SchedGetaffinity(0, &last))
		require.Equal(t, given, last)
	}
}
