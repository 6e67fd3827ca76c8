package control

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// Every change of the site goes to all of its stores and workers. So stores that start together
// are enrolled together: after each change, a node rests this long for every store that is listed.
const enrolRest = 2 * time.Millisecond

// enrolment is one store's call.
type enrolment struct {
	store *pb.Member
	done  chan error // has room for one
}

func (s service) Enrol(ctx context.Context, store *pb.Member) (*pb.Site, error) {
	if _, _, err := net.SplitHostPort(store.Address); err != nil || store.Name == "" || proto.Size(store) > maxMemberBytes {
		return nil, invalid("a store needs a node.name, and a node.advertise like host:port, of under %d bytes together", maxMemberBytes)
	}
	if err := mayActFor(ctx, store.Name); err != nil {
		return nil, err
	}
	call := enrolment{store, make(chan error, 1)}
	select {
	case s.n.enrolling <- call:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err := <-call.done; err != nil {
		return nil, err
	}
	var site *pb.Site
	err := s.n.member.Do(ctx, func(tx *quorum.Tx) error { site = s.n.getSite(tx); return nil })
	return site, err
}

// enrolStores serves all the calls that are waiting with one transaction, again and again.
func (n *Node) enrolStores(ctx context.Context) {
	for rest := time.Duration(0); monitor.Sleep(ctx, rest); {
		calls := n.takeEnrolments(ctx)
		refusals := make([]error, len(calls))
		err := n.member.Do(ctx, func(tx *quorum.Tx) error {
			n.editSite(tx, func(site *pb.Site) {
				for i, call := range calls {
					refusals[i] = enrol(site, call.store)
				}
				rest = enrolRest * time.Duration(len(site.Stores))
			})
			return nil
		})
		for i, call := range calls {
			call.done <- cmp.Or(err, refusals[i])
		}
	}
}

// takeEnrolments waits for the first.
func (n *Node) takeEnrolments(ctx context.Context) (calls []enrolment) {
	select {
	case first := <-n.enrolling:
		calls = append(calls, first)
	case <-ctx.Done():
	}
	for {
		select {
		case next := <-n.enrolling:
			calls = append(calls, next)
		default:
			return calls
		}
	}
}

// enrol adds a store to a site, or brings its entry up to date.
func enrol(site *pb.Site, store *pb.Member) error {
	i, listed := findStore(site, store.Name)
	switch {
	case store.Retiring && slices.Contains(site.Retired, store.Name):
		return nil // It has left, and has yet to hear of that.
	case listed:
	case len(site.Stores) >= wire.MaxStores:
		return status.Errorf(codes.ResourceExhausted, "the site has %d stores, which is the limit; retire one first", wire.MaxStores)
	default:
		site.Retired = slices.DeleteFunc(site.Retired, func(name string) bool { return name == store.Name })
		site.Stores = slices.Insert(site.Stores, i, &pb.Member{Name: store.Name})
	}
	entry := site.Stores[i]
	entry.Address, entry.Machine, entry.Rack, entry.Boot = store.Address, store.Machine, store.Rack, store.Boot
	entry.Protocol = store.Protocol
	entry.Retiring = entry.Retiring || store.Retiring
	if store.Mended != 0 && store.Mended != entry.Mended {
		entry.Mended, site.Mended = store.Mended, rand.Uint64()|1 // After a wipe, the store's own could be one that a worker has had.
	}
	return nil
}
