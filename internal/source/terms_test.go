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
)

func TestOnlyATermThatReturnsIsAContest(t *testing.T) {
	var terms terms
	now := time.Now()
	for term := range uint64(3 * maxTerms) {
		terms.hear(term, true, now)
		terms.hear(term, true, now)
		assert.False(t, terms.contested(now))
	}
	assert.Len(t, terms.heard, maxTerms)

	deposed, leader := uint64(3*maxTerms-2), uint64(3*maxTerms-1)
	terms.hear(deposed, true, now)
	terms.hear(leader, true, now)
	assert.True(t, terms.contested(now))
	now = now.Add(contestEnds)
	terms.hear(leader, true, now)
	assert.False(t, terms.contested(now) || terms.lasting(now))

	for range 3 {
		now = now.Add(pollLimit)
		terms.hear(deposed, true, now)
		terms.hear(leader, true, now)
	}
	assert.True(t, terms.lasting(now))
}

func TestSilenceEndsNoContestOfTwoWholeSites(t *testing.T) {
	// outlasts has a rival call beside a leader for a minute, and reports whether an hour's silence leaves a contest.
	outlasts := func(rival func(round uint64) (term uint64, vouched bool)) bool {
		var terms terms
		now := time.Now()
		for round := range uint64(12) {
			now = now.Add(pollLimit)
			term, vouched := rival(round)
			terms.hear(term, vouched, now)
			terms.hear(100, true, now)
		}
		return terms.contested(now.Add(time.Hour)) && terms.lasting(now.Add(time.Hour))
	}
	assert.True(t, outlasts(func(uint64) (uint64, bool) { return 1, true }))
	assert.False(t, outlasts(func(uint64) (uint64, bool) { return 1, false }), "a node that reaches no store")
	assert.False(t, outlasts(func(round uint64) (uint64, bool) { return round / 2, true }), "leaders that are deposed in turn")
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
		return s.holdsLocked()[0].Reasons
	}
	need := &pb.Need{Hold: pinned.Number, Pins: []*pb.Claim{{Job: "job", Snapshot: pinned.Number}}}
	call(1, need)
	require.Equal(t, []string{reasonPinned}, call(2, need))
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
	assert.NotEmpty(t, s.holdsLocked()[2].Reasons, "the later pin's hold")
	call(1)
	assert.False(t, slices.ContainsFunc(s.holdsLocked(), unwanted))
}
