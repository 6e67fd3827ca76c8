package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/recovery"
)

func TestChooseOffer(t *testing.T) {
	history := treetest.History("1 2 3 4")
	for _, c := range []struct{ name, offer, acknowledged, head, catalog, want string }{
		{name: "seed", want: "4"},
		{name: "up to date", acknowledged: "4", head: "4", catalog: "4"},
		{name: "an unfinished offer stays", offer: "2", acknowledged: "1", head: "1", catalog: "1", want: "2"},
		{name: "a finished one gives way to the newest", offer: "2", acknowledged: "2", head: "2", catalog: "2", want: "4"},
		{name: "one that only the destination remembers", acknowledged: "1", head: "1", catalog: "1 3", want: "3"},
		{name: "a restored destination never stops below its old head", acknowledged: "3", head: "1", catalog: "1 2", want: "4"},
		{name: "one that a recovery dropped", offer: "3'", acknowledged: "2", head: "2", catalog: "2", want: "4"},
	} {
		got := chooseOffer(history, treetest.Snapshot(c.offer), treetest.Snapshot(c.acknowledged),
			recovery.Theirs{Head: treetest.Snapshot(c.head), Catalog: treetest.History(c.catalog)})
		assert.Equal(t, treetest.Snapshot(c.want), got, c.name)
	}
}

func TestSecondsUntilFull(t *testing.T) {
	start := time.Now()
	trend := func(span time.Duration, from, to int64) (samples []freeSample) {
		for i := range int64(101) {
			samples = append(samples, freeSample{start.Add(span / 100 * time.Duration(i)), (from + (to-from)*i/100) << 20})
		}
		return samples
	}
	assert.InDelta(t, 5400, secondsUntilFull(trend(10*time.Minute, 1000, 900)), 1)
	assert.EqualValues(t, -1, secondsUntilFull(trend(10*time.Minute, 900, 1000)))
	assert.EqualValues(t, -1, secondsUntilFull(trend(time.Second, 1000, 900)))
	assert.EqualValues(t, -1, secondsUntilFull(nil))
}

func TestTheFloorWaitsForReleasesButNotForEver(t *testing.T) {
	const floor = 100
	st := spaceState{last: driver.Space{Free: 40, Held: 500}}
	released := func(bytes int64) { st.last.Freeing, st.coming = time.Now(), st.coming+bytes }
	assert.True(t, st.mustBreak(floor))
	assert.False(t, st.mustBreak(40))

	released(1)
	assert.False(t, st.mustBreak(floor))
	assert.False(t, st.mustBreak(floor), "that release may free more than was measured")
	released(60)
	assert.False(t, st.mustBreak(floor), "the earlier has shown, and this one may be enough")
	released(1)
	assert.True(t, st.mustBreak(floor), "all have shown but one, which can't be enough")
}

func TestTheFloorWaitsForTheSitesToolButNotForABusySnapshot(t *testing.T) {
	const floor = 100
	st := spaceState{last: driver.Space{Free: 40, Held: -1}, broke: freeSample{time.Now(), 40}}
	assert.False(t, st.mustBreak(floor), "nothing has been pruned since the last break")
	st.last.Free = 50
	assert.True(t, st.mustBreak(floor), "that wasn't enough")

	st = spaceState{last: driver.Space{Free: 40, Held: 500, Freeing: time.Now().Add(-2 * longestFreeing)}, lowSince: time.Now()}
	assert.True(t, st.mustBreak(floor))
}

func TestAnotherSitesOfferDoesNotDisownASiteThatWasRestoredWithTheSource(t *testing.T) {
	id := []byte("the restored site")
	s := &daemon{cfg: &config.Source{Dir: t.TempDir()}, highestBefore: 1, givenBefore: 5, history: treetest.History("6"), ledger: &pb.SourceLedger{
		Highest: 6, Destinations: map[string]*pb.DestinationLedger{"site": {Site: id, Acknowledged: pb.FromSnapshot(treetest.Snapshot("1"))}},
	}}
	s.mu.Update(s.refreshLocked)
	where, conflict := s.standingLocked("site", &contact{site: id, Theirs: recovery.Theirs{Head: treetest.Snapshot("3"), Catalog: treetest.History("3"), Seen: 5}})
	assert.Nil(t, conflict)
	assert.Equal(t, recovery.Behind, where)
}
