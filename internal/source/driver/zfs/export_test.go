package zfs

import "testing"

// NewDataset is for the tests of whole sites that import the lab, and so this package.
func NewDataset(t *testing.T, options string) (name, live string) {
	needSites(t)
	s := newSite(t, newPool(t), options)
	return s.config.Dataset, s.live()
}
