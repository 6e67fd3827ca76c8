package source

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire/wiretest"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/link"
	"farsnap/internal/source/publish"
	"farsnap/internal/source/retain"
)

const gb = 1e9

// pinnedSource has a pin on each of snapshots 1 to 3, and the head 4.
func pinnedSource() (*daemon, *pb.DestinationLedger) {
	d := &pb.DestinationLedger{}
	s := &daemon{
		cfg: &config.Source{}, ledger: &pb.SourceLedger{Destinations: map[string]*pb.DestinationLedger{"there": d}},
		contacts: map[string]*contact{"there": {heard: time.Now()}},
	}
	for number := uint64(1); number <= 4; number++ {
		snapshot := tree.Snapshot{Number: number, UUID: uuid.New()}
		s.history, s.held, d.Acknowledged = append(s.history, snapshot), append(s.held, driver.Snapshot{UUID: snapshot.UUID}), pb.FromSnapshot(snapshot)
		if number < 4 {
			d.Needs = append(d.Needs, &pb.Need{Hold: number, Pins: []*pb.Claim{{Job: fmt.Sprint("job-", number), Snapshot: number}}})
		}
	}
	s.mu.Update(s.refreshLocked)
	return s, d
}

// unaccounted is a driver that knows only the free space.
type unaccounted struct {
	driver.Driver
	free int64
}

func (unaccounted) Problems() []driver.Problem { return nil }

func (u unaccounted) Space(context.Context) (driver.Space, error) {
	return driver.Space{Total: 1000 * gb, Free: u.free, Held: -1}, nil
}

func TestTheFallOfFreeSpaceOutlastsARestart(t *testing.T) {
	s, d := pinnedSource()
	s.cfg.Dir, s.id = t.TempDir(), wiretest.NewSite(t).Identity(pki.Source)
	s.link, s.publisher = link.NewServer(nil, 0, 0), &publish.Publisher{}
	due := func() uint32 { _, count := s.budgetLocked().ToEvacuate(d); return count }
	measure := func(free int64) {
		s.driver = unaccounted{free: free}
		require.NoError(t, s.measure(t.Context()))
	}
	measure(400 * gb)
	measure(210 * gb)
	assert.Zero(t, due())

	var err error
	s.space, err = retain.LoadMeter(s.cfg.Dir)
	require.NoError(t, err)
	assert.Zero(t, due(), "nothing has been measured")
	measure(190 * gb)
	assert.NotZero(t, due())
}

func (unaccounted) Release(context.Context, uuid.UUID) error { return nil }

func TestTheFloorBreaksOnlyHoldsOfTheFileSystemThatIsShort(t *testing.T) {
	s, _ := pinnedSource()
	s.cfg.Dir, s.cfg.FreeFloor = t.TempDir(), 100*gb
	s.driver, s.link = unaccounted{}, link.NewServer(nil, 0, 0)
	s.backup.Config, s.backup.Mu = s.cfg, &s.mu
	defend := func(space driver.Space) (held []uint64) {
		s.space.Note(space, s.held, time.Now())
		require.NoError(t, s.defendFloor(t.Context()))
		s.space.Stale = false
		for _, h := range s.retentionLocked().Holds() {
			held = append(held, h.Number)
		}
		return held
	}
	assert.Equal(t, []uint64{1, 2, 3, 4}, defend(driver.Space{Held: -1, Doubt: driver.ErrUnmeasured}))
	assert.Contains(t, fmt.Sprint(s.budgetLocked().SpaceProblems()), "no effect")
	s.held[0].Doubt = errElsewhere
	assert.Equal(t, []uint64{1, 2, 4}, defend(driver.Space{Total: 1000 * gb, Free: gb, Held: -1, Apart: map[uuid.UUID]bool{s.held[1].UUID: true}}))
}
