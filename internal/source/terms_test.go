package source

import (
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/retain"
)

func TestOnlyATermThatReturnsIsAContest(t *testing.T) {
	var terms terms
	now := time.Now()
	for term := range uint64(3 * maxTerms) {
		terms.hear(term, 1, now)
		terms.hear(term, 1, now)
		assert.False(t, terms.contested(now))
	}
	assert.Len(t, terms.heard, maxTerms)

	deposed, leader := uint64(3*maxTerms-2), uint64(3*maxTerms-1)
	terms.hear(deposed, 1, now)
	terms.hear(leader, 1, now)
	assert.True(t, terms.contested(now))
	now = now.Add(contestEnds)
	terms.hear(leader, 1, now)
	assert.False(t, terms.contested(now) || terms.lasting(now))

	for range 3 {
		now = now.Add(pollLimit)
		terms.hear(deposed, 1, now)
		terms.hear(leader, 1, now)
	}
	assert.True(t, terms.lasting(now))
}

func TestSilenceEndsNoContestOfTwoWholeSites(t *testing.T) {
	// outlasts has a rival call beside a leader for a minute, and reports whether an hour's silence leaves a contest.
	outlasts := func(rival func(round uint64) (term uint64, epoch int64)) bool {
		var terms terms
		now := time.Now()
		for round := range uint64(12) {
			now = now.Add(pollLimit)
			term, epoch := rival(round)
			terms.hear(term, epoch, now)
			terms.hear(100, 100, now)
		}
		return terms.contested(now.Add(time.Hour)) && terms.lasting(now.Add(time.Hour))
	}
	assert.True(t, outlasts(func(uint64) (uint64, int64) { return 1, 1 }))
	assert.False(t, outlasts(func(uint64) (uint64, int64) { return 1, 0 }), "a node that reaches no store")
	assert.False(t, outlasts(func(round uint64) (uint64, int64) { return round / 2, int64(round/2 + 1) }), "leaders that are deposed in turn")
	assert.False(t, outlasts(func(uint64) (uint64, int64) { return 1, 100 }), "a deposed leader whose disk hangs")
}

// The old leader has let a pin lapse, since the agents renew at the new one.
func TestALeaderThatReturnsReleasesNothing(t *testing.T) {
	pinned, head := tree.Snapshot{Number: 1, UUID: uuid.New()}, tree.Snapshot{Number: 2, UUID: uuid.New()}
	s := &daemon{
		cfg: &config.Source{Dir: t.TempDir()}, history: tree.History{pinned, head}, ledger: &pb.SourceLedger{},
		held:    []driver.Snapshot{{UUID: pinned.UUID}, {UUID: head.UUID}},
		doubted: map[uuid.UUID]bool{}, contacts: map[string]*contact{},
	}
	s.mu.Update(s.refreshLocked)
	call := func(term uint64, needs ...*pb.Need) []string {
		_, err := s.Sync(t.Context(), &pb.SyncRequest{
			Destination: "site", Term: term, Head: pb.FromSnapshot(head), Catalog: pb.FromHistory(s.history), Needs: needs, Complete: true,
		})
		require.NoError(t, err)
		return s.retentionLocked().Holds()[0].Reasons
	}
	need := &pb.Need{Hold: pinned.Number, Pins: []*pb.Claim{{Job: "job", Snapshot: pinned.Number}}}
	call(1, need)
	require.Equal(t, []string{retain.ReasonPinned}, call(2, need))
	assert.NotEmpty(t, call(1))

	// Meanwhile a snapshot is taken, pinned and passed.
	advance := func() {
		head = tree.Snapshot{Number: head.Number + 1, UUID: uuid.New()}
		s.mu.Update(func() {
			s.history, s.held = append(s.history, head), append(s.held, driver.Snapshot{UUID: head.UUID})
			s.refreshLocked()
		})
	}
	call(2, need)
	advance()
	call(2, need)
	later := &pb.Need{Hold: head.Number, Pins: []*pb.Claim{{Job: "later", Snapshot: head.Number}}}
	advance()
	call(2, need, later)
	assert.NotEmpty(t, s.retentionLocked().Holds()[2].Reasons, "the later pin's hold")
	call(1)
	assert.False(t, slices.ContainsFunc(s.retentionLocked().Holds(), retain.Unwanted))
}

// Each caller ends the other's long poll, so a deposed leader makes many calls before it notices.
func TestElectionsInARowSplitNoSite(t *testing.T) {
	var terms terms
	now := time.Now()
	for deposed := range uint64(20) {
		for range 20 {
			now = now.Add(100 * time.Millisecond)
			terms.hear(deposed, int64(deposed+1), now)
			terms.hear(deposed+1, int64(deposed+2), now)
		}
		now = now.Add(2 * time.Second)
	}
	assert.False(t, terms.contested(now.Add(contestEnds)))
}

var (
	earlierSet = &pb.CatalogSet{Addresses: []string{"old:1"}, Since: 1}
	laterSet   = &pb.CatalogSet{Addresses: []string{"new:1"}, Since: 2}
)

func TestReplacedNodesReleaseNothingUntilATakeover(t *testing.T) {
	dir, history := t.TempDir(), tree.History{{Number: 1, UUID: uuid.New()}, {Number: 2, UUID: uuid.New()}}
	var s *daemon
	// releases starts the source again, and has only that set call, with no pins.
	releases := func(set *pb.CatalogSet) bool {
		book, err := ledger.Load(dir)
		require.NoError(t, err)
		s = &daemon{
			cfg: &config.Source{Dir: dir}, history: history, ledger: book,
			held:    []driver.Snapshot{{UUID: history[0].UUID}, {UUID: history[1].UUID}},
			doubted: map[uuid.UUID]bool{}, contacts: map[string]*contact{},
		}
		s.mu.Update(s.refreshLocked)
		_, err = s.Sync(t.Context(), &pb.SyncRequest{
			Destination: "site", Head: pb.FromSnapshot(history[1]), Catalog: pb.FromHistory(history), Complete: true, CatalogSet: set,
		})
		require.NoError(t, err)
		released := retain.Unwanted(s.retentionLocked().Holds()[0])
		assert.Equal(t, released, s.contestProblemLocked("site", s.contacts["site"]) == nil)
		return released
	}
	assert.True(t, releases(earlierSet))
	assert.True(t, releases(laterSet))
	assert.True(t, releases(&pb.CatalogSet{Addresses: laterSet.Addresses}), "the same nodes, restored")
	assert.True(t, releases(nil), "an earlier release")
	assert.False(t, releases(&pb.CatalogSet{Addresses: earlierSet.Addresses, Since: 3}), "the earlier nodes, with empty disks")
	assert.False(t, releases(earlierSet))

	require.NoError(t, s.chooseCallerLocked("site", s.contacts["site"], s.contacts["site"].heard))
	assert.True(t, releases(earlierSet))
	assert.False(t, releases(laterSet))

	third := &pb.CatalogSet{Addresses: []string{"third:1"}, Since: 10, Left: []string{"unheard:1"}, Retired: []string{"retired:1"}}
	assert.True(t, releases(third))
	for _, address := range []string{"old:1", "new:1", "unheard:1", "retired:1"} {
		assert.False(t, releases(&pb.CatalogSet{Addresses: []string{address}, Since: 11}), "%s, with an empty disk", address)
	}

	third.Successor = &pb.CatalogSet{Addresses: []string{"fourth:1"}, Since: 12}
	assert.False(t, releases(third), "nodes that have heard of a move which the source hasn't")
	require.NoError(t, s.chooseCallerLocked("site", s.contacts["site"], s.contacts["site"].heard))
	assert.True(t, releases(third))
	assert.False(t, releases(third.Successor))
}

func TestASplitEnds(t *testing.T) {
	book := ledger.Amend(&pb.SourceLedger{}, "site", func(d *pb.DestinationLedger) { d.CatalogSet = laterSet })
	s, c, now := &daemon{cfg: &config.Source{Dir: t.TempDir()}, ledger: book}, &contact{}, time.Now()
	earlier := &pb.SyncRequest{Term: 1, Epoch: 1, CatalogSet: earlierSet, Complete: true, Needs: []*pb.Need{{Hold: 1}}}
	later := &pb.SyncRequest{Term: 2, Epoch: 2, CatalogSet: laterSet, Complete: true}
	aMinuteOf := func(calls ...*pb.SyncRequest) {
		for range 12 {
			now = now.Add(pollLimit)
			for _, req := range calls {
				c.heard = now
				s.hearTermLocked("site", c, req, now)
			}
		}
	}
	aMinuteOf(earlier, later)
	require.Error(t, s.chooseCallerLocked("site", c, now), "both call")
	aMinuteOf(later)
	require.Error(t, s.chooseCallerLocked("site", c, now.Add(time.Minute)), "neither calls")
	require.True(t, c.terms.contested(now))
	require.NoError(t, s.chooseCallerLocked("site", c, now))
	assert.False(t, c.terms.contested(now), "on the operator's word")

	aMinuteOf(earlier, later)
	earlier.Needs = nil
	aMinuteOf(earlier, later)
	aMinuteOf(later)
	assert.False(t, c.terms.contested(now), "once the earlier copy has stopped with no pins")
}
