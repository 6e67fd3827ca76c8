package pb

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// SecondName is what the source calls a site whose name another had first.
func SecondName(name string, site []byte) string {
	return fmt.Sprintf("%s-%08x", name, uint32(xxh3.Hash(site)))
}

// Destination returns the part that is about the site with that name and id, or nil.
func (r *SourceReport) Destination(name string, site []byte) (found *DestinationReport) {
	for _, d := range r.GetDestinations() {
		switch d.Name {
		case SecondName(name, site):
			return d
		case name:
			found = d
		}
	}
	return found
}
