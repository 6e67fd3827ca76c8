package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// The clones are directories of small files, of which nine in ten are the same in all.
const clones, cloneFiles = 3, 100

// planLife is how long a plan may outlast its last job.
const planLife = 15 * time.Second

func cloneFile(clone, i int) string { return fmt.Sprintf("%s/c%d/p%d/m%d", programDir, clone, i/20, i) }

// writeClones makes them all cold.
func (t *tree) writeClones() {
	for i := range cloneFiles {
		var text []byte
		for range pick(t.rng, []int{100, 300, 1000, 1000, 1000, 20_000}) {
			text = fmt.Appendln(text, "import module", t.rng.IntN(1000))
		}
		for clone := range clones {
			path, own := filepath.Join(t.live, cloneFile(clone, i)), slices.Clone(text)
			if t.rng.IntN(10) == 0 {
				own[t.rng.IntN(len(own))]++
			}
			must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, own, 0o644)))
		}
	}
}

// keepReadingClones has jobs read a clone each with look-ahead, in orders of their own. Some use
// long pins, each once, which must later read the same again without the source.
func (s *site) keepReadingClones(ctx context.Context, rng *rand.Rand) {
	for used := map[*lease]bool{}; sleep(ctx, upTo(rng, 8)); {
		l := s.unusedLongLease(rng, used)
		var jobs sync.WaitGroup
		for n := range 2 * clones {
			v := s.someView(rng, l)
			v.task, v.flags = task{Way: v.Way, Life: v.Life, Pause: upTo(rng, 0.1)}, []string{"--look-ahead"}
			for _, i := range rng.Perm(cloneFiles)[:cloneFiles/2] {
				v.Pieces = append(v.Pieces, event{Path: cloneFile(n%clones, i), Count: wholeFile})
			}
			v.timeout = 0
			jobs.Go(func() { s.open(v) })
		}
		jobs.Wait()
	}
}

// unusedLongLease now and then returns one of the whole tree that it has yet to, and otherwise nil.
func (s *site) unusedLongLease(rng *rand.Rand, used map[*lease]bool) *lease {
	long := pick(rng, append([]*lease{{}, {}}, s.longLeases()...))
	if long.name == "" || long.subtree != "" || used[long] {
		return nil
	}
	used[long] = true
	return long
}

// underPlan waits for a plan, and then strikes the node that runs it, or something that it needs.
func (f *strike) underPlan() {
	var st status
	if within(15*time.Second, func() (err error) {
		if st, err = f.status(); err == nil && len(st.Plans) == 0 {
			err = errors.New("no plan is under way")
		}
		return err
	}) != nil {
		return
	}
	node := pick(f.rng, st.Plans).Node
	planner := f.those(func(m *machine) bool { return m.name == node })
	victim := pick(f.rng, slices.Concat(planner, planner, planner, []*machine{pick(f.rng, f.stores()), pick(f.rng, f.workers), f.taker()}))
	f.rec.add(event{Kind: "counter", Name: "faults under a plan", Number: 1})
	switch f.kind = pick(f.rng, []string{"kill", "pause", "cut"}); f.kind {
	case "kill":
		f.restart(kill, victim)
	case "pause":
		f.pause(victim)
	default:
		f.cut([]*machine{victim}, f.machines())
	}
}

func (s *site) hasNoPlans() error {
	st, err := s.status()
	if err == nil && len(st.Plans) > 0 {
		err = fmt.Errorf("site %s has the plans %+v", s.name, st.Plans)
	}
	return err
}
