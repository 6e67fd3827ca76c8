package directory

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/stuck"
	"farsnap/internal/base/testenv"
)

// It runs alone, since it shortens the patience.
func TestAFileThatHangsStopsOnlyItsOwnAdoption(t *testing.T) {
	testenv.NeedRoot(t)
	usual := walkCalls
	defer func() { walkCalls = usual }()
	s, h := copying(t)
	s.shell("echo one >data/f; " + fmt.Sprintf(publish, "snaps/1"))
	events, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY)
	require.NoError(t, err)
	answer := sync.OnceFunc(func() { unix.Close(events) })
	defer answer()
	defer time.AfterFunc(time.Minute, answer).Stop()
	require.NoError(t, unix.FanotifyMark(events, unix.FAN_MARK_ADD, unix.FAN_ACCESS_PERM, unix.AT_FDCWD, s.dir+"/snaps/1/f"))
	walkCalls = stuck.New("it", 2*time.Second, 100)
	requireRefused(t, h, `"f"`, stuck.ErrHung)
	walkCalls = usual
	requireRefused(t, h, `"f"`, stuck.ErrHung)
	s.shell("touch data/g; " + fmt.Sprintf(publish, "snaps/2"))
	requireAdopts(t, h, "g")
}
