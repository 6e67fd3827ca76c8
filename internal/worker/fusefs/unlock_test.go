package fusefs

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
)

func TestThreadsThatWaitForALookupsLocksCanBeKilled(t *testing.T) {
	for name, first := range map[string]string{
		"a whole path":             `exec stat -c%s $0/lib/slow0`,
		"a relative path":          `cd $0/lib && exec stat -c%s slow0`,
		"making a file":            `(: >$0/lib/slow0) 2>&1 | grep -q Read-only && echo 5`,
		"making a directory below": `mkdir $0/lib/slow0/new 2>&1 | grep -q "Not a dir" && echo 5`,
		"open":                     `cd $0/lib && exec wc -c <slow0`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newFakeView()
			lib := v.add(tree.Root, "lib", unix.S_IFDIR, 0)
			for i := range 2 {
				v.add(lib, fmt.Sprint("slow", i), unix.S_IFREG, 5)
			}
			v.before = func(ctx context.Context, name string) error {
				if strings.HasPrefix(name, "slow") {
					return v.stall(ctx)
				}
				return nil
			}
			r := mount(t, v)
			survivors := []*process{r.start("sh", "-c", first, r.top)}
			v.awaitWaiting(t, 1)
			killed := []*process{r.atLock(`exec stat $0/lib/slow0`), r.atLock(`exec mkdir $0/lib/slow9`)}
			survivors = append(survivors, r.atLock(`exec stat -c%s $0/lib/slow1`))
			killed = append(killed, r.atLock(`exec stat $0/lib/slow1`))
			for _, p := range killed {
				require.NoError(t, p.Process.Kill())
			}
			for _, p := range killed {
				r.await(p)
			}

			close(v.healed)
			for _, p := range survivors {
				assert.Equal(t, "5\n", r.await(p))
			}
		})
	}
}

func TestUnderAReadTimeoutAThreadBehindALookupCanBeKilled(t *testing.T) {
	for name, first := range map[string]string{
		"a whole path":         `exec stat $0/lib/sub/slow`,
		"a relative path":      `cd $0/lib && exec stat sub/slow`,
		"through a descriptor": `exec 7<$0/lib; exec stat /dev/fd/7/sub/slow`,
		"through another's":    `sleep 60 7<$0/lib >&- 2>&- & until [ -e /proc/$!/fd/7 ]; do :; done; stat /proc/$!/fd/7/sub/slow; kill $!`,
		"through a bind":       `exec stat $1/sub/slow`,
		"from a directory":     `cd / && exec python3 -c "import os; os.stat('sub/slow', dir_fd=os.open('$0/lib', os.O_PATH))"`,
	} {
		t.Run(name, func(t *testing.T) {
			testenv.NeedPrograms(t, "python3")
			t.Parallel()
			v := newFakeView()
			v.timeout = time.Hour
			v.add(tree.Root, "second", unix.S_IFREG, 0) // With the inode number of the machine's root, lib would expire by chance.
			v.add(v.add(v.add(tree.Root, "lib", unix.S_IFDIR, 0), "sub", unix.S_IFDIR, 0), "slow", unix.S_IFREG, 5)
			var down atomic.Bool
			v.before = func(ctx context.Context, _ string) error {
				if !down.Load() {
					return nil
				}
				return cmp.Or(v.stall(ctx), view.ErrTimeout) // The test says when the time is up.
			}
			r := mount(t, v)
			require.Equal(t, "directory\n", r.await(r.start("stat", "-c%F", r.top+"/lib/sub")))
			bound := t.TempDir()
			if strings.Contains(first, "$1") {
				require.NoError(t, unix.Mount(r.top+"/lib", bound, "", unix.MS_BIND, ""))
				defer func() { require.NoError(t, unix.Unmount(bound, unix.MNT_DETACH)) }()
			}
			down.Store(true)
			survivor := r.start("sh", "-c", first, r.top, bound)
			v.awaitWaiting(t, 1)
			killed := r.atLock(`exec stat $0/lib/sub/slow`)
			require.NoError(t, killed.Process.Kill())
			r.await(killed)

			close(v.healed)
			assert.Contains(t, r.await(survivor), "Input/output error")
			assert.Equal(t, "directory\n", r.await(r.start("stat", "-c%F", r.top+"/lib/sub")), "the kernel has kept the names")
		})
	}
}

func TestASecondLookupOfANameEndsWithTheFirst(t *testing.T) {
	v := newFakeView()
	v.before = func(ctx context.Context, _ string) error { return v.stall(ctx) }
	r := mount(t, v)
	first := r.start("stat", r.top+"/slow")
	v.awaitWaiting(t, 1)
	second := r.atLock(`exec stat $0/slow`)
	require.NoError(t, second.Process.Kill())
	require.NoError(t, first.Process.Kill())
	r.await(first)
	r.await(second)
}

func TestTheSearchForKilledThreadsSkipsHealthyProcesses(t *testing.T) {
	cmd := exec.Command("sleep", "1000")
	require.NoError(t, cmd.Start())
	listed := func() bool { return slices.Contains(threadsThatMayBeDying(), thread(cmd.Process.Pid)) }
	assert.Eventually(t, func() bool { return !listed() }, soon, tick)
	require.NoError(t, cmd.Process.Kill())
	assert.Eventually(t, listed, soon, tick)
	assert.Error(t, cmd.Wait())
}

func TestALaterThreadThatWaitsForALookupsLockCanBeKilled(t *testing.T) {
	testenv.NeedPrograms(t, "python3")
	v := newFakeView()
	v.add(tree.Root, "slow", unix.S_IFREG, 5)
	v.before = func(ctx context.Context, _ string) error { return v.stall(ctx) }
	r := mount(t, v)
	survivor := r.start("stat", "-c%s", r.top+"/slow")
	v.awaitWaiting(t, 1)
	killed := r.start("python3", "-c", "import os, sys, threading; threading.Thread(target=os.stat, args=sys.argv[1:]).start()", r.top+"/slow")
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(thread(killed.Process.Pid).siblings(), func(t thread) bool {
			stack, _ := t.read("stack")
			return strings.Contains(stack, "d_alloc_parallel") || strings.Contains(stack, "fuse")
		})
	}, soon, tick)
	require.NoError(t, killed.Process.Kill())
	r.await(killed)
	close(v.healed)
	assert.Equal(t, "5\n", r.await(survivor))
}

// atLock starts a script, and returns once that waits for a lock of a path walk.
func (r *rig) atLock(script string) *process {
	p := r.start("sh", "-c", script, r.top)
	require.Eventually(r.t, func() bool {
		status, _ := thread(p.Process.Pid).read("status")
		stack, _ := thread(p.Process.Pid).read("stack")
		r.fs.unlocker.mu.Lock()
		defer r.fs.unlocker.mu.Unlock()
		// A killed thread elsewhere on the machine may have had the lock dropped already.
		return len(r.fs.unlocker.sentBack) > 0 || strings.HasPrefix(field(status, "State"), "D") && strings.Contains(stack, "filename_")
	}, soon, tick)
	return p
}
