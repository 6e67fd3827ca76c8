package replica

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog/transfer"
	"farsnap/internal/rpc/pb"
)

func TestOnlyATransferThatDoesNotMoveIsStalled(t *testing.T) {
	waiting := transfer.Missing{Requests: []*pb.SegmentRequest{{}}}
	stalls := func(at func(second int) (transfer.Missing, uint64, int)) bool {
		var clock stallClock
		for second := range 100 {
			if clock.tick(at(second)); clock.quiet >= stallAfter {
				return true
			}
		}
		return false
	}
	assert.True(t, stalls(func(s int) (transfer.Missing, uint64, int) { return waiting, uint64(s) * 100, 0 }), "only pings arrive")
	assert.True(t, stalls(func(s int) (transfer.Missing, uint64, int) { return waiting, uint64(s%2) << 20, s }), "each large answer is cut short")
	assert.False(t, stalls(func(s int) (transfer.Missing, uint64, int) { return waiting, uint64(s) * 12_500, 0 }), "a link of 100 kb/s")
	assert.False(t, stalls(func(s int) (transfer.Missing, uint64, int) {
		return transfer.Missing{Requests: waiting.Requests, Got: int64(s / 5)}, 0, 0
	}), "small segments arrive")
	assert.False(t, stalls(func(int) (transfer.Missing, uint64, int) {
		return transfer.Missing{Requests: waiting.Requests, Busy: true}, 0, 0
	}), "it applies what an earlier attempt brought")
}

func TestOnlyANodeThatGetsWhatTheLeaderMissesCanLead(t *testing.T) {
	r := leader("1", "1", "1", "1")
	r.reachesSource, r.reachesStores, r.askedAt = true, true, time.Now().Add(time.Hour)
	assert.True(t, r.canLeadLocked())
	r.neighbours["b"].stalled = []*pb.SegmentRequest{{}}
	assert.False(t, r.canLeadLocked(), "it may have the same fault")
	r.gotStalled = true
	assert.True(t, r.canLeadLocked())
}

func TestOnlyALateAnswerMakesANodeSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e echoes
		var calls sync.WaitGroup
		after := func(delay time.Duration) func(context.Context) error {
			return func(ctx context.Context) error { monitor.Sleep(ctx, delay); return ctx.Err() }
		}
		all := []*pb.Member{{Address: "quick"}, {Address: "late"}, {Address: "paused"}}
		pings := map[string]func(context.Context) error{"quick": after(0), "late": after(8 * time.Second), "paused": after(0)}
		for second := range 40 {
			e.send(t.Context(), &calls, pings)
			time.Sleep(heartbeat)
			synctest.Wait()
			pings["paused"] = after(time.Hour)
			if second > 8 {
				assert.Equal(t, []string{"late"}, e.slow())
				assert.Equal(t, 1, e.reached(all))
			}
		}
		calls.Wait()
	})
}
