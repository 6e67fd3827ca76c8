package site

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

// The failure detector. Once a call has waited for a moment, this process listens to the node's heartbeat,
// and each beat says when the next is due. The node is down from when it refuses a connection, or has
// sent no byte in the time of two and a half beats, until it beats again. Nobody else's word counts.
//
// Bytes are counted at the socket, so a node that is busy, or waits for the link, is up however
// long a reply takes. Time is counted in ticks, so a stall of this process isn't held against it.
const (
	tick = 100 * time.Millisecond
	// listenAfter spares the calls that are answered promptly a heartbeat, which then goes on for listenLinger.
	listenAfter, listenLinger = 3 * tick, 2 * time.Second
	// A node is quiet after the first of these, and down after the second, if it beats as often as usual.
	quietTimeout, silenceTimeout = 2 * pb.Heartbeat, 5 * pb.Heartbeat / 2
	// crowdedFactor is how many times longer a store may be silent while the site is crowded.
	crowdedFactor = 4
	// A store that has been down for lostAfter is given up by all calls. After settledAfter it is no sign of load.
	lostAfter, settledAfter = 2 * time.Second, 10 * time.Second
)

func (p *Peer) up() bool { return p.downSince.Load() == nil }

// DownFor reports whether the node has been down for at least that long.
func (p *Peer) DownFor(d time.Duration) bool {
	since := p.downSince.Load()
	return since != nil && time.Since(*since) >= d
}

// Stuck reports whether a store that calls are waiting for says that its disks hang.
func (p *Peer) Stuck() bool { return p.beat.Load().GetStuck() }

// WhileUp returns the context for a call to the node, which ends once the node is down. The
// detector listens to the node until done is called.
func (p *Peer) WhileUp(ctx context.Context) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancel(ctx)
	if !p.up() {
		cancel()
		return ctx, cancel
	}
	w := p.watch(func() {
		if !p.up() {
			cancel()
		}
	})
	return ctx, func() {
		w.stop()
		cancel()
	}
}

func (p *Peer) markDown() {
	p.downSince.CompareAndSwap(nil, new(time.Now()))
	p.listen()
}

// listen follows the node's heartbeat until that has come, and no call has needed it for a while. It doesn't wait.
func (p *Peer) listen() {
	p.needed.Store(true)
	if !p.listening.CompareAndSwap(false, true) {
		return
	}
	go func() {
		// The verdict doesn't depend on the call, which another store may answer first.
		judging, heard := p.WhileUp(p.site.ctx)
		context.AfterFunc(judging, heard)
		for p.hear(heard) != nil {
			if !monitor.Sleep(p.site.ctx, retryPause) {
				return
			}
		}
		p.beat.Store(nil)
		// In this order, a markDown in between either listens again or is undone.
		p.listening.Store(false)
		p.downSince.Store(nil)
	}()
}

// hear takes the beats of one stream.
func (p *Peer) hear(heard func()) error {
	ctx, cancel := context.WithCancel(p.site.ctx)
	defer cancel()
	opened := time.Now()
	stream, err := pb.NewHeartClient(p.conn).Listen(ctx, &pb.Empty{}, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	for needed := opened; time.Since(needed) < listenLinger; {
		beat, err := stream.Recv()
		if err != nil && status.Code(err) != codes.Unimplemented { // That one runs another release, as its calls will say.
			return err
		}
		if p.beat.Swap(beat) == nil {
			heard()
			p.took(time.Since(opened))
		}
		p.told(time.Duration(beat.GetDelayMillis()) * time.Millisecond)
		p.downSince.Store(nil)
		if beat == nil {
			break
		} else if p.needed.Swap(false) {
			needed = time.Now()
		}
	}
	return nil
}

// silentFor reports whether the node's silence has passed a timeout. That grows with the time that the node has named for
// its next beat, or with the site's lag. It is for the detector's goroutine.
func (p *Peer) silentFor(timeout time.Duration) bool {
	if p.silence < timeout {
		return false
	}
	return p.silence >= max(time.Duration(float64(timeout)*float64(p.promised())/float64(pb.Heartbeat)), p.site.stretchFor(p.role, timeout))
}

// promised returns the time between the node's beats, as far as that is known.
func (p *Peer) promised() time.Duration {
	return max(time.Duration(p.beat.Load().GetNextMillis())*time.Millisecond, pb.BeatAfter(p.lag.delay()))
}

// crowded reports whether more stores have fallen quiet than a fault would explain: over a third, and not just
// one machine or rack. Then they are short of CPU, or this process is, and no call gains by going elsewhere.
func (l *layout) crowded() bool {
	quiet, others := map[string]int{}, map[string]int{}
	count := 0
	for i, p := range l.stores {
		// Calls that began a moment apart count together.
		if p.silence >= quietTimeout-2*tick && p.bytesReceived() == p.received && !p.DownFor(settledAfter) {
			quiet[l.domains[i]]++
			count++
		} else {
			others[l.domains[i]]++
		}
	}
	for domain := range quiet {
		delete(others, domain)
	}
	oneFault := count == 1 || len(quiet) == 1 && len(others) > 0
	return 3*count > len(l.stores) && !oneFault
}

// detector has the one timer of all calls under way. Its goroutine runs only while there are some.
type detector struct {
	mu      sync.Mutex
	watches map[*watch]struct{}
	running bool
	crowded bool // as of this tick
}

// watch is a call that waits for a node.
type watch struct {
	peer   *Peer
	onTick func() // mustn't block; never called after stop
	waited time.Duration
}

func (p *Peer) watch(onTick func()) *watch {
	w, d := &watch{peer: p, onTick: onTick}, &p.site.detector
	d.mu.Lock()
	defer d.mu.Unlock()
	d.watches[w] = struct{}{}
	if !d.running {
		d.running = true
		go p.site.detect()
	}
	return w
}

func (w *watch) stop() {
	d := &w.peer.site.detector
	d.mu.Lock()
	delete(d.watches, w)
	d.mu.Unlock()
	if w.peer.conn.GetState() == connectivity.TransientFailure {
		w.peer.markDown()
	}
}

func (s *Site) detect() {
	d, awaited := &s.detector, map[*Peer]time.Duration{}
	for running := true; running; clear(awaited) {
		time.Sleep(tick)
		d.mu.Lock()
		for w := range d.watches {
			w.waited += tick
			awaited[w.peer] = max(awaited[w.peer], w.waited)
		}
		s.judgeLocked(awaited)
		for w := range d.watches {
			w.onTick()
		}
		running = len(d.watches) > 0
		d.running = running
		d.mu.Unlock()
	}
}

// judgeLocked accounts for one tick, given the longest that a call has waited for each node.
func (s *Site) judgeLocked(awaited map[*Peer]time.Duration) {
	anyQuiet := false
	for p, waited := range awaited {
		p.silence += tick
		if received := p.bytesReceived(); received != p.received && received != 0 {
			if p.silence > 2*p.promised() {
				p.woke(p.silence)
			}
			p.received, p.silence = received, 0
		}
		if max(waited, p.silence) >= listenAfter {
			p.listen()
		}
		anyQuiet = anyQuiet || p.silence >= quietTimeout
	}
	l := s.layout.Load()
	s.detector.crowded = anyQuiet && l.crowded()
	for p, waited := range awaited {
		timeout := silenceTimeout
		if s.detector.crowded && p.role == pki.Store {
			timeout *= crowdedFactor
		}
		if p.silentFor(timeout) {
			p.markDown()
		}
		// Any catalog node would do for the call, whose attempts grow longer, and may give the last its turn only after a minute.
		if p.role == pki.Catalog && !p.up() && waited > catalogTimeout {
			for _, other := range l.catalogs {
				other.listen()
			}
		}
	}
}
