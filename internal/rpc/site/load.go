package site

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

const (
	// A call is late after hedgeFactor times the usual latency of all stores, plus hedgeSlack.
	// So nothing is asked twice when all are equally busy, or when the reader itself is.
	hedgeFactor = 4
	hedgeSlack  = 2 * tick
	// A call is stuck once it has been late several times over, plus stuckSlack.
	stuckSlack = 5 * time.Second
	// streamLatency is the least at which a stream turns to a second holder. Below it, a block
	// in the memory of two stores would cost more than it saves.
	streamLatency = 10 * time.Millisecond
	// leastChance is the slower holder's in a lot. Those calls show when it has recovered.
	leastChance = 1.0 / 32
)

// average is a moving one, and zero before the first sample. Of samples that race, one may be lost.
type average struct{ nanos atomic.Int64 }

func (a *average) get() time.Duration { return time.Duration(a.nanos.Load()) }

func (a *average) add(sample, inverseWeight time.Duration) {
	if before := a.get(); before > 0 {
		sample = before + (sample-before)/inverseWeight
	}
	a.nanos.Store(int64(sample))
}

// hedgeDelay is long until some store has answered.
func (s *Site) hedgeDelay() time.Duration {
	if usual := s.latency.get(); usual > 0 {
		return hedgeSlack + hedgeFactor*usual
	}
	return s.Stretch(silenceTimeout)
}

// target is a store, and whether it is asked as the second holder.
type target struct {
	*Peer
	second bool
}

func (r *request) hasCopies(l *layout) bool { return r.awaited() && l.site.GetCopies() > 1 }

// firstChoice picks the less loaded holder of a block. A stream needs every store in turn, so from
// the owners alone it would go at the pace of the busiest. Other reads are often cold, which only
// the owner can help, so they stay with it unless it is usually late.
func (r *request) firstChoice(l *layout) func(block.ID) target {
	busy, ownerOf := r.site.hedgeDelay(), l.owner(way{})
	if r.ask.Class == pb.Class_CLASS_AHEAD {
		busy = streamLatency
	}
	mayRelieve := r.hasCopies(l) && r.site.repeats.allows(reliefBurst)
	var holders [2]*Peer // Neighbouring blocks with the same holders stay together.
	var choice target
	return func(id block.ID) target {
		owner := ownerOf(id)
		if owner == nil || owner.latency.get() < busy || !mayRelieve {
			return target{Peer: owner}
		}
		if second := l.second(id, owner, func(p *Peer) bool { return p != owner }); holders != [2]*Peer{owner, second} {
			holders, choice = [2]*Peer{owner, second}, target{Peer: owner}
			if second != nil && second.lessLoadedThan(owner) {
				choice = target{second, true}
			}
		}
		return choice
	}
}

// lessLoadedThan draws a lot. Workers that read in step see the same latencies, and without chance
// would all turn to the same store. One that hasn't been timed yet wins.
func (p *Peer) lessLoadedThan(other *Peer) bool {
	mine, theirs := p.load(), other.load()
	return mine == 0 || rand.Float64() < min(max(theirs*theirs/(mine*mine+theirs*theirs), leastChance), 1-leastChance)
}

// load is in proportion to how long one more call would take.
func (p *Peer) load() float64 { return float64(p.reading.Load()+1) * float64(p.latency.get()) }
