package source

import (
	"context"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/link"
)

// holding is a driver that has only those holds.
type holding struct {
	driver.Driver
	held []driver.Snapshot
}

func (holding) Home() string { return "this file system" }

func (h holding) Held(context.Context) ([]driver.Snapshot, error) { return h.held, nil }

func TestWithoutARecordOfTheirHomeHoldsAreGoneOnlyBesideOthers(t *testing.T) {
	for found, want := range map[int]int{0: 4, 1: 1} {
		s, _ := pinnedSource()
		s.cfg.Dir, s.link = t.TempDir(), link.NewServer(nil, 0, 0)
		s.driver, s.held, s.doubted = holding{held: s.held[:found]}, nil, map[uuid.UUID]bool{}
		require.NoError(t, s.findElsewhere(t.Context()))
		require.NoError(t, s.listHeld(t.Context()))
		require.Len(t, s.held, want)
	}
}

func (holding) Space(context.Context) (driver.Space, error) {
	return driver.Space{}, driver.ErrUnmeasured
}
