package site

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"farsnap/internal/rpc/pb"
)

// A store is slow only in comparison with the others, so nothing is asked twice
// when all are equally busy, or when the reader itself is.
const (
	// A store is slow once its replies take this many times the median, plus the slack.
	slowFactor = 4
	slowSlack  = 100 * time.Millisecond
	// A stream's waits vary more, as it asks far ahead. Where it can spread, it evens them out by itself.
	streamSlowFactor = 16
	// slowFor is how long it is then read round. Each new chance, taken by every worker,
	// floods it again.
	slowFor = 30 * time.Second

	watchInterval = 50 * time.Millisecond
	// stuck ends a call that gets no reply, though its peer is sending something.
	stuck = time.Minute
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

// outOfLine reports whether a wait for the call's peer is that of a slow one. A queue
// that moves between a few busy stores makes each in turn look slow beside the
// median, but not beside recent replies as a whole.
func (c *call) outOfLine(wait time.Duration) bool {
	factor := time.Duration(slowFactor)
	if c.spreading {
		factor = streamSlowFactor
	}
	if wait <= slowSlack+factor/2*time.Duration(c.site.wait.Load()) {
		return false
	}
	usual := c.to.usualWait(c.among)
	return wait > slowSlack+factor*usual && (usual > 0 || wait > patience)
}

// noteWait sets the peer's wait, or marks it as slow.
func (c *call) noteWait(wait time.Duration) {
	if p := c.to; !p.slow() && c.outOfLine(wait) {
		p.slowUntil.Store(new(time.Now().Add(slowFor)))
		p.wait.Store(0)
		slowPeers.Inc()
	} else if !p.slow() {
		p.wait.Store(int64(wait))
	}
}

// watch times one call's replies.
type watch struct {
	call   *call
	giveUp func()

	mu    sync.Mutex
	timer *time.Timer // nil once stopped
	last  time.Time   // when frames last came
	// The times since any reply and since progress are counted in ticks, so that a stall
	// of this process isn't held against the peer.
	silent, waited time.Duration
	excused        time.Duration // of each silence, if the store may be waiting for the source
	cold           bool
}

func (c *call) watch(giveUp func()) *watch {
	w := &watch{call: c, giveUp: giveUp, last: time.Now()}
	if !c.hydratedOnly {
		w.excused = pb.Heartbeat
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
	c := w.call
	w.silent = 0
	if w.cold = w.cold || reply.ColdBytes > 0; w.cold {
		w.waited, w.excused = 0, pb.Heartbeat
	} else if len(reply.Frames) > 0 {
		waited := time.Since(w.last)
		w.last, w.waited, w.excused = w.last.Add(waited), 0, 0
		recent := time.Duration(c.site.wait.Load())
		c.site.wait.Store(int64(recent + (waited-recent)/16))
		if before := time.Duration(c.to.wait.Load()); before > 0 {
			waited = before + (waited-before)/4
		}
		c.noteWait(waited)
	}
}

func (w *watch) tick() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		return
	}
	c := w.call
	w.silent, w.waited = w.silent+watchInterval, w.waited+watchInterval
	waited := w.waited - w.excused
	if c.withFrames && waited > time.Duration(c.to.wait.Load()) {
		c.noteWait(waited)
	}
	if c.late != nil && c.to.slow() && c.outOfLine(waited) {
		c.late()
		c.late = nil
	}
	silentFor := func(d time.Duration) bool { return w.silent >= d && !c.to.sentWithin(d) }
	if w.silent >= stuck || silentFor(c.to.patience()) {
		w.giveUp()
		return
	}
	if silentFor(patience) {
		c.site.review(c.to)
	}
	w.timer.Reset(watchInterval)
}
