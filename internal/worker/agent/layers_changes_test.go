package agent_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
)

// apart returns a rig whose jobs have a gate of their own.
func (r writableRig) apart(t *testing.T) writableRig {
	r.home = emptyDir(t, alice)
	return r
}

// gated starts a job up to its gate. finish lets it end, and requires that it succeeds.
func (r writableRig) gated(t *testing.T, script string, flags ...string) (job *background, finish func()) {
	r = r.apart(t)
	job = r.startToGate(t, script, flags...)
	return job, func() {
		r.openGate(t)
		require.Zero(t, job.wait(t), job.output.String())
	}
}

func newOddWritableRig(t *testing.T) writableRig {
	testenv.NeedPrograms(t, "mkfs.ext4")
	r := newRig(t, func(top string) {
		fillWritable(t, top)
		mkdir(t, top+"/team", 0o777, bob)
		write(t, mkdir(t, top+"/team/cache", 0o777, bob)+"/index", 0o644, bob, nil)
		inbox := mkdir(t, mkdir(t, mkdir(t, top+"/drop", 0o777, bob)+"/inbox", 0o777, bob)+"/in", 0o733, bob)
		write(t, mkdir(t, inbox+"/mine", 0o755, alice)+"/report", 0o644, alice, nil)
		write(t, top+"/log", 0o644, alice, noise(1, 40<<20))
		write(t, top+"/alice/linked", 0o644, alice, []byte("source\n"))
		require.NoError(t, os.Link(top+"/alice/linked", top+"/alice/twin"))
		require.NoError(t, os.Link(top+"/alice/linked", top+"/third"))
		write(t, top+"/bob/notes", 0o600, bob, nil)
		require.NoError(t, os.Chown(top+"/bob/notes", bob, alice))
		setACL(t, top+"/bob/notes", 2, alice, 6, 0)
		require.NoError(t, os.Chown(mkdir(t, top+"/granted-group", 0o750, alice), alice, bob))
		require.NoError(t, os.Chmod(top+"/granted-group", 0o750|os.ModeSetgid))
		mkdir(t, mkdir(t, top+"/closed", 0o700, alice)+"/open", 0o755, alice)
	})
	return writableRig{r, emptyDir(t, alice), emptyDir(t, alice)}
}

func TestOnlyChangesAreKept(t *testing.T) {
	r := newOddWritableRig(t)
	for name, c := range map[string]struct{ first, second, check, want string }{
		"a write that keeps the time":            {"", "cp -p f t; echo SOURCE 1<>f; touch -r t f", "cat f", "SOURCE"},
		"likewise to a kept file":                {"echo 1 >a", "cp -p a t; echo 2 1<>a; touch -r t a", "cat a", "2"},
		"a file for a directory":                 {"mkdir d; touch d/a", "rm -r d; echo file >d", "cat d", "file"},
		"a colleague's directory within another": {"cd ../team; touch cache/a; rm cache/a", "rm -r ../team/cache; mkdir ../team/cache", "ls ../team/cache", ""},
		"an empty directory that moves back":     {"mkdir old/d", "mv old/d .; rm -r old; mkdir old; mv d old", "ls old", "d"},
		"links to a file that can't be replaced": {"", "echo job >../log; ln ../log a; ln a ../team/z", "echo next >../log; cat a ../team/z", "next\nnext"},
		"a link to a colleague's kept file":      {"echo job >../bob/shared", "ln ../bob/shared a", "echo next >a; cat ../bob/shared", "next"},
		"a late year":                            {"", "touch -d 2300-01-01 a", "date -r a +%Y", "2300"},
		"a deep path":                            {"", "mkdir -p d$(printf '/confdir3%.0s' $(seq 500)); touch z", "ls z; find d | wc -l", "z\n501"},
		"a colleague's directory":                {"cd ../team; touch cache/a; rm cache/a", "rm -r ../team/cache", "ls ../team", ""},
		"a link in its place":                    {"cd ../team; touch cache/a; rm cache/a", "cd ../team; rm -r cache; ln -s a cache", "readlink ../team/cache", "a"},
		"a colleague's drop box":                 {"", "cd ../drop; rm -r inbox/in/mine; rmdir inbox/in inbox", "ls ../drop", ""},
		"a directory in its place":               {"", "cd ../drop/inbox; rm -r in/mine; rmdir in; mkdir -p in/mine; touch in/mine/new", "ls ../drop/inbox/in/mine", "new"},
		"one that an earlier job emptied":        {"rm -r ../drop/inbox/in/mine", "rmdir ../drop/inbox/in", "ls ../drop/inbox", ""},
		"a large file that can't be made":        {"", "echo short >../log", "cat ../log", "short"},
	} {
		t.Run(name, func(t *testing.T) {
			keep := "--writable=" + smallDir(t, "8m")
			run := func(script string) {
				if script != "" {
					ok(t, r.job("cd alice; "+script, keep))
				}
			}
			run(c.first)
			run(c.second)
			assert.Equal(t, c.want, ok(t, r.job("cd alice; "+c.check, keep)))
		})
	}
	t.Run("a file that was only opened", func(t *testing.T) {
		keep := emptyDir(t, alice)
		ok(t, r.job(": <>alice/f", "--writable="+keep))
		assert.NoFileExists(t, keep+"/alice/f")
	})
	t.Run("a parted name that can't be replaced", func(t *testing.T) { // An earlier release let a job write it.
		keep := emptyDir(t, alice)
		ok(t, r.job("true", "--writable="+keep))
		write(t, keep+"/third", 0o644, alice, []byte("job\n"))
		assert.Equal(t, "job", ok(t, r.job("cat third", "--writable="+keep)))
	})
	t.Run("a read-only top", func(t *testing.T) {
		flags := []string{"--writable=" + emptyDir(t, alice), "--subtree=alice/frozen"}
		ok(t, r.job("chmod u+w .; touch index", flags...))
		assert.Equal(t, "index\n755", ok(t, r.job("ls index; stat -c %a .", flags...)))
	})
	t.Run("a renamed directory hides nothing of the next snapshot, and one that it closes is closed", func(t *testing.T) {
		keep := "--writable=" + emptyDir(t, alice)
		closing := emptyDir(t, alice)
		ok(t, r.job("touch team/cache/a", "--writable="+closing))
		ok(t, r.job("cd alice; mkdir tmp; touch tmp/1; mv tmp out; rm -r old; mkdir old", keep))
		next := filepath.Join(filepath.Dir(r.source), "next")
		fillWritable(t, mkdir(t, next, 0o755, root))
		write(t, mkdir(t, next+"/alice/out", 0o755, alice)+"/2", 0o644, alice, nil)
		mkdir(t, mkdir(t, next+"/team", 0o710, bob)+"/cache", 0o777, bob)
		require.NoError(t, os.Chown(next+"/team", bob, alice))
		require.NoError(t, lab.FinishCopy(next))
		require.NoError(t, os.Rename(next, filepath.Dir(next)+"/snapshot-2"))
		ok(t, r.Command("source", "snapshot", "--wait"))
		assert.Equal(t, "1\n2", ok(t, r.job("ls alice/out; ls alice/old", keep, "--writable-rebase")))
		ok(t, r.job("touch team/cache/secret", "--writable="+closing, "--writable-rebase"))
		refused(t, as(4003, exec.Command("cat", closing+"/team/cache/secret")), "Permission denied")
	})
}

// python returns a command that says just one line if the program fails.
func python(program string) string {
	return "python3 -c 'import mmap, os, sys; sys.tracebacklimit = 0; " + program + "'"
}

func TestALayerAnswersAsTheSourceWould(t *testing.T) {
	r := newOddWritableRig(t)
	t.Run("one device, and lasting numbers", func(t *testing.T) {
		script := fmt.Sprintf("stat -c %%d . alice alice/f | uniq | wc -l; echo $(($(stat -c %%i %s/alice/old) & 0xffffffff))", r.at)
		assert.Equal(t, ok(t, r.job(script, "--writable")), ok(t, r.job(script, "--writable="+emptyDir(t, alice))))
	})
	t.Run("a mapping misses no write", func(t *testing.T) {
		testenv.NeedPrograms(t, "python3")
		const mapped = `python3 -c 'import mmap, os, sys; f = open("alice/f"); m = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ); os.system(sys.argv[1])' `
		job, finish := r.gated(t, "export HOME; "+mapped+"'GATE; cp -a alice/f alice/g && echo copied; echo new >alice/f'", "--writable", "--pin=p")
		ok(t, r.job("echo another job >alice/f", "--writable", "--pin=p"))
		finish()
		assert.Regexp(t, "copied\n.*Text file busy", job.output.String())
	})
	t.Run("nor after a chroot", func(t *testing.T) {
		testenv.NeedPrograms(t, "python3")
		program := python(`os.chdir("` + r.at + `/alice"); os.chroot("."); m = mmap.mmap(os.open("f", 0), 0, prot=mmap.PROT_READ); os.open("f", os.O_RDWR)`)
		refused(t, r.farsnap(root, "run", "--at", r.at, "--writable", "--writable-size=32MiB", "--", "sh", "-c", program), "Text file busy")
	})
	t.Run("a mapping misses no write after an unshare", func(t *testing.T) {
		testenv.NeedPrograms(t, "python3")
		program := fmt.Sprintf(`import ctypes; os.chdir("%s/alice"); m = mmap.mmap(os.open("f", 0), 0, prot=mmap.PROT_READ); `+
			`assert ctypes.CDLL(None).unshare(%d) == 0; os.open("f", os.O_RDWR)`, r.at, unix.CLONE_NEWNS)
		refused(t, r.farsnap(root, "run", "--at", r.at, "--writable", "--writable-size=32MiB", "--", "sh", "-c", python(program)), "Text file busy")
	})
	t.Run("a mapping misses no write though its first thread has ended", func(t *testing.T) {
		testenv.NeedPrograms(t, "python3")
		const program = `import ctypes, threading
def work():
    while ") Z " not in open("/proc/self/stat").read(): pass
    m = mmap.mmap(os.open("alice/f", 0), 0, prot=mmap.PROT_READ)
    os._exit(os.system("echo new >alice/f") != 0)
threading.Thread(target=work).start(); ctypes.CDLL(None).pthread_exit(None)`
		refused(t, r.job(python(program), "--writable"), "Text file busy")
	})
	t.Run("a directory keeps a group that its user isn't in", func(t *testing.T) {
		testenv.NeedPrograms(t, "setfacl")
		const look = "; touch granted-group/new/f; stat -c '%a %g' granted-group granted-group/new granted-group/new/f"
		for _, prepare := range []string{"true", "setfacl -dm u:6:rwx granted-group"} {
			keep := "--writable=" + emptyDir(t, alice)
			first := ok(t, r.job(prepare+"; umask 077; mkdir granted-group/new"+look, keep))
			for range 2 {
				assert.Equal(t, first, ok(t, r.job("umask 077; rm granted-group/new/f"+look, keep)))
			}
		}
	})
	t.Run("a private mapping misses no write, and its file can be renamed", func(t *testing.T) {
		testenv.NeedPrograms(t, "python3")
		const mapped = `f = open("alice/f"); m = mmap.mmap(f.fileno(), 0, mmap.MAP_PRIVATE); `
		refused(t, r.job(python(mapped+`open("alice/f", "r+")`), "--writable"), "Text file busy")
		ok(t, r.job(python(mapped+`os.rename("alice/f", "alice/g")`), "--writable"))
	})
	t.Run("a mapped name of a linked file can be replaced", func(t *testing.T) {
		testenv.NeedPrograms(t, "python3")
		ok(t, r.job(`cd alice; python3 -c 'import mmap, os; f = open("twin"); m = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ); os.replace("f", "twin")'`, "--writable"))
	})
	t.Run("a written file outlasts the kernel's memory of it", func(t *testing.T) {
		_, finish := r.gated(t, "echo job >>alice/old/f; GATE; cat alice/old/f alice/old/f alice/old/f", "--writable="+emptyDir(t, alice))
		r.forget(t)
		finish()
	})
	t.Run("no copy is more open than its original", func(t *testing.T) {
		stranger := func(path string) *exec.Cmd {
			cmd := as(4003, exec.Command("cat", path))
			cmd.SysProcAttr.Credential.Gid = alice
			return cmd
		}
		keep := emptyDir(t, alice)
		ok(t, r.job("echo more >>bob/notes; echo more >>alice/f", "--writable="+keep))
		ok(t, stranger(keep+"/alice/f"))
		refused(t, stranger(keep+"/bob/notes"), "Permission denied")
		for _, subtree := range []string{"closed", "closed/open"} {
			keep = emptyDir(t, alice)
			ok(t, r.job("touch secret", "--writable="+keep, "--subtree="+subtree))
			refused(t, stranger(keep+"/secret"), "Permission denied")
		}
	})
	t.Run("warm knows its paths", func(t *testing.T) {
		ok(t, r.job(fmt.Sprintf("cd alice; %s warm old/f $PWD/f", r.Options.Program), "--writable", "--pin=p"))
	})
	t.Run("a scratch directory that is left out hides nothing", func(t *testing.T) {
		cfg, err := os.ReadFile(r.Config(worker))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(r.Config(worker), fmt.Appendf(cfg, "\n[[agent.scratch]]\npath = 'alice/out'\nfrom = %q\n", emptyDir(t, alice)), 0o644))
		r.restart(t, func() {})
		keep := "--writable=" + emptyDir(t, alice)
		ok(t, r.job("mkdir alice/out; touch alice/out/first", keep))
		ok(t, r.job("cat alice/out/first", keep))
	})
}

// forget has the kernel drop the names that nobody uses, as a remount does.
func (r writableRig) forget(t *testing.T) {
	for _, kind := range []struct {
		name string
		flag uintptr
	}{{"overlay", unix.MS_NOATIME}, {"fuse.farsnap", unix.MS_RDONLY}} {
		for _, m := range mountsBelow(t, r.Data(worker)) {
			if m.FSType == kind.name {
				_ = unix.Mount("", m.Mountpoint, "", unix.MS_REMOUNT|unix.MS_NOSUID|unix.MS_NODEV|kind.flag, "") // An earlier job's may have just gone.
			}
		}
	}
}
