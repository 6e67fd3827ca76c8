package breakdown

import (
	"math"
	"slices"

	"farsnap/internal/lab/workload"
)

// The causes of being last.
const (
	Fault         = "a fault"
	MoreWork      = "more work"
	SlowerMachine = "slower machines"
	FullCores     = "waiting for others on their machines' cores"
	Waiting       = "waiting for others"
)

const (
	// A machine is slow if its host withholds over slowWithheld percent, or its network has under half of the median's rate.
	slowWithheld = 20
	// Cores are full with under fullIdle percent idle.
	fullIdle = 15
)

// Last compares the last tenth of the workers with the others, in the step where they lost most.
type Last struct {
	Cause   string `json:"cause"`
	LostIn  string `json:"lost_most_waiting_for"`
	Slowest int    `json:"slowest_worker"`
	Host    string `json:"slowest_workers_host"`
	Last    Group  `json:"last_tenth"`
	Others  Group  `json:"others"`
}

// Group describes some workers. Times and entries are medians.
type Group struct {
	Workers int              `json:"workers"`
	Failed  int              `json:"never_ready"`
	Spent   workload.Seconds `json:"seconds_in_that_step"`
	Listed  int64            `json:"listed_entries"`
	// Listings is how long their views waited for those, in all steps.
	Listings workload.Seconds `json:"views_waited_for_listings_seconds"`
	// Metered have counters. Of those, OnSlow were on slow machines during the step, and OnFull on full cores.
	Metered int `json:"with_counters"`
	OnSlow  int `json:"on_slow_machines"`
	OnFull  int `json:"on_full_cores"`
}

// judgeLast takes the workers from the quickest to the slowest. It returns nil for one alone.
func judgeLast(workers []worker, steps []step) *Last {
	split := len(workers) - max(len(workers)/10, 1)
	if split == 0 {
		return nil
	}
	others, last := workers[:split], workers[split:]
	worst, most := steps[0], math.Inf(-1)
	for _, s := range steps {
		spent := func(w *worker) float64 { return w.spent(s) }
		if lost := ranked(last, 50, spent) - ranked(others, 50, spent); lost > most {
			worst, most = s, lost
		}
	}
	network, slowest := ranked(workers, 50, (*worker).network), last[len(last)-1]
	l := &Last{LostIn: worst.waitsFor, Slowest: slowest.Worker, Last: describe(last, worst, network), Others: describe(others, worst, network)}
	if slowest.machine != nil {
		l.Host = slowest.machine.Host
	}
	l.Cause = l.cause(worst)
	return l
}

func (w *worker) network() float64 {
	if w.machine == nil {
		return 0
	}
	return w.machine.Received
}

func describe(workers []worker, s step, usualNetwork float64) Group {
	g := Group{
		Workers: len(workers), Spent: workload.Seconds(ranked(workers, 50, func(w *worker) float64 { return w.spent(s) })),
		Listed:   int64(ranked(workers, 50, func(w *worker) float64 { return float64(w.Listed) })),
		Listings: workload.Seconds(ranked(workers, 50, func(w *worker) float64 { return float64(w.ListingWait) })),
	}
	for w := range slices.Values(workers) {
		if math.IsInf(w.through(reading), 1) {
			g.Failed++
		}
		if w.machine == nil {
			continue
		}
		during := w.machine.Between(w.at(s.end-1), w.at(s.end))
		if during.allCPU() == 0 {
			continue
		}
		g.Metered++
		if slowNetwork := w.network() > 0 && w.network() < usualNetwork/2; slowNetwork || during.Percent(during.Steal) > slowWithheld {
			g.OnSlow++
		}
		if during.Percent(during.Idle) < fullIdle {
			g.OnFull++
		}
	}
	return g
}

func (l *Last) cause(s step) string {
	last, others := l.Last, l.Others
	mostOnSlow, othersTooOnSlow := 2*last.OnSlow > last.Metered, 2*others.OnSlow > others.Metered
	switch {
	case last.Failed > 0:
		return Fault
	case s == listing && 2*last.Listed > 3*others.Listed:
		return MoreWork
	case mostOnSlow && !othersTooOnSlow:
		return SlowerMachine
	case 2*last.OnFull > last.Metered:
		return FullCores
	}
	return Waiting
}
