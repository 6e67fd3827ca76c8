package agent_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/mounts"
)

func TestADeadMountFailsUntilItIsUnmounted(t *testing.T) {
	r := newRig(t, numberedFiles(t))
	fails := func(view string) {
		r.awaitNothing(t)
		refused(t, exec.Command("stat", view+"/dir"), "not connected")
	}
	left := func(pattern string) []string {
		found, _ := filepath.Glob(r.Data(worker) + "/views/" + pattern)
		return found
	}

	killed, aborted := r.mount(t, alice), r.mount(t, alice)
	busy, err := mounts.OpenDir(aborted)
	require.NoError(t, err)
	require.ErrorIs(t, unix.Unmount(aborted, unix.MNT_FORCE), unix.EBUSY)
	busy.Close()
	r.awaitPins(t, 1)
	require.NoError(t, r.Kill(worker))
	require.NoError(t, unix.Kill(r.keepers()[0], unix.SIGKILL))
	require.Eventually(t, func() bool { return exec.Command("stat", "-f", killed).Run() != nil }, soon, tick)
	require.NoError(t, r.Start(t.Context(), worker))
	r.restart(t)
	for _, view := range []string{killed, aborted} {
		fails(view)
		refused(t, r.farsnap(bob, "unmount", view), "permission denied")
		ok(t, r.farsnap(alice, "unmount", view))
		require.Empty(t, mountsBelow(t, view))
	}
	require.Eventually(t, func() bool { return left("*") == nil }, soon, tick)

	unrecorded, stopped := r.mount(t, alice), r.mount(t, alice)
	require.NoError(t, r.Kill(worker))
	for _, record := range left("*.json") {
		require.NoError(t, os.Remove(record))
	}
	require.NoError(t, r.Start(t.Context(), worker))
	require.Error(t, exec.Command("stat", "-f", unrecorded).Run())
	fails(unrecorded)
	status, _ := r.farsnap(alice, "status").CombinedOutput() // It fails for a problem.
	require.Contains(t, string(status), "have died")
	refused(t, r.farsnap(bob, "unmount", unrecorded), "permission denied")
	ok(t, r.farsnap(alice, "unmount", unrecorded))
	require.NoError(t, agent.Stop(t.Context(), r.config(t)))
	require.Empty(t, mountsBelow(t, stopped))
}

func TestWarmRefusesARelativePathInAViewThatItCantPlace(t *testing.T) {
	r := newRig(t, numberedFiles(t))
	home := emptyDir(t, alice)
	view := mkdir(t, home+"/view", 0o755, alice)
	ok(t, r.farsnap(alice, "mount", view))
	for _, trouble := range []string{`chmod 0 "$1"`, `"$0" unmount "$1/view"`} {
		require.NoError(t, os.Chmod(home, 0o755))
		cmd := r.farsnap(alice)
		cmd.Path, cmd.Args = "/bin/sh", []string{"sh", "-c", `cd "$1/view/dir" && ` + trouble + ` && "$0" estimate .`, cmd.Path, home}
		refused(t, cmd, "no path of yours leads to the working directory")
	}
}
