package source

import (
	"context"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/link"
	"farsnap/internal/source/recovery"
	"farsnap/internal/source/retain"
)

// The source has lost its ledger, and has recovered the catalog of one destination.
// The other has another snapshot of the same number.
func TestADestinationThatIsRefusedStillKeepsItsHolds(t *testing.T) {
	theirHead, head := tree.Snapshot{Number: 2, UUID: uuid.New()}, tree.Snapshot{Number: 2, UUID: uuid.New()}
	s := &daemon{
		cfg: &config.Source{Dir: t.TempDir()}, history: tree.History{head},
		ledger:  &pb.SourceLedger{Destinations: map[string]*pb.DestinationLedger{"first": {Adopted: pb.FromSnapshot(head)}}},
		held:    []driver.Snapshot{{UUID: theirHead.UUID}, {UUID: head.UUID}},
		doubted: map[uuid.UUID]bool{}, contacts: map[string]*contact{"first": {heard: time.Now(), inStep: true, Theirs: recovery.Theirs{Head: head}}},
	}
	s.mu.Update(func() { s.doubtLocked(s.held) })
	call := func(name string, head tree.Snapshot) *pb.SyncReply {
		reply, err := s.Sync(t.Context(), &pb.SyncRequest{
			Destination: name, Head: pb.FromSnapshot(head), Catalog: pb.FromHistory(tree.History{head}), Complete: true,
		})
		require.NoError(t, err)
		return reply
	}
	require.NotNil(t, call("second", theirHead).Conflict)
	require.Nil(t, call("first", head).Conflict)
	require.Equal(t, []string{retain.ReasonUnconfirmed}, s.retentionLocked().Holds()[0].Reasons)

	s.ledger = ledger.Amend(s.ledger, "second", func(d *pb.DestinationLedger) { d.Retired = true })
	call("first", head)
	require.Empty(t, s.retentionLocked().Holds()[0].Reasons)
}

func TestABreakOutlastsARestartAndDoesNotPassToTheNextHold(t *testing.T) {
	s, _ := pinnedSource()
	s.cfg.Dir = t.TempDir()
	s.held = s.held[1:] // as after an evacuation that the destination has forgotten
	s.mu.Update(s.refreshLocked)
	rescues := func() int {
		_, toRescue := s.retentionLocked().Unheld(s.ledger.Destinations["there"])
		return len(toRescue)
	}
	require.Equal(t, 1, rescues())

	s.noteBrokenLocked(s.retentionLocked().WithRescues(map[uuid.UUID]bool{s.held[0].UUID: true}))
	s.held = s.held[1:]
	var err error
	s.ledger, err = ledger.Load(s.cfg.Dir)
	require.NoError(t, err)
	s.mu.Update(s.refreshLocked)
	require.Zero(t, rescues())
	_, broken := s.retentionLocked().Verdicts(s.ledger.Destinations["there"], true)
	require.Equal(t, []uint64{1, 2}, broken)
}

func TestABreakDoesNotCountForAPinThatHadLeftTheHold(t *testing.T) {
	s, d := pinnedSource()
	s.cfg.Dir = t.TempDir()
	victim, evacuated, moving := d.Needs[0].Pins[0], &pb.Claim{Job: "evacuated", Snapshot: 1}, &pb.Claim{Job: "moving", Snapshot: 1}
	d.Needs[0].Pins, d.Needs[1].Pins = []*pb.Claim{victim, moving}, []*pb.Claim{evacuated, moving}
	s.noteBrokenLocked([]uuid.UUID{s.held[0].UUID})
	s.held = s.held[1:]
	var err error
	s.ledger, err = ledger.Load(s.cfg.Dir)
	require.NoError(t, err)
	s.mu.Update(s.refreshLocked)
	rescued := func(pins ...*pb.Claim) bool { // They are back on their first hold.
		_, toRescue := s.retentionLocked().Unheld(&pb.DestinationLedger{Needs: []*pb.Need{{Hold: 1, Pins: pins}}})
		return len(toRescue) > 0
	}
	require.False(t, rescued(victim, moving))
	require.True(t, rescued(victim, evacuated))
}

func TestAPinThatIsOnlyCountedMayHaveLeftABrokenHold(t *testing.T) {
	named, counted := &pb.Claim{Job: "named", Snapshot: 1}, &pb.Claim{Snapshot: 1, Unnamed: 7}
	rescued := func(back *pb.Claim, left ...*pb.Claim) bool {
		s, d := pinnedSource()
		s.cfg.Dir = t.TempDir()
		d.Needs[0].Pins, d.Needs[1].Pins = []*pb.Claim{counted}, left
		s.noteBrokenLocked([]uuid.UUID{s.held[0].UUID})
		return s.retentionLocked().Rescuable(&pb.Need{Hold: 1, Pins: []*pb.Claim{back}})
	}
	require.True(t, rescued(named, counted))
	require.True(t, rescued(counted, named))
	require.False(t, rescued(counted), "none had left")
}

func TestAPinThatHasLostSomeFilesIsRescued(t *testing.T) {
	s, d := pinnedSource()
	s.held = s.held[1:]
	d.Needs[0].Pins[0].LostFiles = true
	s.mu.Update(s.refreshLocked)
	_, toRescue := s.retentionLocked().Unheld(d)
	require.Len(t, toRescue, 1)
	require.Contains(t, s.retentionLocked().Holds()[0].Pins, d.Needs[0].Pins[0], "the next hold must stand in")
}

func TestAPinThatArrivesAfterTheBreakOfItsHoldIsRescued(t *testing.T) {
	s, d := pinnedSource()
	s.cfg.Dir = t.TempDir()
	s.mu.Lock()
	defer s.mu.Unlock()
	pins := d.Needs[0].Pins
	s.noteBrokenLocked([]uuid.UUID{s.held[0].UUID})
	s.held = s.held[1:]
	rescuedOn := func(hold uint64) bool {
		req := &pb.SyncRequest{Head: d.Acknowledged, Needs: []*pb.Need{{Hold: hold, Pins: pins}}, Complete: true}
		s.hearLocked("there", s.contacts["there"], req, recovery.Theirs{Head: req.Head.Tree()})
		var err error
		s.ledger, err = ledger.Load(s.cfg.Dir)
		require.NoError(t, err)
		_, toRescue := s.retentionLocked().Unheld(s.ledger.Destinations["there"])
		return len(toRescue) > 0
	}
	require.False(t, rescuedOn(1))
	require.False(t, rescuedOn(2))
	require.True(t, rescuedOn(1))
}

func TestAStrayDestinationThatHasGoneFailsNoWait(t *testing.T) {
	s, _ := pinnedSource()
	s.contacts["stray"] = &contact{heard: time.Now().Add(-2 * silenceLimit), conflict: &pb.Problem{What: "it is another source's"}}
	require.NoError(t, s.awaitApplied(t.Context(), s.history.Newest(), ""))
}

func TestAWaitForOnlyRetiredDestinationsSaysSo(t *testing.T) {
	s, d := pinnedSource()
	d.Retired = true
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorContains(t, s.awaitApplied(ctx, s.history.Newest(), ""), "every destination is retired")
}

// A driver that has forgotten its holds would release such a tree's snapshot as a stray.
func TestADestinationThatIsApartSettlesNoDoubtWhileItUsesALostTree(t *testing.T) {
	s, _ := pinnedSource()
	s.cfg.Dir = t.TempDir()
	lost, head := tree.Snapshot{Number: 2, UUID: uuid.New()}, s.history.Newest()
	c := s.contacts["there"]
	accounted := func(head tree.Snapshot, needs ...*pb.Need) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		c.apart, c.Theirs = true, recovery.Theirs{Head: head}
		s.hearLocked("there", c, &pb.SyncRequest{Head: pb.FromSnapshot(head), Needs: needs, Complete: true}, c.Theirs)
		return s.accountedForLocked()
	}
	s.ledger.Destinations["there"].Acknowledged = nil
	require.False(t, accounted(lost))
	require.False(t, accounted(head, &pb.Need{Hold: 2, Uuid: lost.UUID[:]}))
	require.True(t, accounted(head))
}

func TestAJobOnALostTreeKeepsOnlyUnknownHoldsInDoubt(t *testing.T) {
	s, d := pinnedSource()
	s.cfg.Dir, s.doubted = t.TempDir(), map[uuid.UUID]bool{}
	lost, released := uuid.New(), s.held[0].UUID
	s.held[0].UUID = lost
	s.mu.Lock()
	defer s.mu.Unlock()
	s.doubtLocked(s.held)
	c := s.contacts["there"]
	c.apart, c.Theirs = true, recovery.Theirs{Head: s.history.Newest()}
	list := func(needs ...*pb.Need) {
		s.hearLocked("there", c, &pb.SyncRequest{Head: d.Acknowledged, Needs: needs, Complete: true}, c.Theirs)
	}
	forked := &pb.Need{Hold: 2, Uuid: lost[:]}
	list(forked, &pb.Need{Hold: 1, Uuid: released[:], Pins: []*pb.Claim{{Job: "evacuated", Snapshot: 1}}})
	require.Len(t, s.doubted, len(s.held), "one may have to stand in")
	list(forked)
	require.Equal(t, map[uuid.UUID]bool{lost: true}, s.doubted)
}

// pruned is a driver that has only some holds left.
type pruned struct {
	driver.Driver
	left []driver.Snapshot
}

func (p pruned) Held(context.Context) ([]driver.Snapshot, error) { return p.left, nil }

func TestPinsAreRescuedAfterTheSitesTimelyPruning(t *testing.T) {
	s, d := pinnedSource()
	s.cfg.Dir, s.cfg.Directory = t.TempDir(), &config.Directory{KeptFor: config.Duration(time.Hour)}
	s.held[0].Made, s.held[1].Made = time.Now().Add(-time.Hour), time.Now()
	s.driver, s.link = pruned{left: s.held[2:]}, link.NewServer(s.files.Open, 0, 0)
	require.NoError(t, s.listHeld(t.Context()))
	broken, toRescue := s.retentionLocked().Unheld(d)
	require.Equal(t, d.Needs[:1], toRescue)
	require.Equal(t, d.Needs[1:2], broken)

	s.noteBrokenLocked(s.retentionLocked().WithRescues(map[uuid.UUID]bool{s.held[0].UUID: true}))
	require.False(t, s.retentionLocked().Rescuable(d.Needs[0]), "the operator has broken its stand-in")
}
