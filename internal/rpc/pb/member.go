package pb

import (
	"slices"

	"farsnap/internal/model/place"
)

// Place returns where a store stands.
func (m *Member) Place() place.Store {
	return place.Store{Name: m.Name, Machine: place.Machine(m.Machine, m.Address), Rack: m.Rack}
}

// RingOf returns the ring of the stores, which numbers them in that order.
func RingOf(stores []*Member) place.Ring {
	places := make([]place.Store, len(stores))
	for i, m := range stores {
		places[i] = m.Place()
	}
	return place.NewRing(places)
}

// Staying returns the stores that aren't retiring.
func (s *Site) Staying() []*Member {
	return slices.DeleteFunc(slices.Clone(s.GetStores()), (*Member).GetRetiring)
}
