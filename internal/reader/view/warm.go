package view

import (
	"context"
	"errors"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// Warm has the stores fetch blocks in the link's lowest class. It waits for as long as the pin lives.
// No job is held up by that, so it doesn't count as a stall.
func (v *View) Warm(ctx context.Context, ids []block.ID) (site.Outcome, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer v.cancelOnceOver(cancel)()
	outcome, err := v.host.site.Hydrate(ctx, site.Ask{Class: pb.Class_CLASS_BACKGROUND, Job: v.Account()}, ids)
	if err != nil && errors.Is(context.Cause(ctx), ErrStale) {
		return outcome, ErrStale
	}
	if err == nil && len(outcome.Gone)+len(outcome.Failed) > 0 && v.lease.Over(ctx) { // The source keeps nothing for an ended pin.
		return outcome, ErrStale
	}
	return outcome, err
}
