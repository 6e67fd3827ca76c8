package replica

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/meta/evacuate"
	"farsnap/internal/rpc/pb"
)

// AuditPins implements pb.ReplicaServer.
func (r *Replica) AuditPins(ctx context.Context, _ *pb.Empty) (*pb.PinAudit, error) {
	if r.control == nil {
		return nil, status.Error(codes.Unimplemented, "a mirror doesn't know the pins")
	}
	r.auditing.Lock()
	defer r.auditing.Unlock()
	before, err := r.control.State(ctx)
	if err != nil {
		return nil, err
	} else if before.Unvouched {
		return nil, status.Error(codes.Aborted, "the stores may yet hand back pins; try again when `farsnap status` shows no problem")
	}
	outcomes := evacuate.Audit(ctx, r.catalog, r.stores, before.Pins.List())
	// The stores and the catalog let go of a pin that has ended meanwhile.
	after, err := r.control.State(ctx)
	audit := &pb.PinAudit{}
	for _, pin := range after.Pins.List() {
		if outcome := outcomes[pin.Id]; outcome.Lost {
			audit.Hurt = append(audit.Hurt, pin.Job())
		} else if outcome.Err != nil {
			err = outcome.Err
		}
	}
	if err != nil && len(audit.Hurt) == 0 {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	slices.Sort(audit.Hurt)
	return audit, nil
}
