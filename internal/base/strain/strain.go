// Package strain measures how far a process is behind with its work.
package strain

import (
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// interval is the least time between two samples.
	interval = 10 * time.Millisecond
	halfLife = 2 * time.Second // of a peak
)

// Meter times a goroutine's way through the scheduler's queue. That is long only if the process has more
// to compute than its cores can do, however busy the rest of the machine is. A meter takes samples
// only while it is read, or finds a queue. The zero value is ready, and safe for concurrent use.
type Meter struct {
	mu       sync.Mutex
	latest   time.Duration // sample
	delay    time.Duration
	peak     time.Duration
	sampled  time.Time
	sampling bool
}

// Delay returns how long work waits for a core, and the longest that it lately has.
// Each is the lesser of two samples in a row, so a pause of the process doesn't count.
func (m *Meter) Delay() (now, peak time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.sampling && time.Since(m.sampled) >= interval {
		m.sampling = true
		go m.sample()
	}
	return m.delay, m.fadedPeakLocked()
}

// Now is the first of Delay's results.
func (m *Meter) Now() time.Duration {
	now, _ := m.Delay()
	return now
}

func (m *Meter) fadedPeakLocked() time.Duration {
	return time.Duration(float64(m.peak) * math.Exp2(-float64(time.Since(m.sampled))/float64(halfLife)))
}

func (m *Meter) sample() {
	for queued := true; queued; {
		began := time.Now()
		runtime.Gosched()
		took := time.Since(began)
		m.mu.Lock()
		m.delay, m.latest = min(took, m.latest), took
		m.peak, m.sampled = max(m.fadedPeakLocked(), m.delay), time.Now()
		queued = took >= interval
		m.sampling = queued
		m.mu.Unlock()
	}
}
