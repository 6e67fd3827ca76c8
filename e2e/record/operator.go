package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

// retire takes a node out, and adds it again with an empty disk.
func (f *strike) retire(m *machine) {
	asker := f.voters()[0]
	if asker == m {
		asker = f.voters()[1]
	}
	var gone bool
	f.last = event{Who: m.name, End: now()}
	f.step("recovers", m.name+" retires", mending, func() error {
		err := asker.ask(mending, 0, nil, "retire", m.name)
		f.rec.add(event{Kind: "try", Site: f.name, Name: "retire", Who: m.name}.ended(err))
		gone = err == nil
		return err
	})
	if gone {
		f.take(m)
		f.stopAll(kill)
		m.wipe()
		f.startAll()
		f.healed()
	}
}

// retireDead gives up one node or two voters, and then adds them again with empty disks.
func (f *strike) retireDead() {
	asker := pick(f.rng, f.voters())
	dead := f.those(func(m *machine) bool { return m.voter && m != asker })
	if f.combined || f.voterCount == 1 || f.rng.IntN(3) > 0 {
		dead = []*machine{pick(f.rng, f.those(func(m *machine) bool { return m != asker }))}
	}
	// Giving up a store just after a wipe could give up the only witness of a change.
	if !f.lock(&f.catalogLoss) || dead[0].store && (f.hasOneStore() || !f.lock(&f.storeLoss)) || len(dead) > 1 && !f.lock(&f.history) {
		return
	}
	args := []string{"retire", "--dead"}
	for _, m := range dead {
		args = append(args, m.name)
	}
	if len(dead) > 1 {
		f.lostVoters.Store(true)
	}
	f.take(dead...)
	f.stopAll(kill)
	for _, m := range dead {
		m.wipe()
	}
	// Other faults may wait for these machines, while they hold some that this needs.
	f.rec.add(event{Kind: "try", Site: f.name, Name: strings.Join(args, " "), Start: now()}.ended(asker.ask(time.Minute, 0, nil, args...)))
	f.startAll()
	f.healed()
	time.Sleep(5 * time.Second)
	f.step("recovers", "the dead are replaced", mending, f.catchesUp())
	f.step("recovers", "the stores are refilled", mending, func() error { return f.whole("store", 0) })
}

func (f *strike) breakHolds() {
	f.take(f.source)
	_ = f.taker().ask(time.Minute, 0, nil, "holds", "break", "--all") // There may be none to break.
}

// retireTwo takes two stores out at once, and adds them again with empty disks.
func (f *strike) retireTwo() {
	if f.tight || f.combined || f.storeCount < 3 || !f.lock(&f.storeLoss) {
		return
	}
	stores := f.stores()
	f.rng.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	var both sync.WaitGroup
	for _, m := range stores[:2] {
		g := &strike{site: f.site, rng: rand.New(rand.NewPCG(f.rng.Uint64(), 0)), kind: f.kind}
		both.Go(func() { g.retire(m) })
	}
	both.Wait()
	f.last = event{Who: stores[0].name + " " + stores[1].name, End: now()}
	time.Sleep(5 * time.Second)
	f.step("recovers", "the stores are refilled", mending, func() error { return f.whole("store", 0) })
}

// snapshot records what `snapshot --wait` says that new jobs will see. It may fail, as when the source is down.
func (f *strike) snapshot() {
	var applied pinned
	e := event{Kind: "applied", Who: f.source.name, Start: now(), Generation: f.tree.generation.Load() - 1} // The last may lack its snapshot yet.
	e = e.ended(f.taker().ask(20*time.Second, 0, &applied.Snapshot, "snapshot", "--wait", "--json"))
	e.Number, e.UUID = applied.Snapshot.Number, applied.Snapshot.UUID
	for _, s := range f.sites {
		e.Site = s.name
		f.rec.add(e)
	}
}

// evict drops all that it can, in runs that don't expect hydrated files to stay. It may fail, as when a store is down.
func (f *strike) evict() {
	if f.tight || f.copies == 1 {
		args := []string{"evict", "."}
		if leases := f.longLeases(); len(leases) > 0 {
			if l := pick(f.rng, leases); l.name != "" {
				args = append(args, "--pin", fmt.Sprint("@", ada, "/", l.name))
			}
		}
		e := event{Kind: "try", Site: f.name, Name: "evict", Start: now()}
		f.rec.add(e.ended(pick(f.rng, f.voters()).ask(20*time.Second, 0, nil, args...)))
	}
}

// verify runs beside other faults, so it may find anything, but it must end.
func (f *strike) verify() {
	m := pick(f.rng, f.voters())
	e := event{Kind: "verify", Site: f.name, Who: m.name, Start: now()}
	f.rec.add(e.ended(m.ask(mending, 0, nil, "verify", "--contents")))
}
