package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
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
	// failureSaveInterval is how often a mount's failed reads are written down.
	failureSaveInterval = 10 * time.Second
)

// failedReads counts those of a `mount`.
type failedReads struct {
	Count int       `json:"count"`
	At    time.Time `json:"at"` // of the last, as are the rest
	File  string    `json:"file"`
	Why   string    `json:"why"`

	saved time.Time
}

// noteFailure charges a failed read to the job that made it, or to the mount. The first is on disk before
// the read returns, so that no restart lets the job succeed, or hides the mount's.
func (a *agent) noteFailure(m *mounted, failure fusefs.Failure) {
	reader, changed, why := local.Ancestry(failure.Thread), false, explain(failure)
	table, _ := mounts.ReadOf(failure.Thread) // Without it, ancestry must do.
	var uses []*use
	if failure.Thread == 0 {
		uses = a.suspects(m, loopDeviceNamed(failure.Loop))
	}
	a.mu.Lock()
	if failure.Thread != 0 {
		uses = m.usesOfLocked(reader, table)
	}
	for _, u := range uses {
		// Whoever asks for a timeout expects errors, but must be told why a reader got a signal.
		expected := m.ReadTimeout > 0 && !u.ForJob && failure.Signal == 0
		first := &u.Failure
		if failure.Gap != nil && !slices.ContainsFunc(failure.Gap, u.othersCantChange) {
			first = &u.Gap
		}
		if u.isMount() && (!expected || !errors.Is(failure.Err, view.ErrTimeout)) {
			m.Failed = failedReads{m.Failed.Count + 1, time.Now(), failure.File, why, m.Failed.saved}
			if time.Since(m.Failed.saved) > failureSaveInterval {
				m.Failed.saved, changed = time.Now(), true
			}
		} else if !u.isMount() && !expected && *first == "" {
			*first, changed = describe(failure.File, why), true
			u.tell()
		}
	}
	heard := hearingOfLocked(uses)
	a.mu.Unlock()
	defer func() { <-heard }()
	if !changed {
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

// othersCantChange reports whether only root or the use's own user may write a file.
func (u *use) othersCantChange(file tree.Attr) bool {
	return (file.UID == 0 || file.UID == u.Owner.GetUid()) && file.Mode&(unix.S_IWGRP|unix.S_IWOTH) == 0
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
		// A Slurm step has several uses. A layer's hold has the first process, from which every other descends.
		other := func(u *use) bool { return u.Process != p || u.isHold() }
		if uses := slices.DeleteFunc(slices.Clone(m.Uses), other); len(uses) > 0 {
			return uses
		}
	}
	return nil
}

func describe(file, why string) string { return fmt.Sprintf("a read of %s failed: %s", file, why) }

func explain(failure fusefs.Failure) string {
	why := failure.Err
	for _, known := range []error{view.ErrGone, view.ErrSourceRead} { // These come with a block's id.
		if errors.Is(why, known) {
			why = known
		}
	}
	text := fmt.Sprintf("%.300s", status.Convert(why).Message())
	if failure.Signal != 0 {
		text += fmt.Sprintf("; the reader got %s, since Linux couldn't give it the error", unix.SignalName(failure.Signal))
	}
	return text
}

// problemLocked describes a mount's failed reads to a user, or returns nil.
func (m *mounted) problemLocked(uid uint32) *pb.Problem {
	if time.Since(m.Failed.At) > failureShownFor || len(m.Uses) == 0 {
		return nil
	}
	file, which := m.Failed.File, "a mount"
	if uid != 0 { // The reader may be another user than the mounter.
		file = "a file"
	}
	if uid == 0 || uid == m.Uses[0].Owner.GetUid() {
		which = fmt.Sprintf("the mount at %q", m.Uses[0].Path)
	}
	return &pb.Problem{
		What:   fmt.Sprintf("reads have failed in %s on this worker: %d; at %s, %s", which, m.Failed.Count, m.Failed.At.UTC().Format(time.RFC3339), describe(file, m.Failed.Why)),
		Remedy: "check the results of the programs that read it, since some ignore errors; this shows for an hour, or until it is unmounted",
	}
}

// newsLocked returns a channel that tell closes.
func (u *use) newsLocked() <-chan struct{} {
	if u.news == nil {
		u.news = make(chan struct{})
	}
	return u.news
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
		var failure, gap, misled string
		var idle bool
		var news <-chan struct{}
		_, u := s.findUse(func(_ *mounted, u *use) bool {
			if u.ID == r.Use {
				failure, gap, news = u.Failure, u.Gap, u.newsLocked()
				idle, misled = u.idle, u.Misled
			}
			return u.ID == r.Use
		})
		if u == nil {
			return nil, errUseEnded
		} else if err := u.checkOwner(local.CallerOf(ctx)); err != nil {
			return nil, err
		} else if r.Noted {
			s.noteHeard(u)
		}
		if misled != "" && !r.Wait {
			return &pb.FailedReadReply{What: cmp.Or(failure, misled), Gap: gap, Misled: true}, nil
		} else if failure != "" || !r.Wait || r.OrGap && gap != "" || r.OrIdle && idle {
			return &pb.FailedReadReply{What: failure, Gap: gap, Idle: idle}, nil
		}
		select {
		case <-news:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// FailedRead describes the first failed read of a job's use.
func FailedRead(ctx context.Context, cfg *config.Config, r *pb.FailedReadRequest) (*pb.FailedReadReply, error) {
	c, err := Dial(cfg)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	reply, err := c.agent.FailedRead(ctx, r)
	return reply, Plain(err)
}
