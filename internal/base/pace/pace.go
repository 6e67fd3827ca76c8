// Package pace finds the disk that lags its peers. A limit in seconds can't: one that suits a
// sound disk under load passes a sick one, and a lower one condemns a whole site that is busy.
// See journal/slow-disks.md.
package pace

import (
	"slices"
	"time"
)

// Pace is how a disk has just done its work. The zero value is that of one that had none.
type Pace struct {
	// Cost is how long it was busy for each unit of work. More load doesn't raise that.
	Cost time.Duration
	// Wait is how long the work took, queue included.
	Wait time.Duration
}

// Typical returns the median of those that have had work. Of two in the middle it takes the slower.
func Typical(all []Pace) Pace {
	var costs, waits []time.Duration
	for _, p := range all {
		if p != (Pace{}) {
			costs, waits = append(costs, p.Cost), append(waits, p.Wait)
		}
	}
	if len(costs) == 0 {
		return Pace{}
	}
	slices.Sort(costs)
	slices.Sort(waits)
	return Pace{Cost: costs[len(costs)/2], Wait: waits[len(waits)/2]}
}

const (
	// A laggard's cost and wait are both over so many times its peers'. A disk that only
	// has more work has the wait without the cost, and a slow one that keeps up has the reverse.
	costFactor, waitFactor = 2, 4
	// It takes proof to condemn a disk, and at least probation to take it back.
	proof            = 3 * time.Second
	probation        = 8 * time.Second
	longestProbation = 10 * time.Minute
)

// Judge keeps the verdict on one disk.
type Judge struct {
	// Harmless is the wait up to which no disk lags.
	Harmless time.Duration

	lagging   bool
	evidence  time.Duration // against the verdict
	condemned Pace          // the disk's cost at the time, and its longest wait
	peers     Pace          // the last that was known
	probation Patience
}

// Observe takes the paces of one more step of time, and reports whether the disk lags.
// Steps are counted and not timed, so a pause of the process is one step.
//
// A laggard is spared its work, so its waits prove nothing. It must be given probes, and is taken back by their cost.
func (j *Judge) Observe(own, peers Pace, step time.Duration, now time.Time) (lagging bool) {
	if peers != (Pace{}) {
		j.peers = peers
	}
	switch {
	case own == Pace{}:
	case j.lagging:
		j.weigh(j.hasRecovered(own), step)
		if j.evidence >= j.probation.At(now, probation) {
			j.lagging, j.evidence = false, 0
			j.probation.Double(now, probation, longestProbation)
		}
	case peers != Pace{}:
		if j.evidence == 0 {
			j.condemned = Pace{}
		}
		j.condemned = Pace{Cost: own.Cost, Wait: max(j.condemned.Wait, own.Wait)}
		j.weigh(j.lags(own), step)
		if j.evidence >= proof {
			j.lagging, j.evidence = true, 0
		}
	}
	return j.lagging
}

func (j *Judge) weigh(against bool, step time.Duration) {
	if against {
		j.evidence += step
	} else {
		j.evidence = max(j.evidence-step, 0)
	}
}

func (j *Judge) lags(own Pace) bool {
	return own.Cost > costFactor*j.peers.Cost && own.Wait > max(waitFactor*j.peers.Wait, j.Harmless)
}

// hasRecovered also passes a disk that has got much better, since a sound one may never be as fast as its peers.
func (j *Judge) hasRecovered(own Pace) bool {
	cheap := own.Cost <= max(j.peers.Cost*3/2, j.condemned.Cost/2)
	prompt := own.Cost <= max(2*j.peers.Wait, j.Harmless/4) // Peers with only small writes have high costs too.
	// On a machine that is short of CPU no probe is that prompt, and idle peers don't show it.
	better := own.Cost <= min(j.condemned.Cost/2, j.condemned.Wait/waitFactor, j.Harmless)
	return cheap && prompt || better
}
