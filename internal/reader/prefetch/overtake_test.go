package prefetch

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

func TestAFollowerThatSkipsTheLastFileOffersToLead(t *testing.T) {
	s := join(t, 50, true)
	for n := 2; n < 50; n += 2 {
		s.readOn(n, n+1)
	}
	s.Read(small(50), start)
	_, due := s.NextReport(start)
	require.False(t, due, "it has credit")
	s.Waits()
	s.Waited(small(50), 2*maxCredit, true)
	assert.Equal(t, []block.ID{small(50)}, s.report(&pb.ListPlace{List: 7, Cursor: 51, Front: true}))
}
