package slurm_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/lab/labtest"
)

func TestWritableJobs(t *testing.T) { testWritableJobs(t, "") }

func TestWritableJobsInContainers(t *testing.T) {
	testWritableJobs(t, "JobContainerType=job_container/tmpfs\nPrologFlags=Contain\n")
}

func testWritableJobs(t *testing.T, settings string) {
	if !isolate(t) {
		return
	}
	if settings != "" { // as in withJobContainers
		t.Setenv("TMPDIR", "/var/tmp")
		require.NoError(t, unix.Mount("shm", "/dev/shm", "tmpfs", 0, ""))
	}
	const size = "--farsnap-writable-size=32MiB"
	r, home := newRig(t, settings), labtest.Dir(t)
	require.NoError(t, os.MkdirAll(r.sources+"/next/mine", 0o755))
	require.NoError(t, os.Chown(r.sources+"/next/mine", alice, alice))
	r.snapshot(t)
	require.NoError(t, unix.Mount("home", home, "tmpfs", 0, "size=1m"))
	defer func() { _ = unix.Unmount(home, unix.MNT_DETACH) }()
	awaitNoLayer := func(t *testing.T) {
		for _, node := range nodes {
			await(t, "the layers to go", func() bool { left, _ := filepath.Glob(r.Data(node) + "/layers/*"); return len(left) == 0 })
		}
	}
	salloc := func(t *testing.T, script string, flags ...string) string {
		return ok(t, r.as(t, alice, "salloc", append(flags, "--quiet", size, "sh", "-ec", script)...))
	}

	t.Run("a node's steps share a layer, and the next job has a kept one's writes", func(t *testing.T) {
		const script = `srun sh -c 'echo x >>$DATA/mine/$SLURMD_NODENAME'; srun --farsnap-look-ahead sh -c 'cat $DATA/mine/* | wc -l'`
		assert.Equal(t, "1\n1", salloc(t, script, "--nodes=2", "--farsnap-writable-each-node"))
		assert.Equal(t, "1", salloc(t, script, "--nodelist=worker-0", "--farsnap-writable="+home+"/kept"))
		assert.Equal(t, "2", salloc(t, script, "--nodelist=worker-1", "--farsnap-writable="+home+"/kept"))
		awaitNoLayer(t)
		assert.Equal(t, "x\nx\n", read(home+"/kept/mine/worker-0")+read(home+"/kept/mine/worker-1"))
	})
	t.Run("a failed copy fails the job, and loses nothing", func(t *testing.T) {
		for i, submit := range [][]string{{"srun", "sh", "-c"}, {"sbatch", "--wait", "--output=/dev/null", "--wrap"}} {
			full, rescued := home+"/"+submit[0], labtest.Dir(t)
			require.NoError(t, os.Chown(rescued, alice, alice))
			args := append([]string{size, "--nodelist=worker-0", "--farsnap-writable=" + full}, submit[1:]...)
			refused(t, r.as(t, alice, submit[0], append(args, "seq 300000 >$DATA/mine/big")...), []string{"no space left on device", "Submitted"}[i])
			r.awaitIdle(t)
			id := regexp.MustCompile(`[0-9a-f]{12}`).FindString(ok(t, r.as(t, alice, "farsnap", "layers")))
			ok(t, r.as(t, alice, "farsnap", "layers", "save", id, "--to", rescued))
			assert.Contains(t, read(rescued+"/mine/big"), "\n300000\n")
		}
	})
	if settings != "" {
		return // The rest doesn't depend on containers.
	}
	t.Run("a job outlasts the agent, and is saved when it is cancelled", func(t *testing.T) {
		j := r.submit(t, "#SBATCH --farsnap-writable=kept\necho a >$DATA/mine/f; echo ready; GATE; srun sh -c 'echo b >>$DATA/mine/f'\n"+
			"echo c >>$DATA/mine/f; echo done; exec sleep 600", size, "--nodelist=worker-0")
		j.awaitLines("ready")
		require.NoError(t, r.Kill("worker-0"))
		require.NoError(t, r.Start(t.Context(), "worker-0"))
		j.open()
		j.awaitLines("ready", "done")
		ok(t, r.as(t, alice, "scancel", j.id))
		awaitNoLayer(t)
		assert.Equal(t, "a\nb\nc\n", read(j.dir+"/kept/mine/f"))
		await(t, "the view to go", func() bool { left, _ := filepath.Glob(r.Data("worker-0") + "/views/*"); return len(left) == 0 })
	})
	t.Run("a job on several nodes gets only the layers that it asks for on each", func(t *testing.T) {
		const reason = "use --farsnap-results=PATH=DIR"
		for _, flag := range []string{"--farsnap-writable", "--farsnap-writable=" + home + "/several"} {
			refused(t, r.as(t, alice, "sbatch", flag, "--nodes=2", "--wrap=true"), reason)
			refused(t, r.as(t, alice, "sbatch", flag, "--nodes=1-2", "--wrap=true"), reason)
			refused(t, r.as(t, alice, "sbatch", flag, "--wrap=true", ":", "--ntasks=1"), reason)
			refused(t, r.as(t, alice, "salloc", flag, "--nodes=2", "true"), reason)
			refused(t, r.as(t, alice, "srun", flag, "--nodes=2", "true"), reason)
			refused(t, r.as(t, alice, "salloc", flag, "sbatch", "--nodes=2", "--wrap=true"), reason)
			j := r.submit(t, "echo ran", flag, size, "--ntasks=40") // Only Slurm knows that this takes two.
			j.awaitState("FAILED")
			assert.Contains(t, j.log(), reason)
			assert.NotContains(t, j.log(), "ran\n")
		}
		refused(t, r.as(t, alice, "sbatch", "--farsnap-writable-each-node", "--farsnap-writable=/kept", "--wrap=true"), reason)
	})
	t.Run("bad flags", func(t *testing.T) {
		refused(t, r.as(t, alice, "srun", "--farsnap-writable", "--farsnap-writable-size=lots", "true"), "--farsnap-writable-size: ")
		refused(t, r.as(t, alice, "srun", size, "--farsnap-writable="+r.dir+"/roots", "true"), "permission denied")
		refused(t, r.as(t, alice, "salloc", "srun", "--farsnap-writable", "true"), "to sbatch or salloc only")
		for flags, reason := range map[string]string{
			"--farsnap-writable=":                                "is empty",
			"--farsnap-writable=/kept --farsnap-writable":        "takes one value",
			"--farsnap-writable --farsnap-writable-size=50000":   "at least 32 MiB",
			"--hold --farsnap-warm=cold --export-file=/dev/null": "--export-file hides",
			"--hold --farsnap-warm=../data":                      "leads out of the tree",
			"--farsnap-pin=slurm/run-1":                          "kept for jobs' own pins",
		} {
			refused(t, r.as(t, alice, "sbatch", append(strings.Fields(flags), "--wrap=true")...), reason)
		}
		j := r.submit(t, "#SBATCH --farsnap-writable=kept\ntrue", size, "--farsnap-writable", "--quiet", "--wait")
		assert.NoDirExists(t, j.dir+"/kept")
	})
}
