package slurm_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/lab"
	"farsnap/internal/rpc/pb"
)

func TestOnlyJobsThatHadNoViewStartAfterAWipe(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRigWithLifetime(t, "", time.Hour)
	const script = `cat $DATA/version`
	release := func(id string) { ok(t, r.as(t, alice, "scontrol", "release", id)) }
	waiting, array, begun := r.submit(t, script, "--hold"), r.submit(t, script, "--hold", "--array=1-3"), r.submit(t, script, "--hold", "--array=1-2")
	release(begun.id + "_1")
	begun.awaitLines("v1")
	rerun := r.submit(t, script+"; GATE")
	rerun.awaitLines("v1")
	ok(t, r.as(t, root, "scontrol", "requeuehold", rerun.id))
	r.awaitIdle(t)
	r.snapshot(t)

	r.setTimeouts(t, time.Second, soon)
	r.stopSweep() // A renewal that was under way would hand the old pins back, and their jobs would go on.
	require.NoError(t, r.Wipe("catalog-0"))
	require.NoError(t, r.Wipe("store-0"))
	r.startSweep(t)
	patient := r.submit(t, script)
	await(t, "a requeue", func() bool { return strings.Contains(patient.log(), "the job has been requeued") })
	r.setTimeouts(t, soon, soon)
	release(array.id)
	await(t, "the array's tasks", func() bool {
		return len(strings.Fields(ok(t, r.as(t, root, "squeue", "--noheader", "--format=%i", "--states=running", "--jobs="+array.id)))) == 3
	})
	var said strings.Builder
	srun := r.as(t, alice, "srun", "--job-name=early", "cat", r.at+"/version")
	srun.Stdout, srun.Stderr = &said, &said
	require.NoError(t, srun.Start())
	await(t, "srun's job", func() bool {
		return ok(t, r.as(t, root, "squeue", "--noheader", "--states=running", "--name=early")) != ""
	})
	require.NoError(t, r.Start(t.Context(), lab.All))

	for _, id := range []string{waiting.id, begun.id + "_2"} {
		release(id)
	}
	ok(t, r.as(t, root, "scontrol", "release", rerun.id))
	assert.NoError(t, srun.Wait())
	assert.Contains(t, said.String(), "v2\n")
	waiting.awaitLines("v2")
	array.awaitLines("v2", "v2", "v2")
	for _, j := range []*job{begun, rerun} {
		await(t, "a refusal", func() bool { return strings.Contains(j.log(), pb.NamesUnknown) })
		assert.NotContains(t, j.log(), "v2")
	}
	patient.awaitState("COMPLETED")
	assert.True(t, strings.HasSuffix(patient.log(), "v2\n"), patient.log())
}
