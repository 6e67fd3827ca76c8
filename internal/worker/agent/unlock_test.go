package agent_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
	assert.Equal(t, "hello", survivor.output.String())
}
