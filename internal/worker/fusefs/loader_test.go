package fusefs

import (
	"bytes"
	"context"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/goruntime"
	"farsnap/internal/model/tree"
)

type fakeLoader struct {
	threads []uint32
	ended   bool
}

func (l fakeLoader) Threads() []uint32     { return l.threads }
func (l fakeLoader) Owns(uint32) bool      { return !l.ended }
func (fakeLoader) Core() int               { return goruntime.Anywhere }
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
