package main

import (
	"context"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
)

// keepOrdering has jobs give orders of the clones' files, and then keep to them, skip, jump or stray. Some use
// long pins, each once, which must later read the same again without the source.
func (s *site) keepOrdering(ctx context.Context, rng *rand.Rand) {
	for used := map[*lease]bool{}; sleep(ctx, upTo(rng, 5)); {
		var jobs sync.WaitGroup
		for l := s.unusedLongLease(rng, used); ; {
			v := s.someView(rng, l)
			v.task, v.timeout = task{Way: v.Way, Life: v.Life, Pause: upTo(rng, 0.1), Program: s.program}, 0
			for range 1 + rng.IntN(3) {
				v.addOrder(rng)
			}
			if jobs.Go(func() { s.open(v) }); rng.IntN(4) == 0 {
				break
			}
		}
		jobs.Wait()
	}
}

func (t *task) addOrder(rng *rand.Rand) {
	var order []string
	for _, i := range rng.Perm(clones * cloneFiles)[:cloneFiles] {
		order = append(order, cloneFile(i/cloneFiles, i%cloneFiles))
	}
	read := slices.Clone(order)
	switch rng.IntN(5) {
	case 0:
		read = slices.DeleteFunc(read, func(string) bool { return rng.IntN(2) == 0 })
	case 1: // It starts beyond what a view looks up ahead.
		order = append(slices.Repeat(order[:1], 70_000), order...)
	case 2:
		order = order[:cloneFiles/4]
	}
	t.Orders = append(t.Orders, order)
	for _, path := range read {
		t.Pieces = append(t.Pieces, event{Path: path, Count: wholeFile})
	}
}

// giveOrders counts those that are taken. One that isn't, as while the agent is away, may cost only time.
func giveOrders(t task, say func(event) event) {
	for _, order := range t.Orders {
		cmd := exec.Command(t.Program, "order", "--from", "-")
		cmd.Dir, cmd.Stdin = t.Root, strings.NewReader(strings.Join(order, "\n"))
		if cmd.Run() == nil {
			say(event{Kind: "counter", Name: "orders given", Number: 1})
		}
	}
}
