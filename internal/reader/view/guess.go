package view

import (
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
)

// fetcher starts on blocks, and returns the work that is left to do.
type fetcher func(ids []block.ID) func() site.Outcome

// advance guesses the blocks from a block boundary up to `to`, if that is a step
// worth a call and the budget allows. It returns where the next guess starts.
func (v *View) advance(file tree.Stub, from, to, step int64, fetch fetcher) int64 {
	to = block.Count(min(to, file.Size)) * block.Size
	if to-from < step && (to < file.Size || to <= from) {
		return from
	}
	taken := v.budget.take(to-from, 0)
	ids := block.Span(nil, file, from, from+taken/block.Size*block.Size)
	if len(ids) == 0 || !v.host.guesses.TryAcquire(1) {
		v.budget.refund(taken)
		return from
	}
	finish := fetch(ids)
	go func() {
		defer v.host.guesses.Release(1)
		outcome := finish()
		v.settle(taken, outcome)
		if outcome.ColdBytes > 0 {
			v.files.mu.Lock()
			defer v.files.mu.Unlock()
			v.files.getLocked(file.Ino).cold = true
		}
	}()
	return from + int64(len(ids))*block.Size
}

// settle squares the budget for a guess that took so many bytes in advance.
func (v *View) settle(taken int64, outcome site.Outcome) {
	v.budget.refund(taken - outcome.PulledWireBytes)
	v.stats.guessedWire.Add(outcome.PulledWireBytes)
}

// bring fetches into memory. The flights begin at once, so that the next read
// waits for them. A guess that fails is dropped: its reader will meet the error.
func (v *View) bring(ask site.Ask) fetcher {
	cache := v.host.blocks
	return func(ids []block.ID) func() site.Outcome {
		ids = slices.DeleteFunc(ids, func(id block.ID) bool { return cache.has(id) || cache.flights.begin(id) != nil })
		return func() (outcome site.Outcome) {
			if len(ids) > 0 {
				outcome, _ = v.fly(v.ctx, ask, ids, cache.keep)
			}
			return outcome
		}
	}
}

// hydrate fetches into the stores.
func (v *View) hydrate(class pb.Class) fetcher {
	return func(ids []block.ID) func() site.Outcome {
		return func() site.Outcome {
			outcome, _ := v.host.site.Hydrate(v.ctx, site.Ask{Class: class, Job: v.job}, ids)
			return outcome
		}
	}
}
