package view

import (
	"sync"
	"time"

	"farsnap/internal/reader/lease"
)

// Waited divides the time in which any call of a view was waiting. No moment counts twice.
type Waited struct {
	Listings time.Duration `json:"listings_nanos"`
	// Source is for contents that had to cross the link, and Site for the rest. A wait that is still going on is divided as the earlier ones were.
	Source time.Duration `json:"source_nanos"`
	Site   time.Duration `json:"site_nanos"`
}

// Total is all of that time.
func (w Waited) Total() time.Duration { return w.Listings + w.Source + w.Site }

// Since returns what has been added to an earlier count.
func (w Waited) Since(before Waited) Waited {
	contents := max(w.Source+w.Site-before.Source-before.Site, 0)
	source := min(max(w.Source-before.Source, 0), contents)
	return Waited{max(w.Listings-before.Listings, 0), source, contents - source}
}

// waitClock runs while calls wait. A moment with both kinds of wait goes to the contents.
type waitClock struct {
	mu                 sync.Mutex
	waiting            [lease.ForSweep + 1]int
	last               time.Time
	listings, contents time.Duration
	summed             time.Duration // contents, times the calls that waited for them
}

// count adds calls to those that wait, or takes them off.
func (c *waitClock) count(what lease.Wait, calls int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advanceLocked()
	c.waiting[what] += calls
}

func (c *waitClock) advanceLocked() {
	now := time.Now()
	if passed, readers := now.Sub(c.last), c.waiting[lease.ForContents]; readers > 0 {
		c.contents, c.summed = c.contents+passed, c.summed+passed*time.Duration(readers)
	} else if c.waiting[lease.ForListing] > 0 {
		c.listings += passed
	}
	c.last = now
}

// read takes the sum of the calls' waits for the source.
func (c *waitClock) read(cold time.Duration) Waited {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advanceLocked()
	source := time.Duration(float64(c.contents) * min(float64(cold)/float64(c.summed+1), 1))
	return Waited{c.listings, source, c.contents - source}
}

// presumeCold counts a wait of over a second as one for the source, while stores are up and leave it unanswered.
// An answer takes that back, since it tells where the contents came from.
func (c *counters) presumeCold(answering func() (catalog, store bool)) (end func(answered bool)) {
	ended, counted := make(chan bool, 1), time.Now()
	slow := time.AfterFunc(time.Second, func() {
		var presumed time.Duration
		count := func() {
			more := time.Since(counted)
			if _, store := answering(); store {
				presumed += more
				c.coldNanos.Add(int64(more))
			}
			counted = counted.Add(more)
		}
		for {
			count()
			select {
			case answered := <-ended:
				if count(); answered {
					c.coldNanos.Add(-int64(presumed))
				}
				return
			case <-time.After(time.Second):
			}
		}
	})
	return func(answered bool) {
		slow.Stop()
		ended <- answered
	}
}
