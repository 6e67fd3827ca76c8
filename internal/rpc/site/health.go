package site

import "slices"

// Answering reports whether any catalog node, and any store, is taken to be up. It asks nobody.
func (s *Site) Answering() (catalog, store bool) {
	l := s.layout.Load()
	return slices.ContainsFunc(l.catalogs, (*Peer).up), slices.ContainsFunc(slices.Concat(l.stores, l.retiring), (*Peer).up)
}
