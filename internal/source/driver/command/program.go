package command

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	// cantVouch is the exit status by which `changes` asks for a walk.
	cantVouch   = 3
	answerBytes = 256 << 20
	quotedBytes = 300

	callLimit    = 5 * time.Minute
	changesLimit = 6 * time.Hour
)

var errNoList = errors.New("the program can't vouch for the changes, or names too many")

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
	out, said := &head{most: cmp.Or(d.answerBytes, answerBytes), full: cancel}, &head{most: quotedBytes}
	cmd := exec.CommandContext(ctx, d.program[0], slices.Concat(d.program[1:], args)...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = out, said, 5*time.Second
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	err := cmd.Run()
	switch {
	case args[0] == "changes" && (cmd.ProcessState.ExitCode() == cantVouch || len(out.kept) == out.most):
		return nil, errNoList
	case len(out.kept) == out.most:
		return nil, fmt.Errorf("the answer of %q is over %d MiB", cmd.Args, answerBytes>>20)
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return nil, fmt.Errorf("%q gave no answer in %v, and was killed", cmd.Args, limit)
	case ctx.Err() != nil:
		return nil, fmt.Errorf("run %q: %w", cmd.Args, ctx.Err())
	case cmd.Process == nil: // Here and below the cause isn't wrapped, since it says nothing of any snapshot's files.
		return nil, fmt.Errorf("can't start the command driver's program: %s", err.Error())
	case err != nil && !errors.Is(err, exec.ErrWaitDelay):
		return nil, fmt.Errorf("%q failed (%s) and said %q", cmd.Args, err.Error(), bytes.TrimSpace(said.kept))
	}
	records, err := parseAnswer(string(out.kept))
	if err != nil {
		return nil, fmt.Errorf("the answer of %q %w", cmd.Args, err)
	}
	return records, nil
}

// parseAnswer's errors are to follow "the answer".
func parseAnswer(answer string) ([]string, error) {
	records := strings.Split(answer, "\x00")
	n := len(records) - 2
	switch {
	case n < 0 && strings.Contains(answer, "\n"):
		return nil, fmt.Errorf("has lines, such as %.80q; end each record with a NUL instead, and write all else to standard error", answer)
	case n >= 0 && records[n+1] != "" && strings.HasPrefix(records[n], "end "):
		return nil, fmt.Errorf("goes on after its end, with %.80q", records[n+1])
	case n < 0 || records[n+1] != "" || !strings.HasPrefix(records[n], "end "):
		return nil, errors.New("is cut short: it must finish with `end COUNT` and a NUL")
	case records[n] != "end "+strconv.Itoa(n):
		return nil, fmt.Errorf("is cut short, or miscounted: it has %d records before %.80q", n, records[n])
	}
	return records[:n], nil
}
