package agent

import (
	"context"
	"errors"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/worker/local"
)

// pinner takes pins and opens views of them for users.
type pinner struct {
	site   *site.Site
	leases *lease.Manager
	host   *view.Host
}

func newPinner(cfg *config.Config, stateDir string, cacheBytes int64) (*pinner, error) {
	s, err := site.FromConfig(cfg)
	if err != nil {
		return nil, err
	}
	leases, err := lease.NewManager(s, stateDir)
	if err != nil {
		s.Close()
		return nil, err
	}
	return &pinner{site: s, leases: leases, host: view.NewHost(s, cacheBytes)}, nil
}

func optionsOf(r *pb.ViewRequest) view.Options {
	return view.Options{LookAhead: r.LookAhead, ReadTimeout: time.Duration(r.ReadTimeoutNanos)}
}

// leaseFor is what a caller's request asks of the destination.
func leaseFor(caller *local.Caller, r *pb.ViewRequest) lease.Request {
	return lease.Request{
		Name: r.Pin, Subtree: string(r.Subtree), Owner: lease.OwnerOf(caller.UID), Job: caller.Job, Afresh: r.Borrower.GetAfresh(),
		Sharing: r.Sharing, MaxAge: time.Duration(r.MaxAgeNanos), Fresh: r.Fresh,
		Shell: r.Shell && pb.IsShellName(r.Pin), Claim: r.Claim, DespiteRestore: r.DespiteRestore, FirstUseUnix: r.FirstUseUnix,
	}
}

// opened is a pin with a view of it.
type opened struct {
	lease *lease.Lease
	view  *view.View
	above []*pb.EntryReply // the directories above its top that may be closed to other users
}

// open joins or makes a pin, and opens it if the caller may see its top directory.
func (p *pinner) open(ctx context.Context, caller *local.Caller, r lease.Request, options view.Options) (opened, error) {
	l, err := p.leases.Acquire(ctx, r)
	if err != nil {
		return opened{}, err
	}
	o, err := p.enter(ctx, caller, l, options)
	if err != nil {
		return opened{}, giveUp(ctx, l, err)
	}
	return o, nil
}

// giveUp lets go of a lease that led to no view, and returns why. A job's pin always
// stays, since its other nodes and its next attempt need it.
func giveUp(ctx context.Context, l *lease.Lease, why error) error {
	if strings.HasPrefix(l.Pin().Name, pb.SlurmPrefix) {
		return errors.Join(why, l.Release(context.WithoutCancel(ctx)))
	}
	return l.Abandon(ctx, why)
}

// What Pin has done.
const (
	Made   = "made"
	Joined = "joined"
	Afresh = "afresh" // made, under a name whose last pin has ended
)

// pin makes a named pin, which nothing renews until a view joins it.
func (p *pinner) pin(ctx context.Context, caller *local.Caller, r *pb.ViewRequest) (*pb.ViewGrant, error) {
	if r.Pin == "" {
		return nil, errors.New("a pin needs a name")
	}
	request := leaseFor(caller, r)
	request.Afresh, request.Lifetime, request.Like = true, time.Duration(r.LifetimeNanos), r.Like
	o, err := p.open(ctx, caller, request, view.Options{})
	if err != nil {
		return nil, err
	}
	o.view.Close()
	grant := &pb.ViewGrant{View: &pb.AgentView{Pin: o.lease.Pin()}, Outcome: Made}
	if !o.lease.Made() {
		grant.Outcome = Joined
	} else if o.lease.Pin().Replaces != "" {
		grant.Outcome = Afresh
	}
	return grant, o.lease.Release(ctx)
}
