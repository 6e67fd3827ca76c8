package source

import (
	"context"
	"fmt"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/source/catalogcopy"
	"farsnap/internal/source/driver"
)

// A disk that hangs gives no error, so a round that waits for it would look like one at work.

const (
	stallLooks = 5 * time.Second
	// A round may get nowhere for this long, for stallIntervals, and for twice the time that it has worked.
	leastStall     = time.Minute
	stallIntervals = 3
	// A round is late after an interval, within these bounds.
	slowRound, slowestRound = 30 * time.Second, 5 * time.Minute
)

// stall follows one round.
type stall struct {
	began, moved time.Time
	activity     string
	steps        int64
}

// note returns an error once the round has got nowhere for too long. A driver that walks to take a snapshot shows no progress in that.
func (st *stall) note(now time.Time, activity string, steps int64, walks bool, interval time.Duration) error {
	if activity != st.activity || steps != st.steps || activity == waiting || activity == idle || activity == taking && walks {
		st.moved, st.activity, st.steps = now, activity, steps
	}
	if limit := max(leastStall, stallIntervals*interval, 2*st.moved.Sub(st.began)); now.Sub(st.moved) > limit {
		return fmt.Errorf("it has made no progress for over %s", limit.Round(time.Second))
	}
	return nil
}

// slowNotes names a round that is late. That is no problem, since a large tree may always take so long.
func (l *loopState) slowNotes(now time.Time, interval time.Duration) []string {
	spent := now.Sub(l.began)
	if l.began.IsZero() || l.activity == waiting || spent <= max(slowRound, min(interval, slowestRound)) {
		return nil
	}
	return []string{fmt.Sprintf("The next snapshot has taken %s so far, and new jobs get the last one meanwhile. If that is unusual, check the load on the source's disks.", spent.Round(time.Second))}
}

// watchRound shows a stall in the status, until ctx ends with the round.
func (s *daemon) watchRound(ctx context.Context) {
	const task, remedy = "finish a snapshot", "check whether the replicated file system or the disk of source.dir hangs"
	_, walks := s.driver.(driver.Reholder)
	st, noted := stall{began: time.Now()}, false
	for monitor.Sleep(ctx, stallLooks) {
		s.mu.Lock()
		activity := s.loop.activity
		s.mu.Unlock()
		err := st.note(time.Now(), activity, s.publisher.Scans.Files()+s.publisher.Diffs.Files()+s.driver.Steps(), walks, time.Duration(s.cfg.Interval))
		s.failures.Note(task, remedy, err)
		noted = err != nil
	}
	if noted {
		s.failures.Note(task, remedy, nil)
	}
}

// watchDir tries a write in source.dir while a round lasts.
func (s *daemon) watchDir(ctx context.Context) {
	for monitor.Sleep(ctx, stallLooks) {
		done := s.failures.NoteIfSlow("write to source.dir", "check its disk; no snapshot is taken meanwhile", catalogcopy.Patience)
		_ = durable.Probe(s.cfg.Dir) // The round reports a failure.
		done()
	}
}
