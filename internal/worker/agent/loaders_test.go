package agent_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/lab"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/reader/view"
	"farsnap/internal/worker/local"
)

// A module has its path for contents, which makes a line of moduleBytes.
const modules, moduleBytes = 400, int64(len("env/p00/m000\n"))

// environment returns the order in which a program reads its modules, and what writes those.
func environment(t *testing.T) (order []string, fill func(top string)) {
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(modules) {
		order = append(order, fmt.Sprintf("env/p%02d/m%03d", i%20, i))
	}
	return order, func(top string) {
		for _, path := range order {
			mkdir(t, filepath.Dir(filepath.Join(top, path)), 0o755, root)
			write(t, filepath.Join(top, path), 0o644, root, []byte(path+"\n"))
		}
	}
}

// importer is one process. For each path that it is given, it makes a failed lookup and prints the file.
const importer = `cd "$0" || exit; while read -r f; do f=${f#$1}; [ -e "$f.so" ] || { read -r line <"$f"; echo "$line"; }; done`

type program struct {
	*exec.Cmd
	in  io.WriteCloser
	out *bufio.Scanner
}

func startProgram(t *testing.T, cmd *exec.Cmd) *program {
	in, err := cmd.StdinPipe()
	require.NoError(t, err)
	out, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { in.Close(); _ = cmd.Wait() })
	return &program{cmd, in, bufio.NewScanner(out)}
}

func (r *rig) runProgram(t *testing.T, strip string, flags ...string) *program {
	return startProgram(t, r.programCommand(t, strip, flags...))
}

func (r *rig) programCommand(t *testing.T, strip string, flags ...string) *exec.Cmd {
	at := emptyDir(t, root)
	return r.farsnap(alice, slices.Concat([]string{"run", "--at", at}, flags, []string{"--", "sh", "-c", importer, at, strip})...)
}

// runAsStaff runs alice's program, with a group that her other jobs lack.
func (r *rig) runAsStaff(t *testing.T, flags ...string) *program {
	cmd := r.programCommand(t, "", flags...)
	cmd.SysProcAttr.Credential.Groups = []uint32{staff}
	return startProgram(t, cmd)
}

func (p *program) read(t *testing.T, paths ...string) {
	for _, path := range paths {
		fmt.Fprintln(p.in, path)
		require.True(t, p.out.Scan())
		require.Equal(t, path, p.out.Text())
	}
}

func (r *rig) end(t *testing.T, p *program) {
	p.in.Close()
	require.NoError(t, p.Wait())
	r.awaitNothing(t)
}

// savedSteps returns those of the longest list that has been kept.
func (r *rig) savedSteps() (longest []list.Step) {
	files, _ := filepath.Glob(r.Data("catalog-0") + "/lists/*.json")
	for _, file := range files {
		var saved struct {
			User          uint32
			Created       time.Time
			Blocks, Names []byte
		}
		_ = durable.Load(file, 3, &saved)
		if steps, _ := list.UnpackSteps(saved.Names, len(saved.Blocks)/block.IDSize); len(steps) > len(longest) {
			longest = steps
		}
	}
	return longest
}

// keepList has other jobs follow a program's front, which must live until it has reported, and then ends that.
func (r *rig) keepList(t *testing.T, front *program, order []string) {
	for deadline := time.Now().Add(3 * soon); len(r.savedSteps()) < len(order); time.Sleep(20 * tick) {
		require.False(t, time.Now().After(deadline), "the list has %d steps", len(r.savedSteps()))
		p := r.runAsStaff(t)
		for _, path := range order[:50] {
			p.read(t, path)
			time.Sleep(tick)
		}
		p.in.Close()
		require.NoError(t, p.Wait())
	}
	r.end(t, front)
}

func (r *rig) learn(t *testing.T, order []string) {
	front := r.runAsStaff(t, "--look-ahead")
	front.read(t, order...)
	r.keepList(t, front, order)
}

func (r *rig) stats(t *testing.T) view.Stats { return r.views(t)[0].Stats }

// readUntilAhead has a program read, ever more slowly, until a loader has put many of the next modules in the kernel.
func (r *rig) readUntilAhead(t *testing.T, p *program, order []string) (rest []string) {
	for read := range len(order) / 2 {
		p.read(t, order[read])
		time.Sleep(time.Duration(read) * tick / 2)
		if rest = order[read+1:]; r.unreadModules(t) >= modules/4 && len(r.loaders()) > 0 {
			return rest
		}
	}
	require.FailNow(t, "no loader got ahead", "%+v", r.stats(t))
	return nil
}

func (r *rig) unreadModules(t *testing.T) int {
	ran := r.stats(t).Prefetch.Loader
	return int((ran.FetchedBytes - ran.ReadBytes) / moduleBytes)
}

func (r *rig) counter(t *testing.T, name string) float64 { return r.counters(t)[name] }

func (r *rig) jobsRequests(t *testing.T) float64 {
	counters := r.counters(t)
	return counters["farsnap_fuse_requests_total"] - counters["farsnap_fuse_loader_requests_total"]
}

func (r *rig) counters(t *testing.T) (metrics map[string]float64) {
	require.Eventually(t, func() bool {
		var err error
		metrics, err = r.Metrics(t.Context(), worker)
		return err == nil
	}, soon, tick)
	return metrics
}

func (r *rig) loaders() (pids []int) {
	return slices.DeleteFunc(local.Descendants(r.PID(worker)), func(pid int) bool { return !isLoader(pid) })
}

func isLoader(pid int) bool {
	command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return strings.HasPrefix(string(command), "farsnap-loader")
}

// readBehindLoader has a program start on its list, and then read the rest without asking the agent.
func (r *rig) readBehindLoader(t *testing.T, p *program, order []string) {
	rest := r.readUntilAhead(t, p, order)
	before := r.jobsRequests(t)
	for read, path := range rest {
		// On a machine that stalls, the gate opens before the loader is done.
		for deadline := time.Now().Add(soon); read%20 == 0 && len(rest)-read > modules/4 && r.unreadModules(t) < modules/5; time.Sleep(tick) {
			require.False(t, time.Now().After(deadline), "the loader doesn't keep ahead")
		}
		p.read(t, path)
	}
	assert.Less(t, r.jobsRequests(t)-before, float64(len(rest)/2), "each file would cost four, and an overlay adds one")
	if r.counter(t, "farsnap_loaders_started_total") == 1 { // On a machine that stalls, one gives up.
		assert.Equal(t, int64(len(order))*moduleBytes, r.stats(t).ReadBytes)
	}
}

func TestALoaderGoesAheadOfAJobOnAList(t *testing.T) {
	order, fill := environment(t)
	r := newRig(t, fill)
	r.learn(t, order)
	for _, flag := range []string{"--look-ahead=false", "--writable", "--read-timeout=1m", "--subtree=env"} {
		t.Run(flag, func(t *testing.T) {
			r.restart(t)
			strip := ""
			if flag == "--subtree=env" {
				strip = "env/"
			}
			p := r.runProgram(t, strip, flag)
			r.readBehindLoader(t, p, order)
			r.end(t, p)
			assert.Eventually(t, func() bool { return len(r.loaders()) == 0 }, soon, tick)
		})
	}
	t.Run("across a restart, on a kernel that can't send a request again", func(t *testing.T) {
		r.onOldKernel(t)
		p := r.runProgram(t, "")
		rest := r.readUntilAhead(t, p, order)
		old := r.loaders()
		r.restart(t)
		assert.Eventually(t, func() bool { return !slices.ContainsFunc(old, isLoader) }, soon, tick)
		masters, _ := filepath.Glob(r.config(t).Agent.Dir + "/views/*.json")
		ok(t, exec.Command("find", strings.TrimSuffix(masters[0], ".json")+"/top", "-type", "f", "-exec", "dd", "if={}", "iflag=nocache", "count=0", "status=none", ";"))
		p.read(t, r.readUntilAhead(t, p, rest)...)
		r.end(t, p)
	})
}

// watchAll returns a function that names the files which inotify has reported in the environment so far.
func watchAll(t *testing.T, top string) (told func() []string) {
	watches, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(watches) })
	for dir := range 20 {
		_, err := unix.InotifyAddWatch(watches, fmt.Sprintf("%s/env/p%02d", top, dir), unix.IN_ALL_EVENTS)
		require.NoError(t, err)
	}
	return func() []string {
		events := make([]byte, 1<<20)
		n, _ := unix.Read(watches, events) // It fails if there is none.
		return regexp.MustCompile(`m\d\d\d`).FindAllString(string(events[:max(n, 0)]), -1)
	}
}

func TestALoaderFollowsAnothersListInAMountUnseen(t *testing.T) {
	order, fill := environment(t)
	r := newRig(t, fill)
	r.learn(t, order)
	r.restart(t)
	dir := r.mount(t, bob)
	told := watchAll(t, dir)
	p := startProgram(t, as(bob, exec.Command("sh", "-c", importer, dir, "")))
	rest := r.readUntilAhead(t, p, order)
	names := told()
	assert.Contains(t, names, filepath.Base(order[0]))
	for _, path := range rest {
		require.NotContains(t, names, filepath.Base(path))
	}
	p.in.Close()
	require.NoError(t, p.Wait())
	require.NoError(t, unix.Unmount(dir, 0), "the loader keeps no mount busy")
	r.awaitNothing(t)
}

func TestAFrontsOrderIsLearnedThoughItsFilesArePushed(t *testing.T) {
	order, fill := environment(t)
	r := newRig(t, fill)
	order = order[:modules*3/4]
	front := r.runProgram(t, "", "--look-ahead")
	front.read(t, order[0])
	read := 1
	for ; r.stats(t).Prefetch.Loader.FetchedBytes < modules/2*moduleBytes; read++ {
		require.Less(t, read, len(order)/2, "no loader has gone over the region")
		front.read(t, order[read])
		time.Sleep(time.Duration(read) * tick / 2)
	}
	front.read(t, order[read:]...)
	assert.Positive(t, r.stats(t).Prefetch.Loader.ReadBytes)
	r.keepList(t, front, order)
	require.Len(t, r.savedSteps(), len(order), "the list has only what the job has read")
	for i, step := range r.savedSteps() {
		require.Equal(t, order[i], step.Path)
		require.Contains(t, step.Looks, list.Look{Path: order[i] + ".so"})
	}
}

func TestALoaderHasOnlyItsJobsRights(t *testing.T) {
	order, fill := environment(t)
	r := newRig(t, func(top string) {
		fill(top)
		require.NoError(t, os.Chown(mkdir(t, top+"/env/p18", 0o750, root), root, staff))
		require.NoError(t, os.Chown(mkdir(t, top+"/env/p17", 0o751, root), root, staff))
		for _, path := range order {
			if path >= "env/p17" { // Any one of these outweighs all the open modules, so its push shows.
				require.NoError(t, os.WriteFile(top+"/"+path, []byte(path+"\n"+strings.Repeat("#", int(modules*moduleBytes))), 0))
			}
			if path >= "env/p19" {
				require.NoError(t, errors.Join(os.Chown(top+"/"+path, root, staff), os.Chmod(top+"/"+path, 0o640)))
			}
		}
	})
	closed := func(path string) bool { return path >= "env/p17" }
	order = append(slices.DeleteFunc(slices.Clone(order[:40]), closed), order[40:]...)
	r.learn(t, order)
	open := slices.DeleteFunc(order, closed)
	// On a machine that stalls, a loader gives up. Such a job shows nothing, so another is run.
	for tries, seen := 0, false; !seen; tries++ {
		require.Less(t, tries, 5, "no loader has outlived its checks")
		r.restart(t)
		p := r.runProgram(t, "")
		rest := r.readUntilAhead(t, p, open)
		p.read(t, rest[:len(rest)-10]...)
		assert.LessOrEqual(t, r.stats(t).Prefetch.Loader.FetchedBytes, int64(len(open))*moduleBytes, "a closed file was pushed")
		for _, pid := range r.loaders() {
			seen = checkRights(t, pid) || seen
			_ = unix.Kill(pid, unix.SIGKILL)
		}
		p.read(t, rest[len(rest)-10:]...)
		r.end(t, p)
	}
}

// checkRights checks those of alice's loader, and reports whether it was still there afterwards.
func checkRights(t *testing.T, pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	look := as(alice, exec.Command("cat", fmt.Sprintf("/proc/%d/maps", pid))).Run()
	stop := as(alice, exec.Command("kill", "-STOP", fmt.Sprint(pid))).Run()
	if !isLoader(pid) {
		return false
	}
	require.NoError(t, err)
	assert.Error(t, look)
	assert.Error(t, stop, "it would then outlive its agent")
	assert.Contains(t, string(status), "Uid:\t0\t4001\t0\t4001", "the real user's limit on processes counts its threads")
	assert.Contains(t, string(status), "CapEff:\t0000000000000000")
	return true
}

func TestALoaderFollowsDirectoriesThatHaveMoved(t *testing.T) {
	order, fill := environment(t)
	r := newRig(t, fill)
	r.learn(t, order)
	next := mkdir(t, filepath.Dir(r.source)+"/next", 0o755, root)
	ok(t, exec.Command("cp", "-al", r.source+"/env", next+"/new"))
	require.NoError(t, os.Rename(next+"/new/p07", next+"/q07"))
	require.NoError(t, errors.Join(os.Symlink("new", next+"/env"), os.Symlink("../q07", next+"/new/p07")))
	require.NoError(t, lab.FinishCopy(next))
	require.NoError(t, os.Rename(next, filepath.Dir(next)+"/snapshot-2"))
	ok(t, r.Command("source", "snapshot", "--wait"))
	r.restart(t)
	p := r.runProgram(t, "")
	r.readBehindLoader(t, p, order)
	assert.Greater(t, r.stats(t).Prefetch.List.ReadBytes, modules/2*moduleBytes)
	r.end(t, p)
}

func TestAListOutlivesAnUpdateOfItsEnvironment(t *testing.T) {
	order, fill := environment(t)
	r := newRig(t, fill)
	r.learn(t, order)
	next := mkdir(t, filepath.Dir(r.source)+"/next", 0o755, root)
	fill(next)
	require.NoError(t, lab.FinishCopy(next))
	require.NoError(t, os.Rename(next, filepath.Dir(next)+"/snapshot-2"))
	ok(t, r.Command("source", "snapshot", "--wait"))
	ok(t, r.farsnap(root, "warm", "env"))
	p := r.runProgram(t, "")
	p.read(t, r.readUntilAhead(t, p, order)...)
	assert.Greater(t, r.stats(t).Prefetch.List.ReadBytes, modules/2*moduleBytes)
	r.end(t, p)
}
