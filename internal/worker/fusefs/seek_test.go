package fusefs

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

func TestASeekNeedsNoCatalogNode(t *testing.T) {
	v := newFakeView()
	v.add(tree.Root, "long", unix.S_IFREG, 8*block.Size)
	r := mount(t, v)
	file := r.open("long", 0)
	v.noCatalog.Store(true)
	r.fs.entries.mu.Lock()
	clear(r.fs.entries.newer.offsets)
	r.fs.entries.mu.Unlock()
	for whence, want := range map[int]int64{unix.SEEK_END: 8*block.Size + 5, unix.SEEK_DATA: 5, unix.SEEK_HOLE: 8 * block.Size} {
		offset, err := unix.Seek(file, 5, whence)
		require.NoError(t, err)
		assert.Equal(t, want, offset)
	}
}

func TestCachedReadsAndSeeksCostNoRequestUnderATimeout(t *testing.T) {
	v := newFakeView()
	v.add(tree.Root, "long", unix.S_IFREG, 8*block.Size)
	v.timeout = time.Hour
	r := mount(t, v)
	file, before := r.open("long", 0), r.fs.Requests()
	for range 100 {
		_, err := unix.Pread(file, make([]byte, 1), 0)
		require.NoError(t, err)
		_, err = unix.Seek(file, 0, unix.SEEK_END)
		require.NoError(t, err)
	}
	assert.Less(t, r.fs.Requests()-before, int64(50))
}

func TestAProcessBehindASeekCanBeKilledWithNoAgent(t *testing.T) {
	for whence, want := range map[string]int{"SEEK_DATA": 5, "SEEK_HOLE": 8 * block.Size} {
		t.Run(whence, func(t *testing.T) { killBehindSeek(t, whence, want) })
	}
}

func killBehindSeek(t *testing.T, whence string, want int) {
	testenv.NeedPrograms(t, "python3")
	v := newFakeView()
	v.add(tree.Root, "long", unix.S_IFREG, 8*block.Size)
	v.timeout = time.Hour
	r := newRig(t, v)
	r.fs.device.Store(r.device)
	var seekers [2]*process
	sleepsIn := func(p *process, function string) bool {
		stack, _ := thread(p.Process.Pid).read("stack")
		return strings.Contains(stack, function)
	}
	for i := range seekers {
		seekers[i] = r.start("python3", "-c", `import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
os.close(os.open(sys.argv[1], os.O_RDONLY))
file = os.open(sys.argv[1], os.O_RDONLY)
signal.sigwait([signal.SIGUSR1])
print(os.lseek(file, 5, getattr(os, sys.argv[2])))`, r.top+"/long", whence)
		require.Eventually(t, func() bool {
			if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(r.device.Fd()), Events: unix.POLLIN}}, 0); n > 0 {
				r.take(r.device, true)
			}
			return sleepsIn(seekers[i], "sigtimedwait")
		}, soon, tick)
	}
	for _, p := range seekers {
		require.NoError(t, p.Process.Signal(unix.SIGUSR1))
		require.Eventually(t, func() bool { return sleepsIn(p, "llseek") && thread(seekers[0].Process.Pid).waitsForAnswer() }, soon, tick)
	}
	require.NoError(t, seekers[1].Process.Kill())
	mount := Unserved{Device: int(r.device.Fd()), Walks: filepath.Join(t.TempDir(), "walks"), Ledger: filepath.Join(t.TempDir(), "ledger")}
	require.NoError(t, r.fs.KeepLedger(mount.Ledger))
	require.Eventually(t, func() bool { return Unlock([]Unserved{mount}) > 0 }, soon, tick)
	r.await(seekers[1])
	assert.Equal(t, fmt.Sprintln(want), r.await(seekers[0]))
}
