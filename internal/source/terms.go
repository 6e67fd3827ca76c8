package source

import (
	"slices"
	"time"
)

const (
	maxTerms = 16
	// contestEnds is longer than a leader that is running leaves between its calls.
	contestEnds = pollLimit + 2*callGap
	// deposedCalls is more than a deposed leader makes before it notices.
	deposedCalls = 3
)

// terms are those of a destination's leaders. One that calls again after a later one was deposed, or leads
// catalog nodes that were replaced. Each may have let the other's pins lapse, and the source can't tell which is right.
type terms struct {
	heard         []uint64       // the last caller's last
	began, latest time.Time      // of the contest
	returns       map[uint64]int // in this contest, of the terms that stores have vouched for
	// split says that two copies of the site have run side by side, each with stores of its own.
	// Silence doesn't show which is to stay, so only a restart of the source ends that.
	split bool
}

func (t *terms) hear(term uint64, vouched bool, now time.Time) {
	switch i := slices.Index(t.heard, term); {
	case i < 0:
		t.heard = append(t.heard[max(len(t.heard)+1-maxTerms, 0):], term)
	case i < len(t.heard)-1:
		t.heard = append(slices.Delete(t.heard, i, i+1), term)
		if !t.contested(now) {
			t.began, t.returns = now, map[uint64]int{}
		}
		if t.latest = now; vouched {
			t.returns[term]++
		}
		t.split = t.split || t.lasting(now) && t.rivals() > 1
	}
}

func (t *terms) rivals() (count int) {
	for _, returns := range t.returns {
		if returns >= deposedCalls {
			count++
		}
	}
	return count
}

func (t *terms) contested(now time.Time) bool { return t.split || now.Sub(t.latest) < contestEnds }

// lasting is true of a contest that is more than a deposed leader's last call.
func (t *terms) lasting(now time.Time) bool {
	return t.split || t.contested(now) && t.latest.Sub(t.began) > contestEnds
}
