package lease

import (
	"context"
	"slices"

	"farsnap/internal/rpc/pb"
)

// UnpinMany ends the pins of all.Ids, under its UnrenewedNanos and Uses, in as many calls as they need.
func UnpinMany(ctx context.Context, control pb.ControlClient, all *pb.UnpinRequest) (spared int, err error) {
	for ids := range slices.Chunk(all.Ids, pb.PinsAtOnce) {
		some := &pb.UnpinRequest{Caller: all.Caller, Ids: ids, UnrenewedNanos: all.UnrenewedNanos, Uses: map[string]uint64{}}
		for _, id := range ids {
			if use, given := all.Uses[id]; given {
				some.Uses[id] = use
			}
		}
		reply, err := control.Unpin(ctx, some)
		if err != nil {
			return spared, err
		}
		spared += len(reply.Spared)
	}
	return spared, nil
}
