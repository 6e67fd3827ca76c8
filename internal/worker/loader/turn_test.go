package loader

import (
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/list"
)

// sleeper returns a loader of one thread that does nothing, and what tells how much nicer than this process that is.
func sleeper(t *testing.T) (l *Loader, nicer func() int) {
	cmd := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	return &Loader{cmd: cmd, threads: []uint32{uint32(cmd.Process.Pid)}}, func() int {
		priority, err := unix.Getpriority(unix.PRIO_PROCESS, cmd.Process.Pid)
		require.NoError(t, err)
		return 20 - priority - agentNice
	}
}

func TestALoaderIsNicerUntilItsTurnOrItsLifeEnds(t *testing.T) {
	testenv.NeedFUSE(t) // and so root
	l, nicer := sleeper(t)
	for _, turn := range []int{list.LastTurn, 3, 0, 2} {
		l.TakeTurn(turn)
		require.Equal(t, min(nicePerTurn*turn, 19-agentNice), nicer())
	}
	l.endTurn()
	l.TakeTurn(5)
	require.Zero(t, nicer())
}

// A container's root often lacks CAP_SYS_NICE, and can then only make a thread nicer.
func TestALoaderTakesNoTurnThatItCannotEnd(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and so does its loss.
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	require.NoError(t, unix.Capget(&header, &sets[0]))
	sets[0].Effective &^= 1 << unix.CAP_SYS_NICE
	require.NoError(t, unix.Capset(&header, &sets[0]))
	l, nicer := sleeper(t)
	l.TakeTurn(7)
	l.TakeTurn(0)
	require.Zero(t, nicer())
}
