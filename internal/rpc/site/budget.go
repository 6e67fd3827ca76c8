package site

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// attempt is why a call for blocks is made.
type attempt string

const (
	first   attempt = "first"
	hedged  attempt = "hedge"   // after one that is late, or went to a second holder in vain
	moved   attempt = "move"    // in place of one whose store is silent or stuck
	refused attempt = "refused" // in place of one that has failed, or whose store sent it on
	again   attempt = "again"   // after every store has failed, or one had no room
)

var blockCalls = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "farsnap_block_calls_total", Help: "Calls that this process has made to stores for blocks, by why: first, hedge, move, refused or again.",
}, []string{"attempt"})

func init() {
	for _, why := range []attempt{first, hedged, moved, refused, again} {
		blockCalls.WithLabelValues(string(why)) // A rate needs the zero.
	}
}

const (
	// repeatEvery first calls pay for one repeat.
	repeatEvery = 10
	// So many repeats may be owed: for asking a second holder first, which may lack the blocks; for a store that
	// is late; for the packs that a feed has out; and for a store that has fallen silent, with all a busy worker's reads.
	reliefBurst, lateBurst, feedBurst, silentBurst = 8, 16, 64, 256
)

// budget is shared by all the repeats that a process decides on by itself. It counts the first calls that have yet to pay for them.
type budget struct{ owed atomic.Int64 }

// note counts a call.
func (b *budget) note(why attempt) {
	blockCalls.WithLabelValues(string(why)).Inc()
	if why == first {
		b.earn()
	}
}

func (b *budget) earn() {
	if b.owed.Load() > 0 {
		b.owed.Add(-1)
	}
}

// MayRepeat reports whether a call for a feed's pack may be made elsewhere because it is late. It charges that if so.
func (s *Site) MayRepeat() bool { return s.repeats.take(feedBurst) }

func (b *budget) allows(burst int64) bool { return b.owed.Load() < burst*repeatEvery }

// take reports whether one more call may be repeated, and charges that if so.
func (b *budget) take(burst int64) bool {
	if !b.allows(burst) {
		return false
	}
	b.owed.Add(repeatEvery)
	return true
}

// spread charges for a repeat that has turned into so many calls. One after a refusal is
// free: that call has ended, and its store has said that the work belongs elsewhere.
func (b *budget) spread(why attempt, calls int) {
	if why != refused && calls > 1 {
		b.owed.Add(int64(calls-1) * repeatEvery)
	}
}
