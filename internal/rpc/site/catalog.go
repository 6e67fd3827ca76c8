package site

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// catalogTimeout is how long a catalog node that is up has at first, since it may be cut off from the others.
const catalogTimeout = 2 * time.Second

// Control returns the control service of whichever catalog node answers.
func (s *Site) Control() pb.ControlClient { return pb.NewControlClient(s) }

// Catalog returns the listing service of whichever catalog node answers.
func (s *Site) Catalog() pb.CatalogClient { return pb.NewCatalogClient(s) }

// Affinity is an option of a call. All processes that give the same key ask the same
// catalog node first. Zero leaves each to its own choice.
type Affinity struct {
	grpc.EmptyCallOption
	Key uint64
	// Relayed has a call for pages go to a store instead, where stores outnumber the catalog nodes.
	Relayed bool
}

// Invoke makes a unary call on a catalog node, and repeats it on others until one
// gives an answer that isn't UNAVAILABLE. A node that doesn't serve the method is passed
// over too, unless all are such and it reads no tree. The call must be safe to repeat. The
// time allowed for an attempt doubles each time that it runs out, so a slow call
// finishes too.
func (s *Site) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	spread, relayed := s.spread, false
	for _, option := range options {
		if a, ok := option.(Affinity); ok {
			if relayed = a.Relayed; a.Key != 0 {
				spread = int(rand.NewPCG(a.Key, 0).Uint64() >> 40)
			}
		}
	}
	if p := s.layout.Load().relay(spread); relayed && p != nil {
		return s.relayed(ctx, p, request, reply, func() error { return s.invoke(ctx, spread, method, request, reply, options) })
	}
	for {
		bound, err := s.bind(ctx, request)
		if err != nil {
			return err
		}
		if err := s.invoke(ctx, spread, method, bound, reply, options); bound == request || status.Code(err) != codes.Aborted {
			return err
		}
	}
}

// bind returns a request that would change what a pin's name means, with what it means now.
// An attempt that was given up may arrive long after the call has returned, and must
// then change nothing. Other requests are returned as they are.
func (s *Site) bind(ctx context.Context, request any) (_ any, err error) {
	switch r := request.(type) {
	case *pb.PinRequest:
		if r.Name != "" && r.Seen == nil && (r.Afresh || r.ChangesPin()) {
			r = proto.CloneOf(r)
			r.Seen, err = s.Control().Find(ctx, &pb.FindRequest{Name: r.Name, Uid: r.Owner.GetUid()})
		}
		return r, err
	case *pb.UnpinRequest:
		if r.Name != "" && r.Seen == nil {
			r = proto.CloneOf(r)
			r.Seen, err = s.Control().Find(ctx, &pb.FindRequest{Name: r.Name, Uid: r.Caller.GetUid()})
		}
		return r, err
	}
	return request, nil
}

// HomeLists returns the reading lists of the first catalog node that answers, so that all
// workers ask the same one.
func (s *Site) HomeLists() pb.ListsClient { return pb.NewListsClient(firstCatalog{s}) }

// Lists returns the reading lists of whichever catalog node answers.
func (s *Site) Lists() pb.ListsClient { return pb.NewListsClient(s) }

type firstCatalog struct{ *Site }

func (f firstCatalog) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if method == pb.Lists_Blocks_FullMethodName {
		return f.hedged(ctx, method, request, reply.(proto.Message), options)
	}
	return f.invoke(ctx, 0, method, request, reply, options)
}

// hedged also asks the second node if the first is late, and takes its answer unless that is an
// error. Every pack needs such a call, so a wait for the detector would stall a whole feed, and
// each worker would give up its sound parents.
func (f firstCatalog) hedged(ctx context.Context, method string, request any, reply proto.Message, options []grpc.CallOption) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copied, fromSecond := reply.ProtoReflect().New().Interface(), make(chan struct{})
	defer time.AfterFunc(f.stretchCatalogs(hedgeSlack), func() {
		nodes := f.layout.Load().preferred(0, method)
		if len(nodes) > 1 && f.MayRepeat() && nodes[1].conn.Invoke(ctx, method, request, copied, options...) == nil {
			close(fromSecond)
			cancel()
		}
	}).Stop()
	err := f.invoke(ctx, 0, method, request, reply, options)
	select {
	case <-fromSecond:
		proto.Reset(reply)
		proto.Merge(reply, copied)
		return nil
	default:
		return err
	}
}

func (s *Site) invoke(ctx context.Context, spread int, method string, request, reply any, options []grpc.CallOption) error {
	s.repeats.earn()
	began, allowed, crowded := time.Now(), catalogTimeout, false
	for {
		timeouts, strangers, nodes := 0, 0, s.slowLast(s.layout.Load().preferred(spread, method), method)
		for _, p := range nodes {
			started, wasUp := time.Now(), p.up()
			attempt, end := context.WithCancelCause(ctx)
			limit, patient := allowed, crowded || !wasUp
			w := p.watch(func() {
				if attempt.Err() != nil {
					return
				} else if why := s.whyLeave(p, nodes, time.Since(started), limit, patient); why != nil {
					end(why)
				}
			})
			err := p.conn.Invoke(attempt, method, request, reply, options...)
			w.stop()
			end(nil)
			code := status.Code(err)
			switch {
			case err != nil && ctx.Err() != nil:
				return s.gaveUp(ctx)
			case code == codes.Unimplemented: // It has another role or release.
				if strangers++; strangers == len(nodes) && !readsTree(method) {
					return err
				}
				s.noteTrouble(p, err)
			case code != codes.Unavailable && code != codes.DeadlineExceeded && (code != codes.Canceled || s.ctx.Err() != nil):
				s.trouble.Store(nil)
				p.took(time.Since(started))
				return err
			case time.Since(started) >= allowed/2:
				timeouts++
				p.took(time.Since(started))
				if errors.Is(context.Cause(attempt), context.DeadlineExceeded) {
					allowed = min(2*allowed, time.Hour)
				}
			}
			if code == codes.Unavailable {
				s.noteTrouble(p, err)
			}
		}
		crowded = crowded || timeouts > 0
		monitor.Sleep(ctx, s.pauseSince(began))
	}
}

// whyLeave says whether to give up an attempt on one of the nodes, and why. The node does its work all the same, so without
// a budget it gets several times as long. Once a whole round has timed out a call is patient, and a short silence no longer ends it.
func (s *Site) whyLeave(p *Peer, nodes []*Peer, waited, allowed time.Duration, patient bool) error {
	allowed = s.stretchCatalogs(allowed)
	switch {
	case !p.up() && !patient && !mostFalter(nodes) && s.repeats.take(silentBurst):
		return context.Canceled
	case p.DownFor(s.Stretch(maxSlack)) && slices.ContainsFunc(nodes, (*Peer).up):
		return context.Canceled
	case waited >= allowed*crowdedFactor, waited >= allowed && s.repeats.take(lateBurst):
		return context.DeadlineExceeded
	}
	return nil
}

// mostFalter reports whether most of the nodes are down, or have lately been silent.
func mostFalter(nodes []*Peer) bool {
	count := 0
	for _, p := range nodes {
		if !p.up() || p.lag.wasSilent() {
			count++
		}
	}
	return 2*count > len(nodes)
}

// readsTree reports a call for which a running job waits, however the nodes fail.
func readsTree(method string) bool {
	return strings.HasPrefix(method, "/"+pb.Catalog_ServiceDesc.ServiceName+"/")
}

// NewStream opens a stream on one catalog node. A stream doesn't fail over.
func (s *Site) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (stream grpc.ClientStream, err error) {
	for _, p := range s.layout.Load().preferred(s.spread, method) {
		if stream, err = p.conn.NewStream(ctx, desc, method, options...); err == nil {
			break
		}
	}
	return stream, err
}

// slowLast puts the nodes whose disks lag after the others that are up, if the call waits for their syncs.
func (s *Site) slowLast(nodes []*Peer, method string) []*Peer {
	slow := s.slowDisks.Load()
	if slow == nil || len(*slow) == 0 || !strings.HasPrefix(method, "/"+pb.Control_ServiceDesc.ServiceName+"/") {
		return nodes
	}
	var sound, rest []*Peer
	for _, p := range nodes {
		if p.up() && !slices.Contains(*slow, p.address) {
			sound = append(sound, p)
		} else {
			rest = append(rest, p)
		}
	}
	return append(sound, rest...)
}

// preferred returns the catalog nodes that serve a method, in the order in which to try them.
func (l *layout) preferred(spread int, method string) []*Peer {
	nodes := l.catalogs
	switch method {
	case pb.Catalog_List_FullMethodName, pb.Catalog_Lookup_FullMethodName, pb.Catalog_Stat_FullMethodName, pb.Catalog_Measure_FullMethodName:
		nodes = l.listers
	}
	up, down := make([]*Peer, 0, len(nodes)), []*Peer(nil)
	for i := range nodes {
		if p := nodes[(spread+i)%len(nodes)]; !p.up() {
			down = append(down, p)
		} else {
			up = append(up, p)
		}
	}
	return append(up, down...)
}
