package layer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"

	"farsnap/internal/model/access"
	"farsnap/internal/worker/helper"
)

// firstFile is the descriptor of the first file that a task is given.
const firstFile = 3

// A task is a function that runs in a process of its own, either to have a user's ids, or because
// it may wait for a view. An agent that waited for its own view couldn't be killed.
type task[Order, Result any] struct{ helper helper.Helper }

// defineTask must initialise a package-level variable, like helper.Define.
func defineTask[Order, Result any](name string, do func(Order) (Result, error)) task[Order, Result] {
	return task[Order, Result]{helper.Define(name, func([]string) error {
		// A user decides how much memory a task needs, so it doesn't share the agent's protection.
		_ = os.WriteFile("/proc/self/oom_score_adj", []byte("0"), 0)
		var order Order
		if err := json.NewDecoder(os.Stdin).Decode(&order); err != nil {
			return err
		}
		result, err := do(order)
		if err != nil {
			return err
		}
		return json.NewEncoder(os.Stdout).Encode(result)
	})}
}

// run does the task as a user, or as root for nil. The task dies with this process, so that it never meets the next agent's.
func (t task[Order, Result]) run(ctx context.Context, order Order, result *Result, user *access.User, files ...*os.File) error {
	input, err := json.Marshal(order)
	if err != nil {
		return err
	}
	var stdout, stderr head
	cmd := t.helper.Command()
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = bytes.NewReader(input), &stdout, &stderr, files
	cmd.Dir, cmd.Env = "/", []string{}
	// A user can read their task's environment, so it gets only the runtime's settings.
	for _, name := range []string{"GODEBUG", "GORACE", "GOTRACEBACK"} {
		cmd.Env = append(cmd.Env, name+"="+os.Getenv(name))
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	if user != nil {
		primary := user.GIDs[len(user.GIDs)-1] // as in local.Caller
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: user.UID, Gid: primary, Groups: user.GIDs}
	}
	runtime.LockOSThread() // The signal comes when the thread that started the task exits.
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()
	if err := cmd.Wait(); err != nil {
		said := strings.TrimSpace(strings.TrimPrefix(string(stderr), "farsnap:"))
		return cmp.Or(context.Cause(ctx), errors.New(cmp.Or(said, fmt.Sprintf("%s: %v", t.helper, err))))
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(stdout, result)
}

// head keeps the start of what is written to it.
type head []byte

func (h *head) Write(p []byte) (int, error) {
	const room = 8 << 10
	*h = append(*h, p[:min(len(p), room-len(*h))]...)
	return len(p), nil
}
