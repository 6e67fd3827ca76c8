package prefetch

import "time"

// A wait for the source is worth the bytes that a prefetch could have brought in
// that time. Long waits mean a busy link, which would have brought no more.
const (
	linkRate      = 1 << 30 // bytes a second
	maxWorthwhile = 100 * time.Millisecond
)

func worth(waited time.Duration) int64 {
	return int64(min(waited, maxWorthwhile).Seconds() * linkRate)
}

// waits adds up waits for the source. It counts time once, however many readers spent it waiting.
type waits struct {
	count  int64
	trips  int64 // waits that overlapped no earlier one
	earned int64 // their worth
	until  time.Time
}

func (w *waits) add(now time.Time, waited time.Duration) {
	fresh := float64(min(waited, max(now.Sub(w.until), 0))) / float64(max(waited, 1))
	w.earned += int64(fresh * float64(worth(waited)))
	if fresh == 1 {
		w.trips++
	}
	w.count, w.until = w.count+1, now
}
