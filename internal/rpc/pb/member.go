package pb

import (
	"slices"

	"farsnap/internal/model/place"
)

// Place returns where a store stands, by its config alone.
func (m *Member) Place() place.Store {
	return place.Store{Name: m.Name, Machine: place.Machine(m.Machine, m.Address), Rack: m.Rack}
}

// Places returns where each store stands. Those that run on one kernel are one machine, whatever their addresses,
// unless both name theirs. If that would leave a single machine, nothing is gained, so their addresses count.
func Places(stores []*Member) []place.Store {
	stated, leaders := make([]place.Store, len(stores)), map[string]int{}
	for i, m := range stores {
		stated[i] = m.Place()
		if leader, seen := leaders[m.Boot]; !seen || stores[leader].Machine == "" && m.Machine != "" {
			leaders[m.Boot] = i
		}
	}
	merged := slices.Clone(stated)
	for i, m := range stores {
		alias, machine := merged[i].Machine, merged[leaders[m.Boot]].Machine
		if m.Boot == "" || m.Machine != "" || alias == machine {
			continue
		}
		for j := range merged {
			if merged[j].Machine == alias {
				merged[j].Machine = machine
			}
		}
	}
	if slices.ContainsFunc(merged, func(s place.Store) bool { return s.Machine != merged[0].Machine }) {
		return merged
	}
	return stated
}

// RingOf returns the ring of the stores, which numbers them in that order.
func RingOf(stores []*Member) place.Ring { return place.NewRing(Places(stores)) }

// Staying returns the stores that aren't retiring.
func (s *Site) Staying() []*Member {
	return slices.DeleteFunc(slices.Clone(s.GetStores()), (*Member).GetRetiring)
}
