package fusefs

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/tree"
)

// The last try of a fault holds its process's lock of the mappings, for which another thread then waits.
func TestAFailedTouchEndsWhileAnotherThreadMaps(t *testing.T) {
	for name, touchers := range map[string]string{"one": "1", "several": "8"} {
		t.Run(name, func(t *testing.T) {
			testenv.NeedPrograms(t, "python3")
			r, _, _ := newTimedRig(t)
			p := r.start("python3", "-c", `import ctypes as c, mmap, os, sys, threading, time
libc, f = c.CDLL(None), os.open(sys.argv[1], os.O_RDONLY)
libc.mmap.restype = c.c_void_p
page = c.c_void_p(libc.mmap(None, c.c_long(1), mmap.PROT_READ, mmap.MAP_SHARED, f, c.c_long(0)))
if sys.argv[2] == '1':
    os.close(f)
libc.signal(7, libc._exit)
for _ in range(int(sys.argv[2])):
    threading.Thread(target=libc.strlen, args=[page]).start()
while True:
    mmap.mmap(-1, 1).close()
    time.sleep(0.001)`, r.top+"/cold0", touchers)
			defer func() { _ = p.Process.Kill() }()
			assert.Empty(t, r.await(p))
			assert.Equal(t, 7, p.ProcessState.ExitCode())
		})
	}
}

func TestAnotherMountsMapperIsNoReasonToGiveWay(t *testing.T) {
	own, _ := newHalfRig(t, lost)
	p := own.python("pages = mmap.mmap(f, 0, prot=1); signal.sigwait([1])")
	defer func() { _ = p.Process.Kill() }()
	mapper := thread(p.Process.Pid)
	require.Eventually(t, func() bool { return mapper.settle().within("sigtimedwait") }, soon, tick)
	const half = uint64(tree.Root + 1)
	assert.Eventually(t, func() bool { return own.fs.surelyMaps(mapper, half) }, soon, tick)
	assert.False(t, New(newFakeView(), tree.Snapshot{}, NewEntries(0)).surelyMaps(mapper, half))
}
