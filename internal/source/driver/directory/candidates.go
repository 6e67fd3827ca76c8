package directory

import (
	"errors"
	"slices"
	"time"

	"github.com/google/uuid"
)

// A match has one turn: until a snapshot is adopted while it is there. Till then it is a candidate, and
// a problem if it is refused. After that it is passed over, unless it is published again or made read-only.

// keys returns what state.Looked has for those matches.
func keys(matches []match) (all []uint64) {
	for _, m := range matches {
		all = append(all, m.look, m.turn)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (r *round) hasLooked(key uint64) bool {
	_, found := slices.BinarySearch(r.state.get().Looked, key)
	return found
}

// heldAt returns the newest hold that may be at that path, or nil.
func (r *round) heldAt(path string) *checked {
	for i, h := range slices.Backward(r.holds) {
		if string(h.Path) == path && !hasLeft(h.err) {
			return &r.holds[i]
		}
	}
	return nil
}

// isLast reports whether m has the name or the seal last adopted, and no hold to show for all of it that reads.
func (r *round) isLast(m match) bool {
	if s := r.state.get(); m.path != string(s.Newest) && (!m.mounted || !m.hasSealOf(s.Last.Time)) {
		return false
	}
	h := r.heldAt(m.path)
	return h == nil || r.again || r.manifests.check(&h.hold) != nil
}

func (m match) hasSealOf(published time.Time) bool {
	return m.seal != nil && m.seal.Published.Equal(published)
}

// isBegunAfter reports whether m is an unpublished copy that was begun after that time. That only decides
// whether it is still worth a problem.
func (m match) isBegunAfter(t time.Time) bool {
	return errors.Is(m.unfit(), errUnsealed) && m.begun.After(t)
}

// passOver saves that a match needs no other look.
func (r *round) passOver(m match) {
	r.state.amend(func(s *state) {
		s.Looked = slices.DeleteFunc(keys(r.matches), func(key uint64) bool { return !r.hasLooked(key) && key != m.look && key != m.turn })
	})
}

// startLooked starts the record of matches after a recovery, an upgrade or a change of the pattern. If the
// last one adopted is among them, those that aren't newer have had their turn.
func (r *round) startLooked() {
	s := r.state.get()
	samePattern := string(s.Follow) == r.config.Follow
	if samePattern && s.Looked != nil || len(r.matches) == 0 {
		return
	}
	var looked []match
	if i := slices.IndexFunc(r.matches, func(m match) bool { return m.path == string(s.Newest) }); i >= 0 {
		last := match{age: s.Last, made: time.Now()}
		if r.heldAt(r.matches[i].path) != nil && r.matches[i].unfit() == nil && r.matches[i].seal == nil {
			last = r.matches[i]
		}
		looked = slices.DeleteFunc(slices.Clone(r.matches), func(m match) bool {
			return m.unfit() == nil && m.compare(last) > 0 || m.isBegunAfter(s.newestHold().Taken)
		})
	} else if samePattern {
		return
	}
	r.state.amend(func(s *state) { s.Follow, s.Looked = []byte(r.config.Follow), keys(looked) })
}

// candidates returns the matches that need a look, the newest first: those whose turn it is, and those
// that may have been written to or replaced since they had it.
func (r *round) candidates() []match {
	fit := slices.IndexFunc(r.matches, func(m match) bool { return m.unfit() == nil })
	if fit < 0 { // A site that neither publishes nor dates its snapshots must hear of that, even if it only rotates old names.
		return slices.DeleteFunc(slices.Clone(r.matches), func(m match) bool { return m.kind == plainCopy && !r.hasTurn(m) && r.hasLooked(m.look) })
	}
	if r.goingBack && !slices.ContainsFunc(r.matches, func(m match) bool { return m.unfit() == nil && r.hasTurn(m) }) {
		return r.matches[fit : fit+1]
	}
	return slices.DeleteFunc(slices.Clone(r.matches), func(m match) bool {
		return !r.hasTurn(m) && (r.hasLooked(m.look) || r.goingBack || m.unfit() != nil)
	})
}

func (r *round) hasTurn(m match) bool { return !r.hasLooked(m.turn) || r.isLast(m) }

// IsCurrent implements driver.Previewer.
func (d *Driver) IsCurrent(id uuid.UUID) bool {
	matches, unanswered := d.matches()
	r := &round{Driver: d}
	return unanswered == nil && len(matches) > 0 && d.state.get().newestHold().UUID == id &&
		!slices.ContainsFunc(matches, func(m match) bool { return !r.hasLooked(m.turn) })
}
