package pace

import "time"

// calm is how long a Patience remembers.
const calm = 30 * time.Minute

// Patience is a wait that doubles whenever it runs out, until all has long been calm. So a decision that undoes its own cause is made ever more rarely.
type Patience struct {
	next  time.Duration
	ended time.Time
}

// At returns the wait, which is least at first.
func (p *Patience) At(now time.Time, least time.Duration) time.Duration {
	if now.Sub(p.ended) >= calm {
		return least
	}
	return p.next
}

// Double notes that the wait has run out.
func (p *Patience) Double(now time.Time, least, most time.Duration) {
	p.next, p.ended = min(2*p.At(now, least), most), now
}
