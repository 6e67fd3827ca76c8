package breakdown

import (
	"fmt"

	"farsnap/internal/lab/workload"
)

// What the work takes at best, for each byte of the shared files. journal/storm.md has the measurements.
const (
	regionShare = 0.70        // crosses the link: they lie among as many others, and compress 2.8 to 1
	packedShare = 0.31        // reaches each worker
	readTime    = 0.5 / 700e6 // seconds for one thread to read and check
	workerCPU   = 1.2 / 700e6 // CPU seconds to receive, unpack and read
	ownShare    = 0.13        // of a similar environment is its own
	firstRead   = 3.9e6       // bytes of a worker's first 4 MiB on the link
)

// Hardware is what bounds a burst. Rates are in bytes a second, and zero for no bound.
type Hardware struct {
	// Opening is the seconds in which a worker can join, list, and miss often enough to earn a fill.
	Opening float64
	Link    float64
	Worker  float64 // that a workers' machine receives
	Each    int     // workers on such a machine
	Cores   int     // of one
	// Hydrated says that the stores had the shared files.
	Hydrated bool
}

// Limit is the least time that the hardware could need.
type Limit struct {
	Seconds workload.Seconds `json:"seconds"`
	Terms   []Term           `json:"terms"` // which add up to that
}

// Term is one step of a limit.
type Term struct {
	What    string           `json:"what"`
	Seconds workload.Seconds `json:"seconds"`
}

func term(seconds float64, format string, args ...any) Term {
	return Term{fmt.Sprintf(format, args...), workload.Seconds(seconds)}
}

// carrying returns the term of bytes that pass at a rate.
func carrying(what string, bytes, rate float64) Term {
	if rate == 0 {
		return Term{What: what}
	}
	return term(bytes/rate, "%s: %s at %s", what, workload.Bytes(int64(bytes)), perSecond(rate))
}

func perSecond(bytes float64) string { return workload.Bytes(int64(bytes)) + "/s" }

// longest returns the one that bounds steps which can overlap.
func longest(first Term, others ...Term) Term {
	for _, t := range others {
		if t.Seconds > first.Seconds {
			first = t
		}
	}
	return first
}

func (r Run) limit() *Limit {
	h := r.Hardware
	if h == nil || r.Spread > 0 {
		return nil
	}
	l := &Limit{Terms: []Term{term(h.Opening, "Join, list, and the misses that earn a fill")}}
	switch size := float64(r.CheckpointSize); {
	case r.Variant == workload.Checkpoint:
		l.Terms = append(l.Terms, longest(carrying("The file crosses", size, h.Link), carrying("A machine's workers take it", size*float64(h.Each), h.Worker)))
	case r.Variant.HasSteps() && r.SharedSetBytes > 0:
		l.Terms = append(l.Terms, r.startTerms(h, float64(r.SharedSetBytes))...)
	default:
		return nil
	}
	for _, t := range l.Terms {
		l.Seconds += t.Seconds
	}
	return l
}

// startTerms has a machine's workers finish one after another, so that the link can carry first reads meanwhile.
func (r Run) startTerms(h *Hardware, shared float64) (terms []Term) {
	var fill Term
	if !h.Hydrated && r.Variant != workload.Again {
		fill = carrying("The region crosses", shared*regionShare*(1+ownShare*float64(r.Environments()-1)), h.Link)
		terms = append(terms, fill)
	}
	take := carrying("A machine's first worker takes the shared files", shared*packedShare, h.Worker)
	if h.Each == 1 {
		take.What += ", beyond the fill"
		take.Seconds -= fill.Seconds
	}
	others := float64(h.Each - 1)
	cpu := others * shared * workerCPU
	return append(terms,
		longest(term(shared*readTime, "The first worker reads %s of shared files", workload.Bytes(int64(shared))), take),
		longest(carrying("First reads cross", float64(r.Workers)*firstRead, h.Link),
			carrying("A machine's other workers take the shared files", others*shared*packedShare, h.Worker),
			term(cpu/float64(max(h.Cores, 1)), "A machine's other workers read them: %.1f CPU seconds on %d cores", cpu, h.Cores)))
}
