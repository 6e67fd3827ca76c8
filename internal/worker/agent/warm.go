package agent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	"farsnap/internal/base/config"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/warm"
)

const (
	// maxWarmsPerUser bounds the memory that one user's tasks take. More wait.
	maxWarmsPerUser = 8
	// warmCacheBytes gives each task its own listings, so that a long walk doesn't
	// push out those of the jobs.
	warmCacheBytes = 128 << 20
)

// warmer implements pb.WarmerServer.
type warmer struct {
	pb.UnsafeWarmerServer
	agent *agent
	turns sync.Map // *semaphore.Weighted by turnKey
}

// turnKey keeps the tasks that fetch nothing from waiting behind those that do.
type turnKey struct {
	uid     uint32
	fetches bool
	orders  bool
}

func (w *warmer) Warm(stream pb.Warmer_WarmServer) error {
	ctx := stream.Context()
	caller := local.CallerOf(ctx)
	order, err := stream.Recv()
	if err != nil {
		return err
	}
	if order.Verb == pb.WarmVerb_WARM_VERB_EVICT && caller.UID != 0 {
		return errors.New("permission denied: the stores are shared by all users, so only root may evict")
	}
	done, err := w.takeTurn(ctx, turnKey{uid: caller.UID, fetches: order.Verb == pb.WarmVerb_WARM_VERB_WARM})
	if err != nil {
		return err
	}
	defer done()
	send := func(r warm.Report) error {
		report, _ := json.Marshal(r)
		return stream.Send(&pb.WarmProgress{Report: report})
	}
	report, err := w.agent.warm(ctx, caller, order, w.agent.leaseOf, func() ([]*pb.WarmTarget, error) {
		part, err := stream.Recv()
		if err == nil && len(part.Targets) == 0 {
			err = io.EOF
		}
		return part.GetTargets(), err
	}, func(r warm.Report) { _ = send(r) }) // The stream's end also ends ctx.
	return errors.Join(err, send(report))
}

func (w *warmer) takeTurn(ctx context.Context, key turnKey) (done func(), err error) {
	stored, _ := w.turns.LoadOrStore(key, semaphore.NewWeighted(maxWarmsPerUser))
	turn := stored.(*semaphore.Weighted)
	return func() { turn.Release(1) }, turn.Acquire(ctx, 1)
}

// leaseOf returns the lease of a mounted view, or nil.
func (a *agent) leaseOf(id string) *lease.Lease {
	a.mu.Lock()
	defer a.mu.Unlock()
	if m := a.views[id]; m != nil {
		return m.lease
	}
	return nil
}

// warm runs a task with the caller's permissions.
func (p pinner) warm(ctx context.Context, caller *local.Caller, order *pb.WarmOrder, leaseOf func(string) *lease.Lease,
	next func() ([]*pb.WarmTarget, error), progress func(warm.Report),
) (warm.Report, error) {
	task, closeViews := p.warmTask(ctx, caller, order, leaseOf)
	defer closeViews()
	task.Next, task.Progress = next, progress
	return task.Run(ctx)
}

func (p pinner) warmTask(ctx context.Context, caller *local.Caller, order *pb.WarmOrder, leaseOf func(string) *lease.Lease) (_ *warm.Task, closeViews func()) {
	p.host = view.NewHost(p.site, warmCacheBytes)
	var all []opened
	closeViews = func() {
		for _, o := range all {
			o.view.Close()
			_ = o.lease.Release(context.WithoutCancel(ctx)) // It fails only when its context ends.
		}
	}
	open := func(ctx context.Context, id string) (_ *view.View, err error) {
		var o opened
		if id != "" {
			o, err = p.openMounted(ctx, caller, leaseOf(id), order.Pin)
		} else {
			// A mistyped name mustn't make a pin.
			request := lease.Request{Name: order.Pin, Owner: lease.OwnerOf(caller.UID), JoinOnly: order.Pin != ""}
			o, err = p.open(ctx, caller, request, view.Options{})
		}
		if err == nil {
			all = append(all, o)
		}
		return o.view, err
	}
	return &warm.Task{Site: p.site, Verb: order.Verb, Open: open, May: userOf(caller).May, SourcePath: string(order.SourcePath)}, closeViews
}

// openMounted takes a lease of its own, since the mount may end first.
func (p *pinner) openMounted(ctx context.Context, caller *local.Caller, l *lease.Lease, pin string) (opened, error) {
	switch name, err := lease.ResolveName(pin); {
	case err != nil:
		return opened{}, err
	case l == nil:
		return opened{}, errors.New("a path lies in a view that this config's agent doesn't serve; use the config of the worker that mounted it")
	case pin != "" && !l.Pin().IsNamed(name, caller.UID):
		return opened{}, fmt.Errorf("a path lies in a view of another pin than %q; leave out --pin, or start the path with a slash and the top of the tree", pin)
	}
	o, err := p.enter(ctx, caller, l.Another(), view.Options{})
	if err != nil {
		return opened{}, o.lease.Abandon(ctx, err)
	}
	return o, nil
}

// Warm runs `warm`, `estimate` or `evict` with any config of the destination. With
// an error it returns the last report that it got.
func Warm(ctx context.Context, cfg *config.Config, order *pb.WarmOrder, targets *warm.Targets, progress func(warm.Report)) (warm.Report, error) {
	if cfg.Agent != nil {
		c, err := Dial(cfg)
		if err != nil {
			return warm.Report{}, err
		}
		defer c.Close()
		return c.warm(ctx, order, targets, progress)
	}
	// Whoever can read a node's key can read the whole tree, as root does.
	return warmHere(ctx, cfg, &local.Caller{}, order, targets, progress)
}

// WarmAs warms paths with a user's permissions, and needs no agent. A bad path is an error, but doesn't stop the others.
func WarmAs(ctx context.Context, cfg *config.Config, user *local.Caller, pin string, paths []string, progress func(warm.Report)) error {
	order := &pb.WarmOrder{Verb: pb.WarmVerb_WARM_VERB_WARM, Pin: pin}
	targets, err := listOf(order.Verb, paths)
	if err != nil {
		return err
	}
	defer targets.Close()
	report, err := warmHere(ctx, cfg, user, order, targets, progress)
	progress(report)
	return cmp.Or(err, report.Err())
}

func listOf(verb pb.WarmVerb, paths []string) (*warm.Targets, error) {
	list := &bytes.Buffer{}
	for _, path := range paths {
		fmt.Fprintln(list, warm.Line(path))
	}
	return warm.NewTargets(verb, nil, list)
}

func warmHere(ctx context.Context, cfg *config.Config, user *local.Caller, order *pb.WarmOrder, targets *warm.Targets, progress func(warm.Report)) (warm.Report, error) {
	p, err := newPinner(cfg, "", 1<<20)
	if err != nil {
		return warm.Report{}, err
	}
	defer p.site.Close()
	defer p.leases.Close()
	return p.warm(ctx, user, order, func(string) *lease.Lease { return nil }, targets.Next, progress)
}

func (c *Client) warm(ctx context.Context, order *pb.WarmOrder, targets *warm.Targets, progress func(warm.Report)) (r warm.Report, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream, err := pb.NewWarmerClient(c.conn).Warm(ctx)
	if err != nil {
		return r, Plain(err)
	}
	go func() {
		for again := order.Verb == pb.WarmVerb_WARM_VERB_WARM; stream.Send(order) == nil; { // Recv tells why a Send has failed.
			part, err := targets.Next()
			if errors.Is(err, io.EOF) && again {
				again = false // The empty part ends the first time through.
			} else if errors.Is(err, io.EOF) {
				_ = stream.CloseSend()
				return
			} else if err != nil {
				cancel(err)
				return
			}
			order = &pb.WarmOrder{Targets: part}
		}
	}()
	return lastReport(ctx, stream.Recv, progress)
}

// lastReport follows a stream of reports in JSON to its end.
func lastReport[Report any, Reply interface{ GetReport() []byte }](ctx context.Context, recv func() (Reply, error), progress func(Report)) (r Report, _ error) {
	for {
		reply, err := recv()
		switch {
		case errors.Is(err, io.EOF):
			return r, nil
		case err != nil && ctx.Err() != nil:
			return r, context.Cause(ctx)
		case err != nil:
			return r, Plain(err)
		}
		var next Report
		if err := json.Unmarshal(reply.GetReport(), &next); err != nil {
			return r, err
		}
		r = next
		progress(r)
	}
}
