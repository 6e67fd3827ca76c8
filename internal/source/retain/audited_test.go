package retain

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func TestAnEvacuatedHoldStaysUntilALaterOneIsProven(t *testing.T) {
	s, d := pinnedSource()
	s.Config.HoldBudget = 1
	s.measureAs(400*gb, 100*gb)
	moveTo := func(hold uint64) { d.Needs = []*pb.Need{{Hold: hold, Pins: []*pb.Claim{{Job: "job", Snapshot: 1}}}} }
	staying := func() (numbers []uint64) {
		for _, h := range s.Holds() {
			if !Unwanted(h) {
				numbers = append(numbers, h.Number)
			}
		}
		return numbers
	}
	second, fourth := s.History[1], s.History[3]
	moveTo(2)
	assert.Equal(t, []uint64{2, 4}, staying(), "other drivers leave nothing out")
	assert.Empty(t, s.ToAudit())

	s.Audited = Audited{}
	assert.Equal(t, []uint64{1, 2, 4}, staying())
	assert.Equal(t, []tree.Snapshot{second}, s.ToAudit())

	s.Audited[second.UUID] = 2
	assert.Equal(t, []uint64{2, 4}, staying())
	assert.Empty(t, s.ToAudit())

	s.Audited[second.UUID] = 4 // It is wrong, and the fourth mends that.
	assert.Equal(t, []uint64{1, 2, 4}, staying())
	assert.Empty(t, s.ToAudit())
	s.Config.HoldBudget = 150 * gb // That would do, if the first could go.
	holds, count := s.ToEvacuate(d)
	assert.Equal(t, []uint64{2}, holds[:count])

	moveTo(3)
	assert.Equal(t, []uint64{1, 3, 4}, staying(), "the third has the same fault")
	moveTo(4)
	assert.Equal(t, []uint64{2, 4}, staying(), "the stores have what the second lacks")
	assert.Equal(t, []tree.Snapshot{fourth}, s.ToAudit())
}
