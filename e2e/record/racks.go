package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

const maxWitnesses = 5

// racks groups the stores that may be lost together. Without named racks, each machine is one.
func (s *site) racks() [][]*machine {
	if s.rackCount == 0 {
		return s.hosts()
	}
	racks := make([][]*machine, s.rackCount)
	for i, host := range s.hosts() {
		racks[i%s.rackCount] = append(racks[i%s.rackCount], host...)
	}
	return racks
}

// cutRack leaves a rack's stores only each other.
func (f *strike) cutRack() {
	rack := pick(f.rng, f.racks())
	f.cut(rack, slices.DeleteFunc(f.machines(), func(m *machine) bool { return slices.Contains(rack, m) }))
}

// mostStores cuts the power of over half of them.
func (f *strike) mostStores() {
	stores := f.stores()
	f.rng.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	f.power(stores[f.rng.IntN((len(stores)+1)/2):]...)
}

// loseDisk replaces one disk of a running store.
func (f *strike) loseDisk() {
	if f.dirs == 0 || f.hasOneStore() || !f.lock(&f.storeLoss) {
		return
	}
	f.take(pick(f.rng, f.stores()))
	f.replace(pick(f.rng, f.hit[0].drives))
	f.healed()
	time.Sleep(5 * time.Second)
	f.step("recovers", "the new disk is filled", mending, func() error { return f.whole("store", 0) })
}

// replace makes a disk fail under its daemon, and later mounts an empty one there.
func (f *strike) replace(at string) {
	shutDown(at)
	e := event{Kind: "dead-disk", Path: at, Start: now()}
	f.wait()
	sh("umount", "-l", at)
	f.wait()
	f.rec.add(e.ended(nil))
	must(os.Remove(at + ".img"))
	makeDisk(at, diskSize, "ext4")
}

// witnessesApart succeeds if the site has up to five witnesses, and no named rack has half of them.
func (s *site) witnessesApart() error {
	st, err := s.status()
	all, byRack := 0, map[string]int{}
	for _, m := range s.stores() {
		for _, n := range st.Nodes {
			if n.Name == m.name && n.Witness {
				all++
				byRack[m.rack]++
			}
		}
	}
	apart := 0 < all && all <= maxWitnesses
	for rack, count := range byRack {
		apart = apart && (rack == "" || 2*count < all)
	}
	if !apart {
		err = errors.Join(err, fmt.Errorf("by rack, they are %v", byRack))
	}
	return err
}

// checkDeadDisks finds a report that a store's disk serves, 10 s after it died.
func (j *judge) checkDeadDisks() {
	for _, dead := range j.kinds["dead-disk"] {
		for _, e := range j.kinds["status"] {
			if state, listed := e.Entries[dead.Path]; listed && dead.Start+10_000 < e.Start && e.End < dead.End {
				if j.counts["reports on a dead disk"]++; state == "serving" || e.Count == 0 {
					j.fail("true-status", e, "%s calls %s %s, and has %d problems", e.Who, dead.Path, state, e.Count)
				}
			}
		}
	}
}
