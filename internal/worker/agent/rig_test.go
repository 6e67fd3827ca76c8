package agent_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/worker/agent"
)

func init() { labtest.DetectRaces = true }

const (
	worker = "worker-0"

	root  = 0
	alice = 4001
	bob   = 4002
	staff = 5001 // a supplementary group of bob's

	soon = 20 * time.Second
	tick = 10 * time.Millisecond
)

// rig is a lab with one worker, whose source is a plain directory.
type rig struct {
	*labtest.Lab
	source    string
	oldKernel bool
}

// newRig starts a lab on the tree that fill makes.
func newRig(t *testing.T, fill func(top string)) *rig {
	testenv.NeedFUSE(t)
	t.Parallel()
	source := filepath.Join(labtest.Dir(t), "snapshot-1")
	mkdir(t, source, 0o755, root)
	fill(source)
	require.NoError(t, lab.FinishCopy(source))
	return &rig{source: source, Lab: labtest.Up(t, lab.Options{
		Directory: &config.Directory{Follow: filepath.Join(filepath.Dir(source), "snapshot-*")},
		RTT:       config.Duration(2 * time.Millisecond), Rate: 1 << 30, Catalogs: 1, Stores: 1, Workers: 1,
	})}
}

func mkdir(t *testing.T, path string, mode os.FileMode, owner int) string {
	require.NoError(t, os.MkdirAll(path, 0o755))
	require.NoError(t, os.Chown(path, owner, owner))
	require.NoError(t, os.Chmod(path, mode))
	return path
}

func write(t *testing.T, path string, mode os.FileMode, owner int, data []byte) {
	require.NoError(t, os.WriteFile(path, data, 0o600))
	require.NoError(t, os.Chown(path, owner, owner))
	require.NoError(t, os.Chmod(path, mode))
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// setACL gives a file an ACL with one named user (tag 2) or group (tag 8).
func setACL(t *testing.T, path string, tag uint16, id uint32, named, other uint16) {
	type entry struct {
		Tag, Permissions uint16
		ID               uint32
	}
	entries := []entry{{1, 7, 0}, {4, 0, 0}, {0x10, 7, 0}, {0x20, other, 0}, {tag, named, id}}
	slices.SortFunc(entries, func(a, b entry) int { return int(a.Tag) - int(b.Tag) })
	acl, err := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, entries)
	require.NoError(t, err)
	require.NoError(t, unix.Setxattr(path, "system.posix_acl_access", acl, 0))
}

// emptyDir returns a place to mount on. Its mount is gone before it is deleted.
func emptyDir(t *testing.T, owner int) string {
	dir := mkdir(t, filepath.Join(labtest.Dir(t), "view"), 0o755, owner)
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return dir
}

func as(uid uint32, cmd *exec.Cmd) *exec.Cmd {
	credential := &syscall.Credential{Uid: uid, Gid: uid}
	if uid == bob {
		credential.Groups = []uint32{staff}
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: credential, Setsid: true}
	return cmd
}

func (r *rig) farsnap(uid uint32, args ...string) *exec.Cmd {
	return as(uid, r.Command(worker, args...))
}

// ok runs a command that must succeed, and returns what it printed.
func ok(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	return strings.TrimSpace(waitNotice.ReplaceAllString(labtest.Output(t, cmd), ""))
}

// waitNotice is what any command says on a machine that is slow enough.
var waitNotice = regexp.MustCompile(`(?m)^farsnap: (still waiting|this job waited for) .*\n`)

// refused runs a command that must fail with one line, which contains reason.
func refused(t *testing.T, cmd *exec.Cmd, reason string) {
	t.Helper()
	output, err := cmd.CombinedOutput()
	output = waitNotice.ReplaceAll(output, nil)
	require.Error(t, err, "%q: %s", cmd.Args, output)
	require.Contains(t, string(output), reason)
	require.Equal(t, 1, bytes.Count(output, []byte("\n")), "%s", output)
}

func (r *rig) mount(t *testing.T, uid uint32, flags ...string) string {
	t.Helper()
	dir := emptyDir(t, int(uid))
	ok(t, r.farsnap(uid, append([]string{"mount", dir}, flags...)...))
	return dir
}

func (r *rig) config(t *testing.T) *config.Config {
	cfg, err := config.Load(r.Config(worker))
	require.NoError(t, err)
	return cfg
}

func (r *rig) views(t *testing.T) []agent.View {
	c, err := agent.Dial(r.config(t))
	require.NoError(t, err)
	defer c.Close()
	views, err := c.Views(t.Context())
	require.NoError(t, err)
	return views
}

func (r *rig) pins(t *testing.T) (pins []agent.PinReport) {
	require.NoError(t, json.Unmarshal([]byte(ok(t, r.farsnap(alice, "pins", "--json"))), &pins))
	return pins
}

// awaitPins allows for a slow destination, at which a pin ends after its command has returned.
func (r *rig) awaitPins(t *testing.T, count int) {
	t.Helper()
	for deadline := time.Now().Add(soon); len(r.pins(t)) != count; time.Sleep(tick) {
		require.False(t, time.Now().After(deadline), "there aren't %d pins: %v", count, r.pins(t))
	}
}

// awaitNothing waits until there is no view, and no pin without a name. A pin may end only after a look at
// all of the machine's processes, whose time depends on the other tests.
func (r *rig) awaitNothing(t *testing.T) {
	t.Helper()
	require.Eventually(t, func() bool {
		return len(r.views(t)) == 0 && !slices.ContainsFunc(r.pins(t), func(p agent.PinReport) bool { return p.Name == "" })
	}, 2*time.Minute, tick)
}

func (r *rig) link(t *testing.T, action lab.LinkAction) {
	_, err := r.Link(t.Context(), action)
	require.NoError(t, err)
}

func mountsBelow(t *testing.T, dir string) []*mountinfo.Info {
	list, err := mountinfo.GetMounts(mountinfo.PrefixFilter(dir))
	require.NoError(t, err)
	return list
}

// background is a command that is running.
type background struct {
	*exec.Cmd
	output bytes.Buffer
	done   chan struct{}
}

func start(t *testing.T, cmd *exec.Cmd) *background {
	b := &background{Cmd: cmd, done: make(chan struct{})}
	cmd.Stdout, cmd.Stderr = &b.output, &b.output
	require.NoError(t, cmd.Start())
	go func() {
		_ = cmd.Wait()
		close(b.done)
	}()
	t.Cleanup(func() { _ = cmd.Process.Kill() })
	return b
}

// wait returns the exit status, which is -1 after a signal.
func (b *background) wait(t *testing.T) int {
	t.Helper()
	select {
	case <-b.done:
	case <-time.After(soon):
		require.FailNow(t, "the command didn't end", "%q", b.Args)
	}
	return b.ProcessState.ExitCode()
}

// blocked starts a command and returns once it has slept in the kernel for a while.
func blocked(t *testing.T, name string, args ...string) *background {
	t.Helper()
	b, asleep := start(t, exec.Command(name, args...)), 0
	require.Eventually(t, func() bool {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", b.Process.Pid))
		if asleep++; !bytes.Contains(stat, []byte(") S ")) && !bytes.Contains(stat, []byte(") D ")) {
			asleep = 0
		}
		return asleep > 20
	}, soon, tick, "%q didn't block", b.Args)
	return b
}

func awaitFile(t *testing.T, path string) {
	t.Helper()
	require.Eventually(t, func() bool { _, err := os.Stat(path); return err == nil }, soon, tick)
}
