package pb

import "slices"

// HasAny reports whether one of the set's nodes is at one of those addresses.
func (s *CatalogSet) HasAny(addresses []string) bool {
	return slices.ContainsFunc(s.GetAddresses(), func(address string) bool { return slices.Contains(addresses, address) })
}

// Former returns the last addresses that the site has had and given up.
func (s *CatalogSet) Former() []string { return s.Others(s.GetRetired(), s.GetLeft()) }

// maxFormer bounds each list of former addresses.
const maxFormer = 64

// Others returns the last of those addresses that aren't the set's own, once each.
func (s *CatalogSet) Others(lists ...[]string) (others []string) {
	for _, address := range slices.Concat(lists...) {
		if !slices.Contains(s.GetAddresses(), address) {
			others = append(slices.DeleteFunc(others, func(earlier string) bool { return earlier == address }), address)
		}
	}
	return others[max(len(others)-maxFormer, 0):]
}

// Outranks reports whether a successor still counts, for a site that has been where it is since then, and had those
// addresses before. It does unless the site has come back from it.
func (s *CatalogSet) Outranks(since int64, former []string) bool {
	return s != nil && (s.Since > since || !s.HasAny(former))
}
