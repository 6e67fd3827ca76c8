package burst

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"

	"farsnap/internal/lab/workload"
	"farsnap/internal/reader/view"
)

// Jobs says how the workers that have agents get their views.
type Jobs struct {
	Run bool `json:"from_run"` // from `farsnap run`, in place of `farsnap mount`
	// Users is among how many ordinary users the jobs are dealt. With zero, all are this process's.
	Users int `json:"users"`
}

const (
	// firstUser lies above the owners of synthetic files.
	firstUser = 100_000
	maxUsers  = 20_000
)

// Check refuses what can't work with so many library clients.
func (j Jobs) Check(clients int) error {
	switch {
	case j.Users < 0 || j.Users > maxUsers:
		return fmt.Errorf("the jobs can't have %d users; choose from 0 to %d", j.Users, maxUsers)
	case j != Jobs{} && clients > 0:
		return errors.New("--run and --users need an agent for every worker; give --mounts for all of them")
	}
	return nil
}

// Print adds a report's row, unless the jobs are the usual ones.
func (j Jobs) Print(w io.Writer) {
	if j != (Jobs{}) {
		workload.Row(w, "Views", "from run: %v; ordinary users: %d", j.Run, j.Users)
	}
}

// userOf returns a worker's user, or nil for this process's.
func (j Jobs) userOf(worker int) *syscall.Credential {
	if j.Users == 0 {
		return nil
	}
	id := uint32(firstUser + workload.JobOf(worker)%j.Users)
	return &syscall.Credential{Uid: id, Gid: id}
}

// announce is the command of a `run`. It says what a script would learn from its environment, and lives until its input ends.
const announce = `echo $$ "$FARSNAP_SNAPSHOT" "$FARSNAP_SNAPSHOT_UUID" "$FARSNAP_PIN_ID"; read -r _ || true`

// run starts `farsnap run`. The worker's threads read in its command's mount namespace. A reader
// that was that command would have to work out what to expect while on the clock.
func (t *Team) run(ctx context.Context, configPath, at string, user *syscall.Credential, flags []string) (*workload.View, error) {
	args := append([]string{"run", "--config", configPath, "--at", at}, flags...)
	cmd := exec.Command(string(t.Program), append(args, "--", "/bin/sh", "-c", announce)...)
	var stderr bytes.Buffer
	cmd.Dir, cmd.Stderr, cmd.SysProcAttr = "/", &stderr, &syscall.SysProcAttr{Credential: user}
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	end := func() error {
		input.Close()
		if err := cmd.Wait(); err != nil {
			return fmt.Errorf("run: %w: %s", err, bytes.TrimSpace(stderr.Bytes()))
		}
		return nil
	}
	v := &workload.View{FS: workload.Dir(at)}
	var pid int
	var snapshot, pinID string
	spare := context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() }) // It may have ended.
	_, err = fmt.Fscanln(output, &pid, &v.Number, &snapshot, &pinID)
	spare()
	if err == nil {
		err = v.UUID.UnmarshalText([]byte(snapshot))
	}
	if err != nil {
		return nil, errors.Join(end(), err)
	}
	v.Enter = func() error { return errors.Join(enterNamespace(pid), become(user)) }
	v.Stats = func(ctx context.Context) (view.Stats, error) { return t.stats(ctx, configPath, pinID) }
	v.Close = func(ctx context.Context) (view.Stats, error) {
		stats, err := v.Stats(ctx)
		return stats, errors.Join(err, end(), os.Remove(at))
	}
	return v, nil
}

// enterNamespace gives the calling thread a process's mounts.
func enterNamespace(pid int) error {
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", pid))
	if err != nil {
		return err
	}
	defer namespace.Close()
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	return os.NewSyscallError("setns", unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS))
}

// become makes the calling thread a user's, unless that is nil. Go's own calls would change every thread.
func become(user *syscall.Credential) error {
	if user == nil {
		return nil
	}
	uid, gid := uintptr(user.Uid), uintptr(user.Gid)
	for _, call := range [][2]uintptr{{unix.SYS_SETGROUPS, 0}, {unix.SYS_SETRESGID, gid}, {unix.SYS_SETRESUID, uid}} {
		if _, _, errno := unix.RawSyscall(call[0], call[1], call[1], call[1]); errno != 0 {
			return fmt.Errorf("become user %d: %w", uid, errno)
		}
	}
	return nil
}
