package source

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/ledger"
)

func TestTheLaterDecisionCountsWhoeverBringsIt(t *testing.T) {
	const active, retired, resumed = "b@0011223344556677", "b@0011223344556677 #retired=5", "b@0011223344556677 #resumed=6"
	for _, c := range []struct {
		first, second, want string
	}{{active, retired, retired}, {retired, active, retired}, {retired, resumed, resumed}, {resumed, retired, resumed}} {
		s := &daemon{cfg: &config.Source{Dir: t.TempDir()}, ledger: &pb.SourceLedger{}}
		s.mu.Update(func() {
			s.hearRollLocked("a", &contact{}, []string{c.first}, false)
			s.hearRollLocked("b", &contact{}, []string{c.second}, c.first == retired)
		})
		restarted := &daemon{cfg: s.cfg, ledger: &pb.SourceLedger{}}
		require.NoError(t, restarted.loadRoll())
		assert.Equal(t, []string{c.want}, ledger.RollOf(restarted.ledger), c)
	}
}

func TestARetirementDoesNotTravelToTheNextSource(t *testing.T) {
	last, next := treetest.Snapshot("1"), treetest.Snapshot("2")
	source := func(page *pb.DestinationLedger, history ...tree.Snapshot) *daemon {
		s := &daemon{
			cfg: &config.Source{Dir: t.TempDir()}, history: history, contacts: map[string]*contact{},
			ledger: &pb.SourceLedger{Destinations: map[string]*pb.DestinationLedger{"site": page}},
		}
		s.mu.Update(s.refreshLocked)
		return s
	}
	call := func(s *daemon, head tree.Snapshot, roll []string) *pb.SyncReply {
		reply, err := s.Sync(t.Context(), &pb.SyncRequest{Destination: "site", Head: pb.FromSnapshot(head), Complete: true, Roll: roll})
		require.NoError(t, err)
		return reply
	}
	old := source(&pb.DestinationLedger{Retired: true, Decided: 5}, last)
	assert.Empty(t, call(old, next, nil).Roll, "it has moved on")
	roll := call(old, last, nil).Roll
	require.Equal(t, []string{"site #retired=5"}, roll)
	assert.Nil(t, call(source(&pb.DestinationLedger{Adopted: pb.FromSnapshot(last)}, last), last, roll).Conflict)
	assert.NotNil(t, call(source(&pb.DestinationLedger{}, last), last, roll).Conflict, "an old copy of the first")
}

func TestASecondSiteKeepsItsNameWhenTheRollIsLost(t *testing.T) {
	s := &daemon{ledger: &pb.SourceLedger{}}
	second := ledger.Entry{Name: pb.SecondName("kestrel", []byte("the second")), Site: []byte("the second"), Retired: true}
	roll := []string{ledger.Entry{Name: "kestrel", Site: []byte("the first")}.String(), second.String()}
	assert.Equal(t, second.Name, s.nameLocked(&pb.SyncRequest{Destination: "kestrel", Site: second.Site, Roll: roll}))
}

func TestASiteWithAHeadIsNotToldOfItsNamesakesPins(t *testing.T) {
	head, mark := treetest.Snapshot("5"), &pb.PinMark{Id: "the first's"}
	s := &daemon{
		cfg: &config.Source{Dir: t.TempDir()}, history: tree.History{head}, contacts: map[string]*contact{},
		ledger: &pb.SourceLedger{Destinations: map[string]*pb.DestinationLedger{
			"site": {Site: []byte("the first"), Acknowledged: pb.FromSnapshot(head), NewestPin: mark},
		}},
	}
	s.mu.Update(s.refreshLocked)
	told := func(site string, head tree.Snapshot) string {
		reply, err := s.Sync(t.Context(), &pb.SyncRequest{Destination: "site", Site: []byte(site), Head: pb.FromSnapshot(head)})
		require.NoError(t, err)
		return reply.NewestPin.GetId()
	}
	assert.Empty(t, told("the second", treetest.Snapshot("4'")))
	assert.Equal(t, mark.Id, told("an empty one", tree.Snapshot{}), "it may be the first, with new disks")
}
