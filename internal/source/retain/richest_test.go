package retain

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// extent is in the snapshots from first to last.
type extent struct {
	first, last uint64
	bytes       int64
}

// named returns the holds that must go, if snapshots 1 to 12 are pinned and have those extents.
func named(extents []extent, budget int64) []uint64 {
	history := treetest.History("1 2 3 4 5 6 7 8 9 10 11 12 13")
	d := &pb.DestinationLedger{Acknowledged: pb.FromSnapshot(history.Newest())}
	s := &Budget{Config: &config.Source{HoldBudget: config.Size(budget)}, Now: time.Now()}
	s.State = State{History: history, Listed: history, Ledger: &pb.SourceLedger{Destinations: map[string]*pb.DestinationLedger{"there": d}}}
	space := driver.Space{Total: 1000 * gb, Free: 500 * gb, Snapshots: map[uuid.UUID]driver.SnapshotSpace{}}
	for _, snapshot := range history {
		var cost driver.SnapshotSpace
		for _, e := range extents {
			if e.first <= snapshot.Number && snapshot.Number <= e.last {
				cost.Referenced += e.bytes
			}
			if e.last == snapshot.Number {
				cost.Last += e.bytes
			}
			if e.last == snapshot.Number && e.first == e.last {
				cost.Exclusive += e.bytes
			}
		}
		s.Held, space.Snapshots[snapshot.UUID] = append(s.Held, driver.Snapshot{UUID: snapshot.UUID}), cost
		space.Held += cost.Last
		if snapshot.Number < history.Newest().Number {
			d.Needs = append(d.Needs, &pb.Need{Hold: snapshot.Number, Pins: []*pb.Claim{{Job: fmt.Sprint(snapshot.Number)}}})
		}
	}
	s.Meter.Note(space, s.Held, time.Now())
	holds, count := s.ToEvacuate(d)
	return holds[:count]
}

func TestOnlyTheHoldsOfAFileThatCameAndWentAreEvacuated(t *testing.T) {
	churn := []extent{{1, 2, gb}, {1, 9, gb}, {3, 12, gb}, {5, 5, gb}}
	require.Equal(t, []uint64{8, 9, 10}, named(append(churn, extent{8, 10, 100 * gb}), 10*gb))
	require.Equal(t, []uint64{1, 2, 3, 4}, named(append(churn, extent{1, 4, 100 * gb}), 10*gb))
}

func TestTheNamedHoldsAlwaysFreeEnough(t *testing.T) {
	random, runs := rand.New(rand.NewPCG(1, 56)), 0
	for range 2000 {
		var extents []extent
		for range 1 + random.IntN(10) {
			first := 1 + random.Uint64N(12)
			extents = append(extents, extent{first, min(first+random.Uint64N(5), 12), gb << random.IntN(7)})
		}
		budget := (1 + random.Int64N(60)) * gb
		gone, left := named(extents, budget), int64(0)
		for _, e := range extents {
			if !slices.Contains(gone, e.first) || !slices.Contains(gone, e.last) {
				left += e.bytes
			}
		}
		require.LessOrEqual(t, left, budget, "%v without %v", extents, gone)
		if len(gone) > 0 && gone[0] > 1 {
			runs++
		}
	}
	require.Positive(t, runs)
}
