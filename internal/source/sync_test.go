package source

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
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
