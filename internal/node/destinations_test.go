package node_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
)

// twoApart returns two destinations with different heads, each with a pin on a tree that
// only it has. The source is stopped, and the second's link is cut.
func twoApart(t *testing.T) (ahead, lagging *cluster, head tree.Snapshot, jobs []*job) {
	ahead = up(t, options{})
	jobs = append(jobs, ahead.pin("first"))
	ahead.snapshot()
	lagging = ahead.another("lagging")
	jobs = append(jobs, lagging.pin("second"))
	ahead.snapshot()
	lagging.link.Cut()
	ahead.awaitHead(ahead.take(false).Number)
	jobs = append(jobs, ahead.pin("third"))
	head = ahead.awaitHead(ahead.take(false).Number)
	ahead.eventually(func(t *assert.CollectT) { // It has dropped the trees that only the other needs.
		assert.EqualValues(t, 3, ahead.status(ahead.catalogs[0]).Catalogs[0].Snapshots)
	})
	stop(ahead.source)
	return ahead, lagging, head, jobs
}

// requireBothGoOn checks that old pins and new ones read at both destinations, with no scan.
func requireBothGoOn(ahead, lagging *cluster, jobs []*job) {
	ahead.eventually(func(t *assert.CollectT) {
		destinations := ahead.report().Destinations
		assert.True(t, len(destinations) == 2 && destinations[0].InStep && destinations[1].InStep, "%v", destinations)
	})
	head := ahead.snapshot()
	require.True(ahead.t, head.Same(lagging.awaitHead(head.Number)))
	for _, j := range append(jobs, ahead.pin("fresh"), lagging.pin("fresh")) {
		j.readAll()
	}
	require.Zero(ahead.t, ahead.report().FilesScanned)
}

func TestTheSourceRecoversFromTwoDestinations(t *testing.T) {
	t.Parallel()
	ahead, lagging, _, jobs := twoApart(t)
	ahead.source.wipe("catalog")
	lagging.link.Heal()
	start(ahead.source)
	requireBothGoOn(ahead, lagging, jobs)
}

func TestADestinationThatMissedARecoveryJoinsLater(t *testing.T) {
	t.Parallel()
	ahead, lagging, head, jobs := twoApart(t)
	ahead.source.wipe("catalog")
	start(ahead.source)
	ahead.awaitHead(head.Number + 1)
	lagging.link.Heal()
	requireBothGoOn(ahead, lagging, jobs)
}

// The source gives the lagging destination numbers that the other has for other snapshots.
func TestDestinationsWhoseHistoriesForkedMeetAgain(t *testing.T) {
	t.Parallel()
	ahead, lagging, head, jobs := twoApart(t)
	ahead.link.Cut()
	lagging.link.Heal()
	ahead.source.wipe("catalog")
	ahead.source.wipe("ledger.json")
	start(ahead.source)
	lagging.awaitHead(head.Number - 1)
	ahead.link.Heal()
	ahead.eventually(func(t *assert.CollectT) {
		assert.Contains(t, fmt.Sprint(ahead.report().Problems), `its history is not that of destination \"lagging\"`)
	})
	require.Greater(t, ahead.take(false).Number, head.Number)
	requireBothGoOn(ahead, lagging, jobs)
}

func TestASecondSiteUnderOneNameDoesNotWaitForTheFirstsStores(t *testing.T) {
	t.Parallel()
	first := up(t, options{stores: 3})
	first.pin("job")
	first.snapshot()
	second := first.another(destinationName)
	require.Less(t, len(second.stores), len(first.stores))
	second.pin("own").readAll()
}
