package feed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/place"
)

// ringSite ranks stores as a real site does.
type ringSite struct {
	Site
	ring place.Ring
}

func (s ringSite) Stores(id block.ID) (order []string) {
	for _, i := range s.ring.Order(id) {
		order = append(order, fmt.Sprint(i))
	}
	return order
}

func TestEveryStoreGathersSomeOfAFeedsPacks(t *testing.T) {
	stores := make([]place.Store, 8)
	for i := range stores {
		stores[i].Name = fmt.Sprint("store-", i)
	}
	site, roots := ringSite{ring: place.NewRing(stores)}, map[string]bool{}
	for from := range int64(100) {
		roots[storeOrder(site, list.Segment{Feed: list.Feed{List: 7}, From: from})[0]] = true
	}
	assert.Len(t, roots, len(stores))
}
