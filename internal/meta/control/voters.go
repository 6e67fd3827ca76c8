package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
)

// At most five stores are witnesses: they vote, and have whole copies. Every other store has a brief
// copy, which is only the header. That shows a restore, and says who the witnesses have since become.
const (
	maxVoters = 5
	// replaceAfter outlasts a store's restart.
	replaceAfter = 10 * time.Second
)

// isWitness reports whether a store is due a whole copy. All are until the voters are settled.
func isWitness(c *pb.Custody, name string) bool {
	return len(c.GetVoters()) == 0 || slices.Contains(c.Voters, name) || slices.Contains(c.NextVoters, name)
}

// isBrief goes by no field of its own, which a store of an earlier release would drop.
func isBrief(summary *pb.WitnessSummary) bool {
	return len(summary.Sums) == 0 && !isWitness(summary.Header.GetCustody(), summary.Store)
}

// Witnesses returns the names of the stores that vote, as this node last read them.
func (n *Node) Witnesses() []string { return *cmp.Or(n.witnesses.Load(), new([]string)) }

// candidate is a store that could be a witness.
type candidate struct {
	place.Store
	// Of each of these, less is better.
	ill         int
	nearCatalog int // a restore or the loss of that machine would take both
	newcomer    int
}

// How ill a candidate is.
const (
	unheard = iota + 1
	lostVoter
	failingOther
)

// chooseVoters returns the stores that should be the witnesses, in order. They are well, and as far from each
// other and from the catalog nodes as the site allows. Among equals, those that vote already stay.
func chooseVoters(site *pb.Site, custody *pb.Custody, stores standings) (names []string) {
	var chosen []candidate
	racks, machines := map[string]int{}, map[string]int{}
	for left := candidates(site, custody, stores); len(left) > 0 && len(chosen) < maxVoters; {
		best := slices.MinFunc(left, func(a, b candidate) int {
			return cmp.Or(a.ill-b.ill, racks[a.Rack]-racks[b.Rack], machines[a.Machine]-machines[b.Machine], a.nearCatalog-b.nearCatalog, a.newcomer-b.newcomer)
		})
		racks[best.Rack]++
		machines[best.Machine]++
		chosen, left = append(chosen, best), slices.DeleteFunc(left, func(c candidate) bool { return c.Name == best.Name })
	}
	rack, machine := func(c candidate) string { return c.Rack }, func(c candidate) string { return c.Machine }
	if canLoseOne(chosen, rack) {
		chosen = withoutHalfInOne(chosen, rack, racks)
	} else if canLoseOne(chosen, machine) {
		chosen = withoutHalfInOne(chosen, machine, machines)
	}
	for _, c := range chosen {
		names = append(names, c.Name)
	}
	slices.Sort(names)
	return names
}

// canLoseOne reports whether three places are up. With fewer, one of them is needed however the seats are shared.
func canLoseOne(chosen []candidate, placeOf func(candidate) string) bool {
	up := map[string]bool{}
	for _, c := range chosen {
		if c.ill < lostVoter {
			up[placeOf(c)] = true
		}
	}
	return len(up) >= 3
}

// withoutHalfInOne drops the last choices of a place whose loss would leave no majority. Three on three racks beat five of which three share one.
func withoutHalfInOne(chosen []candidate, placeOf func(candidate) string, counts map[string]int) []candidate {
	for i := len(chosen) - 1; i >= 0; i-- {
		if at := placeOf(chosen[i]); 2*counts[at] >= len(chosen) {
			chosen, counts[at] = slices.Delete(chosen, i, i+1), counts[at]-1
		}
	}
	return chosen
}

func candidates(site *pb.Site, custody *pb.Custody, stores standings) (all []candidate) {
	places, nearCatalog := pb.Places(site.Stores), map[string]int{}
	for _, node := range site.Catalogs {
		host := place.Machine("", node.Address)
		for i, m := range site.Stores {
			if m.Name == node.Name || place.Machine("", m.Address) == host {
				nearCatalog[places[i].Machine] = 1
			}
		}
	}
	for i, m := range site.Stores {
		c := candidate{Store: places[i], nearCatalog: nearCatalog[places[i].Machine], newcomer: 2}
		if c.Rack = cmp.Or(c.Rack, "\x00"+c.Machine); slices.Contains(custody.Voters, m.Name) {
			c.newcomer = 0
		} else if slices.Contains(custody.NextVoters, m.Name) {
			c.newcomer = 1
		}
		switch s, votes := stores[m.Name], c.newcomer == 0; {
		case votes && s.lost:
			c.ill = lostVoter
		case votes:
		case s.failing:
			c.ill = failingOther
		case !s.heard:
			c.ill = unheard
		}
		if !m.Retiring {
			all = append(all, c)
		}
	}
	return all
}

// nextVoters returns who should vote in place of the voters, or nil. It begins no change
// that can't be finished, since a restart would then wait for both sets.
func nextVoters(voters, chosen []string, well func(string) bool) []string {
	next := chosen
	if tally(chosen, well) == 0 {
		next = slices.DeleteFunc(slices.Clone(chosen), func(name string) bool { return !well(name) })
	}
	if len(next) == 0 || slices.Equal(next, voters) || !confirms(&pb.Custody{Voters: voters, NextVoters: next}, well) {
		return nil
	}
	return next
}

// dropVoter follows the word that nothing more will come from a store.
func dropVoter(tx *quorum.Tx, name string) {
	custody := getCustody(tx)
	if unvouched(tx) && slices.Contains(custody.Voters, name) {
		putInt(tx, droppedKey, getInt(tx, droppedKey)+1) // Most of those that are left needn't have all that was confirmed.
	}
	retired := func(voter string) bool { return voter == name }
	custody.Voters, custody.NextVoters = slices.DeleteFunc(custody.Voters, retired), slices.DeleteFunc(custody.NextVoters, retired)
	tx.Put(custodyKey, custody)
}

// awaitHandedOver holds a retiring store's last word until the voters have gone on without it. Its
// copy stays intact, and would otherwise help to vouch for a state that still counts it.
func (n *Node) awaitHandedOver(ctx context.Context, name string) error {
	return n.await(ctx, func(tx *quorum.Tx) (bool, error) {
		site, custody := n.storedSite(tx), getCustody(tx)
		i, listed := findStore(site, name)
		return !listed || !site.Stores[i].Retiring || !slices.Contains(slices.Concat(custody.Voters, custody.NextVoters), name), nil
	})
}
