package fusefs

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/tree"
	"farsnap/internal/worker/mounts"
)

// A read of such a file would be cut short at the first page that the kernel lacks.
func TestNoFileIsOpenedAfterTheEndOfItsMount(t *testing.T) {
	testenv.NeedPrograms(t, "python3")
	v := newFakeView()
	for _, dir := range []tree.Ino{tree.Root, v.add(tree.Root, "open", unix.S_IFDIR, 0), v.add(tree.Root, "current", unix.S_IFDIR, 0)} {
		v.add(dir, "half", unix.S_IFREG, 1)
	}
	r := newRig(t, v)
	master, err := cachedStat(unix.AT_FDCWD, filepath.Dir(r.top))
	require.NoError(t, err)
	r.fs.Watch(unix.Mkdev(master.Dev_major, master.Dev_minor), func(Failure) {})
	go r.fs.Serve(r.device)
	late := r.python(`signal.pthread_sigmask(0, [1])
os.chdir(os.path.dirname(sys.argv[1]))
ways = [os.open('open', 0), os.open('.', 0), None]
os.chdir('current')
for way in ways:
    os.stat('half', dir_fd=way)
os.close(f)
signal.sigwait([1])
for way in ways:
    try:
        os.open('half', os.O_RDONLY, dir_fd=way)
    except OSError as error:
        print(error, file=sys.stderr)`)
	require.Eventually(t, func() bool { return thread(late.Process.Pid).settle().within("sigtimedwait") }, soon, tick)
	require.NoError(t, r.fs.Drain(NewSurvey(), true))
	require.NoError(t, mounts.Abort(viewID(t)))
	require.NoError(t, late.Process.Signal(unix.SIGHUP))
	assert.Equal(t, 3, strings.Count(r.await(late), "not connected"))
}

// A descriptor that lies in a socket shows nowhere in /proc, like those of io_uring and of loop devices.
func TestNoHiddenFileIsCutShortByTheEndOfItsMount(t *testing.T) {
	r, _ := newHalfRig(t, lost)
	p := r.python(`import socket
signal.pthread_sigmask(0, [1])
os.read(f, 1)
a, b = socket.socketpair()
socket.send_fds(a, [b'.'], [f])
os.close(f)
signal.sigwait([1])
os.read(socket.recv_fds(b, 1, 1)[1][0], 2 * B)`)
	require.Eventually(t, func() bool { return thread(p.Process.Pid).settle().within("sigtimedwait") }, soon, tick)
	require.NoError(t, r.fs.Drain(NewSurvey(), false))
	require.NoError(t, mounts.Abort(viewID(t)))
	require.NoError(t, p.Process.Signal(unix.SIGHUP))
	assert.Contains(t, r.await(p), "not connected")
}

func TestTheNextAgentKnowsTheFilesThatTheKernelStillHas(t *testing.T) {
	v, path := newFakeView(), filepath.Join(t.TempDir(), "cached")
	early, late := v.add(tree.Root, "early", unix.S_IFREG, 1), v.add(tree.Root, "late", unix.S_IFREG, 1)
	r := newRig(t, v)
	r.fs.KeepCached(path)
	go r.fs.Serve(r.device)
	_, err := unix.Read(r.open("early", 0), make([]byte, 1))
	require.NoError(t, err)
	for forgotten := range uint64(pageSize/nodeBytes - 1) {
		r.fs.noteCached(100 + forgotten)
	}
	r.fs.pruneCached()
	_, err = r.readFile("late")
	require.NoError(t, err)

	next := New(v, tree.Snapshot{}, NewEntries(MaxEntriesBytes))
	next.KeepCached(path)
	defer next.cached.close()
	nodes, err := next.cached.nodes()
	require.NoError(t, err)
	assert.Subset(t, nodes, []uint64{uint64(early), uint64(late)})
	assert.NotContains(t, nodes, uint64(100))
}
