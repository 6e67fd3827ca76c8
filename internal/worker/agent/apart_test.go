package agent_test

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/loopdisk"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

// waitingJob starts a job that reads a file once the function that it returns is called.
func (r *rig) waitingJob(t *testing.T, uid uint32, flags ...string) (finish func()) {
	flag := emptyDir(t, int(uid)) + "/started"
	script := `touch "$0"; while [ -e "$0" ]; do sleep 0.02; done; cat $FARSNAP_ROOT/hello`
	job := start(t, r.farsnap(uid, slices.Concat([]string{"run", "--at", emptyDir(t, root)}, flags, []string{"--", "sh", "-c", script, flag})...))
	awaitFile(t, flag)
	return func() {
		require.NoError(t, os.Remove(flag))
		assert.Equal(t, 0, job.wait(t), "%s", &job.output)
	}
}

func TestUsesOfOnePin(t *testing.T) {
	r := newRig(t, usersTree(t))
	ok(t, r.farsnap(alice, "pin", "--share", "shared"))

	t.Run("only one user's jobs share a view, and a forced unmount ends no other", func(t *testing.T) {
		view := r.mount(t, alice, "--pin=shared")
		jobs := []func(){r.waitingJob(t, alice, "--pin=shared"), r.waitingJob(t, alice, "--pin=shared"), r.waitingJob(t, bob, "--pin=@4001/shared")}
		assert.Len(t, r.views(t), 3)
		require.NoError(t, unix.Unmount(view, unix.MNT_FORCE|unix.MNT_DETACH))
		for _, finish := range jobs {
			finish()
		}
		r.awaitNothing(t)
	})
	t.Run("a mount that is asked for again after a restart is made once", func(t *testing.T) {
		view := emptyDir(t, root)
		request := &pb.ViewRequest{Path: []byte(view), Use: uuid.NewString()}
		mount := func() error {
			return agent.CallPastRestart(t.Context(), r.config(t), func(c *agent.Client) error {
				_, err := c.Mount(t.Context(), request)
				return err
			})
		}
		require.NoError(t, mount())
		r.restart(t)
		require.NoError(t, mount())
		assert.Len(t, mountsBelow(t, view), 1)
		request.Use = uuid.NewString()
		assert.ErrorContains(t, mount(), "already mounted")
		ok(t, r.farsnap(root, "unmount", view))
	})
}

func TestAFullOrStalledDiskShowsInTheStatus(t *testing.T) {
	r := newRig(t, usersTree(t))
	cfg, at := r.config(t), emptyDir(t, root)
	dir := labtest.Dir(t)
	disk, err := loopdisk.New(loopdisk.Ext4, dir+"/image", mkdir(t, dir+"/disk", 0o755, root), 64<<20)
	require.NoError(t, err)
	require.NoError(t, agent.Stop(t.Context(), cfg))
	cfg.Agent.Dir = dir + "/disk/agent"
	require.NoError(t, cfg.Save(cfg.Path))
	r.restart(t)
	t.Cleanup(func() {
		assert.NoError(t, agent.Stop(context.Background(), cfg))
		assert.NoError(t, disk.Unmount())
	})
	says := func(text string) func() bool {
		return func() bool {
			said, _ := r.farsnap(root, "status").CombinedOutput()
			return strings.Contains(string(said), text)
		}
	}
	finish := r.waitingJob(t, root)

	free, err := disk.Fill()
	require.NoError(t, err)
	require.Eventually(t, says("no space left"), soon, tick)
	require.NoError(t, free())
	require.Eventually(t, func() bool { return !says("agent.dir")() }, soon, tick)

	ok(t, exec.Command("fsfreeze", "-f", dir+"/disk"))
	thaw := sync.OnceFunc(func() { ok(t, exec.Command("fsfreeze", "-u", dir+"/disk")) })
	defer thaw()
	job := start(t, r.farsnap(root, "run", "--at", at, "--pin=named", "true"))
	require.Eventually(t, says("a write to agent.dir"), 3*soon, 100*time.Millisecond)
	assert.Contains(t, agent.WhyWaiting(t.Context(), cfg), "its own disk")
	thaw()
	assert.Equal(t, 0, job.wait(t), "%s", &job.output)
	finish()
}

func TestOnATerminalEachInterruptReachesTheCommandOnce(t *testing.T) {
	r := newRig(t, usersTree(t))
	keyboard, terminal := newTerminal(t)
	log := emptyDir(t, root) + "/log"
	cmd := r.farsnap(root, "run", "--at", emptyDir(t, root), "--", "sh", "-c",
		`trap 'printf i >>$0' INT; trap 'printf x >>$0' XCPU; printf s >$0; while :; do sleep 0.02; done`, log)
	cmd.Stdin, cmd.SysProcAttr.Setctty = terminal, true
	job := start(t, cmd)
	var want string
	expect := func(more string) {
		want += more
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			got, _ := os.ReadFile(log)
			assert.Equal(t, want, string(got))
		}, soon, tick)
	}
	expect("s")
	for range 10 {
		require.NoError(t, job.Process.Signal(unix.SIGINT))
		expect("i")
		_, err := keyboard.WriteString("\x03")
		require.NoError(t, err)
		expect("i")
		require.NoError(t, job.Process.Signal(unix.SIGXCPU)) // It is passed on after any second SIGINT.
		expect("x")
	}
}
