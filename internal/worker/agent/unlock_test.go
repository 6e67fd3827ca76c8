package agent_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
)

func TestAProcessBehindALookupCanBeKilledAfterARestart(t *testing.T) {
	r := newRig(t, func(top string) { write(t, mkdir(t, top+"/lib", 0o755, root)+"/file", 0o644, root, []byte("hello")) })
	view := r.mount(t, root)
	require.DirExists(t, view+"/lib")
	restart := func() {
		require.NoError(t, r.Kill(worker))
		require.NoError(t, r.Start(t.Context(), worker))
	}
	restart() // This empties the agent's cache of listings.
	require.NoError(t, r.Pause("catalog-0"))
	defer func() { _ = r.Resume("catalog-0") }()
	waiter := func() *background {
		b := start(t, exec.Command("cat", view+"/lib/file"))
		require.Eventually(t, func() bool {
			stack, _ := os.ReadFile(fmt.Sprint("/proc/", b.Process.Pid, "/stack"))
			return strings.Contains(string(stack), "request_wait_answer") || strings.Contains(string(stack), "d_alloc_parallel")
		}, soon, tick)
		return b
	}
	survivor := waiter()
	for range 2 { // The second agent must not send it back again.
		killed := waiter()
		restart()
		require.NoError(t, killed.Process.Kill())
		killed.wait(t)
	}
	require.NoError(t, r.Resume("catalog-0"))
	assert.Zero(t, survivor.wait(t))
	assert.Equal(t, "hello", waitNotice.ReplaceAllString(survivor.output.String(), ""))
}

func TestAProcessBehindALookupCanBeKilledWithoutAnAgent(t *testing.T) {
	onBothKernels(t, func(top string) {
		write(t, top+"/file", 0o644, root, []byte("hello"))
		write(t, mkdir(t, top+"/lib", 0o755, root)+"/file", 0o644, root, []byte("hello"))
	}, testKillsBehindALookup)
}

func testKillsBehindALookup(t *testing.T, r *rig) {
	view := r.mount(t, root)
	require.DirExists(t, view+"/lib")
	require.NoError(t, r.Kill(worker))
	restart := sync.OnceFunc(func() { assert.NoError(t, r.Start(t.Context(), worker)) })
	defer restart()
	waiter := func(name string) *background {
		b := start(t, exec.Command("cat", view+name))
		require.Eventually(t, func() bool {
			stack, _ := os.ReadFile(fmt.Sprint("/proc/", b.Process.Pid, "/stack"))
			return strings.Contains(string(stack), "request_wait_answer") || strings.Contains(string(stack), "d_alloc_parallel")
		}, soon, tick)
		return b
	}
	var survivors, killed []*background
	for _, name := range []string{"/file", "/lib/file"} {
		survivors = append(survivors, waiter(name), waiter(name))
		killed = append(killed, waiter(name))
	}
	killed = append(killed, survivors[0]) // It can still be killed once the keeper has read its request.
	for _, b := range killed {
		require.NoError(t, b.Process.Kill())
		b.wait(t)
	}
	restart()
	for _, b := range survivors[1:] {
		assert.Zero(t, b.wait(t))
		assert.Equal(t, "hello", waitNotice.ReplaceAllString(b.output.String(), ""))
	}
}

func TestAFatalSignalAfterACaughtOneEndsAWaitWithoutAnAgent(t *testing.T) {
	testenv.NeedPrograms(t, "python3")
	onBothKernels(t, func(top string) { write(t, top+"/file", 0o644, root, []byte("hello")) }, testAFatalSignalAfterACaughtOne)
}

func testAFatalSignalAfterACaughtOne(t *testing.T, r *rig) {
	view := r.mount(t, root)
	ok(t, exec.Command("head", "-c0", view+"/file"))
	require.NoError(t, r.Kill(worker))
	restart := sync.OnceFunc(func() { assert.NoError(t, r.Start(t.Context(), worker)) })
	defer restart()
	waiter := func(name string) *background {
		b := start(t, exec.Command("python3", "-c", "import signal, sys; signal.signal(signal.SIGUSR1, print); print(open(sys.argv[1]).read())", view+name))
		require.Eventually(t, func() bool {
			stack, _ := os.ReadFile(fmt.Sprint("/proc/", b.Process.Pid, "/stack"))
			return strings.Contains(string(stack), "fuse_")
		}, soon, tick)
		return b
	}
	survivor := waiter("/file")
	for _, b := range []*background{waiter("/file"), waiter("/unknown")} {
		require.NoError(t, b.Process.Signal(unix.SIGUSR1))
		time.Sleep(100 * time.Millisecond) // The kernel acts on SIGTERM itself if that finds the thread running.
		require.NoError(t, b.Process.Signal(unix.SIGTERM))
		assert.Equal(t, -1, b.wait(t))
	}
	restart()
	assert.Zero(t, survivor.wait(t))
	assert.Equal(t, "hello\n", waitNotice.ReplaceAllString(survivor.output.String(), ""))
}

func TestARestartRemovesHalfWrittenRecords(t *testing.T) {
	r := newRig(t, func(string) {})
	cfg, err := config.Load(r.Config(worker))
	require.NoError(t, err)
	require.NoError(t, r.Kill(worker))
	path := cfg.Agent.Dir + "/views/view.json"
	left, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path))) // as durable.Save begins
	require.NoError(t, err)
	require.NoError(t, left.Close())
	require.NoError(t, r.Start(t.Context(), worker))
	r.mount(t, root)
	assert.NoFileExists(t, left.Name())
}

func TestAProcessWithAViewsFirstFileCanBeKilledWithoutAnAgent(t *testing.T) {
	r := newRig(t, func(top string) { write(t, top+"/file", 0o644, root, []byte("hello")) })
	at, dir := emptyDir(t, alice), emptyDir(t, alice)
	// The shell copies no descriptor, since the end of a copy would count as a close.
	start(t, r.farsnap(alice, "run", "--at", at, "--", "sh", "-c", "exec 3<$0/file; echo $$ >$1/pid; exec sleep 1000", at, dir))
	pid, err := strconv.Atoi(awaitLine(t, dir+"/pid"))
	require.NoError(t, err)
	require.NoError(t, r.Kill(worker))
	defer func() { assert.NoError(t, r.Start(t.Context(), worker)) }()
	require.NoError(t, unix.Kill(pid, unix.SIGKILL))
	assert.Eventually(t, func() bool { return unix.Kill(pid, 0) != nil }, soon, tick)
}
