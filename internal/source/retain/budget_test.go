package retain

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

const gb = 1e9

// pinnedSource has a pin on each of snapshots 1 to 3, and the head 4.
func pinnedSource() (*Budget, *pb.DestinationLedger) {
	history := treetest.History("1 2 3 4")
	d := &pb.DestinationLedger{Acknowledged: pb.FromSnapshot(history.Newest())}
	state := State{History: history, Listed: history, Ledger: &pb.SourceLedger{Destinations: map[string]*pb.DestinationLedger{"there": d}}}
	for _, s := range history {
		if state.Held = append(state.Held, driver.Snapshot{UUID: s.UUID}); s.Number < 4 {
			d.Needs = append(d.Needs, &pb.Need{Hold: s.Number, Pins: []*pb.Claim{{Job: fmt.Sprint("job-", s.Number), Snapshot: s.Number}}})
		}
	}
	return &Budget{State: state, Config: &config.Source{}, Heard: map[string]bool{"there": true}, Now: time.Now()}, d
}

func (s *Budget) probe() float64 {
	rate := s.RateToProbe()
	s.Meter.Probing(rate > 0)
	return rate
}

func (s *Budget) measureAs(free, each int64) {
	space := driver.Space{Total: 1000 * gb, Free: free, Snapshots: map[uuid.UUID]driver.SnapshotSpace{}}
	for _, h := range s.Held[:len(s.Held)-1] {
		space.Held += each
		space.Snapshots[h.UUID] = driver.SnapshotSpace{Referenced: each, Exclusive: each, Last: each}
	}
	s.Meter.Note(space, s.Held, time.Now())
}

func TestTheDefaultBudgetLeavesTimeToEvacuate(t *testing.T) {
	const room, lead, rate = 1000 * gb, 10 * time.Minute, 0.1 * gb
	assert.EqualValues(t, 500*gb, defaultBudget(room, -1, lead, rate))
	assert.EqualValues(t, 500*gb, defaultBudget(room, 86400, lead, rate))
	assert.EqualValues(t, 300*gb, defaultBudget(room, 3600, lead, rate))
	assert.EqualValues(t, 100*gb, defaultBudget(room, 60, lead, rate), "smaller holds aren't the cause")
}

func TestByDefaultOnlyHoldsThatFillTheSourceAreEvacuated(t *testing.T) {
	s, d := pinnedSource()
	due := func() uint32 { _, count := s.ToEvacuate(d); return count }
	s.measureAs(400*gb, 100*gb)
	assert.Zero(t, due())
	assert.Empty(t, s.SpaceProblems())

	s.measureAs(250*gb, 100*gb)
	assert.EqualValues(t, 1, due())
	assert.Contains(t, fmt.Sprint(s.SpaceProblems()), "holds are filling")

	s.Meter.released = []release{{time.Now().Add(time.Hour), 100 * gb}}
	s.measureAs(250*gb, 100*gb)
	assert.Zero(t, due(), "enough is being freed")

	s.Meter.released = nil
	s.measureAs(40*gb, 1*gb)
	assert.Zero(t, due(), "the live tree is what fills it")
	require.Len(t, s.SpaceProblems(), 1)
	assert.NotContains(t, s.SpaceProblems()[0].Remedy, "pins")
}

func TestASlowOrUnmeasuredLinkEvacuatesSooner(t *testing.T) {
	s, d := pinnedSource()
	s.measureAs(600*gb, 100*gb)
	due := func(left time.Duration, least, most float64) bool {
		s.Meter.SecondsLeft, s.Meter.LeastRate, s.Meter.MostRate = int64(left.Seconds()), least, most
		_, count := s.ToEvacuate(d)
		return count > 0
	}
	assert.False(t, due(10*time.Hour, 500e6, 500e6))
	assert.True(t, due(10*time.Hour, 5e6, 5e6))
	assert.True(t, due(48*time.Hour, 1e6, 1e6))
	assert.False(t, due(48*time.Hour, 0, math.Inf(1)), "there is time to find out")
	assert.True(t, due(10*time.Hour, 0, math.Inf(1)))
}

func TestAnIdleLinkIsProbedBeforeAnEvacuation(t *testing.T) {
	s, d := pinnedSource()
	s.measureAs(600*gb, 100*gb)
	due := func() bool { _, count := s.ToEvacuate(d); return count > 0 }
	s.Meter.SecondsLeft, s.Meter.MostRate = 10*3600, math.Inf(1)
	assert.InEpsilon(t, 300*gb/(10*3600), s.probe(), 0.01)
	assert.False(t, due())

	s.Meter.probeBegan = s.Meter.probeBegan.Add(-time.Hour)
	assert.NotZero(t, s.probe())
	assert.True(t, due(), "the probe has shown nothing")

	s.Meter.LeastRate = 10e6
	assert.Zero(t, s.probe())
	assert.False(t, due())
	s.Meter.LeastRate, s.Meter.SecondsLeft = 0, -1
	assert.Zero(t, s.probe(), "the source isn't filling")
}

func TestHoldsThatFillAQuotaAreEvacuated(t *testing.T) {
	s, d := pinnedSource()
	due := func() uint32 { _, count := s.ToEvacuate(d); return count }
	// The costs are those of the snapshots, oldest first.
	measure := func(free int64, costs ...int64) {
		s.measureAs(900*gb, gb)
		q := driver.Quota{Name: "tank/lab", Space: driver.Space{Total: 100, Free: free, Snapshots: map[uuid.UUID]driver.SnapshotSpace{}}}
		for i, cost := range costs {
			q.Held, q.Snapshots[s.Held[i].UUID] = q.Held+cost, driver.SnapshotSpace{Referenced: cost, Exclusive: cost, Last: cost}
		}
		s.Meter.Last.Quotas = []driver.Quota{q}
	}
	measure(45, 15, 15, 15)
	assert.Zero(t, due())
	assert.Empty(t, s.SpaceProblems())

	measure(25, 15, 15, 15)
	assert.EqualValues(t, 1, due())
	assert.Contains(t, fmt.Sprint(s.SpaceProblems()), "tank/lab")
	measure(0, 0, 30, 0, 50)
	assert.EqualValues(t, 2, due(), "the third would free nothing")

	s.Config.HoldBudget = 100 * gb
	assert.Zero(t, due())
	assert.Len(t, s.SpaceProblems(), 1)

	s.Config.HoldBudget = 0
	measure(0, 0, 0, 0, 50)
	assert.Zero(t, due(), "only the newest has it")
	assert.Empty(t, s.SpaceProblems())
}

func TestWithoutFiguresEvacuationGoesByFreeSpace(t *testing.T) {
	s, d := pinnedSource()
	for held, free := range []int64{400 * gb, 300 * gb, 250 * gb} {
		s.Meter.Note(driver.Space{Total: 1000 * gb, Free: free, Held: -1}, s.Held[:held+1], time.Now())
	}
	_, count := s.ToEvacuate(d)
	assert.Zero(t, count)
	s.Meter.Note(driver.Space{Total: 1000 * gb, Free: 150 * gb, Held: -1}, s.Held, time.Now())
	holds, count := s.ToEvacuate(d)
	assert.Equal(t, []uint64{1}, holds[:count])
}

func TestAFixedBudgetGoesByFreeSpaceWithoutFigures(t *testing.T) {
	s, d := pinnedSource()
	s.Config.HoldBudget = 10 * gb
	due := func(free int64) uint32 {
		s.Meter.Note(driver.Space{Total: 1000 * gb, Free: free, Held: -1}, s.Held, time.Now())
		_, count := s.ToEvacuate(d)
		return count
	}
	assert.Zero(t, due(400*gb))
	assert.Zero(t, due(395*gb))
	assert.NotZero(t, due(380*gb))
}

func TestNoPinIsEvacuatedForAHoldThatAwaitsTheCatalogsCopy(t *testing.T) {
	s, d := pinnedSource()
	d.Needs[0].Hold = 4
	d.Needs, s.AwaitsBackup = append(d.Needs[1:], d.Needs[0]), true
	require.Equal(t, []string{ReasonBackup}, s.Holds()[0].Reasons)
	s.measureAs(500*gb, 100*gb)
	due := func(budget config.Size) uint32 {
		s.Config.HoldBudget = budget
		_, count := s.ToEvacuate(d)
		return count
	}
	assert.Zero(t, due(250*gb))
	assert.EqualValues(t, 1, due(150*gb))
}

func TestAnEvacuatedPinsHoldIsNamedLikeAnyOther(t *testing.T) {
	s, d := pinnedSource()
	s.measureAs(500*gb, 100*gb)
	s.Config.HoldBudget = 1
	want, count := s.ToEvacuate(d)
	d.Needs[1].Pins[0].Snapshot = d.Needs[0].Hold
	holds, same := s.ToEvacuate(d)
	assert.Contains(t, holds, d.Needs[1].Hold)
	assert.Equal(t, want, holds)
	assert.Equal(t, count, same)
}

func TestAnEvacuatedPinKeepsItsSnapshotAfterARestoreAndMovesNoOther(t *testing.T) {
	s, d := pinnedSource()
	d.Needs[0].Hold = 4
	d.Needs = append(d.Needs[1:], d.Needs[0])
	require.Empty(t, s.Holds()[0].Reasons)
	s.Restored = map[string]bool{"there": true}
	require.Equal(t, []string{ReasonUnconfirmed}, s.Holds()[0].Reasons)
	s.measureAs(500*gb, 100*gb)
	s.Config.HoldBudget = 250 * gb
	_, count := s.ToEvacuate(d)
	assert.Zero(t, count)
}
