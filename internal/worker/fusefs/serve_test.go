package fusefs

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/worker/mounts"
)

const patience = 20 * time.Second

// emptyMount is a mount without a view, whose own root can be asked for names.
type emptyMount struct {
	t      *testing.T
	path   string
	device *os.File
}

// newEmptyMount returns a mount that is past INIT, and that nothing serves.
func newEmptyMount(t *testing.T) *emptyMount {
	testenv.NeedFUSE(t)
	m := &emptyMount{t: t, path: filepath.Join(t.TempDir(), "master")}
	var err error
	m.device, err = mounts.Create(m.path, t.Name())
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, mounts.Destroy(m.path, t.Name()))
		m.device.Close()
	})
	_, stop := m.serve()
	require.Contains(t, m.await(m.stat("first")), "No such file")
	stop()
	return m
}

func (m *emptyMount) serve() (f *FS, stop func()) {
	fd, err := unix.FcntlInt(m.device.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(m.t, err)
	device, err := mounts.Device(os.NewFile(uintptr(fd), "device"))
	require.NoError(m.t, err)
	done := make(chan struct{})
	f = &FS{RawFileSystem: fuse.NewDefaultRawFileSystem()}
	f.live, f.end = context.WithCancel(context.Background())
	go func() { f.Serve(device); close(done) }()
	return f, func() {
		device.Close()
		// A sleeping worker learns of that at the next request, which it leaves unread.
		l := m.stat("last")
		<-done
		require.NoError(m.t, l.Process.Kill())
		m.await(l)
	}
}

// lookup is a process that looks for a name.
type lookup struct {
	*exec.Cmd
	output chan string
}

func (m *emptyMount) stat(name string) lookup {
	l := lookup{exec.Command("stat", filepath.Join(m.path, name)), make(chan string, 1)}
	r, w, err := os.Pipe()
	require.NoError(m.t, err)
	defer w.Close()
	l.Stderr, l.Env = w, []string{"LC_ALL=C"}
	require.NoError(m.t, l.Start())
	go func() {
		defer r.Close()
		_ = l.Wait()
		text := make([]byte, 1024)
		n, _ := r.Read(text)
		l.output <- string(text[:n])
	}()
	return l
}

func (m *emptyMount) await(l lookup) string {
	select {
	case output := <-l.output:
		return output
	case <-time.After(patience):
		require.FailNow(m.t, "a lookup hangs")
		return ""
	}
}

// swallow reads a request that it never answers.
func swallow(t *testing.T, device *os.File) {
	require.Eventually(t, func() bool {
		_, err := device.Read(make([]byte, requestSize))
		return err == nil
	}, patience, time.Millisecond)
}

func TestInterruptOfAnUnknownRequestHoldsUpNothing(t *testing.T) {
	m := newEmptyMount(t)
	lost := m.stat("lost")
	swallow(t, m.device)
	f, stop := m.serve()
	defer stop()
	began := time.Now()
	require.NoError(t, lost.Process.Kill())
	require.Eventually(t, func() bool { return f.Requests() > 3 }, patience, time.Millisecond)
	require.Contains(t, m.await(m.stat("other")), "No such file")
	require.Less(t, f.Requests(), 10+int64(time.Since(began)/signalCheckInterval))
}

func TestClosingACloneFailsOnlyItsRequests(t *testing.T) {
	m := newEmptyMount(t)
	clone, err := mounts.Clone(m.device)
	require.NoError(t, err)
	lost := m.stat("lost")
	swallow(t, clone)
	later := m.stat("later")
	require.NoError(t, clone.Close())
	require.Contains(t, m.await(lost), "connection abort")
	_, stop := m.serve()
	defer stop()
	require.Contains(t, m.await(later), "No such file")
}

func TestParallel(t *testing.T) {
	after := func(requests int, thread func(i int) int, offset uint64) (parallel bool) {
		var s server
		for i := range requests {
			in := fuse.ReadIn{Offset: offset}
			in.Opcode, in.Pid = opRead, uint32(1+thread(i))
			parallel = s.parallel(&in) || parallel
		}
		return parallel
	}
	require.False(t, after(100, func(i int) int { return i / 10 }, 0), "a goroutine that changes threads")
	require.True(t, after(parallelSigns, func(i int) int { return i % 2 }, 0), "two threads")
	require.True(t, after(parallelSigns, func(int) int { return 0 }, usualRead), "a stream")
}
