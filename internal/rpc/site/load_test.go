package site

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

var (
	streamAsk = Ask{Class: pb.Class_CLASS_AHEAD, Job: "job"}
	waitedAsk = Ask{Class: pb.Class_CLASS_WAITED}
)

func TestABusyOwnerIsRelievedAndStillHearsOfTheJob(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{busy: time.Second}
		_, delivered := s.read(n, streamAsk)
		assertAllOnce(t, delivered)
		require.Eventually(t, func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return len(s.jobs[0])+len(s.jobs[1])+len(s.jobs[2])+len(s.jobs[3]) >= len(delivered)
		}, 45*time.Second, 5*time.Millisecond)
		assertAllOnce(t, s.askedSoFar())
		assert.NotEmpty(t, s.relieved)
		for store, ids := range s.jobs {
			for _, id := range ids {
				assert.Equal(t, store, s.site.layout.Load().ring.Order(id)[0], "only the owner hears of the job")
				assert.Equal(t, store == 1, s.relieved[id])
			}
		}
	})
}

func TestOnlyStreamsRelieveAndOnlyBusyOwners(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		for s, ask := range map[*script]Ask{
			{busy: streamLatency - 1}:          streamAsk,
			{busy: time.Second}:                {Class: pb.Class_CLASS_WAITED},
			{busy: time.Second, oneCopy: true}: streamAsk,
		} {
			ids := s.start(n)
			r := &request{site: s.site, ask: ask, deliver: func(block.Frame) {}}
			for first := range split(ids, r.firstChoice(s.site.layout.Load())) {
				assert.False(t, first.second)
			}
		}
	})
}

func TestWhatASecondHolderLacksComesFromTheOwner(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		for _, s := range []*script{{busy: time.Second, uncopied: true}, {busy: time.Second, cold: true}} {
			outcome, delivered := s.read(n, streamAsk)
			assertAllOnce(t, delivered)
			assert.Empty(t, outcome.Missing)
			assert.Empty(t, s.relieved)
		}
	})
}

func TestABadSecondHolderStopsNoStream(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		for _, s := range []*script{{busy: time.Second, crawls: true}, {busy: time.Second, dies: true}} {
			_, delivered := s.read(n, streamAsk)
			assertAllOnce(t, delivered)
		}
	})
}

func TestTheLotFavoursTheLessBusyHolderAndStarvesNeither(t *testing.T) {
	t.Parallel()
	var owner, second Peer
	owner.latency.add(time.Second, 1)
	second.latency.add(time.Second, 1)
	owner.reading.Store(2)
	relieved := 0
	for range 10_000 {
		if second.lessLoadedThan(&owner) {
			relieved++
		}
	}
	assert.InDelta(t, 9000, relieved, 300, "ten standard deviations")
}
