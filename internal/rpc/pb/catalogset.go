package pb

import "slices"

// HasAny reports whether one of the set's nodes is at one of those addresses.
func (s *CatalogSet) HasAny(addresses []string) bool {
	return slices.ContainsFunc(s.GetAddresses(), func(address string) bool { return slices.Contains(addresses, address) })
}
