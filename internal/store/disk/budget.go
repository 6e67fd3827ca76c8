package disk

// All that a disk protects from eviction comes out of one budget, so that cold reads always have room.
// Each kind gets what those before it have left, up to a limit of its own:
//
//  1. labelled blocks, which are evacuated and can't be fetched again;
//  2. marked blocks, which a rule of `farsnap keep` covers;
//  3. what jobs hold: blocks that several have read, and those of light jobs among heavy ones.
//
// The figures are percentages of the capacity.
const (
	budgetPercent    = 70
	evacuatedPercent = 40
	markedPercent    = 50
	sharedPercent    = 50
	// Rules are promised that much less than marked blocks may take, since stores fill unevenly.
	unevenPercent = 10
)

func markedLimit(capacity, labelled int64) int64 {
	return min(capacity/100*markedPercent, capacity/100*budgetPercent-labelled)
}

// ruleRoom is what rules may count on.
func ruleRoom(capacity, labelled int64) int64 {
	return max(markedLimit(capacity, labelled)-capacity/100*unevenPercent, 0)
}

// RuleSlack is what marked blocks may take beyond RuleRoom, as far as evacuated ones have lowered that.
func (s Stats) RuleSlack() int64 {
	return max(min(markedLimit(s.Usable, s.Evacuated), ruleRoom(s.Usable, 0))-s.RuleRoom, 0)
}

// RuleShortage is how much more RuleRoom the disk would have, if it could use all of its capacity.
func (p Part) RuleShortage() int64 { return max(ruleRoom(p.Capacity, p.Evacuated)-p.RuleRoom, 0) }

func (s *space) jobsLimitLocked() int64 {
	return s.ceiling/100*budgetPercent - s.pooled[evacuated] - s.pooled[marked]
}

// Where shared blocks and light jobs both want more than there is, each gets half.

func (s *space) sharedLimitLocked() int64 {
	limit := s.jobsLimitLocked()
	return min(s.ceiling/100*sharedPercent, max(limit-s.spared, limit/2))
}

func (s *space) sparedLimitLocked() int64 {
	limit := s.jobsLimitLocked()
	return max(limit-s.pooled[protected], limit/2)
}
