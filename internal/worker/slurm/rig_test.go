package slurm_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/worker/agent"
)

const (
	// Slurm wants users that exist. These two do on every Debian system.
	root  = 0
	alice = 5 // games
	bob   = 6 // man

	pinLifetime = 8 * time.Second
	soon        = 40 * time.Second
	tick        = 100 * time.Millisecond
)

var nodes = []string{"worker-0", "worker-1"}

// A short cred_expire lets a requeued job start again after seconds, not minutes.
const slurmConf = `ClusterName=kestrel
SlurmctldHost=localhost
SlurmUser=root
AuthInfo=socket=DIR/munge.sock,cred_expire=5
StateSaveLocation=DIR/state
SlurmctldPidFile=DIR/slurmctld.pid
SlurmdPidFile=DIR/%n.pid
SlurmdSpoolDir=DIR/%n/spool
SlurmdLogFile=DIR/%n-steps.log
SlurmdParameters=config_overrides
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=sched_interval=1,batch_sched_delay=0,bf_interval=1
ScronParameters=enable
RequeueExit=99
KillWait=2
UnkillableStepTimeout=10
NodeName=worker-0 NodeHostname=localhost Port=7000 CPUs=32
NodeName=worker-1 NodeHostname=localhost Port=7001 CPUs=32
PartitionName=all Nodes=ALL Default=YES
`

// isolate runs the calling test again in namespaces of its own, and reports whether
// this is that run. Slurm listens on every address and its steps leave their parents,
// so nothing less keeps it on loopback and ends all of it.
func isolate(t *testing.T) bool {
	const marker = "FARSNAP_TEST_ISOLATED"
	testenv.NeedFUSE(t)
	testenv.NeedPrograms(t, "slurmctld", "slurmd", "sbatch", "munged", "mungekey", "make", "cc", "unshare")
	if os.Getenv(marker) == "" {
		t.Parallel()
		// The shell stays to collect orphans.
		cmd := exec.CommandContext(t.Context(), "unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child",
			"sh", "-c", `"$@"; exit $?`, "sh", os.Args[0], "-test.v", "-test.failfast", "-test.timeout=5m", "-test.run=^"+t.Name()+"$")
		cmd.Env, cmd.SysProcAttr = append(os.Environ(), marker+"=1"), &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL}
		output, err := cmd.CombinedOutput()
		t.Logf("%s", output)
		require.NoError(t, err)
		return false
	}
	require.NoError(t, unix.Sethostname([]byte("localhost")))
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	require.NoError(t, err)
	defer unix.Close(socket)
	loopback, _ := unix.NewIfreq("lo")
	loopback.SetUint16(unix.IFF_UP)
	require.NoError(t, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, loopback))
	// getaddrinfo, as Slurm calls it, finds nothing on a machine with only 127.0.0.1.
	alias, _ := unix.NewIfreq("lo:0")
	require.NoError(t, alias.SetInet4Addr([]byte{127, 0, 0, 2}))
	require.NoError(t, unix.IoctlIfreq(socket, unix.SIOCSIFADDR, alias))
	return true
}

// rig is a lab with two workers, each of them also a node of a real Slurm.
type rig struct {
	*labtest.Lab
	dir, sources string
	at, scratch  string // scratch shows at project/out in every view
	snapshots    int
	stopSweep    func()
	takes        bool        // see takesSnapshots
	capacity     config.Size // see smallStore
}

// ownPIDNamespace, as a setting, puts each node's slurmd and steps in a PID namespace
// that its agent isn't in.
const ownPIDNamespace = "#ownPIDNamespace\n"

// ownDisks, as a setting, gives each node a file system of its own at the rig's directory "local".
const ownDisks = "#ownDisks\n"

// takesSnapshots, as a setting, gives the lab a synthetic source, which takes its own.
const takesSnapshots = "#takesSnapshots\n"

// smallStore, as a setting, leaves a user room to keep about 19 MB.
const smallStore = "#smallStore\n"

// newRig adds settings to slurm.conf.
func newRig(t *testing.T, settings string) *rig { return newRigWithLifetime(t, settings, pinLifetime) }

func newRigWithLifetime(t *testing.T, settings string, lifetime time.Duration) *rig {
	if !strings.Contains(settings, "PrologFlags=") {
		settings += "PrologFlags=Alloc\n"
	}
	r := &rig{sources: labtest.Dir(t), at: labtest.Dir(t), scratch: labtest.Dir(t), dir: shortDir(t), takes: strings.Contains(settings, takesSnapshots)}
	require.NoError(t, os.Chmod(r.scratch, 0o777))
	if strings.Contains(settings, smallStore) {
		r.capacity = 64_000_000
	}
	r.up(t, lifetime)
	plugin := r.dir + "/farsnap.so"
	ok(t, exec.Command("make", "-C", "../../../deploy/slurm", "OUT="+plugin))
	ok(t, exec.Command("mungekey", "--keyfile", r.dir+"/munge.key"))
	r.daemon(t, "munged", "munged", "--foreground", "--force", "--socket", r.dir+"/munge.sock", "--key-file", r.dir+"/munge.key",
		"--pid-file", r.dir+"/munge.pid", "--seed-file", r.dir+"/munge.seed")
	await(t, "munged", func() bool { _, err := os.Stat(r.dir + "/munge.sock"); return err == nil })

	// Each node has its own copy of Slurm's files, as it has its own agent.
	for _, node := range nodes {
		cfg, err := os.ReadFile(r.Config(node))
		require.NoError(t, err)
		write(t, r.Config(node), fmt.Sprintf("%s\n[[agent.scratch]]\npath = 'project/out'\nfrom = %q\n",
			strings.Replace(string(cfg), "[agent]\n", fmt.Sprintf("[agent]\nresults = '%s/results'\n", r.dir), 1), r.scratch))
		require.NoError(t, r.Kill(node))
		require.NoError(t, r.Start(t.Context(), node))
		write(t, filepath.Join(r.dir, node, "slurm.conf"), strings.ReplaceAll(slurmConf+settings, "DIR", r.dir))
		write(t, filepath.Join(r.dir, node, "job_container.conf"), fmt.Sprintf("AutoBasePath=true\nBasePath=%s/%s/containers\n", r.dir, node))
	}
	r.setTimeouts(t, soon, soon)
	r.daemon(t, "slurmctld", "slurmctld", "-D")
	for _, node := range nodes {
		slurmd := []string{"slurmd", "-D", "-N", node, "-f", filepath.Join(r.dir, node, "slurm.conf")}
		if strings.Contains(settings, ownPIDNamespace) {
			slurmd = append([]string{"unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-c", `"$@"; exit $?`, "sh"}, slurmd...)
		}
		if strings.Contains(settings, ownDisks) {
			slurmd = append([]string{"unshare", "--mount", "sh", "-c", `mount --mkdir -t tmpfs local "$0" && exec "$@"`, r.dir + "/local"}, slurmd...)
		}
		r.daemon(t, node, slurmd[0], slurmd[1:]...)
	}
	t.Cleanup(func() {
		if logs, _ := filepath.Glob(r.dir + "/*.log"); t.Failed() {
			for _, path := range logs {
				text := read(path)
				t.Logf("%s:\n%s", filepath.Base(path), text[max(len(text)-4000, 0):])
			}
		}
	})
	r.awaitIdle(t)
	r.startSweep(t)
	return r
}

// shortDir leaves room for Slurm's sockets, whose paths have 107 bytes at most, whatever the test's name.
func shortDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", "slurm")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	require.NoError(t, os.Chmod(dir, 0o755))
	return dir
}

// up starts the lab, on its first snapshot.
func (r *rig) up(t *testing.T, lifetime time.Duration) {
	r.writeSnapshot(t)
	options := lab.Options{
		Directory: &config.Directory{Follow: filepath.Join(r.sources, "snapshot-*")}, PinLifetime: config.Duration(lifetime),
		RTT: config.Duration(2 * time.Millisecond), Rate: 1 << 30, Catalogs: 1, Stores: 1, Workers: 2, FreshInterval: config.Duration(tick),
	}
	if options.StoreCapacity = r.capacity; r.takes {
		options.Directory, options.Synthetic = nil, &config.Synthetic{Files: 2000, Seed: 7, Changes: []int64{10}}
	}
	r.Lab = labtest.Up(t, options)
}

// line returns the rig's line of a node's plugstack.conf.
func (r *rig) line(node string, start, read time.Duration) string {
	return fmt.Sprintf("required %s/farsnap.so %s slurm attach --config %s --at %s --start-timeout %v --read-timeout %v\n",
		r.dir, r.Options.Program, r.Config(node), r.at, start, read)
}

func (r *rig) startSweep(t *testing.T, flags ...string) {
	r.stopSweep = r.daemon(t, "sweep", r.Options.Program, append([]string{"slurm", "sweep", "--interval=300ms"}, flags...)...)
}

// setTimeouts applies to the steps that start from now on, since each reads the file afresh.
func (r *rig) setTimeouts(t *testing.T, start, read time.Duration) {
	for _, node := range nodes {
		path := filepath.Join(r.dir, node, "plugstack.conf")
		write(t, path+".new", r.line(node, start, read))
		require.NoError(t, os.Rename(path+".new", path))
	}
}

func (r *rig) writeSnapshot(t *testing.T) {
	r.snapshots++
	top := filepath.Join(r.sources, "next")
	for _, name := range []string{"version", "project/version", "project/out/hidden", "private/inner/version", "cold"} {
		write(t, filepath.Join(top, name), fmt.Sprint("v", r.snapshots, "\n"))
	}
	require.NoError(t, os.Chown(top+"/private", bob, bob))
	require.NoError(t, os.Chmod(top+"/private", 0o700))
	require.NoError(t, lab.FinishCopy(top))
	require.NoError(t, os.Rename(top, fmt.Sprintf("%s/snapshot-%03d", r.sources, r.snapshots)))
}

// snapshot makes a newer tree, and returns what its files hold.
func (r *rig) snapshot(t *testing.T) string {
	r.writeSnapshot(t)
	ok(t, r.Command("source", "snapshot", "--wait"))
	return r.newest()
}

func (r *rig) newest() string { return fmt.Sprint("v", r.snapshots) }

// as returns a command of a user who is logged in on worker-0.
func (r *rig) as(t *testing.T, uid uint32, program string, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	t.Cleanup(cancel)
	if program == "farsnap" {
		program = r.Options.Program
	}
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = []string{
		"PATH=/usr/sbin:/usr/bin:/bin", "SLURM_CONF=" + r.dir + "/worker-0/slurm.conf", "FARSNAP_CONFIG=" + r.Config("worker-0"), "DATA=" + r.at,
	}
	cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
	return cmd
}

func (r *rig) daemon(t *testing.T, name, program string, args ...string) (stop func()) {
	log, err := os.Create(filepath.Join(r.dir, name+".log"))
	require.NoError(t, err)
	defer log.Close()
	cmd := r.as(t, root, program, args...)
	cmd.Stdout, cmd.Stderr = log, log
	require.NoError(t, cmd.Start())
	stop = func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// awaitIdle returns once no node has a job, or is drained or down.
func (r *rig) awaitIdle(t *testing.T) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		states, _ := r.as(t, root, "sinfo", "--noheader", "--Node", "--format=%T %E").Output()
		assert.Equal(c, "idle none\nidle none\n", string(states))
	}, soon, tick)
}

// pins returns the live pins by name.
func (r *rig) pins(t *testing.T) map[string]agent.PinReport {
	var list []agent.PinReport
	require.NoError(t, json.Unmarshal([]byte(ok(t, r.as(t, root, "farsnap", "pins", "--json"))), &list))
	pins := map[string]agent.PinReport{}
	for _, pin := range list {
		pins[pin.Name] = pin
	}
	return pins
}

// job is a batch job of alice's. Its script starts in a directory of its own, and
// waits at the word GATE until the test calls open.
type job struct {
	*rig
	t            *testing.T
	id, pin, dir string
}

func (r *rig) submit(t *testing.T, script string, flags ...string) *job {
	j := &job{rig: r, t: t, dir: labtest.Dir(t)}
	require.NoError(t, os.Chmod(j.dir, 0o777))
	const gate = "until [ -e gate ]; do sleep 0.1; done 2>/dev/null" // The shell may outlive sleep, and say "Terminated".
	write(t, j.dir+"/script", "#!/bin/sh\n"+strings.ReplaceAll(script, "GATE", gate)+"\n")
	cmd := r.as(t, alice, "sbatch", append(append([]string{"--parsable", "--output=log", "--open-mode=append"}, flags...), "script")...)
	cmd.Dir = j.dir
	j.id = ok(t, cmd)
	j.pin = fmt.Sprintf("slurm/%d/kestrel/%s", alice, j.id)
	return j
}

func (j *job) open() { write(j.t, j.dir+"/gate", "") }

func (j *job) log() string { return read(j.dir + "/log") }

// aside matches Slurm's own lines, and what any job hears on a machine that is slow enough.
var aside = regexp.MustCompile(`^(slurmstepd|srun: |farsnap: (still waiting much|this job waited for|the job gets the snapshot that is newest))`)

// awaitLines waits for the job to have printed just these lines, those aside.
func (j *job) awaitLines(want ...string) {
	j.t.Helper()
	require.EventuallyWithT(j.t, func(c *assert.CollectT) {
		var got []string
		for line := range strings.Lines(j.log()) {
			if !aside.MatchString(line) {
				got = append(got, strings.TrimSpace(line))
			}
		}
		assert.Equal(c, want, got)
	}, soon, tick)
}

func (j *job) awaitState(want string) {
	j.t.Helper()
	require.EventuallyWithT(j.t, func(c *assert.CollectT) {
		state, _ := j.as(j.t, root, "squeue", "--noheader", "--states=all", "--format=%T", "--jobs="+j.id).Output()
		assert.Equal(c, want+"\n", string(state), j.log())
	}, soon, tick)
}

// awaitRelease tells a pin that was ended from one that lapsed.
func (j *job) awaitRelease() {
	j.t.Helper()
	await(j.t, "the end of "+j.pin, func() bool { return j.pins(j.t)[j.pin].ID == "" })
	refused(j.t, j.as(j.t, root, "farsnap", "run", "--at", j.at, "--pin", j.pin, "true"), "was ended")
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(soon); !done(); time.Sleep(tick) {
		require.True(t, time.Now().Before(deadline), "waited in vain for %s", what)
	}
}

func write(t *testing.T, path, text string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
}

func read(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}

// ok runs a command that must succeed, and returns its output.
func ok(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	return strings.TrimSpace(labtest.Output(t, cmd))
}

func refused(t *testing.T, cmd *exec.Cmd, reason string) {
	t.Helper()
	output, err := cmd.CombinedOutput()
	assert.Error(t, err, "%q", cmd.Args)
	assert.Contains(t, string(output), reason)
}
