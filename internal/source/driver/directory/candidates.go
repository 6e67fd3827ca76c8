package directory

import (
	"cmp"
	"context"
	"slices"
)

// keys returns what state.Looked has for those matches.
func keys(matches []match) (all []uint64) {
	for _, m := range matches {
		all = append(all, m.look, m.lasting)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (r *round) hasLooked(key uint64) bool {
	_, found := slices.BinarySearch(r.state.get().Looked, key)
	return found
}

// knows reports whether the directory was there, under any name, when the last was adopted.
func (r *round) knows(m match) bool { return r.hasLooked(m.lasting) }

// heldAt returns the newest hold that may be at that path, or nil.
func (r *round) heldAt(path string) *checked {
	for i, h := range slices.Backward(r.holds) {
		if string(h.Path) == path && !hasLeft(h.err) {
			return &r.holds[i]
		}
	}
	return nil
}

// isLast reports whether m has the name last adopted, and no hold to show for all of it that reads.
func (r *round) isLast(m match) bool {
	if m.path != string(r.state.get().Newest) {
		return false
	}
	h := r.heldAt(m.path)
	// One that has been made read-only since its adoption may have been written to first.
	return h == nil || r.again || m.settled && h.kind() == plainCopy || r.manifests.check(&h.hold) != nil
}

// passOver saves that those matches need no other look.
func (r *round) passOver(done []match) {
	r.state.amend(func(s *state) {
		s.Looked = slices.DeleteFunc(keys(r.matches), func(key uint64) bool { return !r.hasLooked(key) && !slices.Contains(keys(done), key) })
	})
}

// guessLooked starts the record of matches after a recovery, an upgrade or a change of the
// pattern: those that seem older than the last adopted are taken to be. It guesses only once,
// so a wrong guess passes over one snapshot, and not all that follow.
func (r *round) guessLooked() {
	s := r.state.get()
	samePattern := string(s.Follow) == r.config.Follow
	if samePattern && s.Looked != nil || len(r.matches) == 0 {
		return
	}
	var looked []match
	if samePattern && s.Seen != nil {
		looked = slices.DeleteFunc(slices.Clone(r.matches), func(m match) bool { return !slices.Contains(s.Seen, m.key()) })
	} else if last := slices.IndexFunc(r.matches, func(m match) bool { return m.path == string(s.Newest) }); last >= 0 {
		for _, renamed := range r.locateRenamed(s.newestHold().UUID, r.matches) { // Its first name counts too.
			if i := slices.IndexFunc(r.matches[:last], func(m match) bool { return m.compare(renamed.guess) < 0 }); i >= 0 {
				last = i
			}
		}
		looked = r.matches[last:]
	} else if samePattern {
		return
	}
	r.state.amend(func(s *state) { s.Follow, s.Looked, s.Seen = []byte(r.config.Follow), keys(looked), nil })
}

// candidates returns the matches that have appeared or changed since the last look, whatever
// their names, and the one last adopted if its hold has ended.
func (r *round) candidates() (unseen []match) {
	for _, m := range r.matches {
		looked := r.hasLooked(m.look) || m.settled && r.knows(m)
		if (!looked || r.isLast(m)) && r.turnedDown[m.look] == nil {
			unseen = append(unseen, m)
		}
	}
	if len(unseen) == 0 && r.goingBack && len(r.matches) > 0 {
		return r.matches[:1:1]
	}
	return unseen
}

// choose returns the newest of the candidates. Where their names and birth times disagree, or
// only numbers tell them apart, which may rotate, it walks those that could be.
func (r *round) choose(ctx context.Context, candidates []match) match {
	best := candidates[0]
	youngest := slices.MaxFunc(candidates, func(a, b match) int { return cmp.Compare(a.born, b.born) })
	lowest := best
	for _, m := range candidates {
		if m.compareTimes(best.guess) == 0 {
			lowest = m
		}
	}
	var bestAge *age
	for _, rival := range []match{youngest, lowest} {
		if rival.path == candidates[0].path {
			continue
		}
		if bestAge == nil {
			bestAge = r.peek(ctx, best)
		}
		if found := r.peek(ctx, rival); bestAge != nil && found != nil && bestAge.before(*found) && (!found.before(*bestAge) || found.Rank == bestAge.Rank && found.Modified.After(bestAge.Modified)) {
			best, bestAge = rival, found
		}
	}
	return best
}

// peek returns a match's age, or nil. Any error comes again if the match is chosen.
func (r *round) peek(ctx context.Context, m match) *age {
	t, err := openTop(m.path)
	if err != nil {
		return nil
	}
	defer t.Close()
	s := &subject{match: m, top: t}
	if s.kind, err = r.pattern.kindOf(m.path, t); err != nil {
		return nil
	}
	found, err := r.date(ctx, s, r.guard)
	if err != nil {
		return nil
	}
	return &found
}
