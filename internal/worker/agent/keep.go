package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc"

	"farsnap/internal/base/config"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/keep"
	"farsnap/internal/worker/local"
)

// keeping implements pb.KeepingServer.
type keeping struct {
	pb.UnsafeKeepingServer
	*warmer
}

func (k keeping) Keep(stream pb.Keeping_KeepServer) error {
	ctx := stream.Context()
	order, err := stream.Recv()
	if err != nil {
		return err
	}
	done, err := k.takeTurn(ctx, turnKey{uid: local.CallerOf(ctx).UID})
	if err != nil {
		return err
	}
	send := func(r keep.Report) error {
		report, _ := json.Marshal(r)
		return stream.Send(&pb.KeepProgress{Report: report})
	}
	report, err := k.agent.keepRules(ctx, local.CallerOf(ctx), order, k.agent.leaseOf, func() ([]*pb.WarmTarget, error) {
		part, err := stream.Recv()
		return part.GetTargets(), err
	}, done, func(r keep.Report) { _ = send(r) }) // The stream's end also ends ctx.
	return errors.Join(Plain(err), send(report))
}

// keepRules runs a task with the caller's permissions. It lets go of its pins, and calls idle, before any long wait.
func (p pinner) keepRules(ctx context.Context, caller *local.Caller, order *pb.KeepOrder, leaseOf func(string) *lease.Lease,
	next func() ([]*pb.WarmTarget, error), idle func(), progress func(keep.Report),
) (keep.Report, error) {
	targets, closeViews := p.warmTask(ctx, caller, &pb.WarmOrder{SourcePath: order.SourcePath}, leaseOf)
	targets.Next = next
	letGo := sync.OnceFunc(func() { closeViews(); idle() })
	defer letGo()
	task := keep.Task{
		Rules: pb.NewRulesClient(p.site), Order: order, Targets: targets, Owner: lease.OwnerOf(caller.UID), GIDs: caller.GIDs,
		Progress: func(r keep.Report) { letGo(); progress(r) },
	}
	return task.Run(ctx)
}

func keepHere(ctx context.Context, cfg *config.Config, user *local.Caller, order *pb.KeepOrder, next func() ([]*pb.WarmTarget, error), progress func(keep.Report)) (keep.Report, error) {
	p, err := newPinner(cfg, "", 1<<20)
	if err != nil {
		return keep.Report{}, err
	}
	defer p.site.Close()
	defer p.leases.Close()
	return p.keepRules(ctx, user, order, func(string) *lease.Lease { return nil }, next, func() {}, progress)
}

// KeepAs makes one rule of a user's, and needs no agent. It leaves out bad paths, and fails with FAILED_PRECONDITION if the rest don't fit.
func KeepAs(ctx context.Context, cfg *config.Config, user *local.Caller, name []byte, paths []string) (keep.Report, error) {
	targets, err := listOf(pb.WarmVerb_WARM_VERB_ESTIMATE, paths)
	if err != nil {
		return keep.Report{}, err
	}
	defer targets.Close()
	return keepHere(ctx, cfg, user, &pb.KeepOrder{Verb: pb.KeepOrder_ADD, Name: name}, targets.Next, func(keep.Report) {})
}

// KeepRules runs `keep` with any config of the destination. With an error it returns the last report that it got.
func KeepRules(ctx context.Context, cfg *config.Config, order *pb.KeepOrder, next func() ([]*pb.WarmTarget, error), progress func(keep.Report)) (r keep.Report, err error) {
	if cfg.Agent == nil {
		r, err = keepHere(ctx, cfg, &local.Caller{}, order, next, progress)
		return r, Plain(err)
	}
	c, err := Dial(cfg)
	if err != nil {
		return r, err
	}
	defer c.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream, err := pb.NewKeepingClient(c.conn).Keep(ctx, grpc.MaxCallRecvMsgSize(4*pb.RuleStateBytes))
	if err != nil {
		return r, Plain(err)
	}
	go func() {
		for stream.Send(order) == nil { // Recv tells why a Send has failed.
			part, err := next()
			if order = (&pb.KeepOrder{Targets: part}); errors.Is(err, io.EOF) {
				_ = stream.CloseSend()
				return
			} else if err != nil {
				cancel(err)
				return
			}
		}
	}()
	return lastReport(ctx, stream.Recv, progress)
}
