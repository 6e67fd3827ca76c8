package fusefs

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/worker/mounts"
)

// newHalfRig mounts a file "half", of which only the first block is at hand. Reads of the rest end as fate says.
func newHalfRig(t *testing.T, fate func(context.Context, *fakeView) error) (*rig, chan Failure) {
	testenv.NeedPrograms(t, "python3")
	v, failures := newFakeView(), make(chan Failure, 1000)
	v.add(tree.Root, "half", unix.S_IFREG, 8*block.Size)
	v.entries[len(v.entries)-1].Nlink = 2 // An overlay gives its copy of such a file a new number.
	v.atHand, v.pause, v.before = block.Size, 20*time.Millisecond, func(ctx context.Context, name string) error {
		if name == "read half" {
			return fate(ctx, v)
		}
		return nil
	}
	r := newRig(t, v)
	master, err := cachedStat(unix.AT_FDCWD, filepath.Dir(r.top))
	require.NoError(t, err)
	r.fs.Watch(unix.Mkdev(master.Dev_major, master.Dev_minor), func(failure Failure) { failures <- failure })
	go r.fs.Serve(r.device)
	return r, failures
}

// inRead returns where a process sleeps, and whether that is in a read of "half".
func inRead(p *process) (at position, found bool) {
	t := thread(p.Process.Pid)
	at = t.settle()
	fd, _, reads := at.systemCall().source()
	path, _ := os.Readlink(t.link(fd))
	return at, reads && strings.HasSuffix(path, "/half")
}

func lost(context.Context, *fakeView) error { return view.ErrGone }

// python runs code with the file open as f, and B the size of a block.
func (r *rig) python(code string) *process {
	return r.start("python3", "-c", fmt.Sprintf(`import mmap, os, resource, signal, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
f, B, sink = os.open(sys.argv[1], os.O_RDONLY), %d, os.memfd_create('sink')
%s`, block.Size, code), r.top+"/half")
}

func TestAReadIsWholeOrFailsWholeOrEndsItsReader(t *testing.T) {
	const failed, bus, killed = "exit status 1", "signal: bus error", "signal: killed"
	r, failures := newHalfRig(t, lost)
	for code, want := range map[string]string{
		"assert len(os.read(f, B)) == B":                      "exit status 0",
		"os.pread(f, B, B + 5)":                               failed,
		"os.lseek(f, B, 0); os.readv(f, [bytearray(B)])":      failed,
		"os.lseek(f, B, 0); os.sendfile(sink, f, None, B)":    failed,
		"os.pread(f, 2, B - 1)":                               bus,
		"os.read(os.open(sys.argv[1], os.O_DIRECT), 8 * B)":   failed,
		"os.read(f, 2 * B)":                                   bus,
		"os.readv(f, [bytearray(B), bytearray(1)])":           bus,
		"os.preadv(f, [bytearray(B)], 1)":                     bus,
		"os.sendfile(sink, f, 0, 2 * B)":                      bus,
		"os.sendfile(sink, f, None, 2 * B)":                   bus,
		"os.splice(f, os.pipe()[1], 8192, B - 4096)":          bus,
		"mmap.mmap(f, 0, prot=1)[B]":                          bus,
		"os.write(sink, mmap.mmap(f, 0, prot=1))":             bus,
		"mmap.mmap(f, 0, mmap.MAP_POPULATE | 1, 1)":           killed,
		"signal.signal(7, print); os.read(f, 2 * B)":          killed,
		"signal.signal(7, signal.SIG_IGN); os.read(f, 2 * B)": killed,
		"signal.pthread_sigmask(0, [7]); os.read(f, 2 * B)":   killed,
	} {
		p := r.python(code)
		said := r.await(p)
		assert.Equal(t, want, strings.TrimSuffix(p.ProcessState.String(), " (core dumped)"), "%s: %s", code, said)
		assert.Equal(t, want == failed, strings.Contains(said, "Input/output error"), "%s: %s", code, said)
		assert.Equal(t, p.ProcessState.Success(), len(failures) == 0, code)
		for len(failures) > 0 {
			failure := <-failures
			assert.Equal(t, p.Process.Pid, failure.Thread, code)
			assert.Equal(t, strconv.Quote(r.top+"/half"), failure.File, code)
		}
	}
}

func TestFailedReadAheadHarmsNoReaderOfOtherPages(t *testing.T) {
	r, failures := newHalfRig(t, lost)
	p := r.python(`pages = mmap.mmap(f, 0, prot=1)
pages.madvise(mmap.MADV_RANDOM)
for at in range(0, 10 * mmap.PAGESIZE, mmap.PAGESIZE):
    os.posix_fadvise(f, B + at, 1, os.POSIX_FADV_WILLNEED)
    pages[at]`)
	assert.Empty(t, r.await(p))
	assert.True(t, p.ProcessState.Success(), p.ProcessState)
	assert.Empty(t, failures)
}

func TestNoReadIsCutShortInAnOverlayThatShowsAnotherInodeNumber(t *testing.T) {
	r, failures := newHalfRig(t, lost)
	upper, work, over := t.TempDir(), t.TempDir(), t.TempDir()
	testenv.Need(t, "an overlay with metacopy", unix.Mount("over", over, "overlay", 0, fmt.Sprintf("metacopy=on,lowerdir=%s,upperdir=%s,workdir=%s", r.top, upper, work)))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(over, unix.MNT_DETACH)) })
	for _, code := range []string{"os.read(g, 2 * B)", "mmap.mmap(g, 0, prot=1)[B]"} {
		p := r.python(fmt.Sprintf(`os.chmod(%q, 0o755)
g = os.open(%[1]q, os.O_RDONLY)
assert os.fstat(g).st_ino != os.fstat(f).st_ino
%s`, over+"/half", code))
		said := r.await(p)
		assert.Contains(t, p.ProcessState.String(), "signal: bus error", said)
		require.NotEmpty(t, failures, code)
		<-failures
	}
}

func TestAReaderOfAnotherViewWaitsForAnotherFileThoughTheSizesMatch(t *testing.T) {
	r, _ := newHalfRig(t, func(ctx context.Context, v *fakeView) error { return v.stall(ctx) })
	reader := r.python("os.pread(f, B, 4 * B)")
	defer func() { _ = reader.Process.Kill() }()
	var at position
	require.Eventually(t, func() (found bool) { at, found = inRead(reader); return found }, soon, tick)
	c := &call{}
	c.in.Pid, c.in.NodeId, c.entry.Ino, c.entry.Size = uint32(reader.Process.Pid), 77, 77, 8*block.Size
	assert.True(t, New(newFakeView(), tree.Snapshot{}, NewEntries(MaxEntriesBytes)).waitsForOtherFile(c, at))
}

func TestAFailureTellsNoOtherNameOfAFile(t *testing.T) {
	v := newFakeView()
	c := &call{server: &server{fs: New(v, tree.Snapshot{}, NewEntries(MaxEntriesBytes))}}
	c.in.NodeId = uint64(v.add(tree.Root, "secret", unix.S_IFREG, 1))
	for links, want := range map[uint32]string{1: `"secret"`, 2: fmt.Sprint("inode ", c.in.NodeId)} {
		v.entries[c.in.NodeId].Nlink = links
		assert.Equal(t, want, c.server.fs.name(c, 0))
	}
}

func TestAKernelsThreadIsNamedAfterItsLoopDevice(t *testing.T) {
	for name, is := range map[string]bool{"kworker/u130:1+loop37\n": true, "loop37\n": true, "kworker/u130:1-loop37\n": false, "kworker/u8:0+events\n": false} {
		match := loopWorker.FindStringSubmatch(name)
		assert.Equal(t, is, match != nil && match[1] == "loop37", name)
	}
}

func TestNoReadIsCutShortByTheEndOfItsMount(t *testing.T) {
	r, _ := newHalfRig(t, func(ctx context.Context, v *fakeView) error { return v.stall(ctx) })
	idle := r.python("signal.pthread_sigmask(0, [1]); os.read(f, 1); signal.sigwait([1]); os.read(f, 2 * B)")
	begun, fresh := r.python("os.read(f, 2 * B)"), r.python("os.pread(f, B, 4 * B)")
	require.Eventually(t, func() bool {
		_, begunWaits := inRead(begun)
		_, freshWaits := inRead(fresh)
		return begunWaits && freshWaits && thread(idle.Process.Pid).settle().within("sigtimedwait")
	}, soon, tick)
	require.NoError(t, r.fs.Drain(NewSurvey(), true))
	require.NoError(t, mounts.Abort(viewID(t)))
	require.NoError(t, idle.Process.Signal(unix.SIGHUP))
	assert.Contains(t, r.await(idle), "not connected")
	assert.Contains(t, r.await(fresh), "not connected")
	r.await(begun)
	assert.False(t, begun.ProcessState.Success())
}

// On a busy machine, the agent can have a request in hand for long, though that waits for nothing.
func TestFailedReadAheadHarmsNoReaderWhoseOwnRequestIsSlow(t *testing.T) {
	var requests atomic.Int32
	touched := make(chan struct{})
	r, failures := newHalfRig(t, func(ctx context.Context, _ *fakeView) error {
		if requests.Add(1) == 1 {
			ctx.Done()
			<-touched
			return view.ErrGone
		}
		close(touched)
		time.Sleep(300 * time.Millisecond)
		return nil
	})
	p := r.python(`import time
pages = mmap.mmap(f, 0, prot=1)
pages.madvise(mmap.MADV_RANDOM)
os.posix_fadvise(f, B, 1, os.POSIX_FADV_WILLNEED)
time.sleep(0.1)
pages[2 * B]`)
	assert.Empty(t, r.await(p))
	assert.True(t, p.ProcessState.Success(), p.ProcessState)
	assert.Empty(t, failures)
}

func TestAMountsGapGoesByItsMountPointAndASubvolumesByItsDirectory(t *testing.T) {
	v := newFakeView()
	f := New(v, tree.Snapshot{}, NewEntries(MaxEntriesBytes))
	for ino, want := range map[tree.Ino]tree.Ino{5: 5, tree.FirstMadeUp + 5: tree.Root} {
		gap := tree.Entry{Link: tree.Link{Parent: tree.Root}, Attr: tree.Attr{FileID: tree.FileID{Ino: ino}, Mode: unix.S_IFDIR}}
		gap.SetGap(true)
		f.entries.put(&gap)
		c := &call{}
		c.in.NodeId = uint64(ino)
		if ino >= tree.FirstMadeUp {
			assert.Nil(t, f.gapAt(c), "an earlier release has listed it")
			gap.SetOwnerless()
			f.entries.put(&gap)
		}
		require.Len(t, f.gapAt(c), 1)
		assert.Equal(t, want, f.gapAt(c)[0].Ino)
		gap.SetGapOwner(1001)
		f.entries.put(&gap)
		assert.Equal(t, []tree.Attr{{UID: 1001}}, f.gapAt(c)[1:])
		gap.SetUnlisted()
		f.entries.put(&gap)
		assert.Nil(t, f.gapAt(c), "damage is no user's doing")
	}
}
