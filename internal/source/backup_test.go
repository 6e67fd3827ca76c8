package source

import (
	"testing"

	"github.com/stretchr/testify/require"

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
