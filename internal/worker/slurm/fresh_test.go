package slurm_test

import (
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const printSnapshot = "echo snapshot=$FARSNAP_SNAPSHOT"

var printedSnapshot = regexp.MustCompile(`snapshot=(\d+)\b`)

// snapshotsIn returns those that printSnapshot has printed.
func snapshotsIn(output string) (numbers []int) {
	for _, match := range printedSnapshot.FindAllStringSubmatch(output, -1) {
		number, _ := strconv.Atoi(match[1])
		numbers = append(numbers, number)
	}
	return numbers
}

// awaitSnapshot waits for the job to have printed one snapshot so many times.
func (j *job) awaitSnapshot(times int) int {
	j.t.Helper()
	await(j.t, "the output of job "+j.id, func() bool { return len(snapshotsIn(j.log())) == times })
	numbers := snapshotsIn(j.log())
	assert.Equal(j.t, numbers[0], numbers[times-1])
	return numbers[0]
}

func (j *job) field(name string) string {
	return ok(j.t, j.as(j.t, root, "squeue", "--noheader", "--states=all", "--jobs="+j.id, "--Format="+name+": "))
}

func (j *job) awaitField(name, words string) {
	j.t.Helper()
	await(j.t, words, func() bool { return strings.Contains(j.field(name), words) })
}

func TestAFreshJobWaitsInTheQueue(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRigWithLifetime(t, takesSnapshots, soon*10)
	last := 1
	isNew := func(t *testing.T, number int) {
		t.Helper()
		assert.Greater(t, number, last)
		last = number
	}
	run := func(t *testing.T, program string, args ...string) int {
		numbers := snapshotsIn(ok(t, r.as(t, alice, program, append(args, "sh", "-c", printSnapshot)...)))
		require.NotEmpty(t, numbers)
		return numbers[0]
	}

	t.Run("each way to start a job gets a new snapshot", func(t *testing.T) {
		isNew(t, run(t, "farsnap", "run", "--fresh", "--at", r.at, "--pin=live"))
		isNew(t, run(t, "srun", "--farsnap-fresh=5m", "--nodes=2"))
		isNew(t, run(t, "salloc", "--farsnap-fresh", "srun"))
		isNew(t, r.submit(t, printSnapshot, "--farsnap-fresh", "--array=1-2", "--farsnap-pin=array").awaitSnapshot(2))
		isNew(t, r.submit(t, "#SBATCH --farsnap-fresh\n#SBATCH hetjob\n#SBATCH -n1\n"+printSnapshot).awaitSnapshot(1))
	})
	t.Run("refusals", func(t *testing.T) {
		refused(t, r.as(t, alice, "farsnap", "pin", "--fresh", "live"), `pin "live" is live`)
		refused(t, r.as(t, alice, "srun", "--farsnap-fresh", "--farsnap-pin=live", "true"), `pin "live" is live`)
		refused(t, r.as(t, alice, "sbatch", "--farsnap-fresh=soon", "--wrap=true"), "give the longest wait")
		refused(t, r.as(t, alice, "sbatch", "--farsnap-fresh", "--export-file=/dev/null", "--wrap=true"), "--export-file hides --farsnap-fresh")
		refused(t, r.as(t, alice, "salloc", "srun", "--farsnap-fresh", "true"), "a step has its job's snapshot")
	})
	t.Run("a pause", func(t *testing.T) {
		r.Run("source", "pause")
		patient := r.submit(t, printSnapshot, "--farsnap-fresh", "--comment=mine")
		held := r.submit(t, printSnapshot, "--farsnap-fresh", "--hold")
		named := r.submit(t, printSnapshot, "--farsnap-fresh", "--farsnap-pin=taken")
		hasty := r.submit(t, printSnapshot, "--farsnap-fresh=1s")
		ok(t, r.as(t, alice, "farsnap", "pin", "taken"))
		hasty.awaitState("FAILED")
		assert.Contains(t, hasty.log(), "no fresh snapshot after 1s: ")
		patient.awaitField("comment", "mine [farsnap: waiting for a fresh snapshot: the operator has paused replication]")
		patient.awaitState("PENDING")

		r.stopSweep()
		early := r.submit(t, printSnapshot, "--farsnap-fresh")
		ok(t, r.as(t, alice, "scontrol", "release", early.id))
		early.awaitState("RUNNING")
		r.Run("source", "resume")
		assert.Greater(t, early.awaitSnapshot(1), last)
		r.startSweep(t)
		isNew(t, patient.awaitSnapshot(1))
		assert.Equal(t, "mine", patient.field("comment"))
		named.awaitState("FAILED")
		assert.Contains(t, named.log(), `pin "taken" is live on snapshot`)
		held.awaitField("admin_comment", "farsnap:tended")
		assert.Equal(t, "JobHeldUser", held.field("reason"))
	})
	t.Run("sbatch in a view says how to keep its snapshot", func(t *testing.T) {
		said := func(pin string, flags ...string) string {
			args := append([]string{"run", "--at", r.at, pin, "sbatch", "--hold", "--wrap=true"}, flags...)
			return combined(t, r.as(t, alice, "farsnap", args...))
		}
		assert.Contains(t, said("--pin=live"), `to keep this one, add --farsnap-pin="$FARSNAP_PIN"`)
		assert.Contains(t, said("--"), "farsnap pin NAME --like $FARSNAP_PIN_ID")
		assert.NotContains(t, said("--pin=live", "--farsnap-pin=live"), "the job gets")
		assert.NotContains(t, combined(t, r.as(t, alice, "sbatch", "--hold", "--wrap=true")), "the job gets")
	})
}

func combined(t *testing.T, cmd *exec.Cmd) string {
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestAFreshJobPassesOverACopyThatMayHaveBegun(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "")
	j := r.submit(t, "cat $DATA/version; GATE", "--farsnap-fresh", "--farsnap-warm=project") // One that has ended takes no mark.
	j.awaitField("comment", "waits for the one after next")
	r.Run("source", "snapshot") // The source has then looked at the site since the request.
	r.snapshot(t)
	j.awaitState("PENDING")
	newest := r.snapshot(t)
	j.awaitLines(newest)
	j.awaitField("admin_comment", "farsnap:fresh=3,farsnap:warmed")
	j.open()
}
