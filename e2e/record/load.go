package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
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
	pinID             string // a named one's, by which it is claimed
	unused            bool   // no earlier lease had the name
	restores          int64  // the site's, when it was made or last claimed
	anchor            func() // ends the idle mount that renews it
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

// view is a job to run.
type view struct {
	task
	worker  *machine
	uid     int
	lease   *lease
	mount   bool
	check   string // the promise that a failed call breaks, if not the usual one
	flags   []string
	timeout time.Duration
	strict  bool // It ends at a failed read, even if it is to read everything.
	library bool // It uses the Go client, as root.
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
				s.live(ctx, rng, &lease{id: fmt.Sprint(s.name, i, ".", n), name: fmt.Sprint("name", i, "-", n/3), unused: n%3 == 0}, life)
			}
		})
	}
	load.Go(func() {
		for rng := s.random(s.name, "dawdlers"); sleep(ctx, upTo(rng, 3)); {
			v := s.someView(rng, nil)
			v.Whole, v.Dawdle, v.timeout = false, upTo(rng, 1.5), 0
			s.open(v)
		}
	})
	load.Go(func() {
		for rng := s.random(s.name, "library"); s.library && sleep(ctx, upTo(rng, 3)); {
			v := s.someView(rng, nil)
			if l := pick(rng, append([]*lease{{}, {}}, s.longLeases()...)); l.name != "" {
				v.lease = l
			}
			v.library, v.mount, v.uid, v.timeout, v.Life, v.Pause = true, false, 0, 0, 0, upTo(rng, 5)
			s.open(v)
		}
	})
	if s.crowd > 0 {
		load.Go(func() { s.keepBursting(ctx, s.random(s.name, "bursts")) })
		load.Go(func() { s.keepTraining(ctx, s.random(s.name, "training")) })
	}
	load.Go(func() { s.keepNameless(ctx, s.random(s.name, "nameless")) })
	load.Go(func() { s.keepCrowding(ctx, s.random(s.name, "crowds")) })
	load.Go(func() { s.keepWaiting(ctx, s.random(s.name, "waits")) })
	load.Go(func() { s.keepWatching(ctx, s.random(s.name, "reports")) })
	load.Go(func() {
		for rng := s.random(s.name, "listings"); sleep(ctx, time.Second); {
			s.listPins(pick(rng, s.workers))
		}
	})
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

func (s *site) someView(rng *rand.Rand, l *lease) view {
	v := view{worker: pick(rng, s.workers), uid: ada, lease: l, mount: rng.IntN(3) == 0}
	v.task = task{Seed: rng.Uint64(), Calls: 1 + rng.IntN(8), Pause: upTo(rng, 1), Way: pick(rng, []string{"", "", "pages", "direct", "mapped", "sparse"})}
	if l == nil && rng.IntN(15) == 0 {
		v.Whole = true
	}
	if l == nil && rng.IntN(5) == 0 {
		v.flags = []string{"--look-ahead"}
	}
	// Jobs that give up must not spoil the fetches that they share with others.
	switch rng.IntN(10) {
	case 0:
		v.Life = time.Millisecond + upTo(rng, 2)
	case 1:
		if l == nil || l.mount == nil {
			v.timeout = time.Duration(1+rng.IntN(3)) * time.Second
		}
	}
	return v
}

// change repeats a verb on a name until it succeeds, or a restore has it refused. Its effect falls somewhere between the event's start and end.
func (s *site) change(rng *rand.Rand, kind string, l *lease, args ...string) bool {
	var pin pinned
	var refusal error
	e := event{Kind: kind, Site: s.name, Lease: l.id, Name: l.name, Start: now()}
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
			_ = w.ask(forever, ada, nil, "unpin", l.name) // An agent has handed back the name's last pin. The next try shows a failure.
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

func (m *machine) unmount(at string) {
	_ = within(time.Minute, func() error { return m.ask(forever, 0, nil, "unmount", at) })
}

func (r *run) mountPoint(id int64) string {
	at := r.path("at", fmt.Sprint(id))
	must(os.Mkdir(at, 0o755))
	return at
}

// strictJob names the end of a job that must fail if a call of its own has.
const strictJob = "strict"

// signalled begins the error of a read in which its job was killed.
const signalled = "a signal in place of"

// open runs one job, and records its view and its calls.
func (s *site) open(v view) {
	e := event{Kind: "view", Site: s.name, Who: v.worker.name, View: views.Add(1), Guest: v.uid == bob, Check: v.check, Timeout: v.timeout.Milliseconds()}
	if v.timeout > 0 {
		v.flags = append(v.flags, "--read-timeout", v.timeout.String())
	} else if !v.strict && !v.library && (v.Whole || v.Pieces != nil) { // These must go on to their other files after a failed read.
		v.flags = append(v.flags, "--read-timeout", forever.String())
		v.Way = cmp.Or(v.Way, "pages")
	}
	v.Root = s.mountPoint(e.View)
	must(os.Chown(v.Root, v.uid, v.uid))
	taskFile, mounted := v.Root+".task", v.lease != nil && v.lease.mount != nil
	if mounted {
		v.Root, v.worker, v.mount = v.lease.mount.Root, v.lease.mount.worker, true
		e.Who = v.worker.name
	}
	text, err := json.Marshal(v.task)
	must(errors.Join(err, os.WriteFile(taskFile, text, 0o644)))
	if l := v.lease; l != nil {
		if e.Lease, e.Subtree, e.Name = l.id, l.subtree, l.name; v.uid != ada {
			e.Name = fmt.Sprint("@", ada, "/", l.name)
		}
		v.flags = append(v.flags, "--pin", e.Name)
	}
	job := []string{s.path("record"), "job", taskFile}
	cmd := v.worker.command(context.Background(), v.uid, append(append(append([]string{"run", "--at", v.Root}, v.flags...), "--"), job...)...)
	e.Start = now()
	s.rec.add(event{Kind: "asked", View: e.View, Who: e.Who, Lease: e.Lease, Start: e.Start})
	var pin pinned
	if mounted {
		pin, cmd.Path, cmd.Args = v.lease.made, job[0], job
	} else if v.library {
		cmd.Path = s.path("library")
		cmd.Args = append([]string{cmd.Path, "-seed", fmt.Sprint(v.Seed), "-calls", fmt.Sprint(v.Calls), "-pause", v.Pause.String()}, v.flags...)
	} else if v.mount {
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
	var last, failed event // the first call that did
	for in := json.NewDecoder(out); ; {
		var call event
		if in.Decode(&call) != nil {
			break
		}
		call.View = e.View
		if last = call; failed.Err == "" && !strings.HasSuffix(call.Err, denied) {
			failed = call
		}
		if call.Kind == "reading" {
			continue
		} else if call.Kind == "opened" {
			if e.End, e.Number, e.UUID = call.End, call.Number, call.UUID; v.mount {
				e.Number, e.UUID, e.PinID = pin.Snapshot.Number, pin.Snapshot.UUID, pin.ID
			}
			if call = e; v.lease == nil {
				s.shown.Store(e.Number)
			}
		} else if l := v.lease; l != nil && call.Kind == "read" && call.Err == "" {
			l.use(call)
		}
		s.rec.add(call)
	}
	err = cmd.Wait()
	status, strict := cmd.ProcessState.ExitCode(), !v.mount && !v.library && !slices.Contains(v.flags, "--read-timeout")
	killed := v.mount && status == -1 || status == 128+int(kill)
	switch {
	case killed && v.Life > 0 && e.End != 0 && now()-e.End >= v.Life.Milliseconds():
		err, strict = nil, false
	case last.Kind == "reading" && v.Way == "" && (killed || status == 128+int(syscall.SIGBUS)) && (!strict || failed.Err == ""):
		last.Kind = "read" // The signal needs the same excuse as the error.
		failed = last.ended(fmt.Errorf("%s: %w", signalled, syscall.EIO))
		if s.rec.add(failed); !strict {
			err = nil
		}
	case err != nil:
		err = fmt.Errorf("%w: %s", err, lastLine(said.String()))
	}
	if e.End != 0 {
		e = event{Kind: "closed", View: e.View, Start: e.End}
		if strict {
			e.Name = strictJob
		}
		if failed.Err != "" {
			e.Said = said.String()
		}
	}
	s.rec.add(e.ended(err))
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

// keepNameless reads now and then in one mount, to the end of the run.
func (s *site) keepNameless(ctx context.Context, rng *rand.Rand) {
	sleep(ctx, upTo(rng, 30))
	l := &lease{id: s.name + "-nameless", mount: &view{worker: pick(rng, s.workers)}}
	l.mount.Root = s.mountPoint(views.Add(1))
	must(os.Chown(l.mount.Root, ada, ada))
	e := event{Kind: "pin", Site: s.name, Who: l.mount.worker.name, Lease: l.id, Start: now()}
	if l.mount.worker.ask(forever, ada, &l.made, "mount", "--json", l.mount.Root, "--read-timeout", forever.String()) != nil {
		_ = l.mount.worker.ask(forever, 0, nil, "unmount", l.mount.Root) // It may have been made all the same.
		if ctx.Err() == nil {
			s.keepNameless(ctx, rng)
		}
		return
	}
	e.PinID, e.Number, e.UUID = l.made.ID, l.made.Snapshot.Number, l.made.Snapshot.UUID
	s.rec.add(e.ended(nil))
	s.rec.add(event{Kind: "anchor", Site: s.name, Who: l.mount.worker.name, Lease: l.id, End: now()})
	s.list(l, true)
	for ok := true; ok; ok = sleep(ctx, upTo(rng, 40)) {
		s.open(s.someView(rng, l))
	}
}

// keepCrowding starts many jobs at once now and then, which read the same files in the same order.
func (s *site) keepCrowding(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, 10*time.Second+upTo(rng, 120)) {
		var jobs sync.WaitGroup
		seed := rng.Uint64()
		for range 3 + rng.IntN(10) {
			v := s.someView(rng, nil)
			v.task = task{Seed: seed, Calls: 60, Life: v.Life}
			jobs.Go(func() { s.open(v) })
		}
		jobs.Wait()
	}
}

// keepWaiting records the snapshots that `wait` calls applied.
func (s *site) keepWaiting(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, upTo(rng, 6)) {
		var applied pinned
		w, e := pick(rng, s.workers), event{Kind: "applied", Site: s.name, Start: now()}
		err := w.ask(20*time.Second, 0, &applied.Snapshot, "wait", "--json")
		e.Who, e.Number, e.UUID = w.name, applied.Snapshot.Number, applied.Snapshot.UUID
		s.rec.add(e.ended(err))
	}
}

// keepWatching records what `status` says of each node, and how many files the source has scanned.
func (s *site) keepWatching(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, upTo(rng, 5)) {
		var st status
		m := pick(rng, s.voters())
		e := event{Kind: "status", Site: s.name, Who: m.name, Start: now(), Entries: map[string]string{}}
		err := m.ask(15*time.Second, 0, &st, "status", "--json")
		for _, n := range st.Nodes {
			e.Entries[n.Name+" "+n.Role] = n.State
			for _, disk := range n.Disks {
				e.Entries[filepath.Dir(disk.Dir)] = disk.State
			}
		}
		if e.Count, e.Name = len(st.Problems), fmt.Sprint(st.Problems); !st.Source.Stale {
			e.Number = st.Source.Scanned
		}
		s.rec.add(e.ended(err))
	}
}

// warm hydrates all of a file that the lease has read some of.
func (s *site) warm(rng *rand.Rand, l *lease) {
	if pieces := l.used(); len(pieces) > 0 {
		e := event{Kind: "warm", Site: s.name, Lease: l.id, Path: pick(rng, pieces).Path, Count: wholeFile, Start: now()}
		w := pick(rng, s.workers)
		e.Who = w.name
		err := w.ask(forever, ada, nil, "warm", "--pin", l.name, filepath.Join(l.subtree, e.Path))
		if s.rec.add(e.ended(err)); err == nil {
			l.use(e)
		}
	}
}
