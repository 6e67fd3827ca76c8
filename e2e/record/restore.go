package main

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// afresh is the flag that each refusal after a restore names.
	afresh = "--afresh"
	// unclaimed comes before such a pin's name in a list of pins.
	unclaimed = "(unclaimed)"
)

// restoreSite puts all of a site's catalog nodes and stores back from backups, so that nothing vouches for its pins.
func (f *strike) restoreSite() {
	if !f.lock(&f.history) || !f.lock(&f.catalogLoss) || !f.lock(&f.storeLoss) {
		return
	}
	backup := f.backUp(f.nodes)
	e := event{Kind: "restore", Site: f.name, Backup: f.began}
	f.wait() // Names are made and ended meanwhile.
	f.take(f.nodes...)
	f.stopAll(kill)
	e.Start = f.began
	f.rec.add(e.ended(nil))
	f.restores.Add(1)
	for _, m := range f.nodes {
		m.wipe()
		m.putBack(backup)
	}
	f.startLost(f.nodes)
	f.step("recovers", "the catalog nodes catch up", mending, f.catchesUp())
	f.step("recovers", "the stores are refilled", mending, func() error { return f.whole("store", 0) })
}

// claim takes a pin back if its site has been restored, and reports whether it is still there.
func (s *site) claim(rng *rand.Rand, l *lease) bool {
	if restores := s.restores.Load(); restores != l.restores {
		if !s.change(rng, "claim", l, "pin", "--json", l.name, "--claim", l.pinID) {
			return false
		}
		l.restores = restores
	}
	return true
}

// restored reports whether a site was restored in that time.
func (j *judge) restored(site string, start, end int64) bool {
	return slices.ContainsFunc(j.kinds["restore"], func(r event) bool {
		return r.Site == site && r.Start <= end && start <= r.End
	})
}

// lastWord returns the command that last made or claimed a lease before that time.
func (j *judge) lastWord(lease string, before int64) event {
	word := j.leases[lease]["pin"]
	for _, e := range j.kinds["claim"] {
		if e.Lease == lease && e.Err == "" && e.End < before {
			word = e
		}
	}
	return word
}

// mayBeUnclaimed reports whether a restore came between the owner's last word on a lease and the end of a call.
func (j *judge) mayBeUnclaimed(lease string, call event) bool {
	return j.restored(call.Site, j.lastWord(lease, call.Start).Start, call.End)
}

// mayBeUnknown is like mayBeUnclaimed, but the backups must also be from before that word.
func (j *judge) mayBeUnknown(lease string, call event) bool {
	word := j.lastWord(lease, call.Start)
	return slices.ContainsFunc(j.kinds["restore"], func(r event) bool {
		return r.Site == call.Site && r.Backup <= word.End && word.Start <= r.End && r.Start <= call.End
	})
}

// awaitsWord reports whether a call was rightly refused after a restore, since its name had yet to be claimed or made afresh.
func (j *judge) awaitsWord(e event) bool {
	return e.Lease != "" && strings.Contains(e.Err, afresh) &&
		(j.mayBeUnclaimed(e.Lease, e) || e.Start <= j.leases[e.Lease]["pin"].End && j.restored(e.Site, 0, e.End))
}

// evacuationLine has the time and the pin's id.
var evacuationLine = regexp.MustCompile(`(?m)^time=(\S+) .*msg="a pin was evacuated" id=(\S+)`)

// recordEvacuations takes them from the nodes' logs, which no restore puts back.
func (s *site) recordEvacuations() {
	for _, e := range s.evacuations() {
		s.rec.add(e)
	}
}

func (s *site) evacuations() (all []event) {
	for _, m := range s.nodes {
		log, err := os.ReadFile(m.path("logs", m.name+".log"))
		must(err)
		for _, match := range evacuationLine.FindAllStringSubmatch(string(log), -1) {
			at, err := time.Parse(time.RFC3339, match[1])
			must(err)
			all = append(all, event{Kind: "evacuated", Site: s.name, PinID: match[2], Start: at.UnixMilli(), End: at.UnixMilli()})
		}
	}
	return all
}

// evacuatedBeforeARestore returns the live pins whose files a restore may have taken from the stores.
func (j *judge) evacuatedBeforeARestore(hurt event) (names []string) {
	listed := j.lastListedPins(hurt.Site)
	for _, e := range j.kinds["evacuated"] {
		if name, live := listed[e.PinID]; live && e.Site == hurt.Site && j.restored(e.Site, e.Start, hurt.Start) {
			names = append(names, cmp.Or(strings.TrimPrefix(name, unclaimed), e.PinID))
		}
	}
	return names
}

// lastListedPins returns each name by its pin's id.
func (j *judge) lastListedPins(site string) (listed map[string]string) {
	for _, e := range j.kinds["pins"] {
		if e.Site == site && e.Err == "" {
			listed = e.Entries
		}
	}
	return maps.Clone(listed)
}

// unreadPins names the pins in the site's last list that may have ended and come back in a restore, without their holds.
// Those are the ones that the record has no lease for, or has ended.
func (j *judge) unreadPins(hurt event) (names []string) {
	listed := j.lastListedPins(hurt.Site)
	for _, pin := range j.kinds["pin"] {
		if !j.mayHaveEnded(pin.Lease, hurt.Start) || !j.restored(pin.Site, pin.Start, hurt.Start) {
			delete(listed, pin.PinID)
		}
	}
	for _, v := range j.kinds["view"] {
		if v.Lease == "" && !j.restored(v.Site, v.Start, hurt.Start) && !j.mayBeBackWithoutItsHold(v, hurt.Start) {
			delete(listed, v.PinID)
		}
	}
	for id, name := range listed {
		names = append(names, cmp.Or(strings.TrimPrefix(name, unclaimed), id))
	}
	return names
}

// mayBeBackWithoutItsHold reports whether most voters were put back from backups that may have had a view's own pin, and its hold was broken.
// The end of a pin without a name waits for no witness.
func (j *judge) mayBeBackWithoutItsHold(v event, by int64) bool {
	closed := slices.IndexFunc(j.kinds["closed"], func(e event) bool { return e.View == v.View })
	ofMostVoters := []string{"lose-catalogs/restore", "lose-majority/restore", "lose-both/restore", "lose-catalogs-and-store/restore"}
	return closed >= 0 && j.mayHaveLost(v.Site, j.heldSince(v), by) && slices.ContainsFunc(j.kinds["fault"], func(f event) bool {
		return slices.Contains(ofMostVoters, f.Name) && strings.Contains(f.Who, v.Site+"-catalog") &&
			j.during(v.Start, f.Start, f.Who, "backup") && f.Start <= j.kinds["closed"][closed].End+longestStall*1000
	})
}

// checkClaims has each claim return the very pin that was made, unless the backups lack it.
// For a pin lifetime after a restore, no name may be made without its owner's word.
func (j *judge) checkClaims() {
	for _, e := range j.kinds["try"] {
		if e.Name != "pin" || e.Err != "" || !j.restored(e.Site, e.End-pinLifetime.Milliseconds(), j.leases[e.Lease]["pin"].Start-1000) {
			continue
		}
		if j.counts["names made after a restore"]++; !e.Afresh {
			j.fail("claims", e, "%s was made without %s", e.Lease, afresh)
		}
	}
	for _, e := range j.kinds["claim"] {
		switch pin := j.leases[e.Lease]["pin"]; {
		case e.Err == "":
			if j.counts["pins claimed"]++; e.PinID != pin.PinID || e.Number != pin.Number || e.UUID != pin.UUID {
				j.fail("claims", e, "%s was made on snapshot %d, and its claim gave pin %s on %d", e.Lease, pin.Number, e.PinID, e.Number)
			}
		case j.mayBeUnknown(e.Lease, e) || j.mayHaveEnded(e.Lease, e.End):
			j.counts["claims of pins that the backups lack"]++
		default:
			j.fail("claims", e, "%s is in the backups, and can't be claimed:", e.Lease)
		}
	}
}

// hadClearedPin reports whether a view has made or joined a pin of its lease's name, which the owner then ended to start afresh.
func (j *judge) hadClearedPin(v event) bool {
	l := j.leases[v.Lease]
	return v.Err == "" && v.Start < l["clear"].Start && j.restored(v.Site, v.Start, l["clear"].Start) && !samePin(v, l["pin"])
}

// checkClearing judges each `unpin` that a refusal of --afresh has asked for. The name must have been asked for before a restore.
func (j *judge) checkClearing() {
	for _, e := range j.kinds["clear"] {
		j.counts["names cleared"]++
		if !slices.ContainsFunc(j.kinds["pin"], func(pin event) bool {
			return pin.Site == e.Site && pin.Name == e.Name && j.restored(e.Site, pin.Start, e.Start)
		}) {
			j.fail("claims", e, "%s was refused %s, though no restore can have left it a pin", e.Lease, afresh)
		}
		if j.checkStall(e); e.Err != "" && !j.during(e.Start, e.End, e.Who, stops...) {
			j.fail("verbs-wait", e, "unpin of the unclaimed pin of %s failed on %s:", e.Lease, e.Who)
		}
	}
	early := slices.DeleteFunc(slices.Clone(j.kinds["view"]), func(v event) bool { return !j.hadClearedPin(v) })
	for _, v := range early {
		for _, old := range early {
			if old.Lease == v.Lease && old.Start <= v.Start && !samePin(old, v) && !slices.ContainsFunc(j.kinds["clear"], func(e event) bool {
				return e.Lease == v.Lease && old.Start < e.End && e.Start < max(old.End, v.End)
			}) {
				j.fail("one-tree-a-job", v, "view %d had snapshot %d", old.View, old.Number)
			}
		}
	}
}

// pinAnew gives a restored site a long pin that owes nothing to the time before, so that no loss of its files has an excuse.
func (s *site) pinAnew() {
	for _, w := range s.workers {
		w.stop(kill)
		w.eraseCache()
	}
	s.rec.add(event{Kind: "forgotten", Site: s.name, Start: now()}.ended(nil))
	for _, w := range s.workers {
		w.start()
		s.step("recovers", w.name+" starts", time.Minute, func() error { return w.ask(time.Minute, 0, nil, "pins") })
	}
	rng, l := s.random(s.name, "anew"), &lease{id: s.name + "-anew", name: "anew", restores: s.restores.Load()}
	s.change(rng, "pin", l, "pin", "--json", l.name)
	l.anchor = s.anchor(rng, l)
	s.list(l, true)
	s.open(view{task: task{Whole: true}, worker: s.workers[0], uid: ada, lease: l})
}

// mayBeColdAgain reports whether a restore may have taken from the stores a file that a pin had read. Even a later pin may have
// had it from a worker's cache, unless the file is newer, the pin has warmed it since, or all caches were erased before the pin was made.
func (j *judge) mayBeColdAgain(e, v event) bool {
	return slices.ContainsFunc(j.kinds["restore"], func(r event) bool {
		made := j.leases[v.Lease]["pin"].Start
		return r.Site == v.Site && r.Start <= e.End && j.mayHaveExisted(e, v, r.End) &&
			!slices.ContainsFunc(j.kinds["forgotten"], func(f event) bool { return f.Site == v.Site && r.End < f.Start && f.End <= made }) &&
			!slices.ContainsFunc(j.kinds["warm"], func(w event) bool {
				return w.Lease == v.Lease && w.Path == e.Path && w.Err == "" && r.End < w.Start && w.End < e.Start
			})
	})
}

// mayHaveExisted reports whether the site may have had a chunk of the call's file by that time, at any path.
func (j *judge) mayHaveExisted(e, v event, by int64) bool {
	truth := j.truths[v.View]
	if truth == nil {
		return true
	}
	newest := truth.Generation // A truth can be read late, but no new view is older than what its site has had.
	for id, later := range j.views {
		if t := j.truths[id]; t != nil && later.Site == v.Site && later.Lease == "" && by < later.Start {
			newest = min(newest, t.Generation)
		}
	}
	sums := map[uint32]bool{}
	for _, sum := range truth.Files[filepath.Join(v.Subtree, e.Path)] {
		sums[sum] = true
	}
	for _, t := range j.kinds["truth"] {
		for _, old := range t.Files {
			if t.Generation <= newest && slices.ContainsFunc(old, func(sum uint32) bool { return sums[sum] }) {
				return true
			}
		}
	}
	return false
}
