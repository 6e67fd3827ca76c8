package view

import (
	"context"
	"math"
	"time"

	"farsnap/internal/base/monitor"
)

// TakeTurns has the view wait for its turn in a crowd. spare returns the machine's spare cores. Call it before any read.
func (v *View) TakeTurns(spare func() float64) { v.follow.spareCores = spare }

// awaitTurn holds a read until the view's turn has come.
func (v *View) awaitTurn(ctx context.Context) {
	f := &v.follow
	f.Lock()
	queues := f.spareCores != nil && f.Queues()
	f.Unlock()
	for began := time.Now(); queues && monitor.Sleep(ctx, spareInterval); {
		spare := f.spareCores()
		if time.Since(began) > v.hintWait(math.MaxInt64) {
			spare = math.Inf(1)
		}
		v.updateList(func(now time.Time) {
			f.Queued(spare, now)
			queues = f.Queues()
		})
	}
}
