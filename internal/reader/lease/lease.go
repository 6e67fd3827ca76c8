// Package lease takes, renews and ends the pins of one worker, and keeps the
// worker from ever making a new pin on an older snapshot than it has shown.
package lease

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/user"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// Renewals also bring word that a pin has ended, so they come at least this often.
	renewInterval = 30 * time.Second
	// A call that has waited for slowCall may be waiting for a snapshot that has gone
	// with its pin. While there is one, renewals come every slowInterval.
	slowCall, slowInterval = time.Second, 3 * time.Second
	// askInterval is the least time between the renewals that Over causes.
	askInterval = 5 * time.Second
	// answerWait is how long Release and Over wait for the destination.
	answerWait = 3 * time.Second
	// unheardWait stands for the lifetime of pins while the site hasn't told it. It is short, since
	// a program that keeps trying during an outage leaves a manager behind each time.
	unheardWait = 10 * time.Minute
)

// Manager is safe for concurrent use.
type Manager struct {
	site      *site.Site
	highWater *highWater
	unnamed   unnamedDir
	inherited map[string]bool // the ids that it had at the start, and whether each is this worker's
	ctx       context.Context
	cancel    context.CancelFunc

	mu      monitor.Monitor
	leases  map[*Lease]bool
	resumed map[string]bool // ids, until EndOrphans
	ending  int             // calls to end a pin that are under way
	slow    map[*wait]bool  // the calls that have waited for slowCall
	source  *pb.SourceNews  // from the last renewal
	news    *pb.News        // nil while no catalog node gives any
}

// NewManager keeps its high-water mark in dir, or only in memory if dir is empty.
func NewManager(s *site.Site, dir string) (*Manager, error) {
	mark, err := openHighWater(dir)
	if err != nil {
		return nil, err
	}
	m := &Manager{site: s, highWater: mark, leases: map[*Lease]bool{}, slow: map[*wait]bool{}, resumed: map[string]bool{}}
	if m.unnamed, m.inherited, err = openUnnamedDir(dir); err != nil {
		return nil, err
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	go m.renewAll()
	go m.logStalls()
	if dir != "" {
		go m.followNews()
		go m.keepHeads()
	}
	go site.AnnounceMove(m.ctx, s.Identity(), func() *pb.Move { return mark.hearMove(s.Latest().GetMove()) })
	return m, nil
}

// Close stops renewing. It ends no pin.
func (m *Manager) Close() { m.cancel() }

// Finish is Close that first lets the pins of released leases end. If the destination hasn't
// confirmed that yet, it goes on in the background, until they would have lapsed. It then calls done.
func (m *Manager) Finish(done func()) {
	finish := func() { m.Close(); done() }
	m.mu.Lock()
	ending := m.ending
	m.mu.Unlock()
	if ending == 0 {
		finish()
		return
	}
	slog.Warn("the destination has yet to confirm the end of a pin; if this program exits first, the pin stays until it lapses")
	go func() {
		defer finish()
		lifetime := time.Duration(m.site.Latest().GetPinLifetimeMillis()) * time.Millisecond
		m.mu.AwaitFor(m.ctx, cmp.Or(lifetime, unheardWait), func() bool { return m.ending == 0 })
	}()
}

// Request says which pin to join or make.
type Request struct {
	Name    string // NAME or @USER/NAME; empty for a pin that ends with its lease
	Subtree string // a tree.Subtrees, which may be several
	Owner   *pb.Owner
	Afresh  bool   // a name that has ended may start again
	Job     string // a scheduler's job, which gets only the pin that it first got

	Sharing  pb.Sharing
	Shell    bool          // the pin is a shell's own
	JoinOnly bool          // make no pin
	MaxAge   time.Duration // of the snapshot; zero for any
	Fresh    uint64        // the least snapshot that will do: see pb.PinRequest

	Lifetime time.Duration // without a renewal; zero for the site's, or as it is
	Like     string        // the name of a pin whose tree this one must have

	// These matter only after a restore: see pb.PinRequest.
	Claim          string
	DespiteRestore bool
	FirstUseUnix   int64
}

// ErrTooOld reports a snapshot that is older than Request.MaxAge.
var ErrTooOld = errors.New("the snapshot is too old")

// OwnerOf describes a user of this machine.
func OwnerOf(uid uint32) *pb.Owner {
	owner := &pb.Owner{Uid: uid, User: strconv.FormatUint(uint64(uid), 10)}
	if u, err := user.LookupId(owner.User); err == nil {
		owner.User = u.Username
	}
	owner.Host, _ = os.Hostname()
	return owner
}

// Acquire joins the live pin of that name, or pins the head. It waits while the
// destination can't grant one.
func (m *Manager) Acquire(ctx context.Context, r Request) (*Lease, error) {
	name, err := ResolveName(r.Name)
	if err != nil {
		return nil, err
	}
	like, err := ResolveName(r.Like)
	if err != nil {
		return nil, err
	}
	subtrees, err := tree.Subtrees(r.Subtree).Clean()
	if err != nil {
		return nil, err
	}
	floor := m.highWater.get()
	request := &pb.PinRequest{
		Id: uuid.NewString(), Name: name, Subtree: []byte(subtrees),
		Owner: r.Owner, AtLeast: floor, Afresh: r.Afresh, Job: r.Job, Sharing: r.Sharing, JoinOnly: r.JoinOnly,
		MaxAgeNanos: int64(r.MaxAge), Fresh: r.Fresh, Shell: r.Shell, Shown: m.highWater.shown().named(name),
		Claim: r.Claim, DespiteRestore: r.DespiteRestore, FirstUseUnix: r.FirstUseUnix, LifetimeNanos: int64(r.Lifetime), Like: like,
	}
	if r.Name == "" {
		m.unnamed.add(request.Id)
	}
	asked := time.Now()
	reply, err := m.site.Control().Pin(ctx, request)
	waitsOf[ForPin].Observe(time.Since(asked).Seconds())
	if err != nil {
		if ctx.Err() != nil {
			// The pin may have been made all the same. Others may have joined a named one.
			if r.Name == "" {
				m.beginUnpin(&pb.UnpinRequest{Id: request.Id, Caller: r.Owner})
			}
			return nil, fmt.Errorf("wait for a pin: %w", err)
		}
		m.unnamed.remove(request.Id)
		if status.Code(err) == codes.OutOfRange {
			return nil, fmt.Errorf("%w: %s", ErrTooOld, status.Convert(err).Message())
		}
		return nil, errors.New(status.Convert(err).Message())
	}
	l := m.begin(reply.Pin, r.Name == "")
	l.made, l.behind = reply.Pin.Id == request.Id, behind(reply, time.Now())
	l.ways = tree.DecodeWays(reply.HeadsWays)
	l.beginLooks(reply.Source)
	number := reply.Pin.Snapshot.GetNumber()
	if l.made && like == "" && number < floor {
		err = fmt.Errorf("the destination offered snapshot %d after this worker has shown %d; let it catch up, and try again", number, floor)
	} else if r.Subtree != "" && len(request.Subtree) == 0 && len(reply.Pin.Subtree) > 0 { // The site takes the top for no subtree.
		err = fmt.Errorf("pin %q shows a subtree, not the whole tree; leave out --subtree to join it, or use another name", reply.Pin.Name)
	} else {
		err = m.highWater.raise(number)
	}
	if err != nil {
		return nil, l.Abandon(ctx, err)
	}
	m.highWater.remember(reply.Pin)
	return l, nil
}

// Resume takes up a pin that this worker had before a restart.
func (m *Manager) Resume(pin *pb.Pin) *Lease {
	m.mu.Lock()
	if m.resumed != nil {
		m.resumed[pin.Id] = true
	}
	m.mu.Unlock()
	ends := pin.Name == "" && !m.isAnothers(pin)
	if ends {
		m.unnamed.add(pin.Id)
	}
	return m.begin(pin, ends)
}

func (m *Manager) begin(pin *pb.Pin, ends bool) *Lease {
	l := &Lease{manager: m, pin: pin, ends: ends, moreWrong: make(chan struct{}, 1)}
	l.live, l.end = context.WithCancel(context.Background())
	m.mu.Lock()
	defer m.mu.Unlock()
	m.leases[l] = true
	return l
}

// renewAll also calls at the start of each epoch, with or without pins: the catalog
// nodes may have been restored, and wait only a few seconds for what this worker knows.
func (m *Manager) renewAll() {
	var told int64 // the epoch
	for m.ctx.Err() == nil {
		current, err := m.site.Current(m.ctx)
		if err != nil {
			return
		}
		if err := m.renew(m.ctx, current.Epoch != told); err == nil {
			told = current.Epoch
		} else if m.ctx.Err() == nil {
			slog.Warn("can't renew pins", "error", err)
		}
		m.awaitRenewal(current)
	}
}

// awaitRenewal returns after the interval, at a new epoch, or soon while calls are slow or an audit has news.
// The interval varies, so that workers which started together drift apart.
func (m *Manager) awaitRenewal(current *pb.Site) {
	interval := renewInterval
	if current.PinLifetimeMillis > 0 {
		interval = min(interval, time.Duration(current.PinLifetimeMillis)*time.Millisecond/4)
	}
	ctx, cancel := context.WithTimeout(m.ctx, interval-rand.N(interval/4+1))
	defer cancel()
	go func() {
		defer cancel()
		monitor.Sleep(ctx, m.site.Stretch(slowInterval))
		m.mu.Await(ctx, func() bool { return len(m.slow) > 0 || m.mayBeWrongLocked() })
	}()
	for site := current; site != nil && site.Epoch == current.Epoch; {
		site, _ = m.site.Next(ctx, site.Revision) // It is nil once ctx has ended.
	}
}

// Renew renews every pin now, and learns which have ended.
func (m *Manager) Renew(ctx context.Context) error { return m.renew(ctx, false) }

func (m *Manager) renew(ctx context.Context, tellMark bool) error {
	request := &pb.RenewRequest{HighWater: m.highWater.get()}
	if tellMark {
		request.Shown = m.highWater.shown()
	}
	m.mu.Lock()
	for l := range m.leases {
		request.Pins = append(request.Pins, l.pin)
	}
	m.mu.Unlock()
	if len(request.Pins) == 0 && (!tellMark || request.HighWater == 0) {
		return nil
	}
	reply, err := m.site.Control().Renew(ctx, request)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.source = reply.GetSource()
	for l := range m.leases {
		l.hearRenewed(m.source.GetOmissions())
		if slices.Contains(reply.GetEnded(), l.pin.Id) {
			l.end()
			delete(m.leases, l)
		}
	}
	return err
}

func (m *Manager) beginUnpin(request *pb.UnpinRequest) (done <-chan struct{}) {
	over := make(chan struct{})
	m.mu.Update(func() { m.ending++ })
	go func() {
		defer close(over)
		defer m.mu.Update(func() { m.ending-- })
		m.unpin(request)
	}()
	return over
}

// unpin keeps trying for as long as the manager is open.
func (m *Manager) unpin(request *pb.UnpinRequest) {
	if _, err := m.site.Control().Unpin(m.ctx, request); err == nil {
		m.unnamed.remove(request.Id)
	} else if m.ctx.Err() == nil {
		slog.Warn("can't end a pin; it will lapse", "pin", request.Id, "error", err)
	}
}

// Lease is one use of a pin. The manager renews the pin until Release.
type Lease struct {
	manager *Manager
	pin     *pb.Pin
	made    bool // Acquire made the pin
	ends    bool // the pin ends with the lease
	behind  string
	ways    tree.Ways
	live    context.Context
	end     context.CancelFunc
	asked   atomic.Pointer[time.Time] // by Over

	looks     looks
	wrong     atomic.Pointer[Wrong]
	moreWrong chan struct{}
}

// Pin returns the pin, which the caller must not change.
func (l *Lease) Pin() *pb.Pin { return l.pin }

// HeadsWays returns the ways to the head's top when the lease was acquired, or nil.
func (l *Lease) HeadsWays() tree.Ways { return l.ways }

// Made reports whether the pin is new, and wasn't joined.
func (l *Lease) Made() bool { return l.made }

// Another returns a further lease of the pin. Its release ends no pin.
func (l *Lease) Another() *Lease {
	other := l.manager.begin(l.pin, false)
	if w := l.Wrong(); w != nil {
		other.RecallWrong(w.Omission)
	}
	return other
}

// Ended is closed once the destination has said that the pin is over.
func (l *Lease) Ended() <-chan struct{} { return l.live.Done() }

// Over reports whether the pin has ended, without waiting for the next renewal: it
// asks the destination, unless it did so a moment ago.
func (l *Lease) Over(ctx context.Context) bool {
	if asked := l.asked.Load(); l.live.Err() == nil && (asked == nil || time.Since(*asked) > askInterval) {
		ctx, cancel := context.WithTimeout(ctx, answerWait)
		defer cancel()
		_ = l.manager.Renew(ctx) // Without an answer, the pin counts as live.
		l.asked.Store(new(time.Now()))
	}
	return l.live.Err() != nil
}

// Release stops renewing, and ends a pin that has no name. If the destination is
// slow to answer, the manager goes on trying after Release has returned.
func (l *Lease) Release(ctx context.Context) error { return l.release(ctx, nil) }

// Useless wraps an error that lies in the pin itself, so that nobody can have a view of it,
// such as a subtree that its snapshot lacks.
type Useless struct{ Err error }

func (u Useless) Error() string { return u.Err.Error() }

// Closed wraps an error that lies in the caller's rights. Another caller may have a view,
// even the same user on another worker.
type Closed struct{ Err error }

func (c Closed) Error() string { return c.Err.Error() }

// Abandon is Release for a lease that led to no view, and returns why. A named pin that
// this lease made is withdrawn if it is Useless, or if it is Closed and nobody has joined it.
// That doesn't cost the name. After any other failure the pin stays for the other workers.
func (l *Lease) Abandon(ctx context.Context, why error) error {
	return errors.Join(why, l.release(context.WithoutCancel(ctx), why))
}

func (l *Lease) release(ctx context.Context, why error) error {
	m := l.manager
	m.mu.Lock()
	delete(m.leases, l)
	m.mu.Unlock()
	l.endLooks()
	request := &pb.UnpinRequest{Id: l.pin.Id, Caller: l.pin.Owner}
	if !l.ends {
		_, useless := errors.AsType[Useless](why)
		_, closed := errors.AsType[Closed](why)
		if !l.made || !useless && !closed {
			return nil
		}
		request.Withdraw, request.UnlessJoined = true, closed
		m.highWater.forget(l.pin)
	}
	select {
	case <-m.beginUnpin(request):
	case <-time.After(answerWait):
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}
