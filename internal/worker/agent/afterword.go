package agent

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/helper"
)

// An audit may find a file wrong after the step that read it has ended, while its job runs on elsewhere. So if the source
// has audits, a hold keeps the step's view, which knows where it has looked, until the job ends. A helper of the scheduler's tells the job.

// These are the helper's last argument.
const (
	// TellMisled asks it to fail the job.
	TellMisled = "misled"
	// TellNothing only asks whether the job is over, since a scheduler can forget to remove the job's file.
	TellNothing = "alive"
)

// JobOver is the helper's exit status if the job has ended.
const JobOver = 3

const (
	jobFileInterval, aliveInterval = time.Second, time.Hour
	tellTimeout, tellRetry         = time.Minute, 5 * time.Second
)

// holdForAfterword does nothing if an earlier step of the job has left such a hold on the view.
func (a *agent) holdForAfterword(m *mounted, step *use, word *pb.Afterword) error {
	if len(word.GetHelper()) == 0 || !m.lease.Audited() {
		return nil
	}
	return a.holdFor(m, step, &use{ID: uuid.NewString(), Afterword: word})
}

func (m *mounted) hasAfterwordLocked(word *pb.Afterword) bool {
	return word != nil && slices.ContainsFunc(m.Uses, func(u *use) bool { return u.Afterword.GetJobFile() == word.JobFile })
}

// followAfterword returns when the job has been told, or is over, or ctx has ended.
func (a *agent) followAfterword(ctx context.Context, u *use) {
	for asked := time.Now(); ctx.Err() == nil; {
		a.mu.Lock()
		misled, news := u.Misled != "", u.newsLocked()
		a.mu.Unlock()
		rest := jobFileInterval
		if _, err := os.Stat(u.Afterword.JobFile); errors.Is(err, fs.ErrNotExist) {
			return
		} else if misled {
			err := tell(ctx, u.Afterword, TellMisled)
			if err == nil || isJobOver(err) {
				return
			}
			slog.Warn("can't tell a job that a step of it may have read a wrong file; trying again", "job", u.Afterword.JobFile, "error", err)
			rest = tellRetry
		} else if time.Since(asked) > aliveInterval {
			if asked = time.Now(); isJobOver(tell(ctx, u.Afterword, TellNothing)) {
				return
			}
		}
		select {
		case <-news:
		case <-time.After(rest):
		}
	}
}

func tell(ctx context.Context, word *pb.Afterword, what string) error {
	ctx, cancel := context.WithTimeout(ctx, tellTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, helper.Path)
	cmd.Args, cmd.Stderr, cmd.WaitDelay = append(slices.Clone(word.Helper), what), os.Stderr, time.Second
	for _, setting := range word.Env {
		cmd.Env = append(cmd.Env, string(setting))
	}
	return cmd.Run()
}

func isJobOver(err error) bool {
	exit, exited := errors.AsType[*exec.ExitError](err)
	return exited && exit.ExitCode() == JobOver
}
