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
)

// stall follows one round.
type stall struct {
	began, moved time.Time
	activity     string
	files        int64
}

// note returns an error once the round has got nowhere for too long. A driver that walks to take a snapshot shows no progress in that.
func (st *stall) note(now time.Time, activity string, files int64, walks bool, interval time.Duration) error {
	if activity != st.activity || files != st.files || activity == waiting || activity == idle || activity == taking && walks {
		st.moved, st.activity, st.files = now, activity, files
	}
	if limit := max(leastStall, stallIntervals*interval, 2*st.moved.Sub(st.began)); now.Sub(st.moved) > limit {
		return fmt.Errorf("it has made no progress for over %s", limit.Round(time.Second))
	}
	return nil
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
		err := st.note(time.Now(), activity, s.publisher.Scans.Files()+s.publisher.Diffs.Files(), walks, time.Duration(s.cfg.Interval))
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
