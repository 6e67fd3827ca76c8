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
	t.Run("a late copy replaces no newer result", func(t *testing.T) {
		keep, other := smallDir(t, "1m"), emptyDir(t, alice)
		_, finish := r.gated(t, "echo newer >alice/z; GATE", "--writable="+keep)
		refused(t, r.job("seq 300000 | tee alice/edited alice/y >alice/z", "--writable="+keep), "no space")
		finish()
		write(t, keep+"/alice/edited", 0o644, alice, []byte("by hand\n"))
		require.NoError(t, unix.Mount("", keep, "", unix.MS_REMOUNT, "size=16m"))
		id := r.awaitLayer(t, "unsaved")
		refused(t, r.farsnap(alice, "layers", "save", id), "2 of the job's files")
		assert.Equal(t, "newer\nby hand\n300000", ok(t, r.job("cd alice; cat z edited; tail -1 y", "--writable="+keep)))
		ok(t, r.farsnap(root, "layers", "save", id, "--to", other+"/new"))
		assert.Equal(t, "300000", ok(t, r.job("tail -1 alice/z", "--writable="+other+"/new")))
	})
	t.Run("nor does that of a job whose end no agent saw", func(t *testing.T) {
		keep := emptyDir(t, alice)
		job, _ := r.gated(t, "echo older | tee alice/a >alice/b; GATE", "--writable="+keep)
		ok(t, r.job("echo newer >alice/a", "--writable="+keep))
		r.restart(t, func() { kill(t, job) })
		ok(t, r.farsnap(alice, "layers", "discard", r.awaitLayer(t, "unsaved")))
		assert.Equal(t, "newer\nolder", contentsOf(t, keep, "a", "b"))
	})
	t.Run("jobs that wait for their copies win in the order of their ends, and the next waits for all", func(t *testing.T) {
		keep := emptyDir(t, alice)
		var jobs []*background
		for i := range 4 {
			job, _ := r.gated(t, fmt.Sprintf("cd alice; echo %d | tee $(seq %[1]d 3); GATE", i), "--writable="+keep)
			jobs = append(jobs, job)
		}
		lock := lockKept(t, keep)
		for i, job := range jobs {
			kill(t, job)
			require.Eventually(t, func() bool { return r.layers(t, alice)[i].State == "ending" }, soon, tick)
		}
		next := start(t, r.job("cd alice; cat 0 1 2 3", "--writable="+keep))
		lock.Close()
		require.Zero(t, next.wait(t))
		assert.Contains(t, next.output.String(), "0\n1\n2\n3\n")
	})
	t.Run("a copy that hangs can be sent elsewhere", func(t *testing.T) {
		keep, other := emptyDir(t, alice), emptyDir(t, alice)
		job, _ := r.gated(t, "echo result >alice/a; GATE", "--writable="+keep)
		lockKept(t, keep)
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
