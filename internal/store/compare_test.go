package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/store/disk"
)

func TestAComparisonFindsLittleMoreThanWhatIsLacking(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2, patient)
	ids := files(4, 10)
	for _, id := range ids { // Versions of a small file share its group.
		for range 150 {
			id.Stub.Version.Number++
			ids = append(ids, id)
		}
	}
	n, other := r.nodes[0], r.nodes[1]
	n.plant(ids)
	other.plant(ids)
	differences := func() (found []block.ID) {
		require.NoError(t, n.repair.differences(r.ctx, n.roster.Load().others()[0], slices.Collect(n.disk.Groups()), func(ids []block.ID) error {
			found = append(found, ids...)
			return nil
		}))
		return found
	}
	assert.Empty(t, differences())
	lacking := append(other.disk.Remove(ids[200:201]), files(1, 10)...)
	n.plant(lacking[1:])
	found := differences()
	assert.Subset(t, found, lacking)
	assert.Less(t, len(found), 4*partBlocks)
}

func TestARepairOfKeptBlocksTakesOnlyThoseOfTheStoreThatChanged(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, patient)
	r.evacuate(files(60, 100), r.pin())
	n := r.nodes[0]
	// This one shares the store's disk, but none of its background work.
	s := &Store{commons: &commons{name: n.name, address: n.address, site: n.site, disk: n.disk, timing: n.timing}}
	s.assemble()
	before, after := n.roster.Load().layout(hang), n.roster.Load().layout(hang)
	restarted := slices.IndexFunc(after.members, func(m member) bool { return m.peer != nil })
	after.runs[restarted]++
	shared := slices.DeleteFunc(n.labelled(), func(id block.ID) bool {
		seats := after.seats(place.GroupOf(id))
		return seats[0].peer != after.members[restarted].peer && seats[1].peer != after.members[restarted].peer
	})
	repair := func(claim disk.Claim, labels int) {
		_, err := s.evacuation.keepAgain(r.ctx, after, claim, checkedClaim{labels: labels, seated: before}, false)
		require.NoError(t, err)
	}
	for claim, labels := range n.disk.Claims() {
		repair(claim, labels)
	}
	assert.EqualValues(t, len(shared), s.counts[offeredBlocks].Load())
	assert.Less(t, len(shared), len(n.labelled()))
}
