package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// rounding is how many milliseconds the time at which a snapshot was taken may be off.
const rounding = 1000

// keepAskingFresh runs jobs with --fresh, of which some give up soon, and between them jobs with --max-age.
func (s *site) keepAskingFresh(ctx context.Context, rng *rand.Rand) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	waiting := make(chan struct{}, 4) // An outage would otherwise pile them up.
	for n := 0; sleep(ctx, time.Second+upTo(rng, 6)); n++ {
		v := s.someView(rng, nil)
		v.Whole, v.Calls = false, 1
		job := func() { s.open(v) }
		switch rng.IntN(6) {
		case 0, 1:
			v.maxAge = time.Duration(3+rng.IntN(8)) * time.Second
		case 2:
			v.fresh = 3 * time.Second
		case 3:
			job = func() { s.pinFresh(n, v) }
		default:
			v.fresh = forever
		}
		select {
		case waiting <- struct{}{}:
			jobs.Go(func() { job(); <-waiting })
		default:
		}
	}
}

// pinFresh tries only once, since a second try is refused if the first has made the pin.
func (s *site) pinFresh(n int, v view) {
	var pin pinned
	l := &lease{id: fmt.Sprint(s.name, "-fresh", n), name: fmt.Sprint("fresh", n), anchor: func() {}}
	e := event{Kind: "pin", Site: s.name, Who: v.worker.name, Lease: l.id, Name: l.name, Fresh: forever.Milliseconds(), Generation: s.tree.generation.Load(), Start: now()}
	if err := v.worker.ask(forever, ada, &pin, "pin", "--json", "--fresh", l.name); err != nil {
		e.Kind = "try"
		s.rec.add(e.ended(err))
		_ = v.worker.ask(forever, ada, nil, "unpin", l.name) // It may have been made all the same.
		return
	}
	e.PinID, e.Number, e.UUID = pin.ID, pin.Snapshot.Number, pin.Snapshot.UUID
	s.rec.add(e.ended(nil))
	v.lease = l
	s.open(v)
	s.end(s.random(l.id), l)
}

// freshRequest returns the view or pin that asked for a view's snapshot to be fresh, if any did.
func (j *judge) freshRequest(v event) (event, bool) {
	if v.Lease != "" {
		v = j.leases[v.Lease]["pin"]
	}
	return v, v.Fresh > 0
}

// checkAges goes by the moment at which a snapshot was first seen at the source, which is after it was taken.
func (j *judge) checkAges() {
	for _, v := range j.kinds["view"] {
		truth := j.truths[v.View]
		if v.Err != "" || truth == nil {
			continue
		}
		if asked, ok := j.freshRequest(v); ok {
			if j.counts["fresh views"]++; truth.Generation < asked.Generation {
				j.fail("fresh", v, "it has generation %d, and asked after %d was saved", truth.Generation, asked.Generation)
			} else if truth.End < asked.Start {
				j.fail("fresh", v, "its snapshot was there %d ms before it asked", asked.Start-truth.End)
			}
		}
		if v.MaxAge > 0 {
			if j.counts["views young enough"]++; v.Start-truth.End > v.MaxAge+rounding {
				j.fail("fresh", v, "its snapshot was %d ms old, and it allowed %d", v.Start-truth.End, v.MaxAge)
			}
		}
	}
}

// refusedForAge reports whether a view has waited out its time for a fresh snapshot, or may have met only one that was too old.
// The site has a younger one if a job that asked lately has got it.
func (j *judge) refusedForAge(v event) bool {
	if v.Fresh > 0 {
		return strings.Contains(v.Err, "no fresh snapshot") && v.End-v.Start >= v.Fresh
	}
	return v.MaxAge > 0 && strings.Contains(v.Err, "the job allows") && !slices.ContainsFunc(j.kinds["view"], func(f event) bool {
		return f.Site == v.Site && f.Fresh > 0 && f.Err == "" && f.End < v.Start && v.End-f.Start+rounding < v.MaxAge
	})
}

// mayLackSnapshots reports whether docs/failures.md lets replication wait. A source that follows the tree's own snapshots may have none to take.
func (j *judge) mayLackSnapshots(at moment) bool {
	t := j.troubleAt(at)
	return t.sources > 0 || t.machines["link"] || t.mostWitnesses || slices.ContainsFunc(slices.Concat(j.kinds["paused"], j.kinds["quiet"]), func(e event) bool {
		return e.Start/1000 <= at.second && at.second <= (e.End+startingUp)/1000
	})
}
