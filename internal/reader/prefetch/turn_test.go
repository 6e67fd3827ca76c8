package prefetch

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/list"
)

func TestACrowdHasFewerPacksUnderWay(t *testing.T) {
	for crowd, packs := range map[int64]int{turnCrowd - 1: laterWindow / list.SegmentBytes, turnCrowd: crowdBytesOut / list.SegmentBytes} {
		s := join(t, 100*perPack, false)
		s.crowd, s.window.hitBytes = crowd, firstWaveWindow
		s.answer()
		assert.InDelta(t, packs, len(s.out), 1, "of %d", crowd)
	}
}
