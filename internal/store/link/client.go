package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/fair"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// maxBatch bounds the requests in one message, so that the source starts on a
// long list while the rest is on its way.
const maxBatch = 1024

// backlogStep is how exactly the source is told of the backlog.
const backlogStep = 4 << 20

// Client is one store's end of the link.
type Client struct {
	destination string

	conn    *grpc.ClientConn // for requests
	direct  *wire.Direct     // for the lanes
	cancel  context.CancelFunc
	running sync.WaitGroup
	wake    chan struct{}
	resized chan struct{}
	cores   block.Cores
	// When the source last sent a reply, answered a ping, and failed to answer one.
	delivered, heard, unheard atomic.Pointer[time.Time]

	mu      sync.Mutex
	lanes   int
	quota   int // of slots, for each class
	tickets uint64
	// A fetch waits here, by class, user and job, for one of its class's slots. So the
	// source's queue is bounded, and none of those can shut another out of it.
	unasked   [pb.BlockClasses]*fair.Flow[*Fetch]
	slots     [pb.BlockClasses]int
	asked     map[uint64]*Fetch
	promoted  []*Fetch
	shared    []sharing
	cancelled []uint64
	overdue   overdue

	backlog, toldBacklog int64
	resealing            int // bytes
	busy, toldBusy       bool
}

// Fetch is a request for one block.
type Fetch struct {
	client *Client
	id     block.ID
	ticket uint64
	done   func(block.Frame, error)
	terms  Terms
	// These two are set before done is called.
	wireBytes int
	referral  *block.Referral
	doubted   atomic.Bool

	// client.mu guards the rest.
	class pb.Class
	job   string
	also  []string // other jobs that wait for it in its class
	state fetchState
	item  fair.Item[*Fetch] // while unasked
	slot  pb.Class          // while asked
	// It is overdue once gap rounds have passed since it was asked for, or about.
	rounds, gap int
	repeated    bool // the source may have two requests for it
}

// sharing is a place in one more queue, of which the source has yet to be told.
type sharing struct {
	*Fetch
	other string
}

type fetchState int

const (
	ended fetchState = iota
	unasked
	asked
)

// Dial returns a client of the source at address, for a destination with that many
// stores, or 0 if that isn't known yet. It connects in the background, and again
// whenever it has to.
func Dial(id *wire.Identity, address, destination string, stores int) (*Client, error) {
	conn, err := id.Dial(address, pki.Source)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	c := &Client{
		destination: destination, conn: conn, direct: id.Direct(address, pki.Source),
		cancel: cancel, wake: make(chan struct{}, 1), asked: map[uint64]*Fetch{}, resized: make(chan struct{}, 1),
		cores: block.NewCores(),
	}
	for class := range c.unasked {
		c.unasked[class] = fair.New[*Fetch](maxBatch, maxBatch)
	}
	c.SetStores(stores)
	c.running.Go(func() { c.run(ctx) })
	return c, nil
}

// SetStores fits the client to a site with that many stores. Connections are
// added at once. Spare ones go with the session, so that no block is sent twice.
func (c *Client) SetStores(stores int) {
	if stores <= 0 {
		stores = wire.MaxStores
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.quota = min(pb.MaxAsked, max(4*pb.MaxAsked/stores, maxBatch))
	monitor.Signal(c.wake)
	// At 60 ms, 10 Gb/s takes about 30 connections. Among many stores each gets
	// several times its even share, since demand is never even. One more is the
	// express lane.
	c.lanes = 1 + min(40, max(8, 128/stores))
	monitor.Signal(c.resized)
}

// AddBacklog counts bytes that have arrived and wait for the disk, or with a negative
// number, wait no more. The more there are, the less the source sends of what nobody
// waits for. So behind a slow disk the queue still forms there, where the weights are.
func (c *Client) AddBacklog(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.backlog += int64(bytes)
	if c.backlogIsNewsLocked() {
		monitor.Signal(c.wake)
	}
}

func (c *Client) backlogIsNewsLocked() bool {
	return max(c.backlog-c.toldBacklog, c.toldBacklog-c.backlog) >= backlogStep
}

// Close drops the connections. When it returns no done function is running, and
// those of unfinished fetches are never called.
func (c *Client) Close() error {
	c.cancel()
	c.running.Wait()
	return c.conn.Close()
}

// Fetch asks for a block, and goes on asking through cuts and restarts. It never
// waits, and doesn't merge requests; the caller bounds how many are unfinished.
//
// Unless the fetch is cancelled, done is called once, with a checked frame that
// is its to keep, or with ErrGone or ErrSourceRead. Calls come from several
// goroutines with no lock held. While they block, the source sends this store less.
func (c *Client) Fetch(id block.ID, class pb.Class, job string, done func(block.Frame, error)) *Fetch {
	return c.FetchUnless(Terms{}, id, class, job, done)
}

// Terms say what will do in place of a frame from the source.
type Terms struct {
	// Candidate, if there is one, is the answer when the source has the same digest.
	Candidate *block.Candidate
	// Referable lets the fetch end with ErrReferred.
	Referable bool
	// Missed is the block to which an earlier fetch was referred in vain.
	Missed *block.ID
}

// FetchUnless is Fetch, but sends nothing if the terms can be met without.
func (c *Client) FetchUnless(terms Terms, id block.ID, class pb.Class, job string, done func(block.Frame, error)) *Fetch {
	f := &Fetch{client: c, id: id, done: done, terms: terms, class: pb.BlockClass(class), job: pb.LinkName(job)}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tickets++
	f.ticket = c.tickets
	c.enqueueLocked(f)
	return f
}

// WireBytes returns what the frame took on the link, once done has been called with it.
// That is zero for a candidate.
func (f *Fetch) WireBytes() int { return f.wireBytes }

// Referral returns the source's answer, once done has been called with ErrReferred.
func (f *Fetch) Referral() block.Referral { return *f.referral }

// Doubted reports whether the source has tried the block, and said that it can't tell whether it has it.
func (f *Fetch) Doubted() bool { return f.doubted.Load() }

// Promote moves the fetch to a more urgent class, on that job's account. Any
// other class changes nothing.
func (f *Fetch) Promote(class pb.Class, job string) {
	c := f.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if class = pb.BlockClass(class); class <= f.class {
		return
	}
	f.class, f.job, f.also = class, pb.LinkName(job), nil
	switch f.state {
	case unasked:
		f.item.Remove()
		c.enqueueLocked(f)
	case asked:
		c.promoted = append(c.promoted, f)
		monitor.Signal(c.wake)
	}
}

// Share has the fetch wait in that job's queue at the source too.
func (f *Fetch) Share(job string) {
	c := f.client
	c.mu.Lock()
	defer c.mu.Unlock()
	job = pb.LinkName(job)
	if f.also = append(f.also, job); f.state == asked {
		c.shared = append(c.shared, sharing{f, job})
		monitor.Signal(c.wake)
	}
}

// Cancel gives the fetch up. A call of done that is already on its way still comes.
func (f *Fetch) Cancel() {
	c := f.client
	c.mu.Lock()
	defer c.mu.Unlock()
	switch f.state {
	case unasked:
		f.item.Remove()
		f.state = ended
	case asked:
		c.endLocked(f)
		c.cancelled = append(c.cancelled, f.ticket)
		monitor.Signal(c.wake)
	}
}

func (c *Client) enqueueLocked(f *Fetch) {
	user, job := pb.SplitAccount(f.job)
	f.state, f.item = unasked, c.unasked[f.class].Child(user, 1).Child(job, 1).Push(f)
	if f.ticket%pb.MaxAsked == 0 {
		for _, queue := range c.unasked {
			queue.Prune()
		}
	}
	monitor.Signal(c.wake)
}

// endLocked frees the slot of an asked fetch.
func (c *Client) endLocked(f *Fetch) {
	delete(c.asked, f.ticket)
	f.state = ended
	c.slots[f.slot]--
	if _, waiting := c.unasked[f.slot].Next(); waiting {
		monitor.Signal(c.wake)
	}
}

// nextBatch returns what the source has yet to be told, or nil.
func (c *Client) nextBatch() *pb.LinkAsks {
	c.mu.Lock()
	defer c.mu.Unlock()
	batch := &pb.LinkAsks{Cancelled: c.cancelled, Backlog: c.backlog, Busy: c.busy}
	c.cancelled = nil
	type group struct {
		class     pb.Class
		job       string
		promotion bool
		digests   bool
		referable bool
		missed    bool
		also      bool
	}
	groups, room := map[group]*pb.LinkAsk{}, maxBatch
	add := func(f *Fetch, key group) *pb.LinkAsk {
		ask := groups[key]
		if ask == nil {
			ask = &pb.LinkAsk{Class: key.class, Account: key.job, Also: key.also, Referable: key.referable}
			groups[key], batch.Asks = ask, append(batch.Asks, ask)
		}
		ask.Tickets = append(ask.Tickets, f.ticket)
		room--
		return ask
	}
	request := func(f *Fetch) {
		for _, job := range f.also {
			c.shared = append(c.shared, sharing{f, job})
		}
		ask := add(f, group{class: f.class, job: f.job, digests: f.terms.Candidate != nil, referable: f.terms.Referable, missed: f.terms.Missed != nil})
		ask.Ids = f.id.Append(ask.Ids)
		if f.terms.Candidate != nil {
			ask.Digests = append(ask.Digests, f.terms.Candidate.Digest[:]...)
		}
		if f.terms.Missed != nil {
			ask.Missed = f.terms.Missed.Append(ask.Missed)
		}
	}
	o := &c.overdue
	for ; len(o.stalled) > 0 && room > 0; o.stalled = o.stalled[1:] {
		if f := o.stalled[0]; f.state == asked {
			request(f)
		}
	}
	if n := min(len(o.tickets), maxBatch); n > 0 {
		batch.Overdue, o.tickets = o.tickets[:n], o.tickets[n:]
		o.unanswered++
	}
	for ; len(c.promoted) > 0 && room > 0; c.promoted = c.promoted[1:] {
		if f := c.promoted[0]; f.state == asked {
			add(f, group{class: f.class, job: f.job, promotion: true})
		}
	}
	for class := pb.Class(pb.BlockClasses - 1); class >= 0; class-- {
		for room > 0 && c.slots[class] < c.quota {
			f, ok := c.unasked[class].Next()
			if !ok {
				break
			}
			f.item.Flow().Charge(1)
			f.item.Remove()
			f.state, f.slot, c.asked[f.ticket] = asked, class, f
			f.rounds, f.gap = 0, firstGap
			c.slots[class]++
			request(f)
		}
	}
	// These come last, since the source must have the tickets first.
	for ; len(c.shared) > 0 && room > 0; c.shared = c.shared[1:] {
		if s := c.shared[0]; s.state == asked {
			add(s.Fetch, group{class: s.class, job: s.other, also: true})
		}
	}
	if len(batch.Asks)+len(batch.Cancelled)+len(batch.Overdue) == 0 && !c.backlogIsNewsLocked() && c.busy == c.toldBusy {
		return nil
	}
	c.toldBacklog, c.toldBusy = c.backlog, c.busy
	return batch
}
