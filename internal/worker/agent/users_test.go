package agent_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/worker/helper"
)

func usersTree(t *testing.T) func(string) {
	return func(top string) {
		write(t, top+"/hello", 0o644, bob, []byte("hello"))
		write(t, top+"/private", 0o600, bob, []byte("private"))
		write(t, mkdir(t, top+"/home/open", 0o755, alice)+"/file", 0o644, alice, []byte("open"))
		mkdir(t, top+"/home", 0o700, alice)
		write(t, mkdir(t, top+"/team/open", 0o755, root)+"/file", 0o644, root, []byte("team"))
		setACL(t, top+"/team", 8, staff, 1, 0)
		mkdir(t, top+"/project/out", 0o755, root)
		require.NoError(t, os.Symlink("/etc", top+"/link"))
	}
}

func TestMountAndPins(t *testing.T) {
	r := newRig(t, usersTree(t))

	t.Run("an unnamed pin ends with its mount", func(t *testing.T) {
		view := r.mount(t, alice)
		assert.Equal(t, fmt.Sprint(bob), ok(t, as(alice, exec.Command("stat", "-c%u", view+"/hello"))))
		require.Len(t, r.pins(t), 1)
		assert.EqualValues(t, alice, r.pins(t)[0].UID)
		refused(t, r.farsnap(alice, "mount", view), "already mounted")
		refused(t, r.farsnap(bob, "unmount", view), "permission denied")
		refused(t, r.farsnap(alice, "unmount", view+"/home"), "no view there")
		ok(t, r.farsnap(alice, "unmount", view))
		r.awaitPins(t, 0)
		assert.Empty(t, mountsBelow(t, view))
		assert.Empty(t, mountsBelow(t, r.Dir))
	})
	t.Run("also when unmounted behind the agent's back", func(t *testing.T) {
		require.NoError(t, unix.Unmount(r.mount(t, root), unix.MNT_DETACH))
		r.awaitNothing(t)
	})
	t.Run("only on one's own directory", func(t *testing.T) {
		theirs, link := emptyDir(t, bob), emptyDir(t, alice)+"/link"
		require.NoError(t, os.Chmod(theirs, 0o777))
		ok(t, as(alice, exec.Command("ln", "-s", theirs, link)))
		refused(t, r.farsnap(alice, "mount", theirs), "isn't yours")
		refused(t, r.farsnap(alice, "mount", link), "isn't yours")
		refused(t, r.farsnap(alice, "mount", theirs+"/absent"), "give a directory that exists")
		assert.Empty(t, r.pins(t))
	})
	t.Run("a view for each mount of a pin", func(t *testing.T) {
		ok(t, r.farsnap(alice, "pin", "shared"))
		refused(t, r.farsnap(bob, "mount", emptyDir(t, bob), "--pin=@4001/shared"), "isn't shared")
		assert.Contains(t, ok(t, r.farsnap(alice, "pin", "--share", "shared")), "--pin @4001/shared")
		assert.Equal(t, "@4001/shared", ok(t, r.farsnap(bob, "run", "--at", emptyDir(t, root), "--pin=@4001/shared", "printenv", "FARSNAP_PIN")))
		first, second := r.mount(t, alice, "--pin=shared"), r.mount(t, bob, "--pin=@4001/shared")
		require.Len(t, r.views(t), 2)
		third := r.mount(t, bob, "--pin=@4001/shared", "--read-timeout=5s")
		assert.Len(t, r.views(t), 3)
		ok(t, r.farsnap(alice, "unmount", first))
		ok(t, r.farsnap(root, "unmount", third))
		assert.NoFileExists(t, first+"/hello")
		assert.Equal(t, "hello", ok(t, exec.Command("cat", second+"/hello")))
		ok(t, r.farsnap(bob, "unmount", second))
		assert.Empty(t, r.views(t))
		assert.Contains(t, ok(t, r.farsnap(bob, "pins")), `"shared"`)
	})
	t.Run("a straggler is refused until the name starts afresh", func(t *testing.T) {
		ok(t, r.farsnap(alice, "pin", "job"))
		refused(t, r.farsnap(bob, "unpin", "@4001/job"), "root")
		first := r.pins(t)
		refused(t, r.farsnap(alice, "unpin", "--id", "job"), "leave out --id")
		ok(t, r.farsnap(alice, "unpin", "job"))
		refused(t, r.farsnap(alice, "mount", emptyDir(t, alice), "--pin=job"), "farsnap pin")
		ok(t, r.farsnap(alice, "pin", "job"))
		for _, pin := range first {
			ok(t, r.farsnap(root, "unpin", "--id", pin.ID)) // late, for the earlier pin of that name
		}
		ok(t, r.farsnap(alice, "unmount", r.mount(t, alice, "--pin=job")))
		ok(t, r.farsnap(alice, "unpin", "job"))
	})
	t.Run("directories above a subtree count", func(t *testing.T) {
		for subtree, users := range map[string][2]uint32{"home/open": {alice, bob}, "team/open": {bob, alice}} {
			allowed, denied := users[0], users[1]
			refused(t, r.farsnap(denied, "mount", emptyDir(t, int(denied)), "--subtree", subtree), "may not enter")
			refused(t, r.farsnap(denied, "pin", "probe"+fmt.Sprint(denied), "--subtree", subtree+"/absent"), "may not enter")
			name := filepath.Dir(subtree)
			view := r.mount(t, allowed, "--subtree", subtree, "--pin", name)
			assert.Equal(t, "file", ok(t, as(allowed, exec.Command("ls", view))))
			ok(t, r.farsnap(allowed, "pin", "--share", name))
			refused(t, r.farsnap(denied, "run", "--at", emptyDir(t, root), "--pin", fmt.Sprintf("@%d/%s", allowed, name), "true"), "may not enter")
			ok(t, r.farsnap(allowed, "unmount", view))
			ok(t, r.farsnap(allowed, "unpin", name))
		}
		assert.Empty(t, r.pins(t))
	})
	t.Run("also for others who come upon a mount", func(t *testing.T) {
		const carol = 4003
		for subtree, users := range map[string][3]uint32{"home/open": {alice, alice, bob}, "team/open": {root, bob, carol}} {
			view, allowed, denied := r.mount(t, users[0], "--subtree", subtree), users[1], users[2]
			for range 2 {
				ok(t, as(allowed, exec.Command("cat", view+"/file"))) // This fills the kernel's caches.
				ok(t, exec.Command("cat", view+"/file"))
				refused(t, as(denied, exec.Command("cat", view+"/file")), "Permission denied")
				refused(t, as(denied, exec.Command("ls", view)), "Permission denied")
				r.restart(t)
			}
			ok(t, r.farsnap(users[0], "unmount", view))
		}
		view := r.mount(t, alice, "--subtree", "project")
		assert.Equal(t, "out", ok(t, as(carol, exec.Command("ls", view))))
		ok(t, r.farsnap(alice, "unmount", view))
	})
	t.Run("a mistyped subtree leaves the name as it was", func(t *testing.T) {
		mistype := func() {
			refused(t, r.farsnap(bob, "pin", "typo", "--subtree=absent"), "no directory")
			r.awaitPins(t, 0)
			refused(t, r.farsnap(bob, "pin", "typo", "--subtree=home/open"), "may not enter")
			r.awaitPins(t, 0)
		}
		mistype()
		refused(t, r.farsnap(bob, "mount", emptyDir(t, bob), "--pin=typo", "--subtree=projcet"), "no directory")
		r.awaitPins(t, 0)
		ok(t, r.farsnap(bob, "unmount", r.mount(t, bob, "--pin=typo", "--subtree=project")))
		ok(t, r.farsnap(bob, "unpin", "typo"))
		mistype()
		refused(t, r.farsnap(bob, "mount", emptyDir(t, bob), "--pin=typo"), "was ended")
	})
	t.Run("pins end in bulk", func(t *testing.T) {
		for _, name := range []string{"a", "b", "c", "d"} {
			for _, uid := range []uint32{root, alice, bob} {
				ok(t, r.farsnap(uid, "pin", "bulk-"+name))
			}
		}
		ok(t, r.farsnap(alice, "unpin", "bulk-a", "bulk-b"))
		refused(t, r.farsnap(alice, "unpin", "--all", "--user", fmt.Sprint(bob)), "only that user or root")
		refused(t, r.farsnap(alice, "unpin", "@no-such-user/bulk-a"), "no user")
		assert.Equal(t, "ended 0 pins", ok(t, r.farsnap(alice, "unpin", "--all", "--unrenewed=1h")))
		assert.Equal(t, "ended 2 pins", ok(t, r.farsnap(alice, "unpin", "--all")))
		assert.Equal(t, "ended 4 pins", ok(t, r.farsnap(root, "unpin", "--all", "--user", fmt.Sprint(bob))))
		ok(t, r.farsnap(root, "unpin", "@root/bulk-a"))
		assert.Equal(t, "ended 3 pins", ok(t, r.farsnap(root, "unpin", "--all")))
	})
	t.Run("the log says who asked", func(t *testing.T) {
		ok(t, r.farsnap(alice, "pin", "logged"))
		ok(t, r.farsnap(root, "unpin", "@4001/logged"))
		r.Run(lab.Source, "limit", "--weight", "logged=2")
		for daemon, line := range map[string]string{
			"catalog-0": `(?s)"a pin was made" \S+ name=logged [^\n]*by_uid=4001.*"a pin was ended" \S+ name=logged [^\n]*by=root`,
			lab.Source:  `limits were changed.*logged.*by="uid 0 on`,
		} {
			log, err := os.ReadFile(r.Log(daemon))
			require.NoError(t, err)
			assert.Regexp(t, line, string(log))
		}
	})
	t.Run("keys and state are out of reach", func(t *testing.T) {
		cfg := r.config(t)
		refused(t, as(alice, exec.Command("cat", cfg.TLS.Key)), "Permission denied")
		refused(t, as(alice, exec.Command("ls", cfg.Agent.Dir+"/views")), "Permission denied")
		refused(t, r.farsnap(alice, "agent", "--stop"), "only root")
		refused(t, r.farsnap(alice, "agent"), "run it as root")
		refused(t, r.farsnap(root, "agent"), "another farsnap daemon")
	})
	t.Run("scratch", func(t *testing.T) {
		scratch, cfg := mkdir(t, labtest.Dir(t)+"/scratch", 0o777, root), r.config(t)
		for _, path := range []string{"/project/out", "link", "absent"} {
			cfg.Agent.Scratch = append(cfg.Agent.Scratch, config.Scratch{Path: path, From: scratch})
		}
		require.NoError(t, cfg.Save(cfg.Path))
		r.restart(t)

		ok(t, r.farsnap(alice, "pin", "--share", "scratch"))
		at, view, other := emptyDir(t, root), r.mount(t, alice, "--pin=scratch"), r.mount(t, bob, "--pin=@4001/scratch")
		ok(t, r.farsnap(bob, "unmount", other))
		ok(t, as(alice, exec.Command("touch", view+"/project/out/1")))
		ok(t, r.farsnap(alice, "run", "--at", at, "touch", at+"/project/out/2"))
		ok(t, r.farsnap(root, "run", "--at", at, "--subtree=project", "touch", at+"/out/3"))
		assert.Equal(t, []string{"1", "2", "3"}, strings.Fields(ok(t, exec.Command("ls", scratch))))
		assert.Len(t, mountsBelow(t, view), 2)
		refused(t, r.farsnap(alice, "run", "--at", at, "--subtree=project/out", "true"), "scratch directory")
		said, err := r.farsnap(alice, "run", "--at", at, "true").CombinedOutput()
		require.NoError(t, err)
		assert.Regexp(t, `^farsnap: .*"link" is left out.*\nfarsnap: .*"absent" is left out.*\n$`, waitNotice.ReplaceAllString(string(said), ""))
		ok(t, r.farsnap(alice, "unmount", view))
		assert.Empty(t, mountsBelow(t, view))
	})
}

func TestRun(t *testing.T) {
	r := newRig(t, usersTree(t))
	at := emptyDir(t, root)
	for _, uid := range []uint32{root, alice} {
		run := func(script string, args ...string) *exec.Cmd {
			return r.farsnap(uid, append([]string{"run", "--at", at, "--", "sh", "-c", script}, args...)...)
		}
		// started runs a script that goes on until it is signalled.
		started := func(t *testing.T, script string) *background {
			flag := emptyDir(t, int(uid)) + "/started"
			b := start(t, run(script+`touch "$0"; while :; do sleep 0.02; done`, flag))
			awaitFile(t, flag)
			return b
		}
		t.Run(fmt.Sprint("output, environment and status of user ", uid), func(t *testing.T) {
			assert.Equal(t, fmt.Sprintf("hello 1 %d", uid), ok(t, run(`echo $(cat $FARSNAP_ROOT/hello) $FARSNAP_SNAPSHOT $(id -u)`)))
			r.awaitNothing(t) // An unpin that takes over 3 s goes on in the background.
			assert.Equal(t, 42, start(t, run("exit 42")).wait(t))
			assert.Equal(t, 128+9, start(t, run("kill -9 $$")).wait(t))
			assert.Equal(t, 127, start(t, r.farsnap(uid, "run", "--at", at, "no-such-program")).wait(t))
			inside := run("cat hello")
			inside.Dir = at
			assert.Equal(t, "hello", ok(t, inside))
		})
		t.Run(fmt.Sprint("signals of user ", uid), func(t *testing.T) {
			for _, signal := range []unix.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGUSR1} {
				b := started(t, `trap "exit 7" TERM INT USR1;`)
				assert.NoFileExists(t, at+"/hello", "the view is the command's alone")
				require.NoError(t, b.Process.Signal(signal))
				assert.Equal(t, 7, b.wait(t))
			}
			b := started(t, "")
			require.NoError(t, b.Process.Kill())
			b.wait(t) // for the command too, which shares its output
			r.awaitNothing(t)
		})
	}
	t.Run("an ordinary user gains nothing", func(t *testing.T) {
		refused(t, r.farsnap(alice, "run", "--at", at, "cat", at+"/private"), "Permission denied")
		assert.Equal(t, "private", ok(t, r.farsnap(bob, "run", "--at", at, "cat", at+"/private")))
		assert.Equal(t, "team", ok(t, r.farsnap(bob, "run", "--at", at, "cat", at+"/team/open/file")), "supplementary groups still count")
		assert.Contains(t, ok(t, r.farsnap(alice, "run", "--at", at, "grep", "CapPrm", "/proc/self/status")), "0000000000000000")
		refused(t, r.farsnap(alice, "run", "--at", "/", "true"), "root directory")
	})
	t.Run("a setuid program gains nothing beside a view", func(t *testing.T) {
		program, err := os.ReadFile("/usr/bin/id")
		require.NoError(t, err)
		id := emptyDir(t, root) + "/id"
		write(t, id, 0o755|os.ModeSetuid, bob, program)
		require.Equal(t, fmt.Sprint(bob), ok(t, as(alice, exec.Command(id, "-u"))))
		assert.Equal(t, fmt.Sprint(alice), ok(t, r.farsnap(alice, "run", "--at", at, id, "-u")))
	})
	t.Run("the privileged copy does one job", func(t *testing.T) {
		ok(t, r.farsnap(alice, "run", "--at", at, "true"))
		entrance := r.config(t).Agent.Dir + "/bin/" + helper.Entrance
		refused(t, as(alice, exec.Command(entrance, "--version")), "only serves")
		for _, fd := range []string{"0,1,-100", "0,1,99", "0,1,x", "0,1,01", "0,1"} {
			args := []string{helper.Entrance, "v3", fd, "", fmt.Sprint(os.Getpid()), "8388608", at, "", "true"}
			refused(t, as(alice, &exec.Cmd{Path: entrance, Args: args}), "only `farsnap run` starts it")
		}
		other, err := unix.OpenTree(unix.AT_FDCWD, emptyDir(t, alice), unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		require.NoError(t, err)
		tree := os.NewFile(uintptr(other), "no view")
		defer tree.Close()
		args := []string{helper.Entrance, "v3", "0,1,3", "", fmt.Sprint(os.Getpid()), "8388608", at, "", "true"}
		refused(t, as(alice, &exec.Cmd{Path: entrance, Args: args, ExtraFiles: []*os.File{tree}}), "is not a view")
	})
	run := fmt.Sprintf("%s run --at %s ", r.Options.Program, at)
	script := func(uid uint32, text string) *exec.Cmd {
		cmd := as(uid, exec.Command("sh", "-c", text))
		cmd.Env = r.farsnap(uid).Environ()
		return cmd
	}
	owners := fmt.Sprintf("stat -c%%u:%%g %s/hello", at)
	t.Run("a job sees the source's owners", func(t *testing.T) {
		want := fmt.Sprintf("%d:%[1]d", bob)
		assert.Equal(t, want, ok(t, script(alice, run+owners+" 2>&1")))
		assert.Equal(t, want, ok(t, script(alice, run+"--pin=nested "+run+"--pin=nested "+owners+" 2>&1")))
		ok(t, r.farsnap(alice, "unpin", "nested"))
	})
	t.Run("or is told that it doesn't", func(t *testing.T) {
		output := ok(t, script(alice, run+run+"sh -c '"+owners+"; grep CapPrm /proc/self/status; exit 3' 2>&1; echo $?"))
		assert.Regexp(t, `^farsnap: other users' files will show as nobody's.*\n65534:65534\nCapPrm:\s0+\n3$`, output)
	})
	t.Run("the command inherits the caller's limits, groups and environment", func(t *testing.T) {
		const probe = `sh -c 'ulimit -s; ulimit -n; id; env | grep -v ^FARSNAP_ | sort'`
		for _, setUp := range []string{"ulimit -Ss 65536; ulimit -Sn 500; ", "export GOTRACEBACK=all LD_LIBRARY_PATH=/opt/lib TMPDIR=/scratch; "} {
			assert.Equal(t, ok(t, script(bob, setUp+probe)), ok(t, script(bob, setUp+run+probe)))
		}
	})
	t.Run("a job joins the tree of a shell", func(t *testing.T) {
		shell := r.farsnap(alice, "shell")
		shell.Env = append(shell.Env, "SHELL=/bin/sh", "TMPDIR="+emptyDir(t, alice))
		shell.Stdin = strings.NewReader(fmt.Sprintf(`echo $FARSNAP_PIN; cat hello; echo; %s run --at %s --pin $FARSNAP_PIN cat %[2]s/hello`,
			r.Options.Program, at))
		lines := strings.Fields(ok(t, shell))
		r.awaitNothing(t)
		require.Len(t, r.pins(t), 1)
		assert.Equal(t, []string{r.pins(t)[0].Name, "hello", "hello"}, lines)
	})
	t.Run("the command inherits the caller's descriptors and no others", func(t *testing.T) {
		withFile := func(cmd *exec.Cmd) string {
			file, err := os.Open(r.source + "/hello")
			require.NoError(t, err)
			defer file.Close()
			cmd.ExtraFiles = []*os.File{file}
			return ok(t, cmd)
		}
		const script = "cat <&3; ls /proc/self/fd"
		assert.Equal(t, withFile(exec.Command("sh", "-c", script)), withFile(r.farsnap(alice, "run", "--at", at, "sh", "-c", script)))
	})
	t.Run("an idle shell loses its view", func(t *testing.T) {
		const limit = 4 * time.Second
		node, err := config.Load(r.Config("catalog-0"))
		require.NoError(t, err)
		node.Destination.IdleLimit = config.Duration(limit)
		require.NoError(t, node.Save(node.Path))
		require.NoError(t, r.Kill("catalog-0"))
		require.NoError(t, r.Start(t.Context(), "catalog-0"))

		// New names keep the view in use for longer than the limit.
		shell := r.farsnap(alice, "shell", "--at", at)
		shell.Env = append(shell.Env, "SHELL=/bin/sh")
		log := emptyDir(t, alice) + "/times"
		shell.Stdin = strings.NewReader(`for i in $(seq 40); do date +%s%N >>` + log + `; test -e $i; sleep 0.2; done; cat hello; date +%s%N >>` + log + `; exec sleep 100`)
		times := []time.Time{time.Now()}
		b := start(t, shell)
		require.Eventually(t, func() bool {
			text, _ := os.ReadFile(log)
			return len(strings.Fields(string(text))) == 41
		}, 6*soon, tick)
		require.Eventually(t, func() bool { return len(r.views(t)) == 0 }, soon, tick)
		_ = b.Process.Kill()
		b.wait(t)

		// The shell may lose its view early only if the machine did keep it idle for the limit.
		text, err := os.ReadFile(log)
		require.NoError(t, err)
		var idle time.Duration
		for line := range strings.FieldsSeq(string(text)) {
			nanos, err := strconv.ParseInt(line, 10, 64)
			require.NoError(t, err)
			times = append(times, time.Unix(0, nanos))
			idle = max(idle, time.Unix(0, nanos).Sub(times[max(len(times)-3, 0)]))
		}
		if idle < limit {
			assert.Contains(t, b.output.String(), "\nhello")
		}
	})
}
