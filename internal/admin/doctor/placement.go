package doctor

import (
	"cmp"
	"maps"
	"slices"

	"farsnap/internal/base/boot"
	"farsnap/internal/base/config"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

// placement says what the two copies of a block will outlast, once this node runs with its config.
func (r *Report) placement(cfg *config.Config, current *pb.Site) {
	const check = "copies"
	if current == nil { // The site is still forming, or its release can't list the stores.
		return
	}
	stores := current.Staying()
	if n := cfg.Node; n.Store != nil {
		stores = slices.DeleteFunc(stores, func(m *pb.Member) bool { return m.Name == n.Name })
		stores = append(stores, &pb.Member{Name: n.Name, Address: n.Advertise, Machine: n.Machine, Rack: n.Rack, Boot: boot.ID()})
	}
	machines, racks := map[string]int{}, map[string]int{}
	var rackless string
	for _, m := range pb.Places(stores) {
		if machines[m.Machine]++; m.Rack != "" {
			racks[place.Rack(m.Rack)]++
		} else {
			rackless = m.Name
		}
	}
	switch widest := pb.RingOf(stores).Widest(); {
	case len(stores) == 0:
	case len(stores) == 1 && cfg.Destination.AcceptOneCopy:
		r.ok(check, "the site has one store, and accepts one copy of evacuated data")
	case len(stores) == 1:
		r.add(check, Warning, store.OneStoreRemedy, "the site has one store, so no pin is evacuated, and held snapshots may fill the source")
	case widest == place.SameMachine || shareAKernel(stores):
		r.add(check, Warning, "add a store on another machine, or set node.machine if they only share an address",
			"all stores are on the machine %q, so evacuated data is lost with it", stores[0].Place().Machine)
	case len(racks) > 0 && rackless != "":
		r.add(check, Warning, "set node.rack on every store", "store %q names no rack and others do, so two copies may share its rack", rackless)
	default:
		r.ok(check, "the %d stores are on %d machines, and a block's copies go to different ones", len(stores), len(machines))
	}
	r.balance("machine", machines, len(stores))
	r.balance("rack", racks, len(stores))
}

// shareAKernel reports whether all stores run on one, and their configs don't all say otherwise.
func shareAKernel(stores []*pb.Member) bool {
	return slices.ContainsFunc(stores, func(m *pb.Member) bool { return m.Machine == "" }) &&
		!slices.ContainsFunc(stores, func(m *pb.Member) bool { return m.Boot == "" || m.Boot != stores[0].Boot })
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
