package link

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
)

func TestOnlyAFullLinkShowsItsRate(t *testing.T) {
	s := NewServer(nil, 0, 0)
	run := func(seconds, every int, bytes int64, backlog bool) (least, most float64) {
		for second := 1; second <= seconds; second++ {
			if second%every == 0 {
				s.meter.received(bytes, time.Duration(every)*time.Second)
			}
			s.meter.advance(time.Second, backlog, 0.5)
		}
		return s.EvacuationRate()
	}
	least, most := run(10, 1, 4000, false)
	assert.InDelta(t, 2000, least, 1)
	assert.True(t, math.IsInf(most, 1))

	_, most = run(60, 30, 9e6, true)
	assert.InDelta(t, 150e3, most, 1, "the connections finish together")
	least, _ = run(10, 1, 4000, false)
	assert.InDelta(t, 150e3, least, 1, "a quiet time says nothing")
	least, _ = run(2, 1, 100e6, true)
	assert.InDelta(t, 50e6, least, 1)
	_, most = run(30, 1, 1e6, true)
	assert.InEpsilon(t, 0.5e6, most, 0.01, "the link has become slower")

	s.linkCap.rate = 1000
	least, most = s.EvacuationRate()
	assert.Equal(t, [2]float64{500, 500}, [2]float64{least, most})
}

func TestAProbeShowsTheRateOfAnIdleLink(t *testing.T) {
	for name, c := range map[string]struct{ rate, wanted float64 }{"fast": {0, 1e6}, "slow": {1e6, 50e6}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := nearby
			options.Rate = int64(c.rate)
			r := newRig(t, options)
			store := r.store()
			r.server.Probe(c.wanted)
			r.eventually(func(*pb.LinkReport) bool {
				least, most := r.server.EvacuationRate()
				return least >= c.wanted || most < c.wanted
			})
			if _, most := r.server.EvacuationRate(); c.rate > 0 {
				assert.Less(t, most, 2*c.rate)
			}
			r.eventually(func(report *pb.LinkReport) bool { return report.InFlightBytes == 0 })
			fetchAll(t, store, waited, "job", smallFiles(noise, 3)).wait()
		})
	}
}
