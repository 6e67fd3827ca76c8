package main

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// lose empties the machines' directories, or puts back a backup from a while before.
func (f *strike) lose(machines ...*machine) {
	restore, backup := f.rng.IntN(2) == 0, ""
	if restore {
		backup = f.backUp(machines)
	}
	f.take(machines...)
	f.stopAll(kill)
	for _, m := range f.hit {
		if m.wipe(); restore && (m == f.hit[0] || f.rng.IntN(4) > 0) { // Some backups are lost.
			m.putBack(backup)
		}
	}
	f.startLost(machines)
}

// backUp copies the machines' directories, lets them go on for a while, and returns what the copies' paths begin with.
func (f *strike) backUp(machines []*machine) string {
	kind, backup := f.kind, f.path("backups", fmt.Sprint(serial.Add(1), "-"))
	f.kind = "backup"
	f.take(machines...)
	f.stopAll(kill)
	for _, m := range f.hit {
		for _, at := range m.mounts() {
			sh(m.there("mkdir", "-p", at+"/data")...) // A new disk may still be empty.
			sh(m.there("cp", "-a", at+"/data", backup+filepath.Base(at))...)
		}
		if m.inGuest() {
			sh(m.there("zpool", "sync")...)
		}
		m.start()
	}
	f.healed()
	time.Sleep(5 * time.Second)
	f.wait()
	f.kind = kind + "/restore"
	return backup
}

// startLost starts machines that have lost their data, and records when each voter has caught up.
func (f *strike) startLost(machines []*machine) {
	shown := f.shown.Load()
	if 2*len(f.those(func(m *machine) bool { return m.voter && slices.Contains(machines, m) })) > f.voterCount {
		f.lostVoters.Store(true)
	}
	f.startAll()
	f.healed()
	// The callers' own steps can take a restored head for the present one, and so let the next loss come early.
	for _, m := range machines {
		if m.voter {
			beside := &strike{site: f.site, last: event{Who: m.name, End: f.last.End}}
			f.stragglers.Go(func() {
				beside.step("recovers", m.name+" has what was shown", mending, func() error { return beside.hasShown(m, shown) })
			})
		}
	}
}

// hasShown succeeds once a voter has that snapshot, or a newer one.
func (s *site) hasShown(m *machine, number int64) error {
	st, err := s.status()
	for _, n := range st.Nodes {
		if n.Name == m.name && n.Newest >= number {
			return nil
		}
	}
	return errors.Join(err, fmt.Errorf("site %s has shown snapshot %d, and has %v", s.name, number, st.Nodes))
}

func (f *strike) loseNode(retire bool) {
	m := pick(f.rng, f.nodes)
	if m.voter && f.voterCount == 1 || m.store && f.hasOneStore() { // The first is lose-catalogs.
		return
	}
	if m.store && (retire && f.tight || !f.lock(&f.storeLoss)) || (m.voter || m.mirror && retire) && !f.lock(&f.catalogLoss) {
		return
	}
	if retire {
		f.retire(m)
	} else {
		f.lose(m)
	}
	time.Sleep(5 * time.Second)
	if m.voter {
		f.step("recovers", m.name+" catches up", mending, f.catchesUp())
	}
	if m.store {
		f.step("recovers", m.name+" is refilled", mending, func() error { return f.whole("store", 0) })
	}
}

// loseOneOf loses all stores of one machine or rack at once.
func (f *strike) loseOneOf(groups [][]*machine) {
	if f.combined || len(groups) == 1 || !f.lock(&f.storeLoss) {
		return
	}
	f.lose(pick(f.rng, groups)...)
	time.Sleep(5 * time.Second)
	f.step("recovers", "the stores are refilled", mending, func() error { return f.whole("store", 0) })
}

func (f *strike) loseCatalogs() {
	// Where half of the stores can go on alone, one of them may be the only witness.
	if f.combined || !f.lock(&f.history) || !f.lock(&f.catalogLoss) || f.storeCount%2 == 0 && !f.lock(&f.storeLoss) {
		return
	}
	f.lose(f.those(func(m *machine) bool { return m.voter || m.mirror && f.rng.IntN(2) == 0 })...)
	if mirror := f.nodes[len(f.nodes)-1]; !f.step("mirror-stays", "the site lists its mirror", time.Minute+2*f.longest, f.listsMirror) {
		f.kind = "kill" // The run can then go on to its other checks.
		f.restart(kill, mirror)
		f.healed()
	}
	f.step("recovers", "the catalog nodes catch up", mending, f.catchesUp())
}

func (f *strike) loseMajority() {
	if f.combined || f.voterCount == 1 || !f.lock(&f.history) || !f.lock(&f.catalogLoss) || f.storeCount%2 == 0 && !f.lock(&f.storeLoss) {
		return
	}
	spared := pick(f.rng, f.voters())
	f.lose(f.those(func(m *machine) bool { return m.voter && m != spared })...)
	f.step("recovers", "the catalog nodes catch up", mending, f.catchesUp())
}

func (s *site) listsMirror() error {
	st, err := s.status()
	for _, n := range st.Nodes {
		if strings.Contains(n.Name, "mirror") {
			return nil
		}
	}
	return errors.Join(err, fmt.Errorf("it has %v", st.Nodes))
}

func (f *strike) allCatchUp() {
	for _, s := range f.sites {
		f.step("recovers", s.name+" catches up after "+f.kind, mending, s.catchesUp())
	}
}

func (f *strike) loseSource() {
	if f.lock(&f.history) {
		f.lose(f.taker())
		f.allCatchUp()
	}
}

// takeover leaves the source with nothing that a destination knows.
func (f *strike) takeover() {
	if f.driver == "directory" || f.guest != nil || !f.lock(&f.history) {
		return
	}
	f.take(f.source)
	f.stopAll(kill)
	sh("rm", "-r", f.source.data())
	f.tree.readTaken()                                                                             // The newest may stay a site's head for long.
	_ = exec.Command("btrfs", append([]string{"subvolume", "delete"}, f.tree.taken()...)...).Run() // There may be none.
	f.startAll()
	f.healed()
	for _, s := range f.sites {
		caughtUp := s.catchesUp()
		f.step("recovers", s.name+" is taken over", mending, func() error {
			_ = f.source.ask(time.Minute, 0, nil, "takeover", s.name) // It fails until the site has called.
			return caughtUp()
		})
	}
}

// loseBoth loses the source's catalog together with all of a site's.
func (f *strike) loseBoth() {
	if f.combined || !f.lock(&f.history) || !f.lock(&f.catalogLoss) || !f.lock(&f.storeLoss) {
		return
	}
	f.lose(append(f.those(func(m *machine) bool { return m.voter || m.mirror }), f.taker())...)
	f.allCatchUp()
}

// loseCatalogsAndStore loses all of a site's catalogs together with one of their witnesses.
func (f *strike) loseCatalogsAndStore() {
	if f.combined || f.storeCount < 3 || !f.lock(&f.history) || !f.lock(&f.catalogLoss) || !f.lock(&f.storeLoss) {
		return
	}
	store := pick(f.rng, f.stores())
	f.lose(append(f.voters(), store)...)
	f.step("recovers", "the catalog nodes catch up", mending, f.catchesUp())
	f.last.Who = store.name // The voters are well, and excuse no more waits.
	f.step("recovers", "the stores are refilled", mending, func() error { return f.whole("store", 0) })
}
