package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

const (
	// failureShownFor is how long the status shows a mount's failed reads, after the last.
	failureShownFor = time.Hour
	// failureSaveTime bounds a failed read's wait for the disk.
	failureSaveTime = time.Second
)

// failedReads counts those of a `mount`, since this agent started.
type failedReads struct {
	count int
	last  fusefs.Failure
	at    time.Time
}

// noteFailure charges a failed read to the job that made it, or to the mount. A job's is on disk before
// the read returns, so that no restart lets the job succeed.
func (a *agent) noteFailure(m *mounted, failure fusefs.Failure) {
	reader, first := local.Ancestry(failure.Thread), false
	table, _ := mounts.ReadOf(failure.Thread) // Without it, ancestry must do.
	a.mu.Lock()
	for _, u := range m.usesOfLocked(reader, table) {
		// Whoever asks for a timeout expects errors, but must be told why a reader got a signal.
		expected := m.ReadTimeout > 0 && !u.ForJob && failure.Signal == 0
		if u.isMount() && (!expected || !errors.Is(failure.Err, view.ErrTimeout)) {
			m.failed = failedReads{m.failed.count + 1, failure, time.Now()}
		} else if !u.isMount() && !expected && u.Failure == "" {
			u.Failure, first = describe(failure), true
			u.tell()
		}
	}
	a.mu.Unlock()
	if !first {
		return
	}
	saving, saved := context.WithTimeout(context.Background(), failureSaveTime)
	go func() {
		defer saved()
		if err := a.save(m); err != nil && !errors.Is(err, errViewEnded) {
			slog.Warn("can't record a job's failed read", "error", err)
		}
	}()
	<-saving.Done()
}

// usesOfLocked returns the uses that a reader belongs to, given its ancestry and its mounts.
// `run` and slurmstepd adopt their orphans, so any other reader has outlived its job, and has none.
func (m *mounted) usesOfLocked(reader []local.Process, table mounts.Table) []*use {
	if m.public {
		return m.Uses
	}
	hasCopy := func(id uint64) bool { return table.View(id) == m.id || table.Under(id) == m.id }
	for i, u := range m.Uses {
		// A process that has entered a job's namespace has its copy of the mount. Only a job's first copy
		// is kept open, so the id of a later one, which is a Slurm task's, may have been given again.
		if hasCopy(u.Copy) && !slices.ContainsFunc(m.Uses[:i], func(earlier *use) bool { return earlier.Process == u.Process }) {
			reader = append(reader, u.Process)
		}
	}
	for _, p := range reader {
		// A Slurm step has several uses. Every process descends from the first.
		if uses := slices.DeleteFunc(slices.Clone(m.Uses), func(u *use) bool { return u.Process != p }); len(uses) > 0 && p.PID != 1 {
			return uses
		}
	}
	return nil
}

func describe(failure fusefs.Failure) string {
	why := failure.Err
	for _, known := range []error{view.ErrGone, view.ErrSourceRead} { // These come with a block's id.
		if errors.Is(why, known) {
			why = known
		}
	}
	text := fmt.Sprintf("a read of %s failed: %.300s", failure.File, status.Convert(why).Message())
	if failure.Signal != 0 {
		text += fmt.Sprintf("; the reader got %s, since Linux couldn't give it the error", unix.SignalName(failure.Signal))
	}
	return text
}

// problemLocked describes a mount's failed reads to a user, or returns nil.
func (m *mounted) problemLocked(uid uint32) *pb.Problem {
	if time.Since(m.failed.at) > failureShownFor || len(m.Uses) == 0 {
		return nil
	}
	last, which := m.failed.last, "a mount"
	if uid != 0 { // The reader may be another user than the mounter.
		last.File = "a file"
	}
	if uid == 0 || uid == m.Uses[0].Owner.GetUid() {
		which = fmt.Sprintf("the mount at %q", m.Uses[0].Path)
	}
	return &pb.Problem{
		What:   fmt.Sprintf("reads have failed in %s on this worker: %d; at %s, %s", which, m.failed.count, m.failed.at.UTC().Format(time.RFC3339), describe(last)),
		Remedy: "check the results of the programs that read it, since some ignore errors; this shows for an hour, or until it is unmounted",
	}
}

// tell ends the calls that wait for the use's failure.
func (u *use) tell() {
	if u.news != nil {
		close(u.news)
		u.news = nil
	}
}

func (s service) FailedRead(ctx context.Context, r *pb.FailedReadRequest) (*pb.FailedReadReply, error) {
	for {
		var failure string
		var news <-chan struct{}
		_, u := s.findUse(func(_ *mounted, u *use) bool {
			if u.ID == r.Use && u.news == nil {
				u.news = make(chan struct{})
			}
			if failure, news = u.Failure, u.news; failure == "" && !r.Wait {
				failure = u.Misled
			}
			return u.ID == r.Use
		})
		if u == nil {
			return nil, errUseEnded
		} else if err := u.checkOwner(local.CallerOf(ctx)); err != nil {
			return nil, err
		} else if failure != "" || !r.Wait {
			return &pb.FailedReadReply{What: failure}, nil
		}
		select {
		case <-news:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// FailedRead describes the first failed read of a job's use. With none, it waits for one or returns "".
func FailedRead(ctx context.Context, cfg *config.Config, use string, wait bool) (string, error) {
	c, err := Dial(cfg)
	if err != nil {
		return "", err
	}
	defer c.Close()
	reply, err := c.agent.FailedRead(ctx, &pb.FailedReadRequest{Use: use, Wait: wait})
	return reply.GetWhat(), Plain(err)
}
