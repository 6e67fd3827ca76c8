package slurm_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/worker/agent"
)

func TestJobsKeepTheirTrees(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "")

	t.Run("overlapping jobs on two nodes", func(t *testing.T) {
		// The second node joins only after there is a newer snapshot.
		const script = `cat $DATA/version; GATE; srun cat $DATA/version; srun --export=NONE /bin/cat $DATA/version`
		older := r.newest()
		first := r.submit(t, script, "--nodes=2")
		first.awaitLines(older)
		newer := r.snapshot(t)
		second := r.submit(t, script, "--nodes=2")
		second.awaitLines(newer)
		r.snapshot(t)

		assert.Len(t, r.pins(t), 2)
		assert.EqualValues(t, alice, r.pins(t)[first.pin].UID)
		assert.Empty(t, ok(t, r.as(t, root, "ls", r.at)), "a view shows outside of its job")
		assert.Equal(t, older, ok(t, r.as(t, alice, "srun", "--jobid="+first.id, "--overlap", "-N1", "-n1", "cat", r.at+"/version")))
		first.open()
		second.open()
		first.awaitLines(older, older, older, older, older)
		second.awaitLines(newer, newer, newer, newer, newer)
		first.awaitRelease()
		second.awaitRelease()
	})
	t.Run("requeued, for longer than a pin lasts unused", func(t *testing.T) {
		tree := r.newest()
		j := r.submit(t, `cat $DATA/version; case $SLURM_RESTART_COUNT in "") GATE;; 1) exit 99;; esac`)
		j.awaitLines(tree)
		ok(t, r.as(t, alice, "scontrol", "requeuehold", j.id))
		r.snapshot(t)
		time.Sleep(pinLifetime * 3 / 2)
		ok(t, r.as(t, root, "scontrol", "release", j.id))
		j.awaitLines(tree, tree, tree)
		j.awaitState("COMPLETED")
		j.awaitRelease()
	})
	t.Run("an array, one task at a time", func(t *testing.T) {
		tree := r.newest()
		j := r.submit(t, `srun cat $DATA/version; GATE`, "--array=1-4%1")
		j.awaitLines(tree)
		ok(t, r.as(t, alice, "scontrol", "hold", j.id+"_4"))
		r.snapshot(t)
		j.open()
		j.awaitLines(tree, tree, tree)
		r.awaitIdle(t)
		assert.Len(t, r.pins(t), 1)
		// No hook of Slurm's runs for a task that never started.
		ok(t, r.as(t, alice, "scancel", j.id))
		j.awaitRelease()
	})
	t.Run("a job that an array's task submits has its own pin", func(t *testing.T) {
		older := r.newest()
		j := r.submit(t, `cat $DATA/version; GATE; sbatch -Q -o log --open-mode=append --wrap 'srun cat $DATA/version' >/dev/null`, "--array=1")
		j.awaitLines(older)
		newer := r.snapshot(t)
		j.open()
		j.awaitLines(older, newer)
	})
	t.Run("a heterogeneous job", func(t *testing.T) {
		tree := r.newest()
		j := r.submit(t, `cat $DATA/version; GATE; srun --het-group=1 cat $DATA/version`, "-w", "worker-0", ":", "-w", "worker-1")
		j.awaitLines(tree)
		r.snapshot(t)
		j.open()
		j.awaitLines(tree, tree)
		j.awaitRelease()
	})
	r.awaitIdle(t)
	await(t, "the last views and pins to end", func() bool {
		return len(r.pins(t))+len(r.views(t, "worker-0"))+len(r.views(t, "worker-1")) == 0
	})
}

func TestFlagsAndUsers(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t, "")
	srun := func(t *testing.T, uid uint32, args ...string) string { return ok(t, r.as(t, uid, "srun", args...)) }

	t.Run("a named pin and look-ahead reach every step", func(t *testing.T) {
		tree := r.newest()
		ok(t, r.as(t, alice, "farsnap", "pin", "trial"))
		r.snapshot(t)
		j := r.submit(t, "#SBATCH --farsnap-look-ahead\necho $FARSNAP_PIN; srun --export=NONE /bin/cat $DATA/version; GATE",
			"--nodes=2", "--farsnap-pin=trial")
		j.awaitLines("trial", tree, tree)
		views := r.views(t, "worker-0")
		require.Len(t, views, 1)
		assert.True(t, views[0].Stats.LookAhead)
		assert.Equal(t, tree, srun(t, alice, "--jobid="+j.id, "--overlap", "-N1", "-n1", "cat", r.at+"/version"))
		assert.Equal(t, tree, srun(t, alice, "--farsnap-pin=trial", "cat", r.at+"/version"))
		assert.Equal(t, tree, ok(t, r.as(t, alice, "salloc", "-Q", "--farsnap-pin=trial", "srun", "cat", r.at+"/version")))
		assert.Equal(t, r.newest(), srun(t, alice, "cat", r.at+"/version"))
		j.open()
		j.awaitState("COMPLETED")
		await(t, "the jobs' own pins to end", func() bool { return len(r.pins(t)) == 1 })
		assert.Contains(t, r.pins(t), "trial")
	})
	t.Run("from a shell, with its output in scratch space", func(t *testing.T) {
		tree := r.newest()
		shell := r.as(t, alice, "farsnap", "shell", "--at", r.at)
		shell.Stdin = strings.NewReader(`cd project && sbatch --hold --parsable --farsnap-pin=$FARSNAP_PIN -o out/log --wrap 'cat version; cp version out/copy'`)
		j := &job{rig: r, t: t, id: ok(t, shell), dir: r.scratch}
		r.snapshot(t)
		ok(t, r.as(t, alice, "scontrol", "release", j.id))
		j.awaitState("COMPLETED")
		j.awaitLines(tree)
		assert.Equal(t, tree+"\n", read(r.scratch+"/copy"))
		refused(t, r.as(t, alice, "srun", "touch", r.at+"/new"), "Read-only")
	})
	t.Run("a subtree keeps its path, and the permissions above it", func(t *testing.T) {
		ok(t, r.as(t, bob, "farsnap", "pin", "inner", "--subtree", "private/inner"))
		assert.Equal(t, r.newest()+"\nprivate", srun(t, bob, "--farsnap-pin=inner", "sh", "-c", `cat $DATA/private/inner/version; ls $DATA`))
		refused(t, r.as(t, alice, "srun", "--farsnap-pin=@man/inner", "true"), "isn't shared")
		ok(t, r.as(t, bob, "farsnap", "pin", "--share", "inner"))
		refused(t, r.as(t, alice, "srun", "--farsnap-pin=@man/inner", "true"), "may not enter")
		refused(t, r.as(t, alice, "srun", "cat", r.at+"/private/inner/version"), "Permission denied")
	})
	t.Run("a job's own pin on a subtree", func(t *testing.T) {
		for _, subtree := range []string{"project", r.at + "/project/"} {
			j := r.submit(t, `echo $FARSNAP_SUBTREE $(ls $DATA); srun --export=NONE /bin/cat $DATA/project/version`, "--farsnap-subtree="+subtree)
			j.awaitLines("project project", r.newest())
		}
		refused(t, r.as(t, alice, "srun", "--farsnap-subtree=projcet", "true"), "no directory")
		refused(t, r.as(t, alice, "srun", "--farsnap-subtree=private/inner", "true"), "may not enter")
		refused(t, r.as(t, alice, "salloc", "-Q", "srun", "--farsnap-subtree=project", "true"), "wasn't submitted with the subtree")
	})
	t.Run("several subtrees", func(t *testing.T) {
		script := `echo $FARSNAP_SUBTREES $(ls $DATA $DATA/private | grep -v :); cat $DATA/project/version $DATA/private/inner/version`
		assert.Equal(t, "private/inner project private project inner\n"+r.newest()+"\n"+r.newest(),
			ok(t, r.as(t, bob, "salloc", "-Q", "--farsnap-subtree=project", "--farsnap-subtree", r.at+"/private/inner", "srun", "sh", "-c", script)))
		refused(t, r.as(t, alice, "srun", "--farsnap-subtree=project", "--farsnap-subtree=private/inner", "true"), "may not enter")
	})
	t.Run("a shared pin", func(t *testing.T) {
		tree := r.newest()
		ok(t, r.as(t, bob, "farsnap", "pin", "--share", "common"))
		r.snapshot(t)
		r.submit(t, `srun --farsnap-pin=$FARSNAP_PIN cat $DATA/version`, "--farsnap-pin=@man/common").awaitLines(tree)
		r.submit(t, `cat $DATA/version`, "--farsnap-pin=common").awaitLines(r.newest())
	})
	t.Run("another user's job", func(t *testing.T) {
		j := r.submit(t, `cat $DATA/version; GATE; srun cat $DATA/version`, "--hold")
		refused(t, r.as(t, bob, "farsnap", "pin", j.pin), "permission denied")
		ok(t, r.as(t, alice, "scontrol", "release", j.id))
		j.awaitLines(r.newest())
		refused(t, r.as(t, bob, "farsnap", "unpin", j.pin), "only that user")
		refused(t, r.as(t, bob, "srun", "--farsnap-pin="+j.pin, "true"), "permission denied")
		impostor := r.as(t, bob, "farsnap", "slurm", "attach", "--at", r.at)
		impostor.Stdin = strings.NewReader(fmt.Sprintf("hook=step\x00job=%s\x00alloc=1\x00batch=1\x00pid=1\x00uid=%d\x00", j.id, alice))
		refused(t, impostor, "permission denied")
		j.open()
		j.awaitLines(r.newest(), r.newest())
	})
	t.Run("sbatch refuses a bad flag at once", func(t *testing.T) {
		for flag, reason := range map[string]string{
			"pin=my pin": "can't name a pin", "pin=@nosuchuser/x": "has no user", "max-age=30": "is not a duration", "subtree=a/../b": "is not a subtree",
			"writable-size=1GiB": "needs --farsnap-writable",
		} {
			refused(t, r.as(t, alice, "sbatch", "--farsnap-"+flag, "--wrap", "true"), reason)
		}
	})
	t.Run("a bad name fails the job and does nothing else", func(t *testing.T) {
		for _, name := range []string{"--at=/etc", "$(touch " + r.scratch + "/ran)", "a\nuid=0", strings.Repeat("x", 900)} {
			refused(t, r.as(t, alice, "srun", "--farsnap-pin="+name, "touch", r.scratch+"/ran"), "can't name a pin")
		}
		refused(t, r.as(t, alice, "sbatch", "--farsnap-pin=", "--wrap=true"), "farsnap-pin")
		ok(t, r.as(t, alice, "farsnap", "pin", "over"))
		ok(t, r.as(t, alice, "farsnap", "unpin", "over"))
		j := r.submit(t, "touch "+r.scratch+"/ran", "--farsnap-pin=over")
		j.awaitState("FAILED")
		assert.Contains(t, j.log(), `pin "over" was ended`)
		assert.NoFileExists(t, r.scratch+"/ran")
	})
	t.Run("a scratch directory that the snapshot lacks is named once", func(t *testing.T) {
		require.NoError(t, os.Mkdir(r.sources+"/next", 0o755))
		require.NoError(t, lab.FinishCopy(r.sources+"/next"))
		require.NoError(t, os.Rename(r.sources+"/next", r.sources+"/snapshot-999"))
		ok(t, r.Command("source", "snapshot", "--wait"))
		output, err := r.as(t, alice, "srun", "-n3", "true").CombinedOutput()
		require.NoError(t, err)
		assert.Equal(t, 1, strings.Count(string(output), `"project/out" is left out`), "%s", output)
	})
	r.awaitIdle(t)
}

func TestWithJobContainers(t *testing.T) { withJobContainers(t, "") }

// Slurm knows this setting from 24.05 on, and earlier releases ignore it.
func TestWithPluginsInJobContainers(t *testing.T) {
	withJobContainers(t, "SlurmdParameters=config_overrides,contain_spank\n")
}

func withJobContainers(t *testing.T, settings string) {
	if !isolate(t) {
		return
	}
	t.Setenv("TMPDIR", "/var/tmp") // Jobs get a /tmp of their own.
	// They get a /dev/shm too, and Slurm can't unmount the machine's while anything is mounted below it.
	require.NoError(t, unix.Mount("shm", "/dev/shm", "tmpfs", 0, ""))
	r := newRig(t, "JobContainerType=job_container/tmpfs\nPrologFlags=Contain\n"+settings)
	assert.Equal(t, "v1\nv1", ok(t, r.as(t, alice, "srun", "--nodes=2", "--chdir="+r.at+"/project", "cat", "version")))
	assert.Empty(t, ok(t, r.as(t, alice, "srun", "ls", "-A", "/tmp")), "the job has left its container")
	write(t, r.dir+"/epilog", fmt.Sprintf("#!/bin/sh\ncat %s/version /tmp/left >%s/epilog\n", r.at, r.scratch))
	require.NoError(t, os.Chmod(r.dir+"/epilog", 0o755))
	ok(t, r.as(t, alice, "srun", "--task-epilog="+r.dir+"/epilog", "sh", "-c", "echo by the task >/tmp/left"))
	assert.Equal(t, "v1\nby the task\n", read(r.scratch+"/epilog"), "a task's epilog has both the view and the container")
	j := r.submit(t, "cat $DATA/version", "--output="+r.at+"/project/out/log")
	j.awaitState("COMPLETED")
	assert.Equal(t, "v1\n", read(r.scratch+"/log"))
	r.awaitIdle(t)
	r.loseView(t)
}

func TestAJobThatLosesItsViewFails(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRigWithLifetime(t, "", time.Hour)
	r.loseView(t)
	r.loseView(t, "--farsnap-subtree=project")
	t.Run("even if it ends at once", func(t *testing.T) {
		// In a namespace without the view, root can remove the directory.
		script := fmt.Sprintf("unshare -m sh -c 'umount -l %s && rmdir %[1]s && mkdir -m 755 %[1]s'", r.at)
		j := &job{rig: r, t: t, id: ok(t, r.as(t, root, "sbatch", "--parsable", "--output=/dev/null", "--wrap", script))}
		j.awaitState("FAILED")
	})
	t.Run("and srun fails, though its task succeeds", func(t *testing.T) {
		script := fmt.Sprintf("trap '' TERM; unshare -m sh -c 'umount -l %s && rmdir %[1]s && mkdir -m 755 %[1]s'", r.at)
		refused(t, r.as(t, root, "srun", "sh", "-c", script), "took its view away")
		refused(t, r.as(t, root, "srun", "true", ":", "sh", "-c", script), "took its view away")
	})
	r.awaitIdle(t)
}

// loseView makes the directory of a running job's view anew.
func (r *rig) loseView(t *testing.T, flags ...string) {
	j := r.submit(t, "cat $DATA/project/version; GATE", flags...)
	j.awaitLines(r.newest())
	require.NoError(t, os.Remove(r.at))
	require.NoError(t, os.Mkdir(r.at, 0o755))
	j.awaitState("FAILED")
	assert.Contains(t, j.log(), "took its view away")
	r.awaitIdle(t)
}

// privatePlugin gives each step a directory of its own, as sites do for /tmp.
const privatePlugin = `#define _GNU_SOURCE
#include <sched.h>
#include <sys/mount.h>
#include <slurm/spank.h>
SPANK_PLUGIN(private, 1)
int slurm_spank_init_post_opt(spank_t sp, int argc, char **argv)
{
	return spank_remote(sp) == 1 && (unshare(CLONE_NEWNS) || mount("private", argv[0], "tmpfs", 0, ""));
}
`

func TestWithALaterPluginThatMounts(t *testing.T) {
	if !isolate(t) {
		return
	}
	dir, private := labtest.Dir(t), labtest.Dir(t)
	write(t, dir+"/private.c", privatePlugin)
	ok(t, exec.Command("cc", "-shared", "-fPIC", "-o", dir+"/private.so", dir+"/private.c"))
	r := newRig(t, "")
	for _, node := range nodes { // Each step reads the file afresh.
		path := filepath.Join(r.dir, node, "plugstack.conf")
		write(t, path, fmt.Sprintf("%srequired %s/private.so %s\n", read(path), dir, private))
	}
	assert.Equal(t, "v1\ntmpfs", ok(t, r.as(t, alice, "srun", "sh", "-c", "cat $DATA/version; findmnt -no FSTYPE "+private+" || echo none")))
	r.awaitIdle(t)
}

func (r *rig) views(t *testing.T, worker string) []agent.View {
	cfg, err := config.Load(r.Config(worker))
	require.NoError(t, err)
	client, err := agent.Dial(cfg)
	require.NoError(t, err)
	defer client.Close()
	views, err := client.Views(t.Context())
	require.NoError(t, err)
	return views
}
