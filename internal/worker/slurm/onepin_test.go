package slurm_test

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/worker/agent"
)

func TestNoStepChoosesItsTree(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRigWithLifetime(t, "", time.Hour) // Nothing renews its pins between jobs.
	version := r.at + "/version"
	// trial makes a pin on a snapshot that is no longer the newest.
	trial := func(t *testing.T, name string) string {
		defer r.snapshot(t)
		ok(t, r.as(t, alice, "farsnap", "pin", name))
		return r.newest()
	}
	// allocate returns a job that has run no step.
	allocate := func(t *testing.T, flags ...string) string {
		ok(t, r.as(t, alice, "salloc", append(flags, "-Q", "-N2", "--no-shell", "-J", t.Name())...))
		id := ok(t, r.as(t, alice, "squeue", "--noheader", "--format=%i", "--name="+t.Name()))
		t.Cleanup(func() { ok(t, r.as(t, alice, "scancel", id)) })
		return id
	}

	t.Run("steps from outside get the pin of the allocation", func(t *testing.T) {
		tree := trial(t, "a")
		id := allocate(t, "--farsnap-pin=a")
		for _, command := range [][]string{
			{"srun", "--jobi=" + id},
			{"srun", "--export=NONE", "--jobid", id},
			{"env", "SLURM_JOB_ID=" + id, "srun"},
			{"env", "SLURM_SPANK_FARSNAP_PIN=other", "SPANK_FARSNAP_PIN=other", "srun", "--jobid=" + id},
			{"salloc", "-Q", "-N2", "srun", "--jobid=" + id},
			{"srun", "--jobid=" + id, "--farsnap-pin=a"},
		} {
			assert.Equal(t, tree+"\n"+tree, ok(t, r.as(t, alice, command[0], append(command[1:], "-N2", "-n2", "/bin/cat", version)...)), command)
		}
	})
	t.Run("and make its own if it named none", func(t *testing.T) {
		trial(t, "b")
		id, tree := allocate(t), r.newest()
		refused(t, r.as(t, alice, "env", "SLURM_FARSNAP_PIN=b", "srun", "--jobid="+id, "true"), `this step asks for "b"`)
		refused(t, r.as(t, alice, "srun", "--jobid="+id, "--farsnap-pin=b", "true"), `this step asks for "b"`)
		for _, node := range nodes {
			assert.Equal(t, tree, ok(t, r.as(t, alice, "srun", "--jobid="+id, "-N1", "-w", node, "cat", version)))
			r.snapshot(t)
		}
	})
	t.Run("a script that drops its variables", func(t *testing.T) {
		tree := trial(t, "c")
		j := r.submit(t, `env -i SLURM_CONF=$SLURM_CONF /usr/bin/srun --jobid=$SLURM_JOB_ID /bin/cat $DATA/version`, "--farsnap-pin=c")
		j.awaitLines(tree)
	})
	t.Run("a name that starts afresh under a job", func(t *testing.T) {
		tree := trial(t, "d")
		j := r.submit(t, `cat $DATA/version; GATE; srun -N1 -w worker-1 cat $DATA/version`, "--nodes=2", "--farsnap-pin=d")
		j.awaitLines(tree)
		ok(t, r.as(t, alice, "farsnap", "unpin", "d"))
		ok(t, r.as(t, alice, "farsnap", "pin", "d"))
		j.open()
		j.awaitState("FAILED")
		assert.Contains(t, j.log(), `the pin "d" that this job began on has ended`)
		assert.NotContains(t, j.log(), r.newest()+"\n")
	})
	t.Run("a heterogeneous job names one pin", func(t *testing.T) {
		tree := trial(t, "e")
		for _, flag := range []string{"--farsnap-pin=e", "--farsnap-max-age=1s", "--farsnap-subtree=d"} {
			refused(t, r.as(t, alice, "sbatch", "-n1", ":", "-n1", flag, "--wrap=true"), "has one pin")
		}
		write(t, r.dir+"/two-pins", "#!/bin/sh\n#SBATCH -n1 --farsnap-pin=e\n#SBATCH hetjob\n#SBATCH -n1 --farsnap-pin=other\n")
		refused(t, r.as(t, alice, "sbatch", r.dir+"/two-pins"), "has one pin")
		r.submit(t, `srun --het-group=1 cat $DATA/version`, "--farsnap-pin=e", "-w", "worker-0", ":", "-w", "worker-1").awaitLines(tree)
	})
	r.awaitIdle(t)
	r.awaitForgotten(t)
}

func TestARequeuedJobKeepsANamedPinAlive(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "")
	j := r.submit(t, `cat $DATA/version; [ -n "$SLURM_RESTART_COUNT" ] || GATE`, "--farsnap-pin=trial")
	j.awaitLines("v1")
	ok(t, r.as(t, alice, "scontrol", "requeuehold", j.id))
	r.snapshot(t)
	time.Sleep(pinLifetime * 3 / 2)
	ok(t, r.as(t, root, "scontrol", "release", j.id))
	j.awaitLines("v1", "v1")
}

func TestAQueuedJobKeepsThePinThatItNamesAlive(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "")
	for _, name := range []string{"plain", "bare", "array", "unwanted", "private"} {
		ok(t, r.as(t, alice, "farsnap", "pin", name))
	}
	ok(t, r.as(t, root, "farsnap", "pin", "--share", "common"))
	ok(t, r.as(t, bob, "farsnap", "pin", "interactive"))
	script := "cat " + r.at + "/version"
	jobs := []*job{
		r.submit(t, "#SBATCH --farsnap-pin=plain\n"+script, "--hold"),
		r.submit(t, "/bin/"+script, "--hold", "--export=NONE", "--farsnap-pin=bare"),
		r.submit(t, script, "--hold", "--array=3", "--farsnap-pin=array"),
		r.submit(t, script, "--hold", "--farsnap-pin=@root/common"),
	}
	r.submit(t, script, "--hold")
	ok(t, r.as(t, bob, "sbatch", "--hold", "--farsnap-pin=@games/private", "--wrap=true"))
	ok(t, r.as(t, bob, "farsnap", "pin", "interactive"))
	var interactive strings.Builder
	srun := r.as(t, bob, "srun", "-Q", "--hold", "-J", "interactive", "--farsnap-pin=interactive", "cat", r.at+"/version")
	srun.Stdout = &interactive
	require.NoError(t, srun.Start())
	r.snapshot(t)
	// When this one has lapsed, all that came before it would have.
	ok(t, r.as(t, alice, "farsnap", "pin", "last"))
	await(t, "the lapse of a pin that no job names", func() bool { return r.pins(t)["last"].ID == "" })
	assert.ElementsMatch(t, []string{"plain", "bare", "array", "common", "interactive"}, slices.Collect(maps.Keys(r.pins(t))))

	for _, j := range jobs {
		ok(t, r.as(t, alice, "scontrol", "release", j.id))
		j.awaitLines("v1")
	}
	ok(t, r.as(t, bob, "scontrol", "release", ok(t, r.as(t, bob, "squeue", "--noheader", "--format=%i", "--name=interactive"))))
	require.NoError(t, srun.Wait())
	assert.Equal(t, "v1\n", interactive.String())
	await(t, "the lapse of all", func() bool { return len(r.pins(t)) == 0 })
}

func TestStepsInAPIDNamespace(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, ownPIDNamespace)
	views := func() int {
		var report struct{ Views []agent.View }
		r.RunJSON(&report, "worker-0", "status")
		return len(report.Views)
	}
	j := r.submit(t, `cat $DATA/version; GATE; srun cat $DATA/cold`, "-w", "worker-0")
	j.awaitLines("v1")
	assert.Equal(t, 1, views())
	j.open()
	j.awaitLines("v1", "v1")
	await(t, "the end of the view", func() bool { return views() == 0 })
}

// Without that flag, the prolog is told the pin of the first step to reach the node.
func TestWithoutThePrologAtAllocation(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "#PrologFlags=Alloc\n")
	refused(t, r.as(t, alice, "srun", "true"), "lacks PrologFlags=Alloc")
	r.awaitIdle(t)
}

func TestEachScrontabRunHasItsOwnPin(t *testing.T) {
	if _, err := exec.LookPath("scrontab"); err != nil {
		t.Skip("Debian packages scrontab from release 13 on")
	}
	if !isolate(t) {
		return
	}
	r := newRig(t, "")
	j := &job{rig: r, t: t, dir: labtest.Dir(t)}
	require.NoError(t, os.Chmod(j.dir, 0o777))
	entry := fmt.Sprintf("#SCRON -D %s -o log --open-mode=append\n* * * * * cat %s/version; echo $FARSNAP_PIN\n", j.dir, r.at)
	install := r.as(t, root, "scrontab", "-")
	install.Stdin = strings.NewReader("#SCRON --farsnap-pin=trial\n" + entry)
	refused(t, install, "farsnap-pin")
	install = r.as(t, root, "scrontab", "-")
	install.Stdin = strings.NewReader(entry)
	ok(t, install)
	j.id = ok(t, r.as(t, root, "squeue", "--noheader", "--format=%i"))

	var want []string
	for run := range 2 {
		j.pin = fmt.Sprintf("slurm/0/kestrel/%s.%d", j.id, run)
		want = append(want, r.newest(), j.pin)
		require.Eventually(t, func() bool { return strings.Contains(j.log(), j.pin) }, 2*time.Minute+soon, tick)
		j.awaitLines(want...)
		r.snapshot(t)
		j.awaitRelease()
		r.awaitForgotten(t)
	}
}

// awaitForgotten returns once neither the destination nor a node knows of any job.
func (r *rig) awaitForgotten(t *testing.T) {
	for _, node := range nodes {
		cfg, err := config.Load(r.Config(node))
		require.NoError(t, err)
		s, err := site.FromConfig(cfg)
		require.NoError(t, err)
		await(t, "finished jobs to be forgotten", func() bool {
			jobs, err := s.Control().Jobs(t.Context(), &pb.Empty{})
			require.NoError(t, err)
			records, _ := filepath.Glob(cfg.Agent.Dir + "/slurm/*.json")
			return len(jobs.PinIds)+len(records) == 0
		})
		s.Close()
	}
}

func TestJobsThatJobsSubmit(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRigWithLifetime(t, "", time.Hour)
	const next = "sbatch -Q --wait -o log --open-mode=append "
	ok(t, r.as(t, alice, "farsnap", "pin", "old"))
	r.snapshot(t)
	ok(t, r.as(t, alice, "farsnap", "pin", "new"))
	r.snapshot(t)
	write(t, r.dir+"/named", "#!/bin/sh\n#SBATCH --farsnap-pin=new\ncat $DATA/version\n")
	write(t, r.dir+"/variables", fmt.Sprintf("PATH=/usr/bin:/bin\x00DATA=%s\x00SLURM_CONF=%s/worker-0/slurm.conf\x00", r.at, r.dir))

	for _, export := range []string{"--export=ALL", "--export-file=" + r.dir + "/variables"} {
		t.Run("inherit a pin unless they say otherwise, with "+strings.Split(export, "=")[0], func(t *testing.T) {
			script := next + "--wrap 'cat $DATA/version'\n" + next + r.dir + "/named\nunset SLURM_FARSNAP_PIN\n" + next + "--wrap 'cat $DATA/version'"
			r.submit(t, script, "--farsnap-pin=old", export).awaitLines("v1", "v2", "v3")
		})
	}
	t.Run("keep the submitter's own pin if they name it", func(t *testing.T) {
		tree := r.newest()
		const second = `sbatch --parsable -o log --open-mode=append --farsnap-pin=$FARSNAP_PIN `
		first := r.submit(t, second+`--wrap 'cat $DATA/version; GATE; srun cat $DATA/version' >running
			`+second+`--hold --wrap 'cat $DATA/version' >held
			until [ -s log ]; do sleep 0.1; done`)
		first.awaitState("COMPLETED")
		r.snapshot(t)
		r.awaitSweep(t)
		first.open()
		first.awaitLines(tree, tree)
		r.awaitIdle(t)
		r.awaitSweep(t)
		ok(t, r.as(t, alice, "scontrol", "release", strings.TrimSpace(read(first.dir+"/held"))))
		first.awaitLines(tree, tree, tree)
		first.awaitRelease()
	})
}

func TestAHiddenJobKeepsThePinOfOneThatHasYetToStart(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRigWithLifetime(t, "", time.Hour)
	ok(t, r.as(t, bob, "farsnap", "pin", "other")) // With no pin at all, the sweep reads no job's flags.
	write(t, r.dir+"/variables", "PATH=/usr/bin:/bin\x00")
	script := "cat " + r.at + "/version"
	first := r.submit(t, script, "--hold")
	last := r.submit(t, script, "--hold", "--export-file="+r.dir+"/variables", "--farsnap-pin="+first.pin)
	r.awaitSweep(t) // Its job's pin, which nobody names, ends once the controller's state is trusted.
	ok(t, r.as(t, alice, "scontrol", "release", first.id))
	first.awaitState("COMPLETED")
	r.snapshot(t)
	r.awaitSweep(t)
	ok(t, r.as(t, alice, "scontrol", "release", last.id))
	last.awaitLines("v1")
	first.awaitRelease()
}

// awaitSweep returns once a sweep has seen the queue as it is now.
func (r *rig) awaitSweep(t *testing.T) {
	j := r.submit(t, "true")
	j.awaitState("COMPLETED")
	j.awaitRelease()
}

func TestEachStartIsJudgedAnew(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRigWithLifetime(t, "", time.Hour)
	script := "/bin/cat " + r.at + "/version"

	t.Run("a finished job that is requeued gets the newest tree", func(t *testing.T) {
		older := r.newest()
		j := r.submit(t, script)
		j.awaitState("COMPLETED")
		j.awaitRelease()
		r.awaitSweep(t)
		newer := r.snapshot(t)
		ok(t, r.as(t, alice, "scontrol", "requeue", j.id))
		j.awaitLines(older, newer)
	})
	t.Run("the age is checked without the job's environment", func(t *testing.T) {
		write(t, r.dir+"/variables", "PATH=/usr/bin:/bin\x00")
		j := r.submit(t, script, "--export-file="+r.dir+"/variables", "--farsnap-max-age=1ms")
		j.awaitState("FAILED")
		assert.Contains(t, j.log(), "old")
	})
	t.Run("and at an array's later task", func(t *testing.T) {
		j := r.submit(t, script, "--hold", "--array=0-1", "--farsnap-max-age=1h")
		ok(t, r.as(t, alice, "scontrol", "release", j.id+"_0"))
		j.awaitLines(r.newest())
		// As good as an hour's wait: each task reads the limit from its environment.
		environment := fmt.Sprintf("%s/state/hash.%s/job.%s/environment", r.dir, j.id[len(j.id)-1:], j.id)
		write(t, environment, strings.Replace(read(environment), "MAX_AGE=1h", "MAX_AGE=1s", 1))
		time.Sleep(time.Second)
		ok(t, r.as(t, alice, "scontrol", "release", j.id+"_1"))
		await(t, "the refusal", func() bool { return strings.Contains(j.log(), "--farsnap-max-age allows 1s") })
	})
	t.Run("a task's epilog sees the tree", func(t *testing.T) {
		write(t, r.dir+"/epilog", "#!/bin/sh\n"+script+" >"+r.scratch+"/epilog\n")
		require.NoError(t, os.Chmod(r.dir+"/epilog", 0o755))
		ok(t, r.as(t, alice, "srun", "--task-epilog="+r.dir+"/epilog", "true"))
		assert.Equal(t, r.newest()+"\n", read(r.scratch+"/epilog"))
	})
}

func TestAnExportedPinIsNotIgnored(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRigWithLifetime(t, "", time.Hour)
	ok(t, r.as(t, alice, "farsnap", "pin", "old"))
	r.snapshot(t)
	for _, export := range []string{"--export=ALL,", "--export="} {
		j := r.submit(t, "/bin/cat $FARSNAP_ROOT/version", export+"SLURM_FARSNAP_PIN=old")
		j.awaitState("FAILED")
		assert.Contains(t, j.log(), `asks for "old"`)
	}
}

func TestAnUnseenJobHasSlurmsTime(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRigWithLifetime(t, "", time.Hour)
	write(t, r.dir+"/login/slurm.conf", read(r.dir+"/worker-0/slurm.conf")) // with no plugstack.conf beside it
	j := &job{rig: r, t: t, dir: labtest.Dir(t)}
	require.NoError(t, os.Chmod(j.dir, 0o777))
	const script = "cat $DATA/version; until [ -e gate ]; do sleep 0.1; done 2>/dev/null"
	sbatch := r.as(t, alice, "sbatch", "--parsable", "--output=log", "--open-mode=append", "--wrap", script)
	sbatch.Dir, sbatch.Env = j.dir, append(sbatch.Env, "SLURM_CONF="+r.dir+"/login/slurm.conf")
	j.id = ok(t, sbatch)
	j.awaitLines("v1")

	squeue := r.as(t, root, "squeue", "--noheader", "--format=%V", "--jobs="+j.id)
	squeue.Env = append(squeue.Env, "SLURM_TIME_FORMAT=%s")
	cfg, err := config.Load(r.Config("worker-0"))
	require.NoError(t, err)
	s, err := site.FromConfig(cfg)
	require.NoError(t, err)
	defer s.Close()
	jobs, err := s.Control().Jobs(t.Context(), &pb.Empty{})
	require.NoError(t, err)
	assert.Contains(t, jobs.PinIds, fmt.Sprintf("slurm/%d/kestrel/%s+%s", alice, j.id, ok(t, squeue)))

	r.snapshot(t)
	ok(t, r.as(t, root, "scontrol", "requeue", j.id)) // That changes Slurm's time.
	j.awaitLines("v1", "v1")

	// Without its note, the job looks like a later one with its id.
	ok(t, r.as(t, root, "scontrol", "update", "JobId="+j.id, "AdminComment=replaced"))
	ok(t, r.as(t, root, "scontrol", "requeue", j.id))
	j.awaitState("FAILED")
	assert.Contains(t, j.log(), "its own or an earlier job's")
}
