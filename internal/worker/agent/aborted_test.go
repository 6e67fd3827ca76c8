package agent_test

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/lab"
	"farsnap/internal/worker/fusefs"
)

// feignOldKernel has uname say 2.6 to the processes that this goroutine starts.
func feignOldKernel(t *testing.T) {
	const uname26 = 0x20000
	runtime.LockOSThread()
	old, _, errno := unix.RawSyscall(unix.SYS_PERSONALITY, uname26, 0, 0)
	require.Zero(t, errno)
	t.Cleanup(func() {
		_, _, _ = unix.RawSyscall(unix.SYS_PERSONALITY, old, 0, 0)
		runtime.UnlockOSThread()
	})
}

func TestAReadThatEndsWithTheAgentFailsItsJob(t *testing.T) {
	r := newRig(t, numberedFiles(t))
	feignOldKernel(t)
	r.restart(t)
	gated := func(script string) (*background, string) {
		dir := emptyDir(t, alice)
		job := start(t, r.farsnap(alice, "run", "--at", emptyDir(t, root), "--pin=one", "sh", "-c",
			`cd $FARSNAP_ROOT/dir; ls -l >$0/list; cat 0 >$0/in; touch $0/ready; until [ -e $0/go ]; do sleep 0.02; done; `+script, dir))
		awaitFile(t, dir+"/ready")
		return job, dir
	}
	careless, carelessDir := gated("dd if=1 of=$0/out iflag=direct bs=4k; touch $0/done")
	brief, briefDir := gated("touch $0/done")
	idle, idleDir := gated("cat 2 >$0/out")
	r.link(t, lab.LinkCut)
	write(t, carelessDir+"/go", 0o644, root, nil)
	views, err := os.ReadDir(r.config(t).Agent.Dir + "/views")
	require.NoError(t, err)
	ledger := "/run/farsnap-" + strings.TrimSuffix(views[len(views)-1].Name(), ".json") + ".requests1"
	assert.Eventually(t, func() bool {
		jobs, _ := fusefs.Aborted(ledger)
		return len(jobs) == 1 && jobs[0] == careless.Process.Pid
	}, soon, tick)

	// Two of the commands end while no agent runs.
	require.NoError(t, r.Kill(worker))
	write(t, briefDir+"/go", 0o644, root, nil)
	awaitFile(t, carelessDir+"/done")
	awaitFile(t, briefDir+"/done")
	assert.Never(t, func() bool { return unix.Kill(careless.Process.Pid, 0) != nil }, 200*tick, tick, "run didn't wait for the next agent")
	r.link(t, lab.LinkHeal)
	require.NoError(t, r.Start(t.Context(), worker))
	assert.Equal(t, 1, careless.wait(t), "%s", &careless.output)
	assert.Contains(t, careless.output.String(), "the agent ended during a read")
	assert.Equal(t, 0, brief.wait(t), "%s", &brief.output)

	r.restart(t)
	write(t, idleDir+"/go", 0o644, root, nil)
	assert.Equal(t, 0, idle.wait(t), "%s", &idle.output)
	assert.Eventually(t, func() bool { return unix.Access(ledger, unix.F_OK) != nil }, soon, tick)
}
