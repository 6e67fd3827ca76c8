package source

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
)

func TestABackupSufficesOnlyIfItIsKnownToServeEveryPin(t *testing.T) {
	s := &daemon{history: treetest.History("1 2 3"), contacts: map[string]*contact{"east": {confirmed: true}}}
	s.held = []driver.Snapshot{{UUID: s.history.Newest().UUID}}
	s.ledger = ledger.Amend(&pb.SourceLedger{}, "east", func(d *pb.DestinationLedger) { d.Needs = []*pb.Need{{Hold: 3, Pins: []*pb.Claim{{Snapshot: 1}}}} })
	s.backup.Snapshots = treetest.History("1 2")
	require.False(t, s.catalogCopiedLocked())
	s.backup.Snapshots = treetest.History("1 3")
	require.True(t, s.catalogCopiedLocked())
	s.loop.recovering = true
	require.False(t, s.catalogCopiedLocked())
}

func TestAHoldAwaitsAFailingBackupUntilSpaceIsShort(t *testing.T) {
	s := &daemon{cfg: &config.Source{FreeFloor: 100}}
	s.space.Last, s.space.SecondsLeft, s.backup.Failing = driver.Space{Total: 1000, Free: 500}, -1, true
	require.True(t, s.retentionLocked().AwaitsBackup)
	s.space.SecondsLeft = 60
	require.False(t, s.retentionLocked().AwaitsBackup)
	s.space.SecondsLeft, s.space.Last.Free = -1, 120
	require.False(t, s.retentionLocked().AwaitsBackup)
	s.backup.Failing = false
	require.True(t, s.retentionLocked().AwaitsBackup)
}
