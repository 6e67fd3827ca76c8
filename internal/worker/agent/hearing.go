package agent

import (
	"context"
	"time"
)

// hearingTime bounds a failed read's wait for the scheduler.
const hearingTime = 5 * time.Second

// hearing holds a step's failed reads back until its watcher has told the scheduler. Otherwise another
// step could act on the failure, and end the job as a success.
type hearing struct {
	over context.Context
	end  context.CancelFunc
}

// hearingOfLocked returns a channel that is closed once a failed read of those uses may return.
func hearingOfLocked(uses []*use) <-chan struct{} {
	for _, u := range uses { // A step's first use has its watcher.
		if u.ForJob && u.Failure != "" && u.Process.PID != 1 {
			if u.hearing.over == nil {
				u.hearing.over, u.hearing.end = context.WithTimeout(context.Background(), hearingTime)
			}
			return u.hearing.over.Done()
		}
	}
	now := make(chan struct{})
	close(now)
	return now
}

func (a *agent) noteHeard(u *use) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if u.hearing.end != nil {
		u.hearing.end()
	}
}
