package mounts

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
)

func TestAnAgentMustBeAbleToSeeItsReaders(t *testing.T) {
	testenv.NeedFUSE(t)
	runtime.LockOSThread() // for good, so that the thread ends with the test
	const some = 1<<unix.CAP_SYS_ADMIN | 1<<unix.CAP_KILL
	sets := [2]unix.CapUserData{{Effective: some, Permitted: some}}
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]))
	require.ErrorContains(t, Check(), "CAP_SYS_PTRACE")
}
