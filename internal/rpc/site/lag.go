package site

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// A timeout is meant for one machine that has failed. When all are short of CPU, or this one is, it only makes
// a crowd ask again. So timeouts grow with the site's lag: how long most of the nodes that this process has
// lately called take for a round trip that needs no work. See journal/starved-crowds.md and journal/overload.md.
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

// sample is a length of time that counts for a while.
type sample struct {
	length time.Duration
	until  time.Time
}

func (s sample) counts() bool { return time.Now().Before(s.until) }

// lag is what this process knows of one node's round trips.
type lag struct {
	mu        sync.Mutex
	roundTrip sample
	queue     sample // twice the wait for a core that its heartbeat names: a call waits on its way in, and out
	silence   sample // its last, which has ended
	fits      sample // half of that, if it wasn't the first: a machine that is throttled answers promptly, now and then
	probed    time.Time
	probing   bool
}

// get returns the longest of the samples that count.
func (l *lag) get() (longest time.Duration, known bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range [...]sample{l.roundTrip, l.queue, l.fits} {
		if s.counts() {
			longest, known = max(longest, s.length), true
		}
	}
	return longest, known
}

// delay returns how long the node has lately said that its work waits for a core.
func (l *lag) delay() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.queue.counts() {
		return 0
	}
	return l.queue.length / 2
}

func (l *lag) wasSilent() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.silence.counts()
}

func (s *Site) newSample(length, memory time.Duration) sample {
	now := time.Now()
	if length > usualLag {
		s.stretch.slowUntil.Store(new(now.Add(lagMemory)))
	}
	return sample{length, now.Add(memory)}
}

// told takes the delay that a heartbeat names.
func (p *Peer) told(delay time.Duration) {
	p.lag.mu.Lock()
	defer p.lag.mu.Unlock()
	p.lag.queue = p.site.newSample(2*delay, max(listenLinger, 4*delay))
}

// woke notes the end of a silence in which the node has missed a beat.
func (p *Peer) woke(silence time.Duration) {
	l := &p.lag
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.silence.counts() {
		l.fits = p.site.newSample(silence/2, lagMemory/2)
	}
	l.silence = sample{silence, time.Now().Add(lagMemory / 2)}
}

// took notes how long a call has waited for the node to say something. A long wait may have been for
// work, or for a pause that is over, so it counts only as far as a ping bears it out.
func (p *Peer) took(waited time.Duration) {
	l, interval := &p.lag, min(p.site.Stretch(probeInterval), lagMemory*3/4)
	l.mu.Lock()
	defer l.mu.Unlock()
	if waited <= usualLag {
		l.roundTrip = p.site.newSample(waited, lagMemory)
	} else if !l.probing && time.Since(l.probed) >= interval {
		l.probing = true
		go p.probe(waited)
	}
}

func (p *Peer) probe(waited time.Duration) {
	started := time.Now()
	err := wire.Ping(p.site.ctx, p.conn, grpc.WaitForReady(true))
	l := &p.lag
	l.mu.Lock()
	defer l.mu.Unlock()
	l.probing, l.probed = false, time.Now()
	if err == nil {
		l.roundTrip = p.site.newSample(min(waited, time.Since(started)), lagMemory)
	}
}

// stretch is the site's lag, as worked out within the last tick.
type stretch struct {
	slowUntil atomic.Pointer[time.Time] // after which no slow sample counts; nil before the first

	mu            sync.Mutex
	all, catalogs time.Duration
	when          time.Time
}

// Stretch returns a timeout, lengthened as far as the site lags. One slow node doesn't lengthen it
// while others answer, and nor does a pause or a cut that has ended.
func (s *Site) Stretch(timeout time.Duration) time.Duration { return s.stretchFor(pki.Store, timeout) }

// stretchCatalogs is Stretch for a call to the catalog nodes, which the stores outnumber.
func (s *Site) stretchCatalogs(timeout time.Duration) time.Duration {
	return s.stretchFor(pki.Catalog, timeout)
}

func (s *Site) stretchFor(role pki.Role, timeout time.Duration) time.Duration {
	st := &s.stretch
	if until := st.slowUntil.Load(); until == nil || time.Until(*until) < 0 {
		return timeout
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	if time.Since(st.when) >= tick {
		l := s.layout.Load()
		st.all, st.catalogs, st.when = medianLag(slices.Concat(l.listers, l.stores), 1), medianLag(l.listers, 2), time.Now()
	}
	lag := st.all
	if role == pki.Catalog {
		lag = max(lag, st.catalogs)
	}
	return time.Duration(float64(timeout) * min(max(float64(lag)/float64(usualLag), 1), maxStretch))
}

// medianLag is zero unless that of so many nodes is known.
func medianLag(nodes []*Peer, fewest int) time.Duration {
	var all []time.Duration
	for _, p := range nodes {
		if lag, known := p.lag.get(); known {
			all = append(all, lag)
		}
	}
	if len(all) < fewest {
		return 0
	}
	slices.Sort(all)
	return all[(len(all)-1)/2]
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
