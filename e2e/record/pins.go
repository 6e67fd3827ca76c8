package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// lease is one life of a pin's name.
type lease struct {
	id, name, subtree string
	pinID             string   // a named one's, by which it is claimed
	subtrees          []string // in place of one
	like              string   // the lease whose pin it copies
	unused            bool     // no earlier lease had the name
	restores          int64    // the site's, when it was made or last claimed
	anchor            func()   // ends the idle mount that renews it
	// A lease without a name is one mount, whose pin only its agent can hand back.
	mount *view
	made  pinned

	mu     sync.Mutex
	pieces []event // that its jobs have read
}

type pinned struct {
	ID, Name  string
	Unclaimed bool
	Snapshot  struct {
		Number int64
		UUID   string
	}
}

// use takes a piece that was read or warmed.
func (l *lease) use(piece event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pieces = append(l.pieces, event{Path: piece.Path, First: piece.First, Count: piece.Count})
}

func (l *lease) used() []event {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.pieces)
}

func (s *site) listPins(w *machine) {
	var pins []pinned
	e := event{Kind: "pins", Site: s.name, Who: w.name, Start: now(), Entries: map[string]string{}}
	err := w.ask(forever, 0, &pins, "pins", "--json")
	for _, pin := range pins {
		if e.Entries[pin.ID] = pin.Name; pin.Unclaimed {
			e.Entries[pin.ID] = unclaimed + pin.Name
		}
	}
	s.rec.add(e.ended(err))
}

// change repeats a verb on a name until it succeeds, or a restore has it refused. Its effect falls somewhere between the event's start and end.
func (s *site) change(rng *rand.Rand, kind string, l *lease, args ...string) bool {
	var pin pinned
	var refusal error
	e := event{Kind: kind, Site: s.name, Lease: l.id, Like: l.like, Name: l.name, Start: now()}
	s.rec.add(event{Kind: "begun", Lease: l.id, Name: kind, Subtree: l.subtree, Start: e.Start}) // The recorder may lose its power too.
	var racers sync.WaitGroup
	defer racers.Wait()
	for i := 0; i < 3 && kind == "pin" && l.unused; i++ { // Any of a job's workers may be the one that makes its pin.
		v := s.someView(rng, l)
		if v.Calls = 1; l.subtree != "" {
			v.flags = []string{"--subtree", l.subtree}
		}
		racers.Go(func() { s.open(v) })
		time.Sleep(upTo(rng, 0.03))
	}
	err := within(forever, func() error {
		w, try := pick(rng, s.workers), event{Kind: "try", Site: s.name, Lease: l.id, Name: kind, Start: now()}
		var answer any
		if args[0] == "pin" {
			answer = &pin
		}
		err := w.ask(forever, ada, answer, args...)
		try.Who, try.Afresh = w.name, slices.Contains(args, afresh)
		s.rec.add(try.ended(err))
		if err != nil && try.Afresh && strings.Contains(err.Error(), "`farsnap unpin "+l.name) {
			cleared := event{Kind: "clear", Site: s.name, Who: w.name, Lease: l.id, Name: l.name, Start: now()} // A restore has left the name an unclaimed pin.
			s.rec.add(cleared.ended(w.ask(forever, ada, nil, "unpin", l.name)))
		} else if err != nil && strings.Contains(err.Error(), afresh) {
			if kind != "pin" {
				refusal, err = err, nil
			} else if !slices.Contains(args, afresh) {
				args = append(args, afresh)
			}
		}
		return err
	})
	e.PinID, e.Number, e.UUID = pin.ID, pin.Snapshot.Number, pin.Snapshot.UUID
	if kind == "pin" {
		l.pinID = pin.ID
	}
	err = cmp.Or(err, refusal)
	s.rec.add(e.ended(err))
	return err == nil
}

// live makes a named pin, runs jobs on it as its owner and as a guest, closes it to guests, ends it, and asks for it again.
func (s *site) live(ctx context.Context, rng *rand.Rand, l *lease, seconds float64) {
	args := []string{"pin", "--json", "--share", l.name}
	if rng.IntN(2) == 0 {
		l.subtree = pick(rng, tops)
		args = append(args, "--subtree", l.subtree)
	}
	l.restores = s.restores.Load()
	s.change(rng, "pin", l, args...)
	if l.anchor = func() {}; seconds > 20 {
		l.anchor = s.anchor(rng, l)
		s.list(l, true)
	}
	var jobs sync.WaitGroup
	join := func(uid int) {
		v := s.someView(rng, l)
		v.uid = uid
		jobs.Go(func() { s.open(v) })
	}
	for end := time.Now().Add(upTo(rng, seconds)); s.claim(rng, l) && time.Now().Before(end); jobs.Wait() {
		for range 1 + rng.IntN(2) {
			join(pick(rng, []int{ada, bob}))
		}
		if seconds > 20 {
			s.warm(rng, l)
		}
		if !sleep(ctx, upTo(rng, min(seconds/3, 40))) && seconds > 20 {
			jobs.Wait()
			return
		}
	}
	if seconds > 20 && rng.IntN(2) == 0 { // Only this shows the loss of a file that no job has opened.
		s.open(view{task: task{Whole: true}, worker: pick(rng, s.workers), uid: ada, lease: l})
	}
	s.list(l, false)
	if rng.IntN(2) == 0 {
		s.change(rng, "close", l, "pin", "--json", "--share=false", l.name)
		join(bob)
	}
	if rng.IntN(2) == 0 { // This job outlasts its pin, and ignores the errors.
		v := s.someView(rng, l)
		v.mount, v.timeout, v.Calls, v.Pause = false, 0, 10, 150*time.Millisecond
		jobs.Go(func() { s.open(v) })
		time.Sleep(time.Second)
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
	if l.mount != nil {
		e := event{Kind: "unpin", Site: s.name, Who: l.mount.worker.name, Lease: l.id, Start: now()}
		l.mount.worker.unmount(l.mount.Root)
		s.rec.add(e.ended(errors.New("an agent ends such a pin in its own time")))
		return
	}
	s.change(rng, "unpin", l, "unpin", l.name)
	l.anchor()
}

func (s *site) anchor(rng *rand.Rand, l *lease) func() {
	w, at := pick(rng, s.workers), s.mountPoint(views.Add(1))
	for w.ask(forever, 0, nil, "mount", at, "--pin", fmt.Sprint("@", ada, "/", l.name)) != nil {
		if time.Sleep(500 * time.Millisecond); !s.claim(rng, l) {
			return func() {}
		}
	}
	s.rec.add(event{Kind: "anchor", Site: s.name, Who: w.name, Lease: l.id, End: now()})
	return func() { w.unmount(at) }
}

// list adds a long lease to the site's, or takes it out.
func (s *site) list(l *lease, long bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leases = slices.DeleteFunc(slices.Clone(s.leases), func(other *lease) bool { return other == l }); long {
		s.leases = append(s.leases, l)
	}
}

func (s *site) longLeases() []*lease {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leases
}
