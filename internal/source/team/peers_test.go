package team

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
)

func TestTheHungryShareWhatTheOthersLeave(t *testing.T) {
	now, p := time.Now(), newPeers(&Member{}, nil, false)
	p.others["b"], p.others["c"] = &peer{}, &peer{}
	var sent int64
	after := func(d time.Duration, bHungry, cUp bool) (part float64) {
		for end := now.Add(d); now.Before(end); {
			now, sent = now.Add(loadInterval), sent+10
			p.others["b"].hear(&pb.MachineLoad{Hungry: bHungry}, nil, nil, now)
			if cUp {
				p.others["c"].hear(&pb.MachineLoad{WireBytes: sent}, nil, nil, now)
			}
			part = p.part(&pb.MachineLoad{Hungry: true, Limits: &pb.LinkLimits{LinkBytesPerSecond: new(int64(1000))}}, now).Link
		}
		return part
	}
	assert.InDelta(t, 1.0/3, after(loadInterval, false, true), 0.001, "the others may just have become hungry too")
	assert.InDelta(t, 0.9, after(time.Second, false, true), 0.001)
	assert.InDelta(t, 0.45, after(loadInterval, true, true), 0.001)
	assert.InDelta(t, 0.5, after(2*partLasts, true, false), 0.001)
}
