package source

import (
	"slices"
	"time"
)

const (
	maxTerms = 16
	// contestEnds is longer than a leader that is running leaves between its calls.
	contestEnds = pollLimit + 2*callGap
)

// terms are those of a destination's leaders. One that calls again after a later one was deposed, or leads
// catalog nodes that were replaced. Each may have let the other's pins lapse, and the source can't tell which is right.
type terms struct {
	heard         []uint64  // the last caller's last
	began, latest time.Time // of the contest
}

func (t *terms) hear(term uint64, now time.Time) {
	switch i := slices.Index(t.heard, term); {
	case i < 0:
		t.heard = append(t.heard[max(len(t.heard)+1-maxTerms, 0):], term)
	case i < len(t.heard)-1:
		t.heard = append(slices.Delete(t.heard, i, i+1), term)
		if !t.contested(now) {
			t.began = now
		}
		t.latest = now
	}
}

func (t *terms) contested(now time.Time) bool { return now.Sub(t.latest) < contestEnds }

// lasting is true of a contest that is more than a deposed leader's last call.
func (t *terms) lasting(now time.Time) bool {
	return t.contested(now) && t.latest.Sub(t.began) > contestEnds
}
