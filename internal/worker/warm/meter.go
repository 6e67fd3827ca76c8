package warm

import (
	"fmt"
	"sync"
	"time"
)

// rateSpan is how far back the rate looks, so that a start on files that were
// already hydrated is soon forgotten.
const rateSpan = 10 * time.Second

// Meter turns a task's reports into a line of progress. It is safe for concurrent use.
type Meter struct {
	mu     sync.Mutex
	recent []Report
}

// Note takes the next report.
func (m *Meter) Note(r Report) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recent = append(m.recent, r)
	for len(m.recent) > 2 && r.Seconds-m.recent[0].Seconds > rateSpan.Seconds() {
		m.recent = m.recent[1:]
	}
}

// Line says how far the task has come, and how long the rest will take.
func (m *Meter) Line() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.recent) == 0 {
		return "waiting for an earlier warm of yours, or for the agent"
	}
	old, r, atLeast := m.recent[0], m.recent[len(m.recent)-1], "at least "
	if r.Counted {
		atLeast = ""
	}
	total := max(r.Bytes, r.DoneBytes)
	line := fmt.Sprintf("%s of %s%s", size(r.DoneBytes), atLeast, size(total))
	switch elapsed := r.Seconds - old.Seconds; {
	case r.DoneBytes > old.DoneBytes:
		rate := float64(r.DoneBytes-old.DoneBytes) / elapsed
		line += fmt.Sprintf(", %s/s", size(int64(rate)))
		if left := span(float64(total-r.DoneBytes) / rate).Round(time.Second); r.Counted || left > 0 {
			line += fmt.Sprintf(", %s%v left", atLeast, left)
		}
	case elapsed > rateSpan.Seconds()/2:
		line += ", waiting (see `farsnap status`)"
	}
	if r.ExceedsStores {
		line += "; more than the stores hold"
	}
	return line
}
