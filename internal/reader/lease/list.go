package lease

import (
	"context"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const listRetry = 250 * time.Millisecond

// List returns the live pins. It waits while the stores may yet hand some back, as they do
// after the catalog nodes were wiped or restored.
func List(ctx context.Context, control pb.ControlClient) ([]*pb.Pin, error) {
	for {
		reply, err := pb.ListPins(ctx, control.Pins)
		if !reply.GetUnvouched() {
			return reply.GetPins(), err
		}
		if !monitor.Sleep(ctx, listRetry) {
			return nil, ctx.Err()
		}
	}
}
