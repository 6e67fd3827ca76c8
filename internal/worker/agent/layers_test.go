package agent_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

// writableRig has alice's jobs write over a tree of hers and bob's.
type writableRig struct {
	*rig
	at, home string
}

func fillWritable(t *testing.T, top string) {
	mkdir(t, top+"/passage", 0o711, root)
	for _, dir := range []string{"alice", "alice/old", "alice/frozen", "passage/alice"} {
		write(t, mkdir(t, top+"/"+dir, 0o755, alice)+"/f", 0o644, alice, []byte("source\n"))
	}
	require.NoError(t, os.Chmod(top+"/alice/frozen", 0o555))
	for dir, mode := range map[string]os.FileMode{"bob": 0o755, "private": 0o700, "granted": 0o700, "denied": 0o777} {
		write(t, mkdir(t, top+"/"+dir, mode, bob)+"/f", 0o644, bob, []byte("bob's\n"))
	}
	setACL(t, top+"/granted", 2, alice, 7, 0)
	setACL(t, top+"/denied", 2, alice, 0, 7)
	write(t, top+"/bob/shared", 0o666, bob, []byte("bob's\n"))
	write(t, top+"/bob/drop", 0o666, bob, []byte("secret\n"))
	setACL(t, top+"/bob/drop", 2, alice, 2, 6)
}

func newWritableRig(t *testing.T) writableRig {
	testenv.NeedPrograms(t, "mkfs.ext4")
	r := newRig(t, func(top string) { fillWritable(t, top) })
	return writableRig{r, emptyDir(t, alice), mkdir(t, labtest.Dir(t)+"/home", 0o755, alice)}
}

// job runs a script of alice's at the view's top. At GATE, it makes $HOME/waiting and waits for $HOME/gate.
func (r writableRig) job(script string, flags ...string) *exec.Cmd {
	const gate = "touch $HOME/waiting; until [ -e $HOME/gate ]; do sleep 0.02; done; rm $HOME/gate"
	args := append([]string{"run", "--at", r.at, "--writable-size=32MiB"}, flags...)
	return r.farsnap(alice, append(args, "--", "sh", "-ec", fmt.Sprintf("HOME=%s; cd %s; %s", r.home, r.at, strings.ReplaceAll(script, "GATE", gate)))...)
}

func (r writableRig) startToGate(t *testing.T, script string, flags ...string) *background {
	job := start(t, r.job(script, flags...))
	awaitFile(t, r.home+"/waiting")
	require.NoError(t, os.Remove(r.home+"/waiting"))
	return job
}

func (r writableRig) openGate(t *testing.T) {
	require.NoError(t, os.WriteFile(r.home+"/gate", nil, 0o644))
}

type listedLayer struct{ ID, State string }

func (r writableRig) layers(t *testing.T, uid uint32) (list []listedLayer) {
	require.NoError(t, json.Unmarshal([]byte(ok(t, r.farsnap(uid, "layers", "--json"))), &list))
	return list
}

// awaitNoLayer waits until no layer has a file or a mount.
func (r writableRig) awaitNoLayer(t *testing.T) {
	t.Helper()
	dir := r.Data(worker) + "/layers"
	require.Eventually(t, func() bool { left, err := os.ReadDir(dir); return err == nil && len(left) == 0 }, soon, tick)
	require.Empty(t, mountsBelow(t, dir))
}

func (r writableRig) awaitNoLoopDevice(t *testing.T) {
	t.Helper()
	require.Eventually(t, func() bool {
		files, _ := filepath.Glob("/sys/block/loop*/loop/backing_file")
		for _, file := range files {
			if image, _ := os.ReadFile(file); strings.Contains(string(image), r.Data(worker)) {
				return false
			}
		}
		return true
	}, soon, tick)
}

func TestWritable(t *testing.T) {
	r := newWritableRig(t)
	t.Run("writes reach nobody else", func(t *testing.T) {
		job := r.startToGate(t, "echo job >>alice/f; mv alice/old alice/new; GATE; cat alice/f alice/new/f", "--writable", "--pin=p")
		assert.Equal(t, "source\nsource", ok(t, r.job("cat alice/f alice/old/f", "--writable", "--pin=p")))
		assert.Equal(t, "source", ok(t, r.farsnap(alice, "run", "--at", r.at, "--pin=p", "cat", r.at+"/alice/f")))
		assert.Empty(t, r.layers(t, bob))
		id := r.layers(t, alice)[0].ID
		refused(t, r.farsnap(bob, "layers", "discard", id), "you have no layer")
		refused(t, r.farsnap(alice, "layers", "discard", id), "still running")
		r.openGate(t)
		require.Zero(t, job.wait(t))
		assert.Contains(t, job.output.String(), "source\njob\nsource\n")
	})
	t.Run("the source's permissions hold", func(t *testing.T) {
		ok(t, r.job("touch granted/new; grep -q \" $PWD rw,nosuid,nodev\" /proc/self/mountinfo", "--writable"))
		for _, script := range []string{"touch new", "touch bob/new", "truncate -s0 bob/f", "rm -f bob/f", "cat private/f", "touch denied/new", "cat bob/drop"} {
			refused(t, r.job(script, "--writable"), "Permission denied")
		}
		ok(t, r.job("touch new", "--writable", "--subtree=granted"))
		refused(t, r.job("cat f", "--writable", "--subtree=private"), "can't cd")
		refused(t, r.job("cat f", "--writable", "--subtree=denied"), "can't cd")
	})
	t.Run("the limit holds", func(t *testing.T) {
		output, err := r.job("head -c 40M /dev/zero >alice/big", "--writable").CombinedOutput()
		require.Error(t, err)
		assert.Regexp(t, "No space left on device\n.*filled its writable layer of 32 MiB", string(output))
		refused(t, r.farsnap(alice, "run", "--at", r.at, "--writable", "--writable-size=900TiB", "true"), "give a smaller --writable-size")
	})
	t.Run("make and SQLite", func(t *testing.T) {
		testenv.NeedPrograms(t, "make", "sqlite3")
		assert.Equal(t, "wal\nsource", ok(t, r.job(`cd alice; echo 'g: f; cp f g' >Makefile; make -s
			sqlite3 db "pragma journal_mode=wal; create table t as select readfile('g'); select * from t"`, "--writable")))
	})
	t.Run("a process that outlives the job keeps no space", func(t *testing.T) {
		for _, flag := range []string{"--writable", "--writable=" + r.home + "/kept"} {
			ok(t, r.job("touch alice/late; (GATE; echo late >alice/late || touch $HOME/failed) >/dev/null 2>&1 &", flag))
			r.awaitNoLayer(t)
			r.openGate(t)
			awaitFile(t, r.home+"/failed")
			require.NoError(t, os.Remove(r.home+"/failed"))
		}
	})
	r.awaitNoLayer(t)
	r.awaitNoLoopDevice(t)
}

func TestKeptWrites(t *testing.T) {
	r := newWritableRig(t)
	t.Run("the next job finds the same tree", func(t *testing.T) {
		const describe = `find alice passage/alice ! -type d -printf '%p %y %m %n %s %l\n' -type f -printf '%p %T@\n' -o -type d -print | sort
			cat alice/f bob/shared passage/alice/f; du -k alice/sparse`
		keep := "--writable=" + r.home + "/same"
		for _, script := range []string{
			`echo job | tee -a alice/f bob/shared passage/alice/f >"alice/$(printf '\377 x')"; rm -r alice/old; mkdir -p alice/old/d/e; ln alice/f alice/hard
				ln -s /etc alice/link; truncate -s 1T alice/sparse; chmod u+w alice/frozen; rm alice/frozen/f; chmod 750 alice/f`,
			"rm -r alice/link alice/old/d alice/hard; mkdir alice/link; touch alice/link/passwd alice/old/d; echo again >>alice/f",
		} {
			assert.Equal(t, ok(t, r.job(script+"; "+describe, keep)), ok(t, r.job(describe, keep)))
		}
		assert.Equal(t, "source\njob\nagain", ok(t, as(alice, exec.Command("cat", r.home+"/same/alice/f"))))
		assert.Empty(t, ok(t, exec.Command("find", r.home+"/same", "!", "-uid", fmt.Sprint(alice))))
	})
	t.Run("a read-only directory stays removed", func(t *testing.T) {
		keep := "--writable=" + r.home + "/thawed"
		ok(t, r.job("chmod u+w alice/frozen; rm -r alice/frozen", keep))
		assert.Equal(t, "f\nold", ok(t, r.job("ls alice", keep)))
	})
	t.Run("a hard link outlasts its directory's name", func(t *testing.T) {
		keep := "--writable=" + r.home + "/linked"
		ok(t, r.job("cd alice; mkdir d; touch a; ln a d/a; ln a z", keep))
		ok(t, r.job("mv alice/d alice/e", keep))
		assert.Equal(t, "new\nnew", ok(t, r.job("cd alice; echo new >e/a; cat a z", keep)))
	})
	t.Run("a copy to FUSE is synced", func(t *testing.T) {
		at, server := mountSyncWatcher(t)
		ok(t, r.job("mkdir alice/out; seq 1000 | tee alice/out/a >alice/f", "--writable="+at))
		assert.FileExists(t, at+"/alice/out/a")
		for node, change := range server.unsynced.Range {
			t.Errorf("the layer has gone, and node %d has an unsynced %s", node, change)
		}
	})
	t.Run("it gives no rights", func(t *testing.T) {
		keep := "--writable=" + r.home + "/planted"
		refused(t, r.job("echo more >>bob/drop; touch alice/new", keep), "you may not read (1)")
		assert.NoFileExists(t, r.home+"/planted/bob/drop")
		assert.FileExists(t, r.home+"/planted/alice/new")
		mkdir(t, r.home+"/planted/private", 0o777, alice)
		refused(t, r.job("cat private/f", keep), "Permission denied")
		write(t, mkdir(t, r.home+"/planted/bob", 0o755, alice)+"/f", 0o644, alice, nil)
		refused(t, r.job("true", keep), "bob/f: permission denied")
		refused(t, r.job("true", "--writable="+mkdir(t, r.home+"/bobs", 0o755, bob)), "give a directory that you can write")
		refused(t, r.job("true", "--writable="+r.home), "give a new or empty directory")
	})
	t.Run("a failed copy loses nothing", func(t *testing.T) {
		small := emptyDir(t, alice)
		require.NoError(t, unix.Mount("small", small, "tmpfs", 0, fmt.Sprintf("size=1m,uid=%d", alice)))
		refused(t, r.job("echo first >alice/a; seq 300000 >alice/big", "--writable="+small), "no space left on device; they stay")
		refused(t, r.job("true", "--writable="+small), "only a part of an earlier job's writes")
		ok(t, r.farsnap(root, "agent", "--stop"))
		r.awaitNoLoopDevice(t)
		require.NoError(t, r.Start(t.Context(), worker))
		unsaved := r.layers(t, alice)[0]
		assert.Equal(t, "unsaved", unsaved.State)
		status, _ := r.farsnap(root, "status").CombinedOutput()
		assert.Contains(t, string(status), "writes that are only on this worker: 1")
		refused(t, r.farsnap(alice, "layers", "save", unsaved.ID), "no space left on device")
		ok(t, r.farsnap(alice, "layers", "save", unsaved.ID, "--to", r.home+"/rescued"))
		assert.Equal(t, "first\n300000", ok(t, r.job("cat alice/a; tail -1 alice/big", "--writable="+r.home+"/rescued")))
	})
	t.Run("the manual's recipe sends results home", func(t *testing.T) {
		testenv.NeedPrograms(t, "rsync")
		ok(t, r.job(`mkdir -m 750 alice/out; echo result | tee alice/out/a passage/alice/a >>alice/f; rm -r alice/old; chmod 600 alice/f; chmod 700 alice/frozen
			cd passage/alice; echo second >g; touch -r f g; mv g f; ln -s older latest; ln -s a new`, "--writable="+r.home+"/trial"))
		live := labtest.Dir(t) + "/live"
		ok(t, exec.Command("cp", "-a", r.source, live))
		require.NoError(t, os.Symlink("newer", live+"/passage/alice/latest"))
		manual, err := os.ReadFile("../../../docs/writable.md")
		require.NoError(t, err)
		recipe := strings.NewReplacer("~", r.home, "ashford:/tank/data", live).Replace(strings.Join(regexp.MustCompile(`(?m)^.*rsync .* ashford:.*`).FindAllString(string(manual), -1), "\n"))
		assert.Contains(t, ok(t, as(alice, exec.Command("bash", "-ec", "cd /;"+recipe))), "latest -> older")
		assert.Equal(t, "result\nresult\nsource\nresult\nsource", ok(t, exec.Command("env", "-C", live, "cat", "alice/out/a", "passage/alice/a", "alice/f", "alice/old/f")))
		assert.Equal(t, "755\n600\n750\n700\nsecond\nnewer\na",
			ok(t, exec.Command("env", "-C", live, "sh", "-c", "stat -c %a . alice/f alice/out alice/frozen; cd passage/alice; cat f; readlink latest new")))

		ok(t, r.job("mkdir -p alice/input/d; ln -s f alice/input/link; echo job >alice/input/f", "--writable="+r.home+"/trial"))
		require.NoError(t, os.Symlink("old", live+"/alice/input"))
		assert.Contains(t, ok(t, as(alice, exec.Command("bash", "-c", "cd /;"+recipe+" || true"))), "no directory at the source: alice/input/")
		assert.Equal(t, "f\nsource", ok(t, exec.Command("env", "-C", live+"/alice/old", "sh", "-c", "ls; cat f")))
	})
	t.Run("no directory is named ~", func(t *testing.T) {
		refused(t, r.job("true", "--writable=~/kept"), "write $HOME")
	})
	t.Run("another snapshot takes the user's word", func(t *testing.T) {
		keep := "--writable=" + r.home + "/moved"
		ok(t, r.job("mkdir alice/out; echo job >alice/out/a", keep))
		refused(t, r.job("true", keep, "--subtree=alice", "--writable-rebase"), "give that subtree")
		next := filepath.Join(filepath.Dir(r.source), "next")
		fillWritable(t, mkdir(t, next, 0o755, root))
		write(t, mkdir(t, next+"/alice/out", 0o755, alice)+"/b", 0o644, alice, []byte("newer\n"))
		require.NoError(t, lab.FinishCopy(next))
		require.NoError(t, os.Rename(next, filepath.Dir(next)+"/snapshot-2"))
		ok(t, r.Command("source", "snapshot", "--wait"))
		refused(t, r.job("true", keep), "kept over snapshot 1, and this job has snapshot 2")
		assert.Equal(t, "job\nnewer", ok(t, r.job("cat alice/out/*", keep, "--writable-rebase")))
		ok(t, r.job("true", keep))
	})
	r.awaitNoLayer(t)
}

// syncWatcher is a FUSE server that knows what one with a cache of its own would lose in a power cut.
type syncWatcher struct {
	fuse.RawFileSystem
	unsynced sync.Map // of a node to its last change
}

func mountSyncWatcher(t *testing.T) (at string, w *syncWatcher) {
	top, err := fs.NewLoopbackRoot(emptyDir(t, alice))
	require.NoError(t, err)
	at, w = emptyDir(t, alice), &syncWatcher{RawFileSystem: fs.NewNodeFS(top, &fs.Options{})}
	server, err := fuse.NewServer(w, at, &fuse.MountOptions{AllowOther: true, DirectMountStrict: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH})
	require.NoError(t, err)
	go server.Serve()
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(at, unix.MNT_FORCE|unix.MNT_DETACH)) })
	require.NoError(t, server.WaitMount())
	return at, w
}

func (w *syncWatcher) Writev(cancel <-chan struct{}, in *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	if host, _ := os.Hostname(); string(data[0]) != host { // The mark of a copy under way needs only its name.
		w.unsynced.Store(in.NodeId, "write")
	}
	return w.RawFileSystem.Writev(cancel, in, data)
}

func (w *syncWatcher) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	w.unsynced.Store(in.NodeId, "directory "+name)
	return w.RawFileSystem.Mkdir(cancel, in, name, out)
}

func (w *syncWatcher) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	w.unsynced.Store(in.Newdir, "name "+to)
	return w.RawFileSystem.Rename(cancel, in, from, to)
}

func (w *syncWatcher) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	w.unsynced.Delete(in.NodeId)
	return fuse.OK
}

func (w *syncWatcher) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return w.Fsync(cancel, in)
}

func TestLayersAndKills(t *testing.T) {
	r := newWritableRig(t)
	for _, flag := range []string{"--writable", "--writable=" + r.home + "/kept"} {
		job := r.startToGate(t, "echo before >alice/restart; GATE; echo after >>alice/restart; cat alice/restart bob/f", flag)
		require.NoError(t, r.Kill(worker))
		require.NoError(t, r.Start(t.Context(), worker))
		r.openGate(t)
		require.Zero(t, job.wait(t), job.output.String())
		assert.Contains(t, job.output.String(), "before\nafter\nbob's\n")

		job = r.startToGate(t, "echo job >alice/job; GATE", flag)
		require.NoError(t, job.Process.Kill())
		job.wait(t)
		r.awaitNoLayer(t)

		job = r.startToGate(t, "echo both >alice/both; GATE", flag)
		require.NoError(t, r.Kill(worker))
		require.NoError(t, job.Process.Kill())
		require.NoError(t, r.Start(t.Context(), worker))
		job.wait(t)
		r.awaitNoLayer(t)
	}
	assert.Equal(t, "both\njob\nbefore\nafter", ok(t, exec.Command("sh", "-c", "cat "+r.home+"/kept/alice/*")))
	r.awaitNoLoopDevice(t)
	r.awaitNothing(t)
}

func TestFailedReadsThroughALayer(t *testing.T) {
	base := newRig(t, func(top string) {
		fillWritable(t, top)
		write(t, top+"/alice/big", 0o644, alice, noise(1, 64<<20))
	})
	r := writableRig{rig: base, at: emptyDir(t, alice)}
	gated := func(script string, flags ...string) func() (int, string) {
		own := r
		own.home = emptyDir(t, alice)
		job := own.startToGate(t, "ls -lR alice >/dev/null; head -c1 alice/big >/dev/null; "+script, append(flags, "--pin=one")...)
		return func() (int, string) { own.openGate(t); return job.wait(t), job.output.String() }
	}
	const readAll = "dd bs=64M count=1 of=/dev/null"
	var afterUnpin, afterStop []func() (int, string)
	kept := func() string { return "--writable=" + emptyDir(t, alice) }
	for _, flag := range []func() string{func() string { return "--writable" }, kept} {
		afterUnpin = append(afterUnpin,
			gated("GATE; "+readAll+" <alice/big || true", flag()),
			gated("GATE; touch alice/big || true", flag()),
			gated("( (GATE; cat alice/big >/dev/null || touch $HOME/read) & ); until [ -e $HOME/read ]; do sleep 0.02; done", flag()))
		afterStop = append(afterStop, gated("GATE", flag()), gated("exec <alice/big; GATE; "+readAll, flag(), "--read-timeout=1h"))
	}
	innocent := gated("GATE", "--writable")
	r.link(t, lab.LinkCut)
	ok(t, r.farsnap(alice, "unpin", "one"))
	for i, finish := range afterUnpin {
		status, output := finish()
		assert.Equal(t, 1, status, "job %d", i)
		assert.Regexp(t, `a read of (".*big"|inode \d+) failed`, output, "job %d", i)
	}
	status, output := innocent()
	assert.Zero(t, status, output)
	ok(t, r.farsnap(root, "agent", "--stop"))
	for i, finish := range afterStop {
		status, output := finish()
		assert.NotZero(t, status, "job %d", i)
		assert.Regexp(t, "the view ended while the job ran|not connected", output, "job %d", i)
	}
}

// The agent forgets a layer with its job, but the layer's mount lasts as long as any process has it.
func TestAReadThroughAForgottenLayerIsNotCutShort(t *testing.T) {
	base := newRig(t, func(top string) {
		fillWritable(t, top)
		write(t, top+"/alice/big", 0o644, alice, noise(1, 64<<20))
	})
	r := writableRig{rig: base, at: emptyDir(t, alice), home: emptyDir(t, alice)}
	r.mount(t, alice, "--pin=one")
	const read = "dd bs=64M count=1 of=/dev/null <&5 && echo succeeded || echo failed"
	job := r.startToGate(t, "head -c1 alice/big >/dev/null; exec 5<alice/big; (GATE; "+read+"; touch $HOME/read) >$HOME/result 2>&1 &", "--writable", "--pin=one")
	require.Zero(t, job.wait(t), job.output.String())
	r.awaitNoLayer(t)
	ok(t, r.farsnap(root, "agent", "--stop"))
	r.openGate(t)
	awaitFile(t, r.home+"/read")
	result, err := os.ReadFile(r.home + "/result")
	require.NoError(t, err)
	assert.Contains(t, string(result), "failed")
}
