package node_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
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

func TestASnapshotCanWaitForOneDestination(t *testing.T) {
	t.Parallel()
	first := up(t, options{})
	off := first.another("off")
	first.snapshot()
	off.link.Cut()
	source := pb.NewSourceClient(first.ca.Dial(first.source.cfg.Source.Listen, pki.Source, pki.Source))
	reply, err := source.Take(first.ctx, &pb.TakeRequest{Wait: true, Destination: destinationName})
	require.NoError(t, err)
	for _, d := range first.report().Destinations {
		assert.Equal(t, d.Name == "off", d.Awaited, d.Name)
		assert.Equal(t, d.Name == "off", d.Acknowledged.Number < reply.Snapshot.Number, d.Name)
	}
	_, err = source.Take(first.ctx, &pb.TakeRequest{Wait: true, Destination: "unknown"})
	assert.ErrorContains(t, err, `"off"`)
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
	ahead.fs.loseShelter()
	start(ahead.source)
	lagging.awaitHead(head.Number - 1)
	ahead.link.Heal()
	ahead.eventually(func(t *assert.CollectT) {
		assert.Contains(t, fmt.Sprint(ahead.report().Problems), `its history is not that of destination \"lagging\"`)
	})
	require.Greater(t, ahead.take(false).Number, head.Number)
	requireBothGoOn(ahead, lagging, jobs)
}

func TestAPinOnAForkStopsNoOtherDestination(t *testing.T) {
	t.Parallel()
	ahead, lagging, head, jobs := twoApart(t)
	ahead.link.Cut()
	lagging.link.Heal()
	ahead.source.wipe("catalog")
	ahead.source.wipe("ledger.json")
	ahead.fs.loseShelter()
	start(ahead.source)
	lagging.awaitHead(head.Number - 1)
	forked := lagging.pin("forked")
	require.Equal(t, jobs[2].snapshot.Number, forked.snapshot.Number)
	ahead.link.Heal()
	ahead.eventually(func(t *assert.CollectT) {
		assert.Contains(t, fmt.Sprint(ahead.report().Problems), "its history is not that of")
	})
	for range 2 {
		ahead.awaitHead(ahead.take(false).Number)
	}
	ahead.pin("meanwhile").readAll()
	forked.readAll()
	assert.Contains(t, ahead.fs.held(), jobs[2].uuid)

	forked.end()
	for _, j := range jobs {
		j.readAll()
	}
}

func TestAStrayUnderOneNameDelaysNoError(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	old := c.pin("old")
	c.snapshot()
	c.fs.deleteByHand(old.uuid)
	c.awaitProblem("snapshot 1 is no longer held")

	source := pb.NewSourceClient(c.ca.Dial(c.source.cfg.Source.Listen, pki.Catalog, pki.Source))
	head := pb.FromSnapshot(tree.Snapshot{Number: 1, UUID: uuid.New()})
	call := &pb.SyncRequest{Destination: destinationName, Site: []byte("another site"), Head: head, Catalog: []*pb.Snapshot{head}}
	reply, err := source.Sync(c.ctx, call)
	require.NoError(t, err)
	require.NotNil(t, reply.Conflict)
	call.Last = reply
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			_, _ = source.Sync(ctx, call)
		}
	}()
	_, gone := old.read()
	assert.Positive(t, gone)
}

func TestASecondSiteUnderOneNameDoesNotWaitForTheFirstsStores(t *testing.T) {
	t.Parallel()
	first := up(t, options{stores: 3})
	first.pin("job")
	first.snapshot()
	second := first.another(destinationName)
	require.Less(t, len(second.stores), len(first.stores))
	second.pin("own").readAll()
	second.pin("job").readAll() // The first's names aren't ended here.
}
