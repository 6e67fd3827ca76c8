package agent_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
)

func smallDir(t *testing.T, size string) string {
	dir := emptyDir(t, alice)
	require.NoError(t, unix.Mount("small", dir, "tmpfs", 0, fmt.Sprintf("size=%s,uid=%d", size, alice)))
	return dir
}

func (r writableRig) restart(t *testing.T, meanwhile func()) {
	require.NoError(t, r.Kill(worker))
	meanwhile()
	require.NoError(t, r.Start(t.Context(), worker))
}

func kill(t *testing.T, job *background) {
	require.NoError(t, job.Process.Kill())
	job.wait(t)
}

// awaitLayer returns the id of alice's newest layer, once that is in a state.
func (r writableRig) awaitLayer(t *testing.T, state string) string {
	t.Helper()
	for deadline := time.Now().Add(soon); ; time.Sleep(tick) {
		list := r.layers(t, alice)
		if len(list) > 0 && list[len(list)-1].State == state {
			return list[len(list)-1].ID
		}
		require.True(t, time.Now().Before(deadline), "no layer is %s: %v", state, list)
	}
}

// lockKept holds up all copies to and from a kept directory.
func lockKept(t *testing.T, dir string) *os.File {
	lock, err := os.Open(dir + "/.farsnap-layer/lock")
	require.NoError(t, err)
	t.Cleanup(func() { lock.Close() })
	require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	return lock
}

func contentsOf(t *testing.T, dir string, names ...string) string {
	return ok(t, exec.Command("env", append([]string{"-C", dir + "/alice", "cat"}, names...)...))
}

func TestTheLifeOfALayer(t *testing.T) {
	r := newWritableRig(t)
	t.Run("a slow copy in isn't blamed on the destination", func(t *testing.T) {
		keep := emptyDir(t, alice)
		ok(t, r.job("true", "--writable="+keep))
		lock := lockKept(t, keep)
		defer time.AfterFunc(3*soon, func() { lock.Close() }).Stop()
		job := r.job("true", "--writable="+keep)
		stderr, err := job.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, job.Start())
		told := false
		for lines := bufio.NewScanner(stderr); lines.Scan(); {
			if told = told || strings.Contains(lines.Text(), "still waiting for the copy of"); told {
				lock.Close()
			}
		}
		require.NoError(t, job.Wait())
		assert.True(t, told)
	})
	t.Run("a late copy replaces no edit by hand", func(t *testing.T) {
		keep, other := smallDir(t, "1m"), emptyDir(t, alice)
		refused(t, r.job("seq 300000 | tee alice/edited >alice/y", "--writable="+keep), "no space")
		write(t, keep+"/alice/edited", 0o644, alice, []byte("by hand\n"))
		require.NoError(t, unix.Mount("", keep, "", unix.MS_REMOUNT, "size=16m"))
		id := r.awaitLayer(t, "unsaved")
		refused(t, r.farsnap(alice, "layers", "save", id), "1 of the job's files")
		ok(t, r.farsnap(root, "layers", "save", id, "--to", other+"/new"))
		assert.Equal(t, "by hand\n300000", ok(t, r.job("cd alice; cat edited; tail -1 y", "--writable="+keep)))
		assert.Equal(t, "300000", ok(t, r.job("tail -1 alice/edited", "--writable="+other+"/new")))
	})
	t.Run("a job waits for the holder, and names it", func(t *testing.T) {
		keep := emptyDir(t, alice)
		holder, _ := r.gated(t, "echo first >alice/a; GATE", "--writable="+keep)
		next := r.job("cat alice/a", "--writable="+keep)
		stderr, err := next.StderrPipe()
		require.NoError(t, err)
		var output strings.Builder
		next.Stdout = &output
		require.NoError(t, next.Start())
		for lines := bufio.NewScanner(stderr); lines.Scan(); {
			if strings.Contains(lines.Text(), fmt.Sprint("in use by process ", holder.Process.Pid)) {
				_ = holder.Process.Kill() // It may have ended.
			}
		}
		require.NoError(t, next.Wait())
		holder.wait(t)
		assert.Equal(t, "first\n", output.String())
	})
	t.Run("a job that was given up is saved only elsewhere", func(t *testing.T) {
		keep, other := emptyDir(t, alice), emptyDir(t, alice)
		job, _ := r.gated(t, "echo older | tee alice/a >alice/b; GATE", "--writable="+keep)
		id := r.awaitLayer(t, "running")
		refused(t, r.farsnap(alice, "layers", "release", "0123456789ab", keep), "layer "+id)
		refused(t, r.farsnap(bob, "layers", "release", id, keep), "permission denied")
		ok(t, r.farsnap(alice, "layers", "release", id, keep))
		ok(t, r.job("echo newer >alice/a", "--writable="+keep))
		r.restart(t, func() { kill(t, job) })
		refused(t, r.farsnap(alice, "layers", "save", r.awaitLayer(t, "unsaved")), "mark has gone")
		refused(t, r.farsnap(alice, "layers", "save", id, "--to", keep), "mark has gone")
		ok(t, r.farsnap(alice, "layers", "save", id, "--to", other))
		assert.Equal(t, "newer", ok(t, r.job("cat alice/a; [ ! -e alice/b ]", "--writable="+keep)))
		assert.Equal(t, "older\nolder", ok(t, r.job("cat alice/a alice/b", "--writable="+other)))
	})
	t.Run("a copy that hangs can be sent elsewhere", func(t *testing.T) {
		keep, other := emptyDir(t, alice), emptyDir(t, alice)
		job, _ := r.gated(t, "echo result >alice/a; GATE", "--writable="+keep)
		defer lockKept(t, keep).Close()
		kill(t, job)
		require.Zero(t, start(t, r.farsnap(alice, "layers", "save", r.awaitLayer(t, "ending"), "--to", other)).wait(t))
		assert.Equal(t, "result", contentsOf(t, other, "a"))
	})
	t.Run("a trim takes no room", func(t *testing.T) {
		testenv.NeedPrograms(t, "fstrim")
		_, finish := r.gated(t, "GATE", "--writable")
		dir := r.Data(worker) + "/layers/" + r.awaitLayer(t, "running")
		_ = exec.Command("fstrim", dir+"/disk").Run()
		var image unix.Stat_t
		require.NoError(t, unix.Stat(dir+"/image", &image))
		assert.GreaterOrEqual(t, image.Blocks*512, image.Size)
		finish()
	})
	t.Run("a damaged record stops only its own layer", func(t *testing.T) {
		var kept, dirs [2]string
		var finish func()
		var jobs [2]*background
		for i := range kept {
			kept[i] = emptyDir(t, alice)
			jobs[i], finish = r.gated(t, "echo result >alice/a; GATE", "--writable="+kept[i])
			dirs[i] = r.awaitLayer(t, "running")
		}
		r.restart(t, func() {
			for _, name := range []string{dirs[0] + "/layer.json", dirs[0] + "/spare.json", dirs[1] + "/layer.json", "notes"} {
				write(t, r.Data(worker)+"/layers/"+name, 0o600, root, []byte("damaged"))
			}
		})
		finish()
		assert.Equal(t, "result", contentsOf(t, kept[1], "a"))
		kill(t, jobs[0])
		refused(t, r.farsnap(alice, "layers", "discard", dirs[0]), "you have no layer")
		ok(t, r.farsnap(root, "layers", "save", dirs[0], "--to", r.home+"/found"))
		assert.Equal(t, "result", contentsOf(t, r.home+"/found", "a"))
		require.NoError(t, os.Remove(r.Data(worker)+"/layers/notes"))
	})
	r.awaitNoLayer(t)
	r.awaitNothing(t)
}

// An agent removes a layer before it releases the layer's view, and may die in between.
func TestAViewGoesThoughItsLayerWentFirst(t *testing.T) {
	r := newWritableRig(t)
	job := r.startToGate(t, "GATE", "--writable="+r.home+"/kept")
	r.restart(t, func() {
		require.NoError(t, job.Process.Kill())
		ok(t, exec.Command("sh", "-ec", `cd "${0:?}"/layers; umount -l ./*/top ./*/disk; rm -r "${0:?}"/layers/*`, r.Data(worker)))
	})
	job.wait(t)
	r.awaitNothing(t)
}

// The sample is of format 1. Its second job's copy ran out of room halfway.
func TestAnEarlierReleasesWritesOpenWhole(t *testing.T) {
	r := newWritableRig(t)
	r.restart(t, func() {
		for part, dir := range map[string]string{"layers": r.Data(worker), "kept": r.home} {
			ok(t, exec.Command("tar", "-xpf", "testdata/unsaved-layer-1.tar.gz", "-C", dir, part))
		}
	})
	const describe = "cd alice; ls . out; cat f out/link; stat -c %h out/a"
	ok(t, exec.Command("sh", "-ec", `cp -a "$0/kept" "$0/as-it-is"; rm "$0"/as-it-is/.farsnap-layer/saving-*`, r.home))
	assert.Equal(t, ".:\nf\nfrozen\nout\n\nout:\na\ngone\nhard\nlink\nsource\nkept\nunsaved\nkept\n2",
		ok(t, r.job(describe, "--writable="+r.home+"/as-it-is", "--writable-rebase")))
	ok(t, r.farsnap(alice, "layers", "save", r.awaitLayer(t, "unsaved"), "--to", r.home+"/kept"))
	assert.Equal(t, ".:\nf\nfrozen\nout\nz\n\nout:\na\nbig\nhard\nlink\nsource\nkept\nunsaved\nkept\n2\nlast\n2097152",
		ok(t, r.job(describe+"; cat z/last; wc -c <out/big", "--writable="+r.home+"/kept", "--writable-rebase")))
}
