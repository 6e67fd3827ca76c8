package site

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"farsnap/internal/rpc/wire"
)

// A timeout is meant for one machine that has failed. When all are short of CPU, or this one is, it
// only makes a crowd ask again. So timeouts grow with the site's lag: how long most of the nodes that
// this process has lately called take for a round trip that needs no work. See journal/starved-crowds.md.
const (
	// usualLag is the most that the timeouts allow for as they are written.
	usualLag = 200 * time.Millisecond
	// maxStretch bounds how many times longer they get.
	maxStretch = 16
	// lagMemory is how long a node's last round trip counts.
	lagMemory = 20 * time.Second
	// probeInterval is the least time between the pings that check a node's slow calls.
	probeInterval = 5 * time.Second
)

// lag is what this process knows of one node's round trips.
type lag struct {
	mu       sync.Mutex
	latest   time.Duration
	measured time.Time
	probed   time.Time
	probing  bool
	queue    time.Duration // as its last heartbeat had it
	heard    time.Time
}

// delay returns how long the node has lately said that its work waits for a core.
func (l *lag) delay() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.heard) > max(listenLinger, 4*l.queue) {
		return 0
	}
	return l.queue
}

// told takes that from a heartbeat.
func (p *Peer) told(queue time.Duration) {
	l, now := &p.lag, time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue, l.heard = queue, now
	if 2*queue > usualLag {
		p.site.stretch.slowUntil.Store(new(now.Add(lagMemory)))
	}
}

// stretch is the site's lag, as worked out within the last tick.
type stretch struct {
	slowUntil atomic.Pointer[time.Time] // after which no slow round trip counts; nil before the first

	mu   sync.Mutex
	lag  time.Duration
	when time.Time
}

// Stretch returns a timeout, lengthened as far as the site lags. One slow node doesn't lengthen it
// while others answer, and nor does a pause or a cut that has ended.
func (s *Site) Stretch(timeout time.Duration) time.Duration {
	st := &s.stretch
	if until := st.slowUntil.Load(); until == nil || time.Until(*until) < 0 {
		return timeout
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	if time.Since(st.when) >= tick {
		st.lag, st.when = min(max(s.layout.Load().medianLag(), usualLag), maxStretch*usualLag), time.Now()
	}
	return time.Duration(float64(timeout) * (float64(st.lag) / float64(usualLag)))
}

// lags reports whether most nodes are slow, so that one which is late is no slower than the next.
func (s *Site) lags() bool { return s.Stretch(usualLag) > usualLag }

// WithTimeout is context.WithTimeout for a timeout that is stretched. The lag may show only during the
// wait, so the context has no deadline, and its cause is context.DeadlineExceeded.
func WithTimeout(ctx context.Context, timeout time.Duration, stretch func(time.Duration) time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	var timer atomic.Pointer[time.Timer]
	var check func()
	began := time.Now()
	check = func() {
		if left := stretch(timeout) - time.Since(began); left > 0 && ctx.Err() == nil {
			timer.Store(time.AfterFunc(min(left, timeout), check))
		} else {
			cancel(context.DeadlineExceeded)
		}
	}
	timer.Store(time.AfterFunc(timeout, check))
	return ctx, func() {
		cancel(nil)
		timer.Load().Stop() // One that this misses finds the context ended.
	}
}

func (l *layout) medianLag() time.Duration {
	var all []time.Duration
	for _, p := range slices.Concat(l.listers, l.stores) {
		queued := 2 * p.lag.delay() // A call waits on its way in, and on its way out.
		p.lag.mu.Lock()
		if time.Since(p.lag.measured) < lagMemory {
			all = append(all, max(p.lag.latest, queued))
		} else if queued > 0 {
			all = append(all, queued)
		}
		p.lag.mu.Unlock()
	}
	if slices.Sort(all); len(all) == 0 {
		return 0
	}
	return all[(len(all)-1)/2]
}

// took notes how long a call has waited for the node to say something. A long wait may have been for
// work, or for a pause that is over, so it counts only as far as a ping bears it out.
func (p *Peer) took(waited time.Duration) {
	l, interval := &p.lag, min(p.site.Stretch(probeInterval), lagMemory*3/4)
	l.mu.Lock()
	defer l.mu.Unlock()
	if waited <= usualLag {
		l.latest, l.measured = waited, time.Now()
	} else if !l.probing && time.Since(l.probed) >= interval {
		l.probing = true
		go p.probe(waited)
	}
}

func (p *Peer) probe(waited time.Duration) {
	started := time.Now()
	err := wire.Ping(p.site.ctx, p.conn, grpc.WaitForReady(true))
	l, now := &p.lag, time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.probing, l.probed = false, now; err != nil {
		return
	}
	if l.latest, l.measured = min(waited, now.Sub(started)), now; l.latest > usualLag {
		p.site.stretch.slowUntil.Store(new(now.Add(lagMemory)))
	}
}
