package link

import (
	"sync/atomic"
	"time"
)

const (
	// rushReads running at once show that the source's cores or disk limit the link.
	rushReads = 8
	// A rush is over after rushLull.
	rushLull = 20 * time.Millisecond
	// Other work gives way for maxRush at most, and earns a second's pause back in
	// rushRecovery seconds of running. That is its floor.
	maxRush, rushRecovery = 3 * time.Second, 3
)

// rush knows when many urgent reads run at once. Calls of begin and end come one at a time.
type rush struct {
	reads int
	spent time.Duration // of maxRush, as of until
	until atomic.Pointer[time.Time]
}

func (r *rush) begin(now time.Time) {
	if r.reads++; r.reads < rushReads {
		return
	}
	from, spent := now, time.Duration(0)
	if until := r.until.Load(); until != nil && until.After(now) {
		from, spent = *until, r.spent
	} else if until != nil {
		spent = max(r.spent-now.Sub(*until)/rushRecovery, 0)
	}
	if until := now.Add(rushLull); spent+until.Sub(from) <= maxRush {
		r.spent = spent + until.Sub(from)
		r.until.Store(&until)
	}
}

func (r *rush) end() { r.reads-- }

func (r *rush) left(now time.Time) time.Duration {
	if until := r.until.Load(); until != nil {
		return until.Sub(now)
	}
	return 0
}

// GiveWay waits while starting jobs need the source's cores and disk. Work that
// shares those calls it every millisecond or so. The two together take no longer,
// and the jobs have their files sooner.
func (s *Server) GiveWay() {
	for wait := s.rush.left(time.Now()); wait > 0; wait = s.rush.left(time.Now()) {
		time.Sleep(wait)
	}
}
