package main

import (
	"cmp"
	"fmt"
	"syscall"
	"time"
)

// sources lists the source's machines.
func (r *run) sources() []*machine { return append([]*machine{r.source}, r.readers...) }

func (r *run) taker() *machine { return cmp.Or(r.handedTo.Load(), r.source) }

func (r *run) addReaders() {
	for i := range r.readerCount {
		m := &machine{run: r, name: fmt.Sprint("reader", i), verb: "source", port: sourcePort - 10*(i+1)}
		r.readers = append(r.readers, m)
		r.rec.add(event{Kind: "reader", Who: m.name})
	}
}

// handover replaces a taker that is up, paused or dead. New snapshots must come before the old one is back.
func (f *strike) handover() {
	if f.readers == nil || !f.lock(&f.history) {
		return
	}
	old, next := f.taker(), pick(f.rng, f.readers)
	if next == old {
		next = f.source
	}
	if f.take(old); !f.lock(&next.busy) {
		f.kind, f.part = "no-handover", "/spared"
		return
	}
	switch f.rng.IntN(3) {
	case 0:
		old.stop(kill)
		defer old.start()
	case 1:
		old.signal(syscall.SIGSTOP)
		defer old.signal(syscall.SIGCONT)
	}
	f.wait()
	if f.run.step("hands-over", next.name+" is the taker", time.Minute, func() error { return next.ask(time.Minute, 0, nil, "handover") }) {
		f.handedTo.Store(next)
		f.run.step("hands-over", next.name+" brings a new snapshot", mending, f.catchesUp())
	}
}

// pauseReplication also restarts the taker, which the pause must outlast.
func (f *strike) pauseReplication() {
	if !f.lock(&f.history) {
		return
	}
	m := f.taker()
	if m.ask(20*time.Second, 0, nil, "pause") == nil {
		e := event{Kind: "paused", Start: now(), Generation: f.tree.generation.Load() + 1} // That one may be under way.
		f.restart(kill, m)
		f.healed()
		time.Sleep(10 * time.Second)
		f.rec.add(e.ended(nil))
	}
	f.run.step("recovers", "replication resumes", mending, func() error { return m.ask(time.Minute, 0, nil, "resume") })
}

func (j *judge) checkPauses() {
	for _, e := range j.kinds["paused"] {
		j.counts["pauses"]++
		for _, v := range j.kinds["view"] {
			if truth := j.truths[v.View]; truth != nil && v.End < e.End && truth.Generation > e.Generation {
				j.fail("paused-stays", v, "it has generation %d, after a pause at %d", truth.Generation, e.Generation)
			}
		}
	}
}
