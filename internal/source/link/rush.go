package link

import (
	"sync/atomic"
	"time"
)

const (
	// rushReads running at once show that the source's cores or disk limit the link.
	rushReads = 32
	// maxRush is how long other work gives way. What lasts longer is a stream, not a start.
	maxRush = 3 * time.Second
	// A rush is over after rushLull, and another may begin after rushGap.
	rushLull, rushGap = 20 * time.Millisecond, time.Second
)

// rush is the latest spell of many reads at once.
type rush struct{ began, seen atomic.Pointer[time.Time] }

// note says that there is a rush now. Calls come one at a time.
func (r *rush) note(now time.Time) {
	if seen := r.seen.Load(); seen == nil || now.Sub(*seen) > rushGap {
		r.began.Store(&now)
	}
	r.seen.Store(&now)
}

func (r *rush) on(now time.Time) bool {
	seen := r.seen.Load()
	return seen != nil && now.Sub(*seen) < rushLull && now.Sub(*r.began.Load()) < maxRush
}

// GiveWay waits during the first seconds of a rush of reads. Work that shares the
// source's cores and disk calls it every millisecond or so. The two together
// take no longer, and the jobs have their files sooner.
func (s *Server) GiveWay() {
	for s.rush.on(time.Now()) {
		time.Sleep(rushLull)
	}
}
