package slurm_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAHeldJobStartsOnceItsInputsAreWarm(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "")
	isCold := func(path string) bool {
		var estimate struct {
			Missing int64 `json:"missing_bytes"`
		}
		r.RunJSON(&estimate, "worker-0", "estimate", path)
		return estimate.Missing > 0
	}
	ok(t, r.as(t, root, "farsnap", "warm", "version"))
	require.NoError(t, r.Kill("source"))
	first := r.submit(t, "#SBATCH --hold --farsnap-warm=cold\n#SBATCH --farsnap-warm="+r.at+"/project\necho ran")
	second := r.submit(t, "echo ran", "--hold", "--farsnap-warm=version", "--array=1-2")
	closed := r.submit(t, "echo ran", "--hold", "--farsnap-warm=private/inner")
	stopped := r.submit(t, "echo ran", "--hold", "--farsnap-warm=version")
	ok(t, r.as(t, root, "scontrol", "hold", stopped.id))

	// Another user's later job shows that the sweep has seen these. Alice's second waits its turn, though it needs nothing.
	other := &job{rig: r, t: t, id: ok(t, r.as(t, bob, "sbatch", "--parsable", "--output=/dev/null", "--hold", "--farsnap-warm=version", "--wrap", "true"))}
	other.awaitState("COMPLETED")
	first.awaitState("PENDING")
	second.awaitState("PENDING")

	r.stopSweep()
	r.startSweep(t)
	require.NoError(t, r.Start(t.Context(), "source"))
	first.awaitLines("ran")
	second.awaitLines("ran", "ran")
	closed.awaitState("COMPLETED")
	assert.Contains(t, closed.log(), "not all that --farsnap-warm names")
	assert.Equal(t, []bool{false, false, true}, []bool{isCold("cold"), isCold("project"), isCold("private")})
	await(t, "the last warm", func() bool {
		return strings.Contains(ok(t, r.as(t, root, "scontrol", "show", "job", stopped.id)), "farsnap:warmed")
	})
	assert.Contains(t, ok(t, r.as(t, root, "scontrol", "show", "job", stopped.id)), "JobHeldAdmin")
	refused(t, r.as(t, alice, "srun", "--farsnap-warm=cold", "true"), "only for sbatch")
}

func TestWaitingWarmsHoldUpNoOtherUser(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "")
	ok(t, r.as(t, root, "farsnap", "warm", "version"))
	require.NoError(t, r.Kill("source"))
	submit := func(uid uint32, input string) *job {
		return &job{rig: r, t: t, id: ok(t, r.as(t, uid, "sbatch", "--parsable", "--output=/dev/null", "--hold", "--farsnap-warm="+input, "--wrap", "true"))}
	}
	for _, uid := range []uint32{1, 2, 3, 7, 8, 9, 10, 13, 33, 34} { // Every Debian system has these too.
		submit(uid, "cold")
	}
	submit(alice, "version").awaitState("COMPLETED") // So the sweep has seen the others.
	submit(bob, "version").awaitState("COMPLETED")
}

func TestOnlyAHoldThatWasSubmittedIsLifted(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "")
	r.stopSweep()
	var said strings.Builder
	sbatch := r.as(t, alice, "sbatch", "--parsable", "--output=/dev/null", "--begin=now+1hour", "--farsnap-warm=cold", "--wrap", "true")
	sbatch.Stderr = &said
	printed, err := sbatch.Output()
	require.NoError(t, err)
	assert.Contains(t, said.String(), "add --hold")
	id := strings.TrimSpace(string(printed))
	ok(t, r.as(t, alice, "scontrol", "hold", id))
	parts := r.submit(t, "#SBATCH --hold --farsnap-warm=cold\n#SBATCH hetjob\n#SBATCH -n1\necho ran")
	array := r.submit(t, "echo ran; GATE", "--hold", "--array=1-3%1", "--farsnap-warm=cold")
	time.Sleep(2 * time.Second) // Slurm's times have whole seconds.
	ok(t, r.as(t, alice, "scontrol", "release", array.id))
	array.awaitLines("ran")
	ok(t, r.as(t, alice, "scontrol", "hold", array.id+"_[2-3]"))
	array.open()
	r.startSweep(t)
	for _, id := range []string{id, array.id + "_3"} {
		show := func() string { return ok(t, r.as(t, root, "scontrol", "show", "job", id)) }
		await(t, "the warm", func() bool { return strings.Contains(show(), "farsnap:warmed") })
		assert.Contains(t, show(), "JobHeldUser")
	}
	parts.awaitLines("ran")
}
