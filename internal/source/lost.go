package source

import (
	"slices"
	"time"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/recovery"
)

// isLost reports whether the source knows what the site that asked for a stub needs, and so that no
// hold has it. A store gives only its site's name, if that, and a site that is out of step may have the
// same. The stub must then be in a tree of one that is in step.
func (s *daemon) isLost(destination string, stub tree.Stub) bool {
	var trees tree.History
	known, strangers := false, false
	s.mu.Lock()
	for name, c := range s.contacts {
		d := s.ledger.Destinations[name]
		switch {
		case destination != "" && c.calls != destination:
		case d.GetRetired() || c.inStep && !c.apart:
			known, trees = true, trees.With(s.treesLocked(d)...)
		case !c.calling():
		case c.lends || slices.ContainsFunc(s.foreignTreesLocked(c.Theirs), s.mayHoldLocked(c.Theirs)):
			s.mu.Unlock()
			return false
		case c.apart:
			strangers, trees = true, trees.With(s.treesLocked(s.servedLocked(d, c))...)
		default:
			strangers = true
		}
	}
	s.mu.Unlock()
	if !strangers {
		return known
	}
	return s.anyHas(trees, stub)
}

// rulesOutUnlisted reports whether a stub is lost though snapshots are held that the catalog doesn't list. After a
// restore those stay for a pin lifetime, but they serve nothing unless a site lends their trees or has pins on them.
// Such a pin may yet be handed back, so the stub must be in a tree that is in use, and older than a hold that precedes
// them all. That hold lacks it, and no stub returns.
func (s *daemon) rulesOutUnlisted(stub tree.Stub) bool {
	if !s.KnowsAllTreesInUse() {
		return false
	}
	var trees tree.History
	settled := true
	s.mu.Update(func() {
		for name, c := range s.contacts {
			if d := s.ledger.Destinations[name]; !d.GetRetired() {
				settled = settled && !c.unvouched && !slices.ContainsFunc(s.foreignTreesLocked(c.Theirs), s.mayHoldLocked(c.Theirs))
				trees = trees.With(s.treesLocked(d)...)
			}
		}
		proof := s.lastBeforeUnlistedLocked()
		trees = slices.DeleteFunc(trees, func(t tree.Snapshot) bool { return t.Number >= proof })
	})
	return settled && s.anyHas(trees, stub)
}

// lastBeforeUnlistedLocked returns the number of the last hold before any that the catalog doesn't list, or zero.
func (s *daemon) lastBeforeUnlistedLocked() (number uint64) {
	for _, held := range s.held {
		i := slices.IndexFunc(s.history, func(t tree.Snapshot) bool { return t.UUID == held.UUID })
		if i < 0 {
			break
		}
		number = s.history[i].Number
	}
	return number
}

func (s *daemon) anyHas(trees tree.History, stub tree.Stub) bool {
	return slices.ContainsFunc(trees, func(snapshot tree.Snapshot) bool {
		return s.files.Index.Find(snapshot, stub, func(tree.Link, driver.Ref) error { return nil }) == nil
	})
}

// mayHoldLocked returns a test for those of a destination's snapshots that are held, or would be after a recovery.
func (s *daemon) mayHoldLocked(t recovery.Theirs) func(tree.Snapshot) bool {
	_, forgetful := s.driver.(driver.Reholder)
	return func(snapshot tree.Snapshot) bool {
		return slices.ContainsFunc(s.held, driver.Is(snapshot.UUID)) || forgetful && t.Recognized[snapshot.UUID]
	}
}

// comparePatience is time enough for a destination that is up to call, and for a small recovery.
const comparePatience = 30 * time.Second

// KnowsAllTreesInUse reports whether the catalog has the head and the pins' holds of every destination. Any other
// hold is kept only for pins that a site may have lost, so no job reads from it.
func (s *daemon) KnowsAllTreesInUse() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.loop.placed && !s.loop.recovering && !s.loop.restoring && s.spare == nil && s.catalog.Damage() == nil &&
		!slices.ContainsFunc(s.knownNamesLocked(), func(name string) bool {
			c := s.contacts[name]
			return !s.ledger.Destinations[name].GetRetired() &&
				(c == nil || !c.inStep || c.apart || c.Head.Number == 0 || !s.history.Has(c.Head) || slices.ContainsFunc(c.needs, s.lostLocked))
		})
}

// MayLearnHoldsSoon reports whether the source has only just started, or begun a recovery, and waits for more than an
// absent site. A doubt that outlasts this may last for as long as a pin, a conflict or an outage.
func (s *daemon) MayLearnHoldsSoon() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	onlyAbsent := s.loop.placed && !s.loop.recovering && !s.loop.restoring && len(s.unheardLocked()) > 0 && s.catalog.Damage() == nil
	return !onlyAbsent && min(time.Since(s.started), time.Since(s.loop.recoveryBegan)) < comparePatience
}
