package source

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
)

func TestNoTakeoverIsAdvisedOrMadeWhileReservesGiveTheTreesBack(t *testing.T) {
	c := &contact{theirs: theirs{head: treetest.Snapshot("2")}}
	s := &daemon{cfg: &config.Source{Dir: t.TempDir()}, ledger: &pb.SourceLedger{}, contacts: map[string]*contact{"east": c}}
	_, problem := s.standingLocked("east", c)
	require.Contains(t, problem.Remedy, "takeover")
	c.borrowing = true
	_, problem = s.standingLocked("east", c)
	require.NotContains(t, problem.Remedy, "takeover")
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // A takeover that is allowed would wait for the destination.
	_, err := s.TakeOver(ctx, &pb.DestinationRequest{Name: "east"})
	require.ErrorContains(t, err, problem.What)
	require.False(t, c.takeOver)
}
