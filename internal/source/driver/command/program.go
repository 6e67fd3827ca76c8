package command

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"farsnap/internal/source/driver"
)

const (
	// cantVouch is the exit status by which `changes` asks for a full listing.
	cantVouch   = 3
	answerBytes = 256 << 20
	quotedBytes = 300

	callLimit    = 5 * time.Minute
	changesLimit = 6 * time.Hour
)

// head keeps the start of what is written to it.
type head struct {
	kept []byte
	most int
	full func() // may be nil
}

func (h *head) Write(p []byte) (int, error) {
	h.kept = append(h.kept, p[:min(len(p), h.most-len(h.kept))]...)
	if len(h.kept) == h.most && h.full != nil {
		h.full()
	}
	return len(p), nil
}

// ask runs the program, and returns its records only if all of them came.
func (d *Driver) ask(ctx context.Context, limit time.Duration, args ...string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	out, said := &head{most: answerBytes, full: cancel}, &head{most: quotedBytes}
	cmd := exec.CommandContext(ctx, d.program[0], slices.Concat(d.program[1:], args)...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = out, said, 5*time.Second
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	err := cmd.Run()
	switch {
	case args[0] == "changes" && (cmd.ProcessState.ExitCode() == cantVouch || len(out.kept) == out.most):
		return nil, fmt.Errorf("%w: %q can't vouch for the changes, or names too many", driver.ErrNoDiff, cmd.Args)
	case len(out.kept) == out.most:
		return nil, fmt.Errorf("the answer of %q is over %d MiB", cmd.Args, answerBytes>>20)
	case ctx.Err() != nil:
		return nil, fmt.Errorf("run %q: %w", cmd.Args, ctx.Err())
	case err != nil && !errors.Is(err, exec.ErrWaitDelay):
		// The cause isn't wrapped, since it says nothing of any snapshot's files.
		return nil, fmt.Errorf("%q failed (%s) and said %q", cmd.Args, err.Error(), bytes.TrimSpace(said.kept))
	}
	records := strings.Split(string(out.kept), "\x00")
	n := len(records) - 2
	if n < 0 || records[n] != "end "+strconv.Itoa(n) || records[n+1] != "" {
		return nil, fmt.Errorf("the answer of %q is cut short: it must finish with `end COUNT` and a NUL", cmd.Args)
	}
	return records[:n], nil
}
