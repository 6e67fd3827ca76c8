package agent

import (
	"context"
	"errors"
	"time"

	"farsnap/internal/agent/local"
	"farsnap/internal/config"
	"farsnap/internal/lease"
	"farsnap/internal/site"
	"farsnap/internal/view"
	"farsnap/internal/wire/pb"
)

// pinner takes pins and opens views of them for users.
type pinner struct {
	site   *site.Site
	leases *lease.Keeper
	host   *view.Host
}

func newPinner(cfg *config.Config, stateDir string, cacheBytes int64) (*pinner, error) {
	s, err := site.FromConfig(cfg)
	if err != nil {
		return nil, err
	}
	leases, err := lease.NewKeeper(s, stateDir)
	if err != nil {
		s.Close()
		return nil, err
	}
	return &pinner{site: s, leases: leases, host: view.NewHost(s, cacheBytes)}, nil
}

func optionsOf(r *pb.ViewRequest) view.Options {
	return view.Options{LookAhead: r.LookAhead, ReadTimeout: time.Duration(r.ReadTimeoutNanos)}
}

// open joins or makes a pin, and opens it if the caller may see its top directory.
func (p *pinner) open(ctx context.Context, caller *local.Caller, r *pb.ViewRequest, afresh bool) (*lease.Lease, *view.View, error) {
	l, err := p.leases.Acquire(ctx, lease.Request{Name: r.Pin, Subtree: string(r.Subtree), Owner: lease.OwnerOf(caller.UID), Afresh: afresh})
	if err != nil {
		return nil, nil, err
	}
	var v *view.View
	if err = mayReach(ctx, p.site.Catalog(), l.Pin(), caller); err == nil {
		v, err = p.host.Open(ctx, l, optionsOf(r))
	}
	if err != nil {
		return nil, nil, errors.Join(err, l.Undo(context.WithoutCancel(ctx)))
	}
	return l, v, nil
}

// pin makes a named pin, which nothing renews until a view joins it.
func (p *pinner) pin(ctx context.Context, caller *local.Caller, r *pb.ViewRequest) (*pb.Pin, error) {
	if r.Pin == "" {
		return nil, errors.New("a pin needs a name")
	}
	l, v, err := p.open(ctx, caller, r, true)
	if err != nil {
		return nil, err
	}
	v.Close()
	return l.Pin(), l.Release(ctx)
}
