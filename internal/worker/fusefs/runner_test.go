package fusefs

import (
	"bytes"
	"context"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
)

type fakeRunner struct {
	threads []uint32
	ended   bool
}

func (r fakeRunner) Threads() []uint32 { return r.threads }
func (r fakeRunner) Owns(uint32) bool  { return !r.ended }

func TestARunnersFailuresReachNoJob(t *testing.T) {
	const size = 20_000
	v, ahead := newFakeView(), newFakeView()
	read, sought := v.add(tree.Root, "read", unix.S_IFREG, size), v.add(tree.Root, "sought", unix.S_IFREG, size)
	reused := v.add(tree.Root, "reused", unix.S_IFREG, size)
	ahead.entries, ahead.before = v.entries, func(context.Context, string) error { return view.ErrTimeout }
	r := newRig(t, v)
	r.fs.Watch(0, func(f Failure) { t.Error("a job was charged with", f) })
	go r.fs.Serve(r.device)
	fd := r.open("read", 0)
	has := func(name string, ino tree.Ino) {
		data, err := r.readFile(name)
		assert.NoError(t, err)
		assert.Equal(t, bytes.Repeat([]byte{byte(ino)}, size), data)
	}

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	me := []uint32{uint32(unix.Gettid())}
	r.fs.Admit(fakeRunner{threads: me}, ahead)
	_, err := unix.Read(fd, make([]byte, size))
	require.Error(t, err)
	require.ErrorIs(t, unix.Access(filepath.Join(r.top, "sought"), unix.F_OK), unix.EINTR)
	done := make(chan struct{})
	go func() { defer close(done); has("read", read); has("sought", sought) }()
	<-done

	r.fs.Admit(fakeRunner{me, true}, ahead) // A job's thread has got the id.
	has("reused", reused)
}

func TestARunnersAbortedRequestFailsNoJob(t *testing.T) {
	const runner, job = 10, 11
	path := filepath.Join(t.TempDir(), "ledger")
	l, err := OpenLedger(path, nil)
	require.NoError(t, err)
	defer l.close()
	dismiss := (&FS{ledger: l}).Admit(fakeRunner{threads: []uint32{runner}}, nil)
	for _, thread := range []uint32{runner, job} {
		put(l.take().text, fuse.InHeader{Opcode: opLookup, NodeId: 5, Caller: fuse.Caller{Pid: thread}})
	}
	for want := 1; want <= 2; want++ {
		jobs, err := Aborted(path)
		require.NoError(t, err)
		assert.Len(t, jobs, want)
		dismiss()
	}
}
