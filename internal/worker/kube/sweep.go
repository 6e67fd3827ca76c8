package kube

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

const (
	// sweepInterval is short enough that `unpin --unrenewed` spares a waiting Job's pin.
	sweepInterval = 15 * time.Second
	sweepTimeout  = 5 * time.Minute
	// jobLabel stays on the pods of a Job that was deleted with --cascade=orphan.
	jobLabel = "batch.kubernetes.io/controller-uid"
)

// Sweep renews the pins of unfinished Jobs, and ends the other Jobs' own, until ctx ends.
// It keeps no state, so it catches up after any outage, and several may run at once.
func (c *Cluster) Sweep(ctx context.Context, control pb.ControlClient) {
	for ctx.Err() == nil {
		if err := c.sweep(ctx, control); err != nil && ctx.Err() == nil {
			slog.Warn("can't sweep the pins of Jobs; trying again", "error", err)
		}
		monitor.Sleep(ctx, sweepInterval)
	}
}

func (c *Cluster) sweep(ctx context.Context, control pb.ControlClient) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	// The pins come first. A Job exists before its pin does, so one that a later list lacks has been deleted.
	listed, err := lease.List(ctx, control)
	if err != nil {
		return err
	}
	needed, err := c.pinsOfUnfinishedJobs(ctx)
	if err != nil {
		return err
	}
	var renew []*pb.Pin
	over := map[string][]*pb.Pin{} // by namespace
	for _, pin := range listed {
		switch namespace, own := c.namespaceOf(pin.Name); {
		case pin.Owner.GetUid() != 0: // Each user has their own names.
		case needed[pin.Name]:
			renew = append(renew, pin)
		case own:
			over[namespace] = append(over[namespace], pin)
		}
	}
	for some := range slices.Chunk(renew, pb.PinsAtOnce) {
		if _, err := control.Renew(ctx, &pb.RenewRequest{Pins: some, Listed: true}); err != nil {
			return err
		}
	}
	for namespace, pins := range over {
		if err := c.endUnused(ctx, control, namespace, pins); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) pinsOfUnfinishedJobs(ctx context.Context) (map[string]bool, error) {
	names := map[string]bool{}
	return names, each(ctx, c.api.Resource(jobs), "", func(j *job) {
		if j.finished() {
			return
		}
		names[c.jobPin(j.Namespace, string(j.UID))] = true
		for _, name := range j.Spec.Template.pins() {
			names[namedPin(j.Namespace, name)] = name != ""
		}
	})
}

// endUnused ends Jobs' pins, but for those of pods that are still running, as in a deleted Job's grace period.
func (c *Cluster) endUnused(ctx context.Context, control pb.ControlClient, namespace string, pins []*pb.Pin) error {
	used := map[string]bool{}
	err := each(ctx, c.api.Resource(pods).Namespace(namespace), "status.phase!=Succeeded,status.phase!=Failed", func(p *pod) {
		used[c.jobPin(namespace, p.jobUID())], used[c.jobPin(namespace, p.Labels[jobLabel])] = true, true
	})
	if err != nil {
		return err
	}
	request := &pb.UnpinRequest{Caller: lease.OwnerOf(0)}
	for _, pin := range pins {
		if !used[pin.Name] {
			request.Ids = append(request.Ids, pin.Id)
		}
	}
	if len(request.Ids) > 0 {
		_, err = control.Unpin(ctx, request)
	}
	return err
}
