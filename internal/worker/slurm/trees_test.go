package slurm_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

// addTree gives the rig's Slurm a second deployment, whose snapshots count from 11.
func (r *rig) addTree(t *testing.T) *rig {
	second := &rig{sources: labtest.Dir(t), at: labtest.Dir(t), dir: r.dir, snapshots: 10}
	second.up(t, time.Hour)
	r.setLines(t, second, soon, soon)
	second.daemon(t, "second-sweep", second.Options.Program, "slurm", "sweep", "--interval=300ms", "--warm=false")
	return second
}

// setLines takes the second tree's timeouts.
func (r *rig) setLines(t *testing.T, second *rig, start, read time.Duration) {
	for _, node := range nodes {
		path := filepath.Join(r.dir, node, "plugstack.conf")
		write(t, path+".new", r.line(node, soon, soon)+second.line(node, start, read))
		require.NoError(t, os.Rename(path+".new", path))
	}
}

func TestTwoTreesInOneJob(t *testing.T) {
	if !isolate(t) {
		return
	}
	r, home := newResultsRig(t, "")
	second := r.addTree(t)
	const both = "cat $DATA/version $FARSNAP_ROOT_2/version | xargs"

	t.Run("each has its pin, on every node and after a requeue", func(t *testing.T) {
		j := r.submit(t, both+`; GATE; [ -n "$SLURM_RESTART_COUNT" ] || exit 99; srun sh -c '`+both+"'", "--nodes=2")
		j.awaitLines("v2 v11")
		r.snapshotWithMine(t)
		second.snapshot(t)
		assert.Equal(t, "v3 v12\nv3 v12", ok(t, r.as(t, alice, "srun", "sh", "-c", both, ":", "sh", "-c", both)))
		j.open()
		j.awaitLines("v2 v11", "v2 v11", "v2 v11", "v2 v11")
		j.awaitRelease()
		await(t, "the end of its second pin", func() bool { return second.pins(t)[j.pin].ID == "" })
	})
	t.Run("a flag goes to the tree that its path is in", func(t *testing.T) {
		j := r.submit(t, fmt.Sprintf("set -e; ls $DATA %s | xargs; touch $DATA/mine/lock $DATA/mine/out/a; srun touch %[1]s/project/new/b; ! touch %[1]s/project/c 2>&-", second.at),
			"--nodes=2", "--farsnap-subtree=mine", "--farsnap-subtree="+second.at+"/project", "--farsnap-writable-each-node", "--farsnap-writable-size=32MiB",
			"--farsnap-results=mine/out="+home+"/out", "--farsnap-results="+second.at+"/project/new="+home+"/out")
		j.awaitLines(fmt.Sprintf("%s: mine %s: project", r.at, second.at))
		j.awaitState("COMPLETED")
		assert.Equal(t, []string{"a", "b"}, namesIn(t, home+"/out"))
		refused(t, r.as(t, alice, "sbatch", "--farsnap-warm="+second.at+"/cold", "--wrap=true"), "is only for the tree at "+r.at)
		refused(t, r.as(t, alice, "sbatch", "--farsnap-results=out="+second.at+"/out", "--wrap=true"), "lies in the view")
	})
	run := []string{"run", "--at", r.at, "--also", second.at + "=" + second.Config("worker-0")}
	t.Run("run has both, with their owners", func(t *testing.T) {
		script := both + "; stat -c %u $DATA/private $FARSNAP_ROOT_2/private | xargs; touch $FARSNAP_ROOT_2/out/ran"
		assert.Equal(t, "v3 v12\n6 6", ok(t, r.as(t, alice, "farsnap", append(run, "--pin=p", "--results", second.at+"/out="+home, "sh", "-ec", script)...)))
		assert.FileExists(t, home+"/ran")
		assert.NotEqual(t, r.pins(t)["p"].ID, second.pins(t)["p"].ID)
		refused(t, r.as(t, alice, "farsnap", "run", "--at", r.at, "--also", filepath.Dir(r.at)+"="+second.Config("worker-0"), "true"), "would hide one another")
	})
	t.Run("a failed read of the second fails the job", func(t *testing.T) {
		r.setLines(t, second, soon, time.Second)
		_, err := second.Link(t.Context(), lab.LinkCut)
		require.NoError(t, err)
		const careless = `"$0" unpin --config $FARSNAP_CONFIG_2 ended; cat $FARSNAP_ROOT_2/cold; true`
		refused(t, r.as(t, alice, "farsnap", append(run, "--pin=ended", "sh", "-c", careless, r.Options.Program)...), "the job has failed")
		r.submit(t, "cat $FARSNAP_ROOT_2/cold; true").awaitState("FAILED")
	})
	t.Run("no job runs with one of them", func(t *testing.T) {
		r.setLines(t, second, time.Second, soon)
		require.NoError(t, second.Kill("worker-0"))
		refused(t, r.as(t, alice, "srun", "-w", "worker-0", "true"), "the tree at "+second.at)

		path := r.dir + "/worker-1/plugstack.conf"
		write(t, r.dir+"/copy.so", read(r.dir+"/farsnap.so"))
		first := r.line("worker-1", soon, soon)
		for line, reason := range map[string]string{
			strings.Replace(first, r.at, second.at, 1):                                       "has the config of an earlier one",
			strings.Replace(second.line("worker-1", soon, soon), second.at, r.at+"/x", 1):    "would hide one another",
			strings.Replace(second.line("worker-1", soon, soon), "farsnap.so", "copy.so", 1): "two copies of the plug-in",
		} {
			write(t, path, first+line)
			refused(t, r.as(t, alice, "srun", "-w", "worker-1", "true"), reason)
			r.awaitIdle(t)
		}
	})
}

func TestTwoTreesInContainers(t *testing.T) {
	if !isolate(t) {
		return
	}
	t.Setenv("TMPDIR", "/var/tmp") // as in withJobContainers
	require.NoError(t, unix.Mount("shm", "/dev/shm", "tmpfs", 0, ""))
	r := newRigWithLifetime(t, "JobContainerType=job_container/tmpfs\nPrologFlags=Contain\n", time.Hour)
	second := r.addTree(t)
	assert.Equal(t, "v1\nv11", ok(t, r.as(t, alice, "srun", "sh", "-c", "cat $DATA/version $FARSNAP_ROOT_2/version; ls -A /tmp")))

	j := r.submit(t, "echo ready; GATE")
	j.awaitLines("ready")
	require.NoError(t, os.Remove(second.at))
	j.awaitState("FAILED")
}
