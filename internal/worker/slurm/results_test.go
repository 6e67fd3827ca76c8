package slurm_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// newResultsRig returns alice's directory on the shared file system. The tree has one of hers, "mine".
func newResultsRig(t *testing.T, settings string) (r *rig, home string) {
	r = newRigWithLifetime(t, settings, time.Hour)
	home = r.dir + "/home"
	require.NoError(t, os.Mkdir(home, 0o755))
	require.NoError(t, os.Chown(home, alice, alice))
	require.NoError(t, os.Mkdir(r.dir+"/results", 0))
	require.NoError(t, os.Chmod(r.dir+"/results", os.ModeSticky|0o777))
	r.snapshotWithMine(t)
	return r, home
}

func (r *rig) snapshotWithMine(t *testing.T) {
	require.NoError(t, os.MkdirAll(r.sources+"/next/mine", 0o755))
	require.NoError(t, os.Chown(r.sources+"/next/mine", alice, alice))
	r.snapshot(t)
}

func namesIn(t *testing.T, dir string) (names []string) {
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names
}

func TestResultsAreShared(t *testing.T) {
	if !isolate(t) {
		return
	}
	r, home := newResultsRig(t, "")

	t.Run("all nodes load the checkpoint that one has just saved", func(t *testing.T) {
		for _, run := range []string{"first", "second"} {
			j := r.submit(t, "cd $DATA/mine; ls -A runs/7; srun -N1 -n1 -w worker-1 sh -c 'echo "+run+" >runs/7/last.pt'; srun cat runs/7/last.pt",
				"--nodes=2", "--farsnap-results=mine/runs/7="+home+"/run 7")
			j.awaitState("COMPLETED")
			j.awaitLines(append(map[string][]string{"second": {"last.pt"}}[run], run, run)...)
			r.snapshotWithMine(t)
		}
		assert.Equal(t, []string{"last.pt"}, namesIn(t, home+"/run 7"))
	})
	t.Run("an array of 100, and a job that reads its output", func(t *testing.T) {
		const flag = "--farsnap-results=mine/parts"
		array := r.submit(t, "seq $SLURM_ARRAY_TASK_ID >$DATA/mine/parts/$SLURM_ARRAY_TASK_ID", flag, "--array=1-100", "--wait")
		array.awaitLines()
		r.snapshotWithMine(t)
		r.submit(t, "cat $DATA/mine/parts/* | wc -l; echo $FARSNAP_RESULTS", flag, "--dependency=afterok:"+array.id).
			awaitLines("5050", fmt.Sprintf("%s/mine/parts=%s/results/%d/mine/parts", r.at, r.dir, alice))
		assert.Empty(t, ok(t, r.as(t, alice, "srun", "ls", "-A", r.at+"/mine")), "a path that was made shows in another job")
	})
	t.Run("a job from inside the tree has its log there, and passes its results on", func(t *testing.T) {
		inTree := func(args ...string) string {
			return ok(t, r.as(t, alice, "farsnap", append([]string{"run", "--at", r.at, "--", "env", "--chdir", r.at + "/project", "sbatch", "--parsable", "--wait"}, args...)...))
		}
		id := inTree("--farsnap-results=logs/="+home+"/100%", "--wrap", "cat version; sbatch --quiet --wait --output=logs/child --wrap 'ls -d logs'")
		assert.Equal(t, r.newest()+"\n", read(home+"/100%/slurm-"+id+".out"))
		assert.Equal(t, "logs\n", read(home+"/100%/child"))
		id = inTree("--farsnap-results=../mine/a=b="+home+"/c=d", "--array=3", "--wrap", "ls ../mine")
		assert.Equal(t, "a=b\n", read(home+"/c=d/slurm-"+id+"_3.out"))
		ok(t, r.as(t, alice, "sbatch", "--wait", "--nodes=2", "--chdir", r.at+"/mine", "--farsnap-results=moved", "--output=moved/log", "--wrap", "srun ls"))
		assert.Equal(t, "moved\nmoved\n", read(fmt.Sprintf("%s/results/%d/mine/moved/log", r.dir, alice)))
	})
	t.Run("a requeue, a restart of the agent, and a layer", func(t *testing.T) {
		j := r.submit(t, `set -e; touch $DATA/mine/lock; srun sh -c 'echo x >>$DATA/mine/new/out/f'; [ -n "$SLURM_RESTART_COUNT" ] || exit 99
			echo ready; GATE; srun sh -c 'ls $DATA/mine/new; wc -l <$DATA/mine/new/out/f' | sort`,
			"--nodes=2", "--farsnap-writable-each-node", "--farsnap-writable-size=32MiB", "--farsnap-results=mine/new/out="+home+"/requeued")
		j.awaitLines("ready")
		require.NoError(t, r.Kill("worker-0"))
		require.NoError(t, r.Start(t.Context(), "worker-0"))
		j.open()
		j.awaitLines("ready", "4", "4", "out", "out")
		j.awaitState("COMPLETED")
	})
	t.Run("beside a subtree, and over the snapshot's files", func(t *testing.T) {
		j := r.submit(t, "cd $DATA; touch mine/out/a project/b/c; srun ls . mine project | xargs", "--farsnap-subtree=project",
			"--farsnap-results=mine/out="+home+"/beside", "--farsnap-results="+r.at+"/project/b="+home+"/inside")
		j.awaitLines(".: mine project mine: out project: b out version")
		assert.Equal(t, []string{"a", "c"}, append(namesIn(t, home+"/beside"), namesIn(t, home+"/inside")...))
		r.submit(t, "srun ls $DATA/project", "--wait", "--farsnap-results=project="+home+"/inside").
			awaitLines(fmt.Sprintf(`farsnap: "%s/project" shows the results in "%s/inside", which hide what the snapshot has there`, r.at, home), "c")
	})
	t.Run("a job gains no right", func(t *testing.T) {
		const script = "grep -o 'NoNewPrivs:.*' /proc/self/status; findmnt -no VFS-OPTIONS $DATA/$0 | grep -o nosuid,nodev"
		for path, want := range map[string]string{"mine/out": "0", "project/tools": "1"} {
			assert.Equal(t, "NoNewPrivs:\t"+want+"\nnosuid,nodev", ok(t, r.as(t, alice, "srun", "--farsnap-results="+path, "sh", "-c", script, path)))
		}
		refused(t, r.as(t, alice, "srun", "--farsnap-results=out="+r.dir+"/roots", "true"), "mkdir "+r.dir+"/roots: permission denied")
		refused(t, r.as(t, alice, "srun", "--farsnap-results=private/inner/version", "true"), "you may not enter")
		require.NoError(t, os.Mkdir(fmt.Sprint(r.dir, "/results/", bob), 0o777))
		refused(t, r.as(t, bob, "srun", "--farsnap-results=out", "true"), "belongs to another user")
	})
	t.Run("bad flags", func(t *testing.T) {
		for flags, reason := range map[string]string{
			"out=": "is empty", "../out": "outside the view", ".": "the whole view", "out=/runs/%j": "nothing expands", "out=/etc": "permission denied",
			"out=" + r.at + "/mine": "lies in the view", "out=/a --farsnap-results=out/=/b": "two directories",
		} {
			refused(t, r.as(t, alice, "sbatch", append(strings.Fields("--farsnap-results="+flags), "--wrap=true")...), reason)
		}
		refused(t, r.as(t, alice, "salloc", "srun", "--farsnap-results=out", "true"), "to sbatch or salloc only")
		j := r.submit(t, "true", "--farsnap-results=version", "--output="+r.at+"/version/log")
		j.awaitState("FAILED")
		assert.Contains(t, ok(t, r.as(t, alice, "scontrol", "show", "job", j.id)), "the snapshot has a file at")
	})
	t.Run("a failed read still fails the job", func(t *testing.T) {
		r.setTimeouts(t, soon, time.Second)
		require.NoError(t, r.Kill("source"))
		r.submit(t, "cat $DATA/cold >$DATA/mine/out/copy; true", "--farsnap-results=mine/out").awaitState("FAILED")
	})
}

func TestNodesMustShareTheirResults(t *testing.T) {
	if !isolate(t) {
		return
	}
	r, home := newResultsRig(t, ownDisks)
	shared, local := "--farsnap-results=mine/shared="+home+"/shared", "--farsnap-results=mine/local="+r.dir+"/local/out"

	script := r.submit(t, "echo ran", "--nodes=2", shared, local)
	components := r.submit(t, "#SBATCH -w worker-0\n#SBATCH hetjob\n#SBATCH -w worker-1\necho ran", local)
	refused(t, r.as(t, alice, "srun", "--nodes=2", local, "true"), "worker-1 doesn't share")
	for _, j := range []*job{script, components} {
		j.awaitLines(fmt.Sprintf(`farsnap: --farsnap-results: worker-0 doesn't share "%s/local/out" with worker-1; `+
			"give a directory that you can write on a file system that all the job's nodes mount", r.dir))
	}
	script.awaitState("FAILED")
	ok(t, r.as(t, alice, "srun", local, "touch", r.at+"/mine/local/one-node"))
	ok(t, r.as(t, alice, "srun", shared, "-w", "worker-0", "touch", r.at+"/mine/shared/a", ":", "-w", "worker-1", "touch", r.at+"/mine/shared/b"))
	ok(t, r.as(t, alice, "salloc", "--nodes=2", shared, "true")) // No step calls its roll.
	r.awaitIdle(t)
	assert.Equal(t, []string{"a", "b"}, namesIn(t, home+"/shared"))

	t.Run("a node that is late is waited for", func(t *testing.T) {
		slurmd, err := strconv.Atoi(strings.TrimSpace(read(r.dir + "/worker-1.pid")))
		require.NoError(t, err)
		require.NoError(t, unix.Kill(slurmd, unix.SIGSTOP))
		j := r.submit(t, "ls -A $DATA/mine/shared", "--nodes=2", shared)
		await(t, "the first node", func() bool {
			signed, _ := filepath.Glob(home + "/shared/.farsnap-job-*/worker-0")
			return len(signed) > 0
		})
		time.Sleep(7 * time.Second) // longer than a name may take to show
		require.NoError(t, unix.Kill(slurmd, unix.SIGCONT))
		j.awaitLines("a", "b")
	})
	t.Run("a late step doesn't follow a link that has moved", func(t *testing.T) {
		require.NoError(t, os.Symlink("shared", home+"/latest"))
		j := r.submit(t, "ln -sfn . "+home+"/latest; srun -N1 -n1 -w worker-1 true", "--nodes=2", "--farsnap-results=mine/out="+home+"/latest")
		j.awaitState("FAILED")
		assert.Contains(t, j.log(), "is another directory than when the job started")
	})
}

func TestResultsInContainers(t *testing.T) {
	if !isolate(t) {
		return
	}
	t.Setenv("TMPDIR", "/var/tmp") // as in withJobContainers
	require.NoError(t, unix.Mount("shm", "/dev/shm", "tmpfs", 0, ""))
	r, home := newResultsRig(t, "JobContainerType=job_container/tmpfs\nPrologFlags=Contain\n")
	j := r.submit(t, "srun sh -c 'echo x >>$DATA/out/f'; cat $DATA/out/f; grep -c 'NoNewPrivs:.1' /proc/self/status",
		"--nodes=2", "--farsnap-results=out="+home+"/out", "--output="+r.at+"/out/log")
	j.awaitState("COMPLETED")
	assert.Equal(t, "x\nx\n1\n", read(home+"/out/log"))
	refused(t, r.as(t, alice, "srun", "--farsnap-results=out=/dev/shm/out", "true"), "as in a job's private /tmp")
}
