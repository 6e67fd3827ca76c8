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
		terms.hear(term, now)
		terms.hear(term, now)
		assert.False(t, terms.contested(now))
	}
	assert.Len(t, terms.heard, maxTerms)

	deposed, leader := uint64(3*maxTerms-2), uint64(3*maxTerms-1)
	terms.hear(deposed, now)
	terms.hear(leader, now)
	assert.True(t, terms.contested(now))
	now = now.Add(contestEnds)
	terms.hear(leader, now)
	assert.False(t, terms.contested(now) || terms.lasting(now))

	for range 3 {
		now = now.Add(pollLimit)
		terms.hear(deposed, now)
		terms.hear(leader, now)
	}
	assert.True(t, terms.lasting(now))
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
