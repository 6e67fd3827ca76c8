package agent_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
)

func newTerminal(t *testing.T) (keyboard, terminal *os.File) {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { keyboard.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(keyboard.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { terminal.Close() })
	return keyboard, terminal
}

// awaitLine returns the line that a file comes to have.
func awaitLine(t *testing.T, path string) string {
	t.Helper()
	var text []byte
	require.Eventually(t, func() bool {
		text, _ = os.ReadFile(path)
		return strings.HasSuffix(string(text), "\n")
	}, 3*soon, tick, path)
	return strings.TrimSpace(string(text))
}

func TestACommandStopsAndGoesOnWithRun(t *testing.T) {
	r := newRig(t, usersTree(t))
	file := emptyDir(t, root) + "/pid"
	cmd := r.farsnap(root, "run", "--at", emptyDir(t, root), "--", "sh", "-c", "echo $$ >$0; exec sleep 1000", file)
	cmd.SysProcAttr.Setsid, cmd.SysProcAttr.Setpgid = false, true // An orphaned group can't be stopped.
	job := start(t, cmd)
	command := awaitLine(t, file)
	for _, target := range []int{job.Process.Pid, -job.Process.Pid, job.Process.Pid} {
		for _, step := range []struct {
			to     int
			signal unix.Signal
			state  string
		}{{target, unix.SIGTSTP, "T"}, {job.Process.Pid, unix.SIGCONT, "S"}} {
			require.NoError(t, unix.Kill(step.to, step.signal))
			awaitState(t, command, step.state)
		}
	}
}

func TestSuspendInAShellReturnsToTheOneOutside(t *testing.T) {
	r := newRig(t, usersTree(t))
	keyboard, terminal := newTerminal(t)
	go func() { _, _ = io.Copy(io.Discard, keyboard) }()
	dir, shell := emptyDir(t, root), r.Command(worker, "shell", "--at", emptyDir(t, root))
	outer := as(root, exec.Command("bash", "--norc", "-i"))
	outer.Env = append(shell.Environ(), "SHELL=/bin/bash", "HOME="+dir, "TERM=dumb")
	outer.Stdin, outer.Stdout, outer.Stderr, outer.SysProcAttr.Setctty = terminal, terminal, terminal, true
	require.NoError(t, outer.Start())
	defer func() {
		_ = outer.Process.Signal(unix.SIGHUP)
		// A bash that is just going back to its prompt can leave that signal until the next key.
		defer time.AfterFunc(10*time.Second, func() { _ = outer.Process.Kill() }).Stop()
		_ = outer.Wait()
	}()
	asked := 0
	// inView types a command, and then asks whichever shell reads the keyboard next.
	inView := func(command string) bool {
		asked++
		_, err := fmt.Fprintf(keyboard, "%s\necho \"in$FARSNAP_ROOT\" >%s/%d\n", command, dir, asked)
		require.NoError(t, err)
		return awaitLine(t, fmt.Sprint(dir, "/", asked)) != "in"
	}
	require.True(t, inView(shell.Path+" "+strings.Join(shell.Args[1:], " ")))
	for range 2 {
		require.False(t, inView("suspend"))
		require.True(t, inView("fg"))
	}
	assert.False(t, inView("exit"))
}

func TestSignalsThatGoKeepsOrDiesOfArePassedOn(t *testing.T) {
	r := newRig(t, usersTree(t))
	dir, signals := emptyDir(t, alice), []unix.Signal{34, unix.SIGPROF, unix.SIGABRT, unix.SIGXFSZ, unix.SIGIO, unix.SIGSYS, unix.SIGSEGV, unix.SIGUSR1}
	script := `for s; do trap "echo >$0/$s" $s; done; echo >$0/ready; while :; do sleep 0.02; done`
	cmd := r.farsnap(alice, "run", "--at", emptyDir(t, root), "--", "bash", "-c", script, dir)
	for _, s := range signals {
		cmd.Args = append(cmd.Args, fmt.Sprint(int(s)))
	}
	job := start(t, cmd)
	awaitLine(t, dir+"/ready")
	slices.Reverse(signals) // Once an ordinary one is passed on, `run` is ready for the others.
	for _, s := range signals {
		require.NoError(t, job.Process.Signal(s))
		awaitLine(t, fmt.Sprint(dir, "/", int(s)))
	}
}

func awaitState(t *testing.T, pid, state string) {
	t.Helper()
	require.Eventually(t, func() bool {
		status, _ := os.ReadFile("/proc/" + pid + "/status")
		return strings.Contains(string(status), "\nState:\t"+state)
	}, soon, tick, state)
}

func TestAStopReachesTheGroupThatTheCommandLeads(t *testing.T) {
	r := newRig(t, usersTree(t))
	file := emptyDir(t, root) + "/pid"
	cmd := r.farsnap(root, "run", "--at", emptyDir(t, root), "--", "timeout", "300", "sh", "-c", "echo $$ >$0; exec sleep 300", file)
	cmd.SysProcAttr.Setsid, cmd.SysProcAttr.Setpgid = false, true
	job := start(t, cmd)
	grandchild := awaitLine(t, file)
	for _, target := range []int{job.Process.Pid, -job.Process.Pid, -job.Process.Pid} {
		require.NoError(t, unix.Kill(target, unix.SIGTSTP))
		awaitState(t, grandchild, "T")
		require.NoError(t, unix.Kill(target, unix.SIGCONT))
		awaitState(t, grandchild, "S")
	}
	require.NoError(t, job.Process.Signal(unix.SIGTERM))
	job.wait(t)
}

func TestRunDiesOfCtrlCOnlyIfItsCommandDoes(t *testing.T) {
	r := newRig(t, usersTree(t))
	for _, c := range []struct {
		first, want string
		keyboard    bool
	}{{":", "signal: interrupt", true}, {":", "exit status 130", false}, {"trap 'exit 130' INT", "exit status 130", true}} {
		keyboard, terminal := newTerminal(t)
		ready := emptyDir(t, root) + "/ready"
		cmd := r.farsnap(root, "run", "--at", emptyDir(t, root), "--", "sh", "-c", c.first+"; echo >$0; while :; do sleep 0.02; done", ready)
		cmd.Stdin, cmd.SysProcAttr.Setctty = terminal, true
		job := start(t, cmd)
		awaitLine(t, ready)
		if c.keyboard {
			_, err := keyboard.WriteString("\x03")
			require.NoError(t, err)
		} else {
			require.NoError(t, job.Process.Signal(unix.SIGINT))
		}
		job.wait(t)
		assert.Equal(t, c.want, job.ProcessState.String(), "%+v", c)
	}
}

func TestTheCommandInheritsAnIgnoredInterruptOrHangup(t *testing.T) {
	r := newRig(t, usersTree(t))
	dir := emptyDir(t, alice)
	under := func(traps string, command ...string) *exec.Cmd {
		run := r.farsnap(alice, "run", "--at", dir, "--")
		cmd := as(alice, exec.Command("bash", slices.Concat([]string{"-c", traps + `; grep SigIgn /proc/self/status; exec "$@"`, "-", run.Path}, run.Args[1:], command)...))
		cmd.Env = run.Env
		return cmd
	}
	for _, traps := range []string{":", "trap '' INT", "trap '' HUP"} {
		without, with, _ := strings.Cut(ok(t, under(traps, "grep", "SigIgn", "/proc/self/status")), "\n")
		assert.Equal(t, without, strings.TrimSpace(with), traps)
	}

	// A command that catches such a signal after all still gets it.
	log := emptyDir(t, alice)
	job := start(t, under("trap '' INT", "env", "--default-signal=INT", "sh", "-c", `trap 'exit 7' INT; echo >$0/ready; while :; do sleep 0.02; done`, log))
	awaitLine(t, log+"/ready")
	require.Eventually(t, func() bool { return job.Process.Signal(unix.SIGINT) != nil }, soon, tick)
	assert.Equal(t, 7, job.wait(t))
}

func TestARelativePathIsOfTheRealWorkingDirectory(t *testing.T) {
	r := newRig(t, usersTree(t))
	dir := emptyDir(t, root)
	mkdir(t, mkdir(t, dir+"/v1", 0o755, root)+"/data", 0o755, root)
	require.NoError(t, os.Symlink("v1", dir+"/current"))
	cmd := r.farsnap(root, "run", "--at", "data", "--", "sh", "-c", `ln -sfn v2 "$0/current" && printf %s "$FARSNAP_ROOT"`, dir)
	cmd.Dir, cmd.Env = dir+"/current", append(cmd.Environ(), "PWD="+dir+"/current")
	assert.Equal(t, dir+"/v1/data", ok(t, cmd))
}

func TestASignalToTheGroupOrByNameComesOnce(t *testing.T) {
	testenv.NeedPrograms(t, "python3")
	r := newRig(t, usersTree(t))
	// Real-time signals don't merge. A marker that goes to `run` alone follows any second copy.
	const script = `
import glob, os, signal
run, marker = os.getppid(), 64
signal.pthread_sigmask(signal.SIG_BLOCK, [34, 40, marker])
def count(s):
    n = 1 if signal.sigtimedwait([s], 60) else 0
    for _ in range(3):
        os.kill(run, marker)
        assert signal.sigtimedwait([marker], 60)
    while signal.sigtimedwait([s], 0):
        n += 1
    print(n, end="")
def others():
    for path in glob.glob("/proc/[0-9]*/status"):
        try:
            status = open(path).read()
        except OSError:
            continue
        if f"\nPPid:\t{run}\n" in status and status.startswith("Name:\tfarsnap"):
            yield int(path.split("/")[2])
for s in 40, 34:
    os.killpg(0, s)
    count(s)
    os.kill(run, s)
    count(s)
    for pid in [*others(), run]:
        os.kill(pid, s)
    count(s)
`
	assert.Equal(t, "111111", ok(t, r.farsnap(root, "run", "--at", emptyDir(t, root), "--", "python3", "-c", script)))
}

func TestASignalToEachProcessComesOnce(t *testing.T) {
	testenv.NeedPrograms(t, "python3")
	r := newRig(t, usersTree(t))
	const script = `
import glob, os, signal
run, marker = os.getppid(), 64
signal.pthread_sigmask(signal.SIG_BLOCK, [40, 41, 42, marker])
children = [int(pid) for path in glob.glob(f"/proc/{run}/task/*/children") for pid in open(path).read().split()]
def count(s, *targets):
    for pid in targets:
        os.kill(pid, s)
    n = 1 if signal.sigtimedwait([s], 60) else 0
    for _ in range(3):
        os.kill(run, marker)
        assert signal.sigtimedwait([marker], 60)
    while signal.sigtimedwait([s], 0):
        n += 1
    print(n, end="")
count(40, *children, run)
count(41, *(pid for pid in children if os.path.samefile(f"/proc/{pid}/exe", f"/proc/{run}/exe")), run) # as killall does with a path
os.setpgid(0, 0)
count(42, *children, run)
`
	assert.Equal(t, "111", ok(t, r.farsnap(root, "run", "--at", emptyDir(t, root), "--", "python3", "-c", script)))
}

func TestRunDiesOfItsGroupsInterruptWithoutATerminal(t *testing.T) {
	r := newRig(t, usersTree(t))
	ready := emptyDir(t, root) + "/ready"
	job := start(t, r.farsnap(root, "run", "--at", emptyDir(t, root), "--", "sh", "-c", "echo >$0; while :; do sleep 0.02; done", ready))
	awaitLine(t, ready)
	require.NoError(t, unix.Kill(-job.Process.Pid, unix.SIGINT))
	job.wait(t)
	assert.Equal(t, "signal: interrupt", job.ProcessState.String())
}

func TestASignalJustAfterTheGrantEndsTheJob(t *testing.T) {
	r := newRig(t, usersTree(t))
	// `shell` announces its view between the grant and the command, and a full pipe keeps it there.
	said, stderr, err := os.Pipe()
	require.NoError(t, err)
	defer said.Close()
	size, err := unix.FcntlInt(stderr.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = stderr.Write(make([]byte, size))
	require.NoError(t, err)
	cmd := r.farsnap(root, "shell", "--at", emptyDir(t, root))
	cmd.Env, cmd.Stdin, cmd.Stderr = append(cmd.Environ(), "SHELL=/bin/sh"), strings.NewReader("exec sleep 60"), stderr
	require.NoError(t, cmd.Start())
	stderr.Close()
	require.Eventually(t, func() bool {
		calls, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", cmd.Process.Pid))
		return slices.ContainsFunc(calls, func(path string) bool {
			call, _ := os.ReadFile(path)
			return strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_WRITE, " 0x2 "))
		}) && len(r.views(t)) > 0
	}, soon, tick)
	require.NoError(t, cmd.Process.Signal(unix.SIGTERM))
	go func() { _, _ = io.Copy(io.Discard, said) }()
	assert.Error(t, cmd.Wait())
}

func TestAJobInAViewThatWasInPlaceFailsWithoutIt(t *testing.T) {
	r := newRig(t, usersTree(t))
	at, dir := emptyDir(t, alice), emptyDir(t, alice)
	// The outer job has ended by the time that its directory goes.
	script := `($0 run --at $1 --pin both -- sh -c 'echo >$0/ready; until [ -e $0/go ]; do sleep 0.02; done' $2; echo $? >$2/status) >$2/said 2>&1 &
		until [ -e $2/ready ]; do sleep 0.02; done`
	ok(t, r.farsnap(alice, "run", "--at", at, "--pin", "both", "--", "sh", "-c", script, r.Options.Program, at, dir))
	require.NoError(t, os.Remove(at))
	require.NoError(t, os.WriteFile(dir+"/go", nil, 0o644))
	assert.Equal(t, "1", awaitLine(t, dir+"/status"))
	assert.Contains(t, awaitLine(t, dir+"/said"), "took its view away")
}

func TestAShellsDirectoryStaysOnlyForWhatOutlivesIt(t *testing.T) {
	r := newRig(t, usersTree(t))
	dir := emptyDir(t, alice)
	shell := func(script string) string {
		cmd := r.farsnap(alice, "shell")
		cmd.Env, cmd.Stdin = append(cmd.Environ(), "SHELL=/bin/sh", "TMPDIR="+dir), strings.NewReader(script+"\nprintf %s $FARSNAP_ROOT")
		return ok(t, cmd)
	}
	assert.NoDirExists(t, shell("true"))
	shell("cd $TMPDIR; (until [ -e go ]; do sleep 0.02; done; cat $FARSNAP_ROOT/hello) >said 2>&1 &")
	require.Eventually(t, func() bool { return len(r.views(t)) == 0 }, soon, tick)
	require.NoError(t, os.WriteFile(dir+"/go", nil, 0o644))
	assert.Contains(t, awaitLine(t, dir+"/said"), "not connected")
}
