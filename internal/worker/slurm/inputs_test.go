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
	ok(t, r.as(t, root, "farsnap", "warm", "version"))
	require.NoError(t, r.Kill("source"))
	first := r.submit(t, "#SBATCH --hold --farsnap-warm=cold\n#SBATCH --farsnap-warm="+r.at+"/project\necho ran")
	second := r.submit(t, "echo ran", "--hold", "--farsnap-warm=version", "--array=1-2")
	closed := r.submit(t, "echo ran", "--hold", "--farsnap-warm=private/inner")
	stopped := r.submit(t, "echo ran", "--hold", "--farsnap-warm=cold") // So the sweep can't release it before root holds it.
	ok(t, r.as(t, root, "scontrol", "hold", stopped.id))

	// Another user's later job shows that the sweep has seen these. Alice's second needs nothing, so it waits for no turn.
	other := &job{rig: r, t: t, id: ok(t, r.as(t, bob, "sbatch", "--parsable", "--output=/dev/null", "--hold", "--farsnap-warm=version", "--wrap", "true"))}
	other.awaitState("COMPLETED")
	second.awaitLines("ran", "ran")
	first.awaitField("comment", "[farsnap: inputs 0% fetched; nothing is arriving]")
	first.awaitState("PENDING")
	r.awaitStatus(t, bob, `kestrel `+first.id+` +"games" +fetching +0% +-`)
	r.awaitStatus(t, alice, `fetching +0% of \d+ B`)

	r.stopSweep()
	r.startSweep(t)
	require.NoError(t, r.Start(t.Context(), "source"))
	first.awaitLines("ran")
	closed.awaitState("COMPLETED")
	assert.Contains(t, closed.log(), "not all that --farsnap-warm names")
	assert.Equal(t, []bool{false, false, true}, []bool{r.isCold("cold"), r.isCold("project"), r.isCold("private")})
	await(t, "the last warm", func() bool {
		return strings.Contains(ok(t, r.as(t, root, "scontrol", "show", "job", stopped.id)), "farsnap:warmed")
	})
	assert.Contains(t, ok(t, r.as(t, root, "scontrol", "show", "job", stopped.id)), "JobHeldAdmin")
	refused(t, r.as(t, alice, "srun", "--farsnap-warm=cold", "true"), "only for sbatch")
}

func (r *rig) isCold(path string) bool {
	var estimate struct {
		Missing int64 `json:"missing_bytes"`
	}
	r.RunJSON(&estimate, "worker-0", "estimate", path)
	return estimate.Missing > 0
}

// awaitStatus ignores the exit status, which only says that there is a problem.
func (r *rig) awaitStatus(t *testing.T, uid uint32, pattern string) {
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		output, _ := r.as(t, uid, "farsnap", "status").Output()
		assert.Regexp(c, pattern, string(output))
	}, soon, tick)
}

func TestInputsHaveTheirRoomUntilTheirJobsEnd(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRigWithLifetime(t, smallStore, time.Hour)
	for name, megabytes := range map[string]int{"a": 12, "b": 12, "large": 30, "huge": 40} {
		write(t, r.sources+"/next/"+name, strings.Repeat(name[:1], megabytes*1_000_000))
	}
	old := r.snapshot(t)
	rules := func() int {
		return strings.Count(ok(t, r.as(t, alice, "farsnap", "keep", "--list")), "slurm-inputs/kestrel/")
	}
	submit := func(input string, flags ...string) *job {
		return r.submit(t, "echo ran; GATE", append(flags, "--hold", "--farsnap-warm="+input)...)
	}

	// Neither input can have a rule. The one that fits in the stores is fetched all the same.
	large := submit("large")
	large.awaitLines("ran")
	large.awaitField("comment", "may be evicted")
	assert.False(t, r.isCold("large"))
	large.open()
	huge := submit("huge", "--farsnap-warm=large")
	huge.open()
	huge.awaitState("COMPLETED")
	assert.Contains(t, huge.log(), "doesn't fit in the stores")
	ok(t, r.as(t, root, "farsnap", "evict", "huge", "large"))

	first, alike, small := submit("a"), submit("a"), submit("version")
	for _, j := range []*job{first, alike, small} {
		j.awaitLines("ran")
	}
	await(t, "one rule for each input", func() bool { return rules() == 2 })
	r.stopSweep()
	r.startSweep(t, "--held-for=0s")
	second := submit("b", "--begin=now+1hour")
	second.awaitField("admin_comment", "farsnap:warmed")
	second.awaitField("comment", "may be evicted")
	assert.NotContains(t, second.field("reason"), "Held", "it waits for no other job's end")
	first.open()
	first.awaitState("COMPLETED")
	evicted, _ := r.as(t, root, "farsnap", "evict", "a").CombinedOutput()
	assert.Contains(t, string(evicted), "evicted 0 B")
	await(t, "the rule that the other job still needs", func() bool { return rules() == 2 })
	alike.open()
	await(t, "a rule for the job that is still queued", func() bool { return !strings.Contains(second.field("comment"), "farsnap") })
	evicted, _ = r.as(t, root, "farsnap", "evict", "b").CombinedOutput()
	assert.Contains(t, string(evicted), "evicted 0 B")
	ok(t, r.as(t, alice, "scontrol", "update", "JobId="+second.id, "StartTime=now"))
	second.awaitLines("ran")
	second.open()
	small.open()
	await(t, "the end of all rules", func() bool { return rules() == 0 })

	never := submit("a", "--begin=now+1hour")
	never.awaitField("admin_comment", "farsnap:warmed")
	assert.Equal(t, 1, rules())
	ok(t, r.as(t, alice, "scontrol", "hold", never.id))
	await(t, "the lapse of a held job's rule", func() bool { return rules() == 0 })

	ok(t, r.as(t, alice, "farsnap", "pin", "old"))
	r.snapshot(t)
	pinned := r.submit(t, "GATE; cat $DATA/cold", "--hold", "--farsnap-warm=cold", "--farsnap-pin=old")
	pinned.awaitState("RUNNING")
	require.NoError(t, r.Kill("source"))
	pinned.open()
	await(t, "the older pin's input", func() bool { return strings.HasSuffix(pinned.log(), old+"\n") })
}

func TestNothingInSlurmsRecordKeepsAJobHeld(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "")
	r.stopSweep()
	comment := strings.Repeat("x", 1020)
	wordy := r.submit(t, "true", "--farsnap-fresh=1ms", "--comment="+comment)
	array := r.submit(t, "GATE", "--hold", "--farsnap-warm=cold", "--array=1-2")
	ok(t, r.as(t, alice, "scontrol", "update", "JobId="+array.id+"_1", "TimeLimit=5")) // It gets a record of its own.
	ok(t, r.as(t, alice, "scancel", array.id+"_1"))
	r.startSweep(t)

	wordy.awaitState("FAILED")
	assert.Contains(t, wordy.log(), "no fresh snapshot came in time")
	assert.Equal(t, comment, wordy.field("comment"))
	array.awaitField("admin_comment", "farsnap:warmed")
	array.open()
	assert.NotContains(t, read(r.dir+"/sweep.log"), "already finished", "the cancelled task cost the other a second try")
}

func TestALaterJobGetsTheInputThatAnEarlierOneLacked(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRigWithLifetime(t, "", time.Hour)
	r.stopSweep()
	r.startSweep(t, "--held-for=0s")
	start := func() *job {
		j := r.submit(t, "echo begun; GATE", "--hold", "--farsnap-warm=cold", "--farsnap-warm=late")
		await(t, "the start of job "+j.id, func() bool { return strings.Contains(j.log(), "begun") })
		return j
	}
	first := start()
	assert.Contains(t, first.field("admin_comment"), "farsnap:cold")
	write(t, r.sources+"/next/late", "here")
	r.snapshot(t)
	second := start()
	assert.NotContains(t, second.field("admin_comment"), "farsnap:cold")

	// Their rule lapses however they come to be held.
	ok(t, r.as(t, root, "scontrol", "requeuehold", first.id))
	ok(t, r.as(t, root, "scontrol", "requeuehold", "State=SpecialExit", second.id))
	await(t, "the lapse of the rule", func() bool {
		return !strings.Contains(ok(t, r.as(t, alice, "farsnap", "keep", "--list")), "slurm-inputs/")
	})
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
