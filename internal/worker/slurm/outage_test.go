package slurm_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDestinationDown(t *testing.T) {
	outage(t, []string{"catalog-0", "store-0"}, func(reader *job) {
		reader.awaitState("FAILED")
		assert.Contains(t, reader.log(), "Input/output error")
		assert.Contains(t, reader.log(), `/cold" failed: no answer within the read timeout`)
	})
}

// A reader waits for the next agent, but Slurm must be able to kill it.
func TestAgentDead(t *testing.T) {
	outage(t, []string{"worker-1"}, func(reader *job) {
		reader.awaitState("RUNNING")
		ok(t, reader.as(t, alice, "scancel", reader.id))
		reader.awaitState("CANCELLED")
	})
}

// outage kills the victims under jobs of every kind. endReader sees to the end of
// one that was running, and then began a read.
func outage(t *testing.T, victims []string, endReader func(*job)) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "")
	const node, brief = "--nodelist=worker-1", 5 * time.Second
	r.setTimeouts(t, soon, brief)
	reader := r.submit(t, `echo started; GATE; cat $DATA/cold; sleep 600`, node)
	reader.awaitLines("started")
	// The task that is left has the array's own id.
	array := r.submit(t, `echo task $SLURM_ARRAY_TASK_ID $(cat $DATA/version)`, node, "--array=1-2", "--hold")
	ok(t, r.as(t, alice, "scontrol", "release", array.id+"_1"))
	array.awaitLines("task 1 v1")
	r.snapshot(t)

	r.setTimeouts(t, brief, brief)
	for _, victim := range victims {
		require.NoError(t, r.Kill(victim))
	}
	reader.open()
	ok(t, r.as(t, alice, "scontrol", "release", array.id+"_2"))
	patient := r.submit(t, `cat $DATA/version`, node)
	impatient := r.submit(t, `echo ran`, node, "--no-requeue")
	cancelled := r.submit(t, `echo ran`, node)
	cancelled.awaitState("RUNNING")
	ok(t, r.as(t, alice, "scancel", cancelled.id))
	refused(t, r.as(t, alice, "srun", node, "true"), "no view after")
	cancelled.awaitState("CANCELLED")
	impatient.awaitState("FAILED")
	assert.NotContains(t, impatient.log(), "ran\n")
	for _, j := range []*job{patient, array} {
		await(t, "a requeue", func() bool { return strings.Contains(j.log(), "the job has been requeued") })
	}
	// Slurm alone would wait for cred_expire and one second.
	await(t, "a postponed start", func() bool {
		var requeued, eligible int
		times := ok(t, r.as(t, root, "env", "SLURM_TIME_FORMAT=%s", "squeue", "--noheader", "--Format=SubmitTime,EligibleTime", "--jobs="+patient.id))
		_, _ = fmt.Sscan(times, &requeued, &eligible)
		return eligible-requeued > 6
	})
	endReader(reader)

	for _, victim := range victims {
		require.NoError(t, r.Start(t.Context(), victim))
	}
	patient.awaitState("COMPLETED")
	assert.True(t, strings.HasSuffix(patient.log(), "v2\n"), patient.log())
	for _, j := range []*job{reader, patient, array} {
		j.awaitRelease()
	}
	assert.Equal(t, 1, strings.Count(array.log(), "task 1 v1"), array.log())
	assert.Equal(t, 1, strings.Count(array.log(), "task 2 v1"), array.log())
	r.awaitIdle(t)
}

func TestAStepIsToldWhyItWaits(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "")
	refused(t, r.as(t, alice, "srun", "--farsnap-max-age=1ms", "true"), "the snapshot is too old")
	refused(t, r.as(t, alice, "srun", "--farsnap-max-age=soon", "true"), "is not a duration")
	// The job's pin has been accepted, so its later steps get it at any age.
	const read = `until cat $DATA/cold >/dev/null 2>&1; do :; done`
	j := r.submit(t, `srun --farsnap-max-age=1ms echo started; GATE; srun sh -c '`+read+`'; echo finished`, "--farsnap-max-age=1h")
	j.awaitLines("started")
	for _, node := range nodes { // The advice outlasts the agent that granted the view.
		require.NoError(t, r.Kill(node))
		require.NoError(t, r.Start(t.Context(), node))
	}
	require.NoError(t, r.Kill("source"))
	j.open()
	await(t, "the cause", func() bool {
		return strings.Contains(j.log(), "farsnap: this job is waiting: the source doesn't answer")
	})
	time.Sleep(3 * time.Second) // The wait is then long enough for a closing line.
	require.NoError(t, r.Start(t.Context(), "source"))
	j.awaitState("COMPLETED")
	assert.Regexp(t, "farsnap: this job waited for .*\n(?s:.*)finished\n", j.log())
}
