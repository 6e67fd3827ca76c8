package agent

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/site"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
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

// JobPinPrefix begins the names of the pins of one user's Slurm jobs.
func JobPinPrefix(uid uint32) string { return fmt.Sprintf("%s%d/", jobPins, uid) }

const jobPins = "slurm/"

// mayUseName keeps other users off the names of jobs' pins. Those are easy to guess,
// and whoever made one first could choose the job's tree, or end it.
func mayUseName(name string, caller *local.Caller) error {
	if caller.UID != 0 && strings.HasPrefix(name, jobPins) && !strings.HasPrefix(name, JobPinPrefix(caller.UID)) {
		return fmt.Errorf("permission denied: the pin name %q is kept for another user's Slurm job; choose one that doesn't begin with %s", name, jobPins)
	}
	return nil
}

// open joins or makes a pin, and opens it if the caller may see its top directory.
func (p *pinner) open(ctx context.Context, caller *local.Caller, r *pb.ViewRequest, afresh bool) (*lease.Lease, *view.View, error) {
	if err := mayUseName(r.Pin, caller); err != nil {
		return nil, nil, err
	}
	l, err := p.leases.Acquire(ctx, lease.Request{
		Name: r.Pin, Subtree: string(r.Subtree), Owner: lease.OwnerOf(caller.UID), Afresh: afresh, Job: caller.Job,
	})
	if err != nil {
		return nil, nil, err
	}
	var v *view.View
	if err = mayReach(ctx, p.site.Catalog(), l.Pin(), caller); err == nil {
		v, err = p.host.Open(ctx, l, optionsOf(r))
	}
	if err != nil {
		return nil, nil, giveUp(ctx, l, err)
	}
	return l, v, nil
}

// giveUp lets go of a lease that led to no view, and returns why. A job's pin always
// stays, since its other nodes and its next attempt need it.
func giveUp(ctx context.Context, l *lease.Lease, why error) error {
	if strings.HasPrefix(l.Pin().Name, jobPins) {
		return errors.Join(why, l.Release(context.WithoutCancel(ctx)))
	}
	return l.Abandon(ctx, why)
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
