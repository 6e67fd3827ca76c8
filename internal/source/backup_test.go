package source

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
)

type exposedDriver struct {
	driver.Sheltering
	lost atomic.Bool
}

func (d *exposedDriver) LostShelter(context.Context) (lost, exposed bool) { return d.lost.Load(), true }

func TestABackupThatIsDestroyedIsNoLongerCountedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &exposedDriver{}
		s := &daemon{shelter: d}
		s.backup.snapshots = tree.History{{Number: 1}}
		go s.watchBackup(t.Context())
		forgotten := func() bool { return len(s.backup.snapshots) == 0 }
		require.False(t, s.mu.AwaitFor(t.Context(), time.Minute, forgotten))
		d.lost.Store(true)
		require.True(t, s.mu.AwaitFor(t.Context(), time.Minute, forgotten))
	})
}

func TestABackupSufficesOnlyIfItIsKnownToServeEveryPin(t *testing.T) {
	s := &daemon{history: treetest.History("1 2 3"), contacts: map[string]*contact{"east": {confirmed: true}}}
	s.held = []driver.Snapshot{{UUID: s.history.Newest().UUID}}
	s.ledger = ledger.Amend(&pb.SourceLedger{}, "east", func(d *pb.DestinationLedger) { d.Needs = []*pb.Need{{Hold: 3, Pins: []*pb.Claim{{Snapshot: 1}}}} })
	s.backup.snapshots = treetest.History("1 2")
	require.False(t, s.catalogCopiedLocked())
	s.backup.snapshots = treetest.History("1 3")
	require.True(t, s.catalogCopiedLocked())
	s.loop.recovering = true
	require.False(t, s.catalogCopiedLocked())
}
