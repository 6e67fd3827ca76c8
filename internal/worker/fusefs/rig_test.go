package fusefs

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/worker/mounts"
)

const (
	soon = 20 * time.Second
	tick = time.Millisecond
)

// fakeView is a tree in memory. An entry's inode number is its place in entries, and each
// byte of a file is the lowest of that number.
type fakeView struct {
	entries []tree.Entry
	root    tree.Ino
	// before runs ahead of each lookup and each read, with the name. Its error is the answer.
	before func(ctx context.Context, name string) error
	short  bool // reads lack their last byte

	timeout time.Duration // of a stall
	// A read within the first atHand bytes of a file takes pause, in place of before.
	atHand int64
	pause  time.Duration

	noCatalog atomic.Bool // Stat fails

	waiting atomic.Int32
	healed  chan struct{}
}

func newFakeView() *fakeView {
	v := &fakeView{entries: make([]tree.Entry, 1), root: tree.Root, healed: make(chan struct{})}
	v.add(0, "", unix.S_IFDIR, 0)
	v.before = func(context.Context, string) error { return nil }
	return v
}

func (v *fakeView) add(dir tree.Ino, name string, kind uint32, size int64) tree.Ino {
	ino := tree.Ino(len(v.entries))
	v.entries = append(v.entries, tree.Entry{
		Link: tree.Link{Parent: dir, Name: name},
		Attr: tree.Attr{FileID: tree.FileID{Ino: ino, Gen: 7}, Mode: kind | 0o755, Nlink: 1, Size: size},
	})
	return ino
}

// stall waits until the test closes healed.
func (v *fakeView) stall(ctx context.Context) error {
	done := ctx.Done()
	v.waiting.Add(1)
	defer v.waiting.Add(-1)
	var expired <-chan time.Time
	if v.timeout > 0 {
		expired = time.After(v.timeout)
	}
	select {
	case <-expired:
		return view.ErrTimeout
	case <-done:
		return ctx.Err()
	case <-v.healed:
		return nil
	}
}

func (v *fakeView) awaitWaiting(t *testing.T, calls int) {
	t.Helper()
	require.Eventually(t, func() bool { return int(v.waiting.Load()) == calls }, soon, tick)
}

func (v *fakeView) Root() tree.Entry { return v.entries[v.root] }

func (v *fakeView) Lookup(ctx context.Context, dir tree.Ino, name string) (tree.Entry, error) {
	if err := v.before(ctx, name); err != nil {
		return tree.Entry{}, err
	}
	if i := slices.IndexFunc(v.entries, func(e tree.Entry) bool { return e.Parent == dir && e.Name == name }); i > 0 {
		return v.entries[i], nil
	}
	return tree.Entry{}, fs.ErrNotExist
}

func (v *fakeView) Stat(_ context.Context, ino tree.Ino) (tree.Entry, error) {
	if v.noCatalog.Load() {
		return tree.Entry{}, view.ErrTimeout
	} else if ino == 0 || ino >= tree.Ino(len(v.entries)) {
		return tree.Entry{}, fs.ErrNotExist
	}
	return v.entries[ino], nil
}

func (*fakeView) Pruned() bool { return false }

// StatInView takes an inode's last entry for the one in the view.
func (v *fakeView) StatInView(_ context.Context, ino tree.Ino) (tree.Entry, error) {
	for _, e := range slices.Backward(v.entries) {
		if e.Ino == ino {
			return e, nil
		}
	}
	return tree.Entry{}, fs.ErrNotExist
}

func (v *fakeView) ReadDir(_ context.Context, dir tree.Ino, offset int64, yield func(*tree.Entry) bool) error {
	for _, e := range v.entries {
		if e.Parent != dir {
			continue
		}
		if offset--; offset < 0 && !yield(&e) {
			break
		}
	}
	return nil
}

func (v *fakeView) ReadNames(ctx context.Context, dir tree.Ino, offset int64, yield func(*tree.Entry) bool) error {
	return v.ReadDir(ctx, dir, offset, yield)
}

func (v *fakeView) ReadAt(ctx context.Context, file *tree.Entry, p []byte, offset int64) (int, error) {
	p = p[:min(int64(len(p)), file.Size-offset)]
	if offset+int64(len(p)) <= v.atHand {
		ctx.Done()
		time.Sleep(v.pause)
	} else if err := v.before(ctx, "read "+v.entries[file.Ino].Name); err != nil {
		return 0, err
	}
	if v.short {
		p = p[:len(p)-1]
	}
	return copy(p, bytes.Repeat([]byte{byte(file.Ino)}, len(p))), nil
}

func (v *fakeView) ReadTimeout() time.Duration { return v.timeout }

// rig is a mount of a fakeView, served by the test's own process. So the test must reach it
// with package unix: package os would have the runtime poll its files, and could deadlock.
type rig struct {
	t      *testing.T
	fs     *FS
	device *os.File
	top    string
}

// viewID is unique on the machine, since Destroy ends every mount that has it.
func viewID(t *testing.T) string { return fmt.Sprint(t.Name(), "-", os.Getpid()) }

// newRig returns a mount that nothing serves yet.
func newRig(t *testing.T, v *fakeView) *rig {
	testenv.NeedFUSE(t)
	master := filepath.Join(t.TempDir(), "master")
	device, err := mounts.Create(master, viewID(t))
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, mounts.Destroy(master, viewID(t)))
		device.Close()
	})
	f := New(v, tree.Snapshot{Entries: int64(len(v.entries) - 1)}, NewEntries(MaxEntriesBytes))
	return &rig{t: t, fs: f, device: device, top: filepath.Join(master, Top)}
}

func mount(t *testing.T, v *fakeView) *rig {
	r := newRig(t, v)
	go r.fs.Serve(r.device)
	return r
}

// take reads one request from a device, and answers it or not.
func (r *rig) take(device *os.File, answer bool) {
	b := newBuffers()
	defer b.release()
	size, err := device.Read(b.request[:])
	require.NoError(r.t, err)
	if s := (&server{fs: r.fs}); answer {
		send(device.Fd(), s.answer(&call{server: s}, b, size))
	}
}

func (r *rig) open(name string, flags int) int {
	fd, err := unix.Open(filepath.Join(r.top, name), flags|unix.O_CLOEXEC, 0)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { unix.Close(fd) })
	return fd
}

func (r *rig) readFile(name string) ([]byte, error) {
	fd, err := unix.Open(filepath.Join(r.top, name), unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	var all []byte
	for piece := make([]byte, 64<<10); ; {
		n, err := unix.Read(fd, piece)
		if n <= 0 {
			return all, err
		}
		all = append(all, piece[:n]...)
	}
}

// process is a command that is running.
type process struct {
	*exec.Cmd
	output strings.Builder
	done   chan struct{}
}

func (r *rig) start(name string, args ...string) *process {
	p := &process{Cmd: exec.Command(name, args...), done: make(chan struct{})}
	p.Stdout, p.Stderr, p.Env = &p.output, &p.output, []string{"LC_ALL=C"}
	require.NoError(r.t, p.Start())
	go func() {
		_ = p.Wait()
		close(p.done)
	}()
	return p
}

// await returns what a process printed.
func (r *rig) await(p *process) string {
	r.t.Helper()
	select {
	case <-p.done:
	case <-time.After(soon):
		require.FailNow(r.t, "a process hangs", "%q", p.Args)
	}
	return p.output.String()
}
