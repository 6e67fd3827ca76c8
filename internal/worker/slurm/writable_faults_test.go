package slurm_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/lab/labtest"
)

const smallLayer = "--farsnap-writable-size=32MiB"

// newWritableRig gives alice the directory `mine` in the tree, and a home outside it.
func newWritableRig(t *testing.T, settings string) (r *rig, home string) {
	r, home = newRigWithLifetime(t, settings, time.Hour), labtest.Dir(t)
	require.NoError(t, os.MkdirAll(r.sources+"/next/mine", 0o755))
	require.NoError(t, os.Chown(r.sources+"/next/mine", alice, alice))
	require.NoError(t, os.Chown(home, alice, alice))
	r.snapshot(t)
	return r, home
}

func TestALayerBelongsToOneRun(t *testing.T) {
	if !isolate(t) {
		return
	}
	r, home := newWritableRig(t, "")
	t.Run("a job waits for the writes of one whose epilog is late", func(t *testing.T) {
		keep := "--farsnap-writable=" + home + "/chain"
		first := r.submit(t, "echo 100 >$DATA/mine/epoch; echo ready; exec sleep 600", smallLayer, keep, "--nodelist=worker-0")
		first.awaitLines("ready")
		slurmd, err := strconv.Atoi(strings.TrimSpace(read(r.dir + "/worker-0.pid")))
		require.NoError(t, err)
		require.NoError(t, unix.Kill(slurmd, unix.SIGSTOP))
		ok(t, r.as(t, alice, "scancel", first.id))
		next := r.submit(t, "cat $DATA/mine/epoch", smallLayer, keep, "--nodelist=worker-1")
		await(t, "its layer", func() bool { made, _ := filepath.Glob(r.Data("worker-1") + "/layers/*"); return len(made) > 0 })
		require.NoError(t, unix.Kill(slurmd, unix.SIGCONT))
		next.awaitLines("100")
		first.awaitState("CANCELLED")
		require.NoError(t, unix.Kill(slurmd, unix.SIGHUP)) // It registers again. Slurm would take it for silent until its next ping.
		r.awaitIdle(t)
	})
	t.Run("a requeued job goes on from its checkpoint on another node", func(t *testing.T) {
		j := r.submit(t, "cd $DATA/mine; echo x >>epoch; wc -l <epoch; cd - >/dev/null; GATE", smallLayer, "--farsnap-writable="+home+"/requeued", "--nodelist=worker-0")
		j.awaitLines("1")
		ok(t, r.as(t, root, "scontrol", "requeuehold", j.id))
		j.awaitState("PENDING")
		j.open()
		ok(t, r.as(t, root, "scontrol", "update", "JobId="+j.id, "ReqNodeList=worker-1", "StartTime=now"))
		ok(t, r.as(t, root, "scontrol", "release", j.id))
		j.awaitState("COMPLETED")
		r.awaitIdle(t)
		assert.Equal(t, "x\nx\n", read(home+"/requeued/mine/epoch"))
		assert.NoFileExists(t, home+"/requeued/.farsnap-layer/holder.json")
	})
	t.Run("a job is refused a directory that another keeps, and can be cancelled while it waits", func(t *testing.T) {
		keep := "--farsnap-writable=" + home + "/busy"
		holder := r.submit(t, "echo ready; GATE", smallLayer, keep, "--nodelist=worker-0")
		holder.awaitLines("ready")
		r.setTimeouts(t, time.Hour, soon)
		waiter := r.submit(t, "true", smallLayer, keep, "--nodelist=worker-1")
		await(t, "its layer", func() bool { made, _ := filepath.Glob(r.Data("worker-1") + "/layers/*"); return len(made) > 0 })
		ok(t, r.as(t, alice, "scancel", waiter.id))
		waiter.awaitState("CANCELLED")
		r.setTimeouts(t, 10*time.Second, soon)
		refused(t, r.as(t, alice, "srun", smallLayer, keep, "--nodelist=worker-1", "true"), "in use by Slurm job "+holder.id)
		r.setTimeouts(t, soon, soon)
		holder.open()
		r.awaitIdle(t)
	})
	t.Run("no step gets an empty layer in place of one that has ended", func(t *testing.T) {
		j := r.submit(t, "set -e; srun touch $DATA/mine/a; echo ready; GATE; srun true", smallLayer, "--farsnap-writable-each-node", "--nodes=2")
		j.awaitLines("ready")
		ok(t, r.Command("worker-1", "agent", "--stop"))
		require.NoError(t, r.Start(t.Context(), "worker-1"))
		j.open()
		j.awaitState("FAILED")
	})
	t.Run("a requeued job gets a new layer", func(t *testing.T) {
		j := r.submit(t, "echo found $(ls $DATA/mine); touch $DATA/mine/a; echo ready; GATE", smallLayer, "--farsnap-writable", "--nodelist=worker-0")
		j.awaitLines("found", "ready")
		require.NoError(t, r.Kill("worker-0"))
		ok(t, r.as(t, root, "scontrol", "requeuehold", j.id))
		j.awaitState("PENDING")
		j.open()
		ok(t, r.as(t, root, "scontrol", "update", "JobId="+j.id, "StartTime=now+12")) // The node forgets the job's credential.
		ok(t, r.as(t, root, "scontrol", "release", j.id))
		await(t, "the prolog", func() bool { return read(r.Data("worker-0")+"/slurm/"+j.id+".json") != "" })
		require.NoError(t, r.Start(t.Context(), "worker-0"))
		j.awaitLines("found", "ready", "found", "ready")
	})
	t.Run("a layer goes though its node ran no epilog", func(t *testing.T) {
		j := r.submit(t, "srun true; echo ready; GATE", smallLayer, "--farsnap-writable-each-node", "--nodes=2")
		j.awaitLines("ready")
		write(t, r.dir+"/worker-1/plugstack.conf", "")
		j.open()
		r.awaitIdle(t)
		r.setTimeouts(t, soon, soon)
		await(t, "the layer to go", func() bool {
			ok(t, r.as(t, alice, "srun", "--nodelist=worker-1", "true"))
			left, _ := filepath.Glob(r.Data("worker-1") + "/layers/*")
			return len(left) == 0
		})
	})
}

func TestNoJobDrainsOrHoldsANode(t *testing.T) {
	if !isolate(t) {
		return
	}
	r, home := newWritableRig(t, "ProctrackType=proctrack/pgid\n")
	r.submit(t, "sleep 300 &").awaitState("COMPLETED")
	r.awaitIdle(t)

	hungJob := func(dir string) (*job, *os.File) {
		j := r.submit(t, "trap 'exit 143' TERM; echo result >$DATA/mine/a; echo ready; GATE", smallLayer, "--farsnap-writable="+dir)
		j.awaitLines("ready")
		lock, err := os.Open(dir + "/.farsnap-layer/lock")
		require.NoError(t, err)
		require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
		return j, lock
	}
	cancelled, lock := hungJob(home + "/cancelled")
	ok(t, r.as(t, alice, "scancel", cancelled.id))
	time.Sleep(15 * time.Second) // That is beyond UnkillableStepTimeout.
	lock.Close()
	r.awaitIdle(t)
	assert.Equal(t, "result\n", read(home+"/cancelled/mine/a"))

	r.setTimeouts(t, 10*time.Second, soon)
	finished, lock := hungJob(home + "/finished")
	finished.open()
	finished.awaitState("FAILED")
	r.awaitIdle(t)
	lock.Close()
	await(t, "the copy", func() bool { return read(home+"/finished/mine/a") == "result\n" })
}

func TestAWarmFollowsItsJob(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "")
	require.NoError(t, r.Kill("source"))
	array := r.submit(t, "echo ran", "--hold", "--array=1-2", "--farsnap-warm=cold")
	ok(t, r.as(t, alice, "scontrol", "release", array.id+"_1"))
	array.awaitLines("ran")
	require.NoError(t, r.Start(t.Context(), "source"))
	array.awaitLines("ran", "ran")

	parent := r.submit(t, `here=$PWD; cd $DATA/project; sbatch --quiet --output=$here/log --hold --farsnap-warm=version --wrap 'echo $SLURM_FARSNAP_WARM'`)
	parent.awaitLines("project/version")
}

func TestNoFailedReadGoesUnseen(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRigWithLifetime(t, "", time.Hour)
	unwatched := r.submit(t, "echo ready; GATE")
	unwatched.awaitLines("ready")
	lines, _ := filepath.Glob("/proc/[0-9]*/cmdline") // These are only this test's processes.
	for _, line := range lines {
		if pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(line))); strings.HasPrefix(read(line), "farsnap-watch\x00"+unwatched.id+"\x00"+r.at) {
			require.NoError(t, unix.Kill(pid, unix.SIGKILL))
		}
	}
	unwatched.open()
	unwatched.awaitState("FAILED")

	r.setTimeouts(t, soon, time.Second)
	require.NoError(t, r.Kill("source"))
	r.submit(t, "mkfifo served; srun -N1 -w worker-1 sh -c 'cat $DATA/cold >served; sleep 60' & cat served", "--nodes=2").awaitState("FAILED")
}
