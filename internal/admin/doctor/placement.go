package doctor

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

const resolveTimeout = 10 * time.Second

// resolver returns a host's IP addresses.
type resolver func(ctx context.Context, host string) ([]string, error)

// placement says what the two copies of a block will outlast, once this node runs with its config.
func (r *Report) placement(ctx context.Context, cfg *config.Config, current *pb.Site, resolve resolver) {
	const check = "copies"
	stores := current.Staying()
	if n := cfg.Node; n.Store != nil {
		stores = slices.DeleteFunc(stores, func(m *pb.Member) bool { return m.Name == n.Name })
		stores = append(stores, &pb.Member{Name: n.Name, Address: n.Advertise, Machine: n.Machine, Rack: n.Rack})
	}
	machines, racks := map[string]int{}, map[string]int{}
	var rackless string
	for _, m := range stores {
		if machines[m.Place().Machine]++; m.Rack != "" {
			racks[place.Rack(m.Rack)]++
		} else {
			rackless = m.Name
		}
	}
	one, other := passingForTwo(ctx, stores, resolve)
	switch widest := pb.RingOf(stores).Widest(); {
	case len(stores) == 0:
	case len(stores) == 1 && cfg.Destination.AcceptOneCopy:
		r.ok(check, "the site has one store, and accepts one copy of evacuated data")
	case len(stores) == 1:
		r.add(check, Warning, store.OneStoreRemedy, "the site has one store, so no pin is evacuated, and held snapshots may fill the source")
	case widest == place.SameMachine:
		r.add(check, Warning, "add a store on another machine, or set node.machine if they only share an address",
			"all stores are on the machine %q, so evacuated data is lost with it", stores[0].Place().Machine)
	case one != nil:
		r.add(check, Warning, "set node.machine on both and restart them: to one name, unless they only share an address",
			"the stores %q and %q have the same IP address, but count as two machines, so both copies of a block may be on one", one.Name, other.Name)
	case len(racks) > 0 && rackless != "":
		r.add(check, Warning, "set node.rack on every store", "store %q names no rack and others do, so two copies may share its rack", rackless)
	default:
		r.ok(check, "the %d stores are on %d machines, and a block's copies go to different ones", len(stores), len(machines))
	}
	r.balance("machine", machines, len(stores))
	r.balance("rack", racks, len(stores))
}

// passingForTwo returns two stores that share an IP address and count as different machines, though
// their configs don't both say so. A host that doesn't resolve is left to the check of the peers.
func passingForTwo(ctx context.Context, stores []*pb.Member, resolve resolver) (one, other *pb.Member) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	at := map[string][]*pb.Member{}
	for _, m := range stores {
		addresses, _ := resolve(ctx, place.Machine("", m.Address))
		for _, ip := range addresses {
			for _, earlier := range at[ip] {
				if (m.Machine == "" || earlier.Machine == "") && m.Place().Machine != earlier.Place().Machine {
					return earlier, m
				}
			}
			at[ip] = append(at[ip], m)
		}
	}
	return nil, nil
}

// balance objects to a machine or rack with over two thirds of the stores. It takes one copy of
// a block at most, so each of the other stores gets over twice as much as each of its own.
func (r *Report) balance(kind string, sizes map[string]int, stores int) {
	if len(sizes) < 2 {
		return
	}
	largest := slices.MaxFunc(slices.Collect(maps.Keys(sizes)), func(a, b string) int { return cmp.Compare(sizes[a], sizes[b]) })
	if 3*sizes[largest] > 2*stores {
		r.add("copies", Warning, "spread the stores more evenly, or give the others as much capacity together as those have",
			"the %s %q has %d of the %d stores, so the others take a copy of every block, and fill sooner", kind, largest, sizes[largest], stores)
	}
}
