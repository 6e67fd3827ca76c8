package agent_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/worker/agent"
)

func TestAMountThatLosesItsAgentsFilesCutsNoReadShort(t *testing.T) {
	r := newRig(t, func(top string) { write(t, top+"/shard", 0o644, root, noise(1, 4<<20)) })
	for _, c := range []struct {
		removed string
		ends    bool
	}{{"keeper.sock", false}, {"views/*.json", true}, {"", true}} {
		view, dir := r.mount(t, root), t.TempDir()
		reader := start(t, exec.Command("sh", "-c", `exec <$0/shard; head -c 1 >/dev/null; touch $1/in; until [ -e $1/go ]; do sleep 0.02; done
			LC_ALL=C dd bs=3M count=1 of=/dev/null`, view, dir))
		awaitFile(t, dir+"/in")
		require.NoError(t, r.Kill(worker))
		if c.removed == "" {
			require.NoError(t, agent.Stop(t.Context(), r.config(t)))
		} else {
			files, _ := filepath.Glob(filepath.Join(r.config(t).Agent.Dir, c.removed))
			for _, file := range files {
				require.NoError(t, os.Remove(file))
			}
			require.NoError(t, r.Start(t.Context(), worker))
			_ = r.farsnap(root, "status").Run()
		}
		if c.ends && c.removed != "" {
			require.Eventually(t, func() bool { _, err := os.Stat(view + "/absent"); return !os.IsNotExist(err) }, soon, tick)
		}
		write(t, dir+"/go", 0o644, root, nil)
		failed := reader.wait(t) != 0
		assert.Equal(t, c.ends, failed, "%s: %s", c.removed, &reader.output)
		assert.NotContains(t, reader.output.String(), "0+1 records", c.removed)
	}
}

func TestAViewsEndFailsAllButAnIdleShell(t *testing.T) {
	r := newRig(t, numberedFiles(t))
	gated := func(args ...string) (finish func() int) {
		dir, cmd := emptyDir(t, alice), r.farsnap(alice, args...)
		cmd.Env = append(cmd.Env, "SHELL=/bin/sh")
		cmd.Stdin = strings.NewReader("cat $FARSNAP_ROOT/dir/1; cd " + dir + "; touch in; until [ -e go ]; do sleep 0.02; done")
		job := start(t, cmd)
		awaitFile(t, dir+"/in")
		return func() int { write(t, dir+"/go", 0o644, root, nil); return job.wait(t) }
	}
	outer := r.mount(t, root)
	finish := gated("run", "--at", outer+"/dir", "sh")
	ok(t, r.farsnap(root, "unmount", outer))
	assert.NotZero(t, finish(), "the way to its view has ended")

	finish = gated("shell", "--at", emptyDir(t, root))
	require.NoError(t, agent.Stop(t.Context(), r.config(t)))
	assert.NotZero(t, finish(), "its agent was stopped")

	node, err := config.Load(r.Config("catalog-0"))
	require.NoError(t, err)
	node.Destination.IdleLimit = config.Duration(8 * time.Second)
	require.NoError(t, node.Save(node.Path))
	require.NoError(t, r.Kill("catalog-0"))
	require.NoError(t, r.Start(t.Context(), "catalog-0"))
	require.NoError(t, r.Start(t.Context(), worker))
	list := emptyDir(t, alice) + "/list"
	finish = gated("shell", "--at", emptyDir(t, root), "--record", list)
	require.Eventually(t, func() bool { return len(r.views(t)) == 0 }, 2*soon, tick)
	assert.Zero(t, finish())
	assert.Equal(t, "dir/1", ok(t, exec.Command("cat", list)))
}

func TestAProcessThatOutlivesAKilledJobLosesItsViewWhole(t *testing.T) {
	r := newRig(t, func(top string) { write(t, top+"/shard", 0o644, root, noise(1, 4<<20)) })
	dir := emptyDir(t, root)
	write(t, dir+"/leftover", 0o644, root, []byte(`exec <$FARSNAP_ROOT/shard >/dev/null 2>&1; cd `+dir+`; head -c 1; touch in
		until [ -e go ] || [ ! -e leftover ]; do sleep 0.02; done
		LC_ALL=C dd bs=3M count=1 of=/dev/null 2>saying; mv saying said`))
	cmd := r.farsnap(root, "run", "--at", emptyDir(t, root), "--", "sh", "-c", "setsid -f sh $0/leftover; while [ -e $0/leftover ] && [ ! -e $0/go ]; do sleep 0.02; done", dir)
	start(t, cmd)
	awaitFile(t, dir+"/in")
	require.NoError(t, cmd.Process.Kill())
	require.Eventually(t, func() bool {
		records, _ := filepath.Glob(r.config(t).Agent.Dir + "/views/*")
		return len(records) == 0
	}, soon, tick)
	write(t, dir+"/go", 0o644, root, nil)
	awaitFile(t, dir+"/said")
	said := ok(t, exec.Command("cat", dir+"/said"))
	assert.Contains(t, said, "not connected")
	assert.Contains(t, said, "0+0 records in")
}
