package slurm

import (
	"maps"
	"slices"

	"farsnap/internal/rpc/pb"
)

// heirs finds the finished jobs' pins that a job with hidden flags may name: those that some job
// was using when it was submitted. If it kept all of its user's, a user who always has such a job waiting would run out of pins.
// Time is counted in sweeps, so to a sweep that has just started, all is of one time.
type heirs struct {
	sweep  int
	hidden map[string]int  // when each such job was first seen, by its own pin's name
	lives  map[string]life // by pin id
}

// life is the sweep that first listed a pin, and the last that found it in use.
type life struct{ first, last int }

// of is called once in each sweep. It returns the ids of the pins that such jobs may name.
func (h *heirs) of(pins []*pb.Pin, used func(*pb.Pin) bool, hidden map[string]queued) map[string]bool {
	h.sweep++
	before := h.hidden
	h.hidden = map[string]int{}
	byUser := map[uint32][]int{}
	for own, job := range hidden {
		if h.hidden[own] = before[own]; before[own] == 0 {
			h.hidden[own] = h.sweep
		}
		byUser[job.uid] = append(byUser[job.uid], h.hidden[own])
	}
	all := slices.Collect(maps.Values(h.hidden))
	lives, kept := map[string]life{}, map[string]bool{}
	for _, pin := range pins {
		l, listed := h.lives[pin.Id]
		if !listed {
			l.first = h.sweep
		}
		if !listed || used(pin) {
			l.last = h.sweep
		}
		seen := byUser[pin.Owner.GetUid()]
		if pin.Shared() {
			seen = all
		}
		// The queue is listed after the pins, so it can show the heir one sweep sooner.
		lives[pin.Id], kept[pin.Id] = l, slices.ContainsFunc(seen, func(sweep int) bool { return l.first-1 <= sweep && sweep <= l.last+1 })
	}
	h.lives = lives
	return kept
}
