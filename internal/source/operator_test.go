package source

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/link"
)

func TestABreakNamesTheJobsThatAnEarlierOneLeftOnThatHold(t *testing.T) {
	s, _ := pinnedSource()
	s.cfg.Dir, s.link = t.TempDir(), link.NewServer(nil, 0, 0)
	s.driver = holding{held: slices.Clone(s.held[1:])}
	reply, err := s.Break(t.Context(), &pb.BreakRequest{DryRun: true})
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(reply), "job-1")
	require.Contains(t, fmt.Sprint(reply), "job-2")
}
