package fusefs

import (
	"bytes"
	"context"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

type fakeLoader struct {
	threads []uint32
	ended   bool
}

func (l fakeLoader) Threads() []uint32     { return l.threads }
func (l fakeLoader) Owns(uint32) bool      { return !l.ended }
func (fakeLoader) Kill(time.Duration) bool { return true }

func TestALoadersFailuresReachNoJob(t *testing.T) {
	const size = 20_000
	v := newFakeView()
	sought, reused := v.add(tree.Root, "sought", unix.S_IFREG, size), v.add(tree.Root, "reused", unix.S_IFREG, size)
	v.before = func(ctx context.Context, _ string) error { return ctx.Err() } // as a view that would have to wait
	r := newRig(t, v)
	r.fs.Watch(0, func(f Failure) { t.Error("a job was charged with", f) })
	go r.fs.Serve(r.device)
	require.NoError(t, unix.Access(r.top, unix.F_OK))
	has := func(name string, ino tree.Ino) {
		data, err := r.readFile(name)
		assert.NoError(t, err)
		assert.Equal(t, bytes.Repeat([]byte{byte(ino)}, size), data)
	}

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	me := []uint32{uint32(unix.Gettid())}
	r.fs.Admit(fakeLoader{threads: me})
	require.ErrorIs(t, unix.Access(filepath.Join(r.top, "sought"), unix.F_OK), unix.EINTR)
	done := make(chan struct{})
	go func() { defer close(done); has("sought", sought) }()
	<-done

	r.fs.Admit(fakeLoader{me, true}) // A job's thread has got the id.
	has("reused", reused)
}

func TestALoadersAbortedRequestFailsNoJob(t *testing.T) {
	const loader, job = 10, 11
	path := filepath.Join(t.TempDir(), "ledger")
	l, err := OpenLedger(path, nil)
	require.NoError(t, err)
	defer l.close()
	dismiss := (&FS{ledger: l}).Admit(fakeLoader{threads: []uint32{loader}})
	for _, thread := range []uint32{loader, job} {
		put(l.take().text, fuse.InHeader{Opcode: opLookup, NodeId: 5, Caller: fuse.Caller{Pid: thread}})
	}
	for want := 1; want <= 2; want++ {
		jobs, err := Aborted(path)
		require.NoError(t, err)
		assert.Len(t, jobs, want)
		dismiss()
	}
}
