package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	ada, bob = 4320, 4321
	// forever is longer than any run of faults lasts.
	forever = 10 * time.Minute
)

var views atomic.Int64

// lease is one life of a pin's name.
type lease struct {
	id, name, subtree string
	anchor            func() // ends the idle mount that renews it

	mu     sync.Mutex
	pieces []event // that its jobs have read
}

type pinned struct {
	ID, Name string
	Snapshot struct {
		Number int64
		UUID   string
	}
}

// view is a job to run.
type view struct {
	task
	worker *machine
	uid    int
	lease  *lease
	mount  bool
	check  string // the promise that a failed call breaks, if not the usual one
	flags  []string
}

func (s *site) startLoad(ctx context.Context, load *sync.WaitGroup) {
	for i := range 2 {
		load.Go(func() {
			for rng := s.random(s.name, "jobs", i); sleep(ctx, upTo(rng, 3)); {
				s.open(s.someView(rng, nil))
			}
		})
	}
	// The long pins are evacuated again and again, and most of their files stay cold until the end.
	for i, life := range []float64{6, 20, 60, 300, 1e6, 1e6} {
		load.Go(func() {
			rng := s.random(s.name, "names", i)
			for n := 0; sleep(ctx, upTo(rng, 5)); n++ {
				s.live(ctx, rng, &lease{id: fmt.Sprint(s.name, i, ".", n), name: fmt.Sprint("name", i, "-", n/3)}, life)
			}
		})
	}
	load.Go(func() {
		for rng := s.random(s.name, "listings"); sleep(ctx, time.Second); {
			var pins []pinned
			w := pick(rng, s.workers)
			e := event{Kind: "pins", Site: s.name, Who: w.name, Start: now(), Entries: map[string]string{}}
			err := w.ask(forever, 0, &pins, "pins", "--json")
			for _, pin := range pins {
				e.Entries[pin.ID] = pin.Name
			}
			s.rec.add(e.ended(err))
		}
	})
}

func (s *site) someView(rng *rand.Rand, l *lease) view {
	v := view{worker: pick(rng, s.workers), uid: ada, lease: l, mount: rng.IntN(3) == 0}
	v.task = task{Seed: rng.Uint64(), Calls: 1 + rng.IntN(8), Pause: upTo(rng, 1)}
	if l == nil && rng.IntN(15) == 0 {
		v.Whole = true
	}
	if l == nil && rng.IntN(5) == 0 {
		v.flags = []string{"--look-ahead"}
	}
	return v
}

// change repeats a verb on a name until it succeeds. Its effect falls somewhere between the event's start and end.
func (s *site) change(rng *rand.Rand, kind string, l *lease, args ...string) {
	var pin pinned
	e := event{Kind: kind, Site: s.name, Lease: l.id, Name: l.name, Start: now()}
	err := within(forever, func() error {
		w, try := pick(rng, s.workers), event{Kind: "try", Site: s.name, Lease: l.id, Name: kind, Start: now()}
		var answer any
		if args[0] == "pin" {
			answer = &pin
		}
		err := w.ask(forever, ada, answer, args...)
		if try.Who = w.name; err != nil {
			s.rec.add(try.ended(err))
		}
		return err
	})
	e.PinID, e.Number, e.UUID = pin.ID, pin.Snapshot.Number, pin.Snapshot.UUID
	s.rec.add(e.ended(err))
}

// live makes a named pin, runs jobs on it as its owner and as a guest, closes it to guests, ends it, and asks for it again.
func (s *site) live(ctx context.Context, rng *rand.Rand, l *lease, seconds float64) {
	args := []string{"pin", "--json", "--share", l.name}
	if rng.IntN(2) == 0 {
		l.subtree = pick(rng, tops)
		args = append(args, "--subtree", l.subtree)
	}
	s.change(rng, "pin", l, args...)
	if l.anchor = func() {}; seconds > 20 {
		l.anchor = s.anchor(rng, l)
	}
	var jobs sync.WaitGroup
	join := func(uid int) {
		v := s.someView(rng, l)
		v.uid = uid
		jobs.Go(func() { s.open(v) })
	}
	for end := time.Now().Add(upTo(rng, seconds)); time.Now().Before(end); jobs.Wait() {
		for range 1 + rng.IntN(2) {
			join(pick(rng, []int{ada, bob}))
		}
		if !sleep(ctx, upTo(rng, min(seconds/3, 40))) && seconds > 20 {
			jobs.Wait()
			s.mu.Lock()
			defer s.mu.Unlock()
			s.leases = append(s.leases, l)
			return
		}
	}
	if rng.IntN(2) == 0 {
		s.change(rng, "close", l, "pin", "--json", "--share=false", l.name)
		join(bob)
	}
	join(ada) // races with the end
	s.end(rng, l)
	for range 2 {
		time.Sleep(upTo(rng, 6))
		join(pick(rng, []int{ada, bob}))
	}
	jobs.Wait()
}

func (s *site) end(rng *rand.Rand, l *lease) {
	s.change(rng, "unpin", l, "unpin", l.name)
	l.anchor()
}

func (s *site) anchor(rng *rand.Rand, l *lease) func() {
	w, at := pick(rng, s.workers), s.mountPoint(views.Add(1))
	_ = within(forever, func() error { return w.ask(forever, 0, nil, "mount", at, "--pin", fmt.Sprint("@", ada, "/", l.name)) })
	s.rec.add(event{Kind: "anchor", Site: s.name, Who: w.name, Lease: l.id, End: now()})
	return func() { w.unmount(at) }
}

func (m *machine) unmount(at string) {
	_ = within(time.Minute, func() error { return m.ask(forever, 0, nil, "unmount", at) })
}

func (r *run) mountPoint(id int64) string {
	at := r.path("at", fmt.Sprint(id))
	must(os.Mkdir(at, 0o755))
	return at
}

// open runs one job, and records its view and its calls.
func (s *site) open(v view) {
	e := event{Kind: "view", Site: s.name, Who: v.worker.name, View: views.Add(1), Guest: v.uid == bob, Check: v.check}
	v.Root = s.mountPoint(e.View)
	text, err := json.Marshal(v.task)
	must(errors.Join(err, os.WriteFile(v.Root+".task", text, 0o644), os.Chown(v.Root, v.uid, v.uid)))
	if l := v.lease; l != nil {
		if e.Lease, e.Subtree, e.Name = l.id, l.subtree, l.name; e.Guest {
			e.Name = fmt.Sprint("@", ada, "/", l.name)
		}
		v.flags = append(v.flags, "--pin", e.Name)
	}
	job := []string{s.path("record"), "job", v.Root + ".task"}
	cmd := v.worker.command(context.Background(), v.uid, append(append(append([]string{"run", "--at", v.Root}, v.flags...), "--"), job...)...)
	e.Start = now()
	s.rec.add(event{Kind: "asked", View: e.View, Who: e.Who, Lease: e.Lease, Start: e.Start})
	var pin pinned
	if v.mount {
		if err := v.worker.ask(forever, v.uid, &pin, append([]string{"mount", "--json", v.Root}, v.flags...)...); err != nil {
			s.rec.add(e.ended(err))
			_ = v.worker.ask(forever, 0, nil, "unmount", v.Root) // It may have been made all the same.
			return
		}
		defer v.worker.unmount(v.Root)
		cmd.Path, cmd.Args = job[0], job
	}
	var said bytes.Buffer
	cmd.Stderr = &said
	out, err := cmd.StdoutPipe()
	must(errors.Join(err, cmd.Start()))
	for in := json.NewDecoder(out); ; {
		var call event
		if in.Decode(&call) != nil {
			break
		}
		if call.View = e.View; call.Kind == "opened" {
			if e.End, e.Number, e.UUID = call.End, call.Number, call.UUID; v.mount {
				e.Number, e.UUID, e.PinID = pin.Snapshot.Number, pin.Snapshot.UUID, pin.ID
			}
			call = e
		} else if l := v.lease; l != nil && call.Kind == "read" && call.Err == "" {
			l.mu.Lock()
			l.pieces = append(l.pieces, call)
			l.mu.Unlock()
		}
		s.rec.add(call)
	}
	if err = cmd.Wait(); err != nil {
		err = fmt.Errorf("%w: %s", err, lastLine(said.String()))
	}
	if e.End != 0 {
		e = event{Kind: "closed", View: e.View, Start: e.End}
	}
	s.rec.add(e.ended(err))
}

// lastReads has the long pins read again what they have read, without the source, and then all of their trees.
func (r *run) lastReads() {
	each := func(what string, do func(*site, *lease)) bool {
		var jobs sync.WaitGroup
		for _, s := range r.sites {
			for _, l := range s.leases {
				jobs.Go(func() { do(s, l) })
			}
		}
		return r.step("recovers", what, 3*time.Minute, finished(&jobs))
	}
	for _, m := range r.machines() { // so that no cache answers
		if m.verb == "agent" {
			m.stop(kill)
			m.start()
		}
	}
	r.source.stop(kill)
	time.Sleep(3 * time.Second)
	ok := each("reads without the source", func(s *site, l *lease) {
		if !r.tight {
			s.open(view{task: task{Pieces: l.pieces}, worker: s.workers[1], uid: ada, lease: l, check: "hydrated-stays", flags: []string{"--read-timeout", "8s"}})
		}
	})
	r.source.start()
	ok = ok && each("reads of whole trees", func(s *site, l *lease) {
		s.open(view{task: task{Whole: true}, worker: s.workers[2], uid: ada, lease: l})
	})
	for _, s := range r.sites {
		st, _ := s.status()
		r.rec.add(event{Kind: "kept", Site: s.name, Number: st.Stores.Kept})
	}
	if !ok || !each("the last pins end", func(s *site, l *lease) { s.end(r.random(l.id), l) }) || !r.leaks {
		return
	}
	// A pin whose agent was killed, and the holds after a restore, last for one lifetime.
	r.step("no-leak", "holds and evacuated data go", pinLifetime+time.Minute, func() error {
		var holds []struct{ Number, Reasons, Pins any }
		if err := r.source.ask(time.Minute, 0, &holds, "holds", "--json"); err != nil || len(holds) > 3 {
			return errors.Join(err, fmt.Errorf("the source holds %v", holds))
		}
		for _, s := range r.sites {
			if st, err := s.status(); err != nil || st.Stores.Kept > 0 {
				return errors.Join(err, fmt.Errorf("site %s has %+v", s.name, st))
			}
		}
		return nil
	})
}
