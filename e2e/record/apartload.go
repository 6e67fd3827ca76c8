package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// The source rewrites all files of freshDir every second, so that at any moment some have just been read for the first time, or evacuated.
const (
	freshDir   = programDir + "/fresh"
	freshFiles = 64
)

// settling is how long after the load's end the servers are verified.
const settling = 15 * time.Second

// inherited names the step in which a worker has checked all that its last life was promised.
const inherited = "all from before the cut is read"

func (r *run) treeApart() *tree {
	return &tree{run: r, live: r.path("disks", "fs", "data")}
}

// mountTree returns the top of the source's btrfs, whose image loses power with the machine.
func (p *part) mountTree() string {
	t, disk := p.treeApart(), p.path("disks", "fs")
	p.tree, t.rng = t, p.random("tree", p.life)
	if p.life == 0 {
		makeDisk(disk, "5G", "btrfs")
		sh("btrfs", "subvolume", "create", t.live)
		t.fill()
		t.writeFresh()
		sh("sync", "-f", disk)
	} else {
		sh("mount", "-o", "loop,discard", disk+".img", disk)
		t.generation.Store(generationOf(list(t.live, ".").Entries))
	}
	return disk
}

func (t *tree) writeFresh() {
	must(os.MkdirAll(filepath.Join(t.live, freshDir), 0o755))
	for i := range freshFiles {
		t.write(filepath.Join(t.live, freshDir, fmt.Sprint(i)), os.O_CREATE|os.O_TRUNC, 0, 1+t.rng.IntN(40_000))
	}
}

func (p *part) playSource() {
	ctx, cancel := context.WithDeadline(context.Background(), p.until)
	defer cancel()
	go p.tree.watch()
	go p.tree.keepChanging(ctx)
	go func() {
		for t := (&tree{run: p.run, rng: p.random("fresh", p.life), live: p.tree.live}); sleep(ctx, time.Second); {
			t.writeFresh()
		}
	}()
	for rng := p.random("snapshots", p.life); sleep(ctx, upTo(rng, 6)); {
		(&strike{site: p.site}).snapshot()
	}
	time.Sleep(settling)
	p.step("verifies", "the source is sound", 0, func() error { return p.self.verifies(nil, "--listing") })
}

func (p *part) reachesSource() error {
	conn, err := net.DialTimeout("tcp", p.link, time.Second)
	if err != nil {
		return err
	}
	return conn.Close()
}

func (p *part) playWorker(earlier []event) {
	asker := &machine{run: p.run, name: p.self.name, voter: true} // Reports are asked for with the worker's config.
	p.workers, p.nodes = []*machine{p.self}, []*machine{asker}
	if p.life == 0 {
		(&tree{run: p.run, live: p.mountPoint(views.Add(1))}).makeHome()
	}
	p.seed += uint64(views.Load())
	ctx, cancel := context.WithDeadline(context.Background(), p.until)
	defer cancel()
	var load sync.WaitGroup
	p.step("recovers", p.self.name+" starts", 2*time.Minute, func() error { return p.self.ask(time.Minute, 0, nil, "pins") })
	if p.life == 0 {
		p.step("recovers", "the first snapshot is applied", 2*time.Minute, func() error { return p.self.ask(time.Minute, 0, nil, "wait") })
	} else {
		leases := p.inherit(earlier)
		p.readWithoutLink(leases)
		p.readInherited(leases, earlier) // Beside the new load, a slow worker would not finish before the next cut.
	}
	p.startLoad(ctx, &load)
	<-ctx.Done()
	p.step("recovers", "all calls return", 2*time.Minute, finished(&load))
	p.sites = []*site{p.site}
	p.eachLongPin("reads of whole trees", func(s *site, l *lease) { s.open(view{task: task{Whole: true}, worker: p.self, uid: ada, lease: l}) })
}

// inherit returns the leases that earlier lives have left, oldest first, with what each has read.
// One whose end had begun may have ended, and gets an event that says so.
func (p *part) inherit(earlier []event) []*lease {
	var all []*lease
	byID, byView, subtrees, ending := map[string]*lease{}, map[int64]*lease{}, map[string]string{}, map[string]event{}
	for _, e := range earlier {
		switch l := cmp.Or(byView[e.View], byID[e.Lease]); {
		case e.Kind == "begun" && e.Name == "unpin":
			ending[e.Lease] = e
			all = slices.DeleteFunc(all, func(other *lease) bool { return other == l })
		case e.Kind == "begun":
			subtrees[e.Lease] = e.Subtree
		case e.Kind == "unpin":
			delete(ending, e.Lease)
		case e.Err != "":
		case e.Kind == "pin":
			byID[e.Lease] = &lease{id: e.Lease, name: e.Name, subtree: subtrees[e.Lease], anchor: func() {}}
			all = append(all, byID[e.Lease])
		case e.Kind == "view":
			byView[e.View] = l
		case (e.Kind == "read" || e.Kind == "warm") && l != nil:
			if !slices.ContainsFunc(l.pieces, func(had event) bool { return had.Path == e.Path && had.First == e.First && had.Count >= e.Count }) {
				l.use(e)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(ending)) {
		p.rec.add(event{Kind: "unpin", Site: p.name, Lease: id, Start: ending[id].Start}.ended(errors.New("its machine lost power")))
	}
	return all
}

// readWithoutLink reads again what those leases have read, and then waits for the link. It must be cut before the worker starts.
func (p *part) readWithoutLink(leases []*lease) {
	cut := event{Kind: "down", Who: "link", Start: now()}
	isCut := func() error {
		if p.reachesSource() == nil {
			return errors.New("the source answers")
		}
		return nil
	}
	p.step("enough-load", "the link is cut", 0, isCut)
	p.listPins(p.self)
	p.leases = leases
	p.readOffline(p.self, 15*time.Second)
	p.leases = nil
	p.step("enough-load", "the link stays cut", 0, isCut)
	p.step("recovers", "the link is back", 2*time.Minute, p.reachesSource)
	p.rec.add(cut.ended(nil))
}

// readInherited has those leases read their whole trees, which shows the loss of an evacuated file, and ends all but the oldest.
// It also starts a job from each of the layers that were saved last.
func (p *part) readInherited(leases []*lease, earlier []event) {
	var jobs sync.WaitGroup
	for i, l := range leases {
		jobs.Go(func() {
			rng := p.random(l.id)
			if i == 0 {
				p.anchor(rng, l)
				p.list(l, true)
			}
			p.open(view{task: task{Whole: true}, worker: p.self, uid: ada, lease: l})
			if i > 0 {
				p.end(rng, l)
			}
		})
	}
	saved := slices.DeleteFunc(slices.Clone(earlier), func(e event) bool { return e.Kind != "layer" || e.Count != p.life-1 })
	for _, e := range saved[max(len(saved)-3, 0):] {
		p.changeLayer(p.random(e.Path), e)
		p.rec.add(event{Kind: "counter", Name: "layers resumed after a cut", Number: 1})
	}
	jobs.Wait()
	p.stragglers.Wait()
	p.step("recovers", inherited, 0, func() error { return nil })
}

// startLoad is like a site's, but its names are this life's own, and it leaves in the record all that the next needs.
func (p *part) startLoad(ctx context.Context, load *sync.WaitGroup) {
	newLease := func(purpose any, n int) *lease {
		name := fmt.Sprintf("%s-%d-%v-%d", p.self.name, p.life, purpose, n)
		return &lease{id: name, name: name, anchor: func() {}}
	}
	for i, seconds := range []float64{6, 1e6} {
		load.Go(func() {
			for n, rng := 0, p.random("names", i); sleep(ctx, upTo(rng, 5)); n++ {
				p.live(ctx, rng, newLease(i, n), seconds)
			}
		})
	}
	load.Go(func() {
		var live []*lease
		for n, rng := 0, p.random("fresh"); ctx.Err() == nil; n++ {
			if live = append(live, p.readFresh(rng, newLease("fresh", n))); len(live) > 8 {
				go p.end(p.random("end", n), live[0])
				live = live[1:]
			}
		}
	})
	for i, keep := range []func(context.Context, *rand.Rand){
		p.keepSaving, p.keepPooling, p.keepWritingResults, p.keepReadingClones, p.keepOrdering, p.keepBursting, p.keepWaiting, p.keepWatching,
		func(ctx context.Context, rng *rand.Rand) {
			for sleep(ctx, upTo(rng, 3)) {
				p.open(p.someView(rng, nil))
				p.listPins(p.self)
			}
		},
	} {
		load.Go(func() { keep(ctx, p.random("load", i)) })
	}
}

// readFresh pins freshDir, and reads some of it. The other files are soon evacuated.
func (p *part) readFresh(rng *rand.Rand, l *lease) *lease {
	l.subtree = freshDir
	p.change(rng, "pin", l, "pin", "--json", l.name, "--subtree", l.subtree)
	v := view{task: task{Pause: 20 * time.Millisecond, Way: "direct"}, worker: p.self, uid: ada, lease: l}
	for _, i := range rng.Perm(freshFiles)[:12] {
		v.Pieces = append(v.Pieces, event{Path: fmt.Sprint(i), Count: wholeFile})
	}
	p.open(v)
	return l
}

// keepPooling has all workers read the table under one name, which the first of them makes for each life.
func (p *part) keepPooling(ctx context.Context, rng *rand.Rand) {
	l := &lease{id: fmt.Sprint("team", p.life), name: fmt.Sprint("team", p.life), subtree: programDir}
	if p.self.drives == nil {
		p.change(rng, "pin", l, "pin", "--json", l.name, "--subtree", l.subtree)
		p.anchor(rng, l)
	}
	for pins := []pinned{}; !slices.ContainsFunc(pins, func(pin pinned) bool { return pin.Name == l.name }) && sleep(ctx, time.Second); {
		_ = p.self.ask(forever, ada, &pins, "pins", "--json") // The record has other lists.
	}
	for ctx.Err() == nil {
		v := view{task: task{Pause: 50 * time.Millisecond, Way: "direct"}, worker: p.self, uid: ada, lease: l}
		for range 200 {
			v.Pieces = append(v.Pieces, event{Path: filepath.Base(table), First: rng.IntN(tableSize / chunk), Count: 1})
		}
		p.open(v)
	}
}

// keepWritingResults has a directory for this worker alone, since the machines share no file system.
func (p *part) keepWritingResults(ctx context.Context, rng *rand.Rand) {
	home := p.mountPoint(views.Add(1))
	must(os.Chown(home, ada, ada))
	dir := home + "/results"
	for turn := 0; sleep(ctx, upTo(rng, 8)); turn++ {
		p.open(p.resultsView(rng, nil, dir, turn))
		p.rec.add(listResults(dir, dir))
	}
}

// keepSaving runs short chains of writable jobs, and records each directory once its last job has ended.
func (p *part) keepSaving(ctx context.Context, rng *rand.Rand) {
	for ctx.Err() == nil {
		e := event{Kind: "layer", Path: fmt.Sprint(p.self.dir(), "/saved", views.Add(1)), Name: p.mountPoint(views.Add(1)), Count: p.life}
		sh("install", "-d", "-o", fmt.Sprint(ada), e.Path)
		sh("cp", "-a", p.path(homeDir), e.Name)
		for range 1 + rng.IntN(2) {
			p.changeLayer(rng, e)
		}
		p.rec.add(e.ended(nil))
		sleep(ctx, upTo(rng, 4))
	}
}

func (p *part) changeLayer(rng *rand.Rand, layer event) {
	flags := []string{"--writable=" + layer.Path, "--writable-rebase", "--writable-size", "64MiB"}
	p.open(view{task: task{Seed: rng.Uint64(), Plain: layer.Name}, worker: p.self, uid: ada, flags: flags})
}
