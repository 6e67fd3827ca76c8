package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"

	"farsnap/internal/base/printable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/sources"
)

func (r *Replica) watchMachines(ctx context.Context) {
	r.finder.Run(ctx, func(m sources.Machines) { r.mu.Update(func() { r.machines = m }) })
}

// noteLink takes the outcome of a call to the source, or to its taker. It reports whether only the taker is out of reach.
func (r *Replica) noteLink(err error) bool {
	machines := r.finder.Machines()
	silent, others := r.finder.Silent()
	var whole, taker, readers error
	if err == nil {
		r.mu.Lock()
		silent = slices.DeleteFunc(silent, func(address string) bool { // The taker reports those that are down.
			return !slices.ContainsFunc(r.report.GetMachines(), func(m *pb.MachineReport) bool { return m.Address == address && m.Up && !m.Takes })
		})
		r.mu.Unlock()
		if len(silent) > 0 {
			readers = errors.New(printable.Few(silent))
		}
	} else if len(machines.All) > 1 && others {
		taker = fmt.Errorf("%s: %s", machines.Taker, status.Convert(err).Message())
	} else {
		whole = err
	}
	r.linkFailure.Note("reach the source at "+r.cfg.Destination.Source,
		"check the link, the source daemon and destination.source; meanwhile jobs see the head, and wait for files that aren't hydrated", whole)
	r.linkFailure.Note("reach the source machine that takes snapshots",
		"start it, or run `farsnap handover` on another; meanwhile jobs see the head, and the others serve their reads", taker)
	r.readerFailure.Note("reach some of the source's machines",
		"check their source.advertise, and the firewalls on the way; meanwhile the others serve their reads", readers)
	return taker != nil
}
