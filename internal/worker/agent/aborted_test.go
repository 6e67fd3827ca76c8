package agent_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/worker/fusefs"
)

// onOldKernel has the rig's agents and keeper, from now on, take this kernel for one that can't send a request again.
func (r *rig) onOldKernel(t *testing.T) *rig {
	r.oldKernel = true
	r.restart(t)
	return r
}

// Start has uname say 2.6 to the new process, after onOldKernel.
func (r *rig) Start(ctx context.Context, name string) error {
	if r.oldKernel {
		const uname26 = 0x20000
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		old, _, _ := unix.RawSyscall(unix.SYS_PERSONALITY, uname26, 0, 0)
		defer func() { _, _, _ = unix.RawSyscall(unix.SYS_PERSONALITY, old, 0, 0) }()
	}
	return r.Lab.Start(ctx, name)
}

func onBothKernels(t *testing.T, fill func(top string), test func(*testing.T, *rig)) {
	t.Parallel()
	t.Run("this kernel", func(t *testing.T) { test(t, newRig(t, fill)) })
	t.Run("an old kernel", func(t *testing.T) { test(t, newRig(t, fill).onOldKernel(t)) })
}

// onlyView returns the id of the rig's one view.
func (r *rig) onlyView(t *testing.T) string {
	records, err := filepath.Glob(r.config(t).Agent.Dir + "/views/*.json")
	require.NoError(t, err)
	require.Len(t, records, 1)
	return strings.TrimSuffix(filepath.Base(records[0]), ".json")
}

func TestTheNextAgentAnswersWhatAnOldKernelHasHandedOver(t *testing.T) {
	testenv.NeedPrograms(t, "python3")
	r := newRig(t, numberedFiles(t)).onOldKernel(t)
	view := r.mount(t, root)
	ok(t, exec.Command("ls", "-l", view+"/dir"))
	ledger := fusefs.LedgerPath(r.onlyView(t))
	require.FileExists(t, ledger)
	r.link(t, lab.LinkCut)
	// Its handler returns at once, and the direct read goes on waiting.
	const script = `import mmap, os, signal, sys; signal.signal(signal.SIGUSR1, print)
page = mmap.mmap(-1, 4096); os.preadv(os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT), [page], 0); open(sys.argv[2], "wb").write(page)`
	out := t.TempDir()
	var readers []*background
	for i := range 4 {
		reader := start(t, exec.Command("python3", "-c", script, fmt.Sprint(view, "/dir/", i), fmt.Sprint(out, "/", i)))
		require.Eventually(t, func() bool {
			stack, _ := os.ReadFile(fmt.Sprint("/proc/", reader.Process.Pid, "/stack"))
			return strings.Contains(string(stack), "request_wait_answer") && strings.Contains(string(stack), "fuse_direct")
		}, soon, tick)
		require.NoError(t, reader.Process.Signal(unix.SIGUSR1)) // The kernel tells of no later signal.
		readers = append(readers, reader)
	}
	kill := func(reader *background) {
		require.NoError(t, reader.Process.Kill())
		assert.Equal(t, -1, reader.wait(t))
	}
	ok(t, exec.Command("stat", "-f", view)) // The agent has taken all earlier requests.
	require.NoError(t, r.Kill(worker))
	kill(readers[0])
	require.NoError(t, r.Start(t.Context(), worker))
	r.restart(t)
	kill(readers[1])
	r.link(t, lab.LinkHeal)
	for i := 2; i < len(readers); i++ {
		require.Zero(t, readers[i].wait(t), "%s", &readers[i].output)
		got, err := os.ReadFile(fmt.Sprint(out, "/", i))
		require.NoError(t, err)
		assert.Equal(t, noise(byte(i), 4096), got)
	}
	ok(t, r.farsnap(root, "unmount", view))
	assert.Eventually(t, func() bool { return unix.Access(ledger, unix.F_OK) != nil }, soon, tick)
}

func TestAReadThatEndedWithAnEarlierReleasesAgentFailsItsJob(t *testing.T) {
	r := newRig(t, numberedFiles(t))
	dir := emptyDir(t, alice)
	job := start(t, r.farsnap(alice, "run", "--at", emptyDir(t, root), "sh", "-c", "touch $0/ready; sleep 1000", dir))
	awaitFile(t, dir+"/ready")
	list := "/run/farsnap-" + r.onlyView(t) + ".requests1"
	require.NoError(t, r.Kill(worker))
	const opRead = 15
	write(t, list, 0o600, root, []byte{80, 0, 0, 0, opRead, 127: 0})
	require.NoError(t, r.Start(t.Context(), worker))
	assert.NotZero(t, job.wait(t))
	assert.Contains(t, job.output.String(), "agent ended during a read")
	assert.NoFileExists(t, list)
}
