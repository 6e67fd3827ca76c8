package site

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"farsnap/internal/wire/pb"
)

// A store is slow only in comparison with the others, so nothing is asked twice
// when all are equally busy, or when the reader itself is.
const (
	// A store is slow once its replies take this many times the median, plus the slack.
	slowFactor = 4
	slowSlack  = 100 * time.Millisecond
	// slowFor is how long it is then read round before it gets another chance.
	slowFor = 5 * time.Second

	watchInterval = 50 * time.Millisecond
	// heartbeat is the longest that a store is silent while it waits for the source.
	heartbeat = 500 * time.Millisecond
	// maxPatience bounds the silence that a crowded site excuses.
	maxPatience = 4 * patience
)

var slowPeers = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_slow_peers_total", Help: "Times that this process began to read round a machine that was slower than the others.",
})

func (p *peer) slow() bool {
	until := p.slowUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// usualWait returns the median wait of the other peers, or zero if none is known.
func (p *peer) usualWait(among []*peer) time.Duration {
	waits := make([]int64, 0, len(among))
	for _, other := range among {
		if wait := other.wait.Load(); other != p && wait > 0 {
			waits = append(waits, wait)
		}
	}
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return time.Duration(waits[len(waits)/2])
}

// noteWait sets the peer's wait, and marks it as slow if that is out of line.
func (p *peer) noteWait(wait time.Duration, among []*peer) {
	if p.slow() {
		return
	}
	if wait > slowSlack {
		if usual := p.usualWait(among); usual > 0 && wait > slowFactor*usual+slowSlack {
			p.slowUntil.Store(new(time.Now().Add(slowFor)))
			slowPeers.Inc()
			wait = usual
		}
	}
	p.wait.Store(int64(wait))
}

// watch times one call's replies.
type watch struct {
	call   *call
	giveUp func()

	mu    sync.Mutex
	timer *time.Timer // nil once stopped
	last  time.Time
	// silent is counted in ticks, so a stall of this process isn't held against the peer.
	silent  time.Duration
	excused time.Duration // of each silence, if the store may be waiting for the source
	cold    bool
}

func (c *call) watch(giveUp func()) *watch {
	w := &watch{call: c, giveUp: giveUp, last: time.Now()}
	if !c.hydratedOnly {
		w.excused = heartbeat
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(watchInterval, w.tick)
	return w
}

func (w *watch) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
	w.timer = nil
}

func (w *watch) heard(reply *pb.BlockReply) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c, waited := w.call, time.Since(w.last)
	w.last, w.silent = w.last.Add(waited), 0
	if w.cold = w.cold || reply.ColdBytes > 0; w.cold {
		w.excused = heartbeat
	} else if c.withFrames {
		w.excused = 0
		usual := time.Duration(c.site.wait.Load())
		c.site.wait.Store(int64(usual + (waited-usual)/16))
		if before := time.Duration(c.to.wait.Load()); before > 0 {
			waited = before + (waited-before)/4
		}
		c.to.noteWait(waited, c.among)
	}
}

func (w *watch) tick() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		return
	}
	c := w.call
	w.silent += watchInterval
	if waited := w.silent - w.excused; c.withFrames && waited > time.Duration(c.to.wait.Load()) {
		c.to.noteWait(waited, c.among)
	}
	if c.late != nil && c.to.slow() {
		c.late()
		c.late = nil
	}
	if w.silent >= min(patience+slowFactor*time.Duration(c.site.wait.Load()), maxPatience) {
		w.giveUp()
	} else {
		w.timer.Reset(watchInterval)
	}
}
