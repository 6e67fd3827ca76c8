package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/fair"
	"farsnap/internal/rpc/pb"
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

	id      *wire.Identity
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// When the source last sent a reply, answered a ping or sent part of a reply, and failed to answer one in time.
	delivered, heard, unheard atomic.Pointer[time.Time]

	mu       sync.Mutex
	lanes    int
	quota    int // of slots, for each class
	tickets  uint64
	machines []*machine

	backlog int64
	carried carried
}

// Fetch is a request for one block.
type Fetch struct {
	client *Client
	id     block.ID
	ticket uint64
	began  time.Time
	done   func(mem.Buffer, error)
	terms  Terms
	// These two are set before done is called.
	wireBytes int
	referral  *block.Referral
	doubted   atomic.Bool

	// client.mu guards the rest.
	class   pb.Class
	job     string
	also    []string // other jobs that wait for it in its class
	state   fetchState
	machine *machine          // that has it
	tried   []*machine        // in vain
	item    fair.Item[*Fetch] // while unasked
	slot    pb.Class          // while asked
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
	c := &Client{destination: destination, id: id}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.SetStores(stores)
	return c, c.SetMachines([]string{address})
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
	// At 60 ms, 10 Gb/s takes about 30 connections. Among many stores each gets
	// several times its even share, since demand is never even. One more is the
	// express lane. A store that fills half of its lanes adds more.
	c.lanes = 1 + min(40, max(8, 128/stores))
	for _, m := range c.machines {
		monitor.Signal(m.wake)
		monitor.Signal(m.resized)
	}
}

// AddBacklog counts bytes that have arrived and wait for the disk, or with a negative
// number, wait no more. The more there are, the less the source sends of what nobody
// waits for. So behind a slow disk the queue still forms there, where the weights are.
func (c *Client) AddBacklog(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.backlog += int64(bytes)
	c.wakeAllLocked((*machine).backlogIsNewsLocked)
}

// Backlogged reports whether the disk is so far behind the link that the source is told to send less.
func (c *Client) Backlogged() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.backlog >= backlogStep
}

func (m *machine) backlogIsNewsLocked() bool {
	return max(m.backlog-m.toldBacklog, m.toldBacklog-m.backlog) >= backlogStep
}

// Close drops the connections. When it returns no done function is running, and
// those of unfinished fetches are never called.
func (c *Client) Close() error {
	c.cancel()
	c.running.Wait()
	return nil
}

// Fetch asks for a block, and goes on asking through cuts and restarts. It never
// waits, and doesn't merge requests; the caller bounds how many are unfinished.
//
// Unless the fetch is cancelled, done is called once, with a checked frame that
// is its to keep, or with ErrGone or ErrSourceRead. Calls come from several
// goroutines with no lock held. While they block, the source sends this store less.
func (c *Client) Fetch(id block.ID, class pb.Class, job string, done func(block.Frame, error)) *Fetch {
	return c.FetchUnless(Terms{}, id, class, job, func(frame mem.Buffer, err error) {
		if err != nil {
			done(nil, err)
		} else {
			done(frame.ReadOnlyData(), nil)
		}
	})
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

// FetchUnless is Fetch, but sends nothing if the terms can be met without. Done is handed the frame's buffer, to free.
func (c *Client) FetchUnless(terms Terms, id block.ID, class pb.Class, job string, done func(mem.Buffer, error)) *Fetch {
	f := &Fetch{client: c, id: id, began: time.Now(), done: done, terms: terms, class: pb.BlockClass(class), job: pb.LinkName(job)}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tickets++
	f.ticket = c.tickets
	c.placeLocked(f)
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
	switch m := f.machine; f.state {
	case unasked:
		m.withdrawLocked(f)
		m.enqueueLocked(f)
	case asked:
		m.promoted = append(m.promoted, f)
		monitor.Signal(m.wake)
	}
}

// Share has the fetch wait in that job's queue at the source too.
func (f *Fetch) Share(job string) {
	c := f.client
	c.mu.Lock()
	defer c.mu.Unlock()
	job = pb.LinkName(job)
	if f.also = append(f.also, job); f.state == asked {
		f.machine.shared = append(f.machine.shared, sharing{f, job})
		monitor.Signal(f.machine.wake)
	}
}

// Cancel gives the fetch up. A call of done that is already on its way still comes.
func (f *Fetch) Cancel() {
	c := f.client
	c.mu.Lock()
	defer c.mu.Unlock()
	f.machine.withdrawLocked(f)
}

func (m *machine) withdrawLocked(f *Fetch) {
	switch f.state {
	case unasked:
		f.item.Remove()
		f.state = ended
		m.fetches--
	case asked:
		m.endLocked(f)
		m.cancelled = append(m.cancelled, f.ticket)
		monitor.Signal(m.wake)
	}
}

func (m *machine) enqueueLocked(f *Fetch) {
	user, job := pb.SplitAccount(f.job)
	f.state, f.item = unasked, m.unasked[f.class].Child(user, 1).Child(job, 1).Push(f)
	f.machine = m
	m.fetches++
	if m.pushes++; m.pushes%pb.MaxAsked == 0 {
		for _, queue := range m.unasked {
			queue.Prune()
		}
	}
	monitor.Signal(m.wake)
}

// endLocked frees the slot of an asked fetch.
func (m *machine) endLocked(f *Fetch) {
	delete(m.asked, f.ticket)
	f.state = ended
	m.fetches--
	m.slots[f.slot]--
	if _, waiting := m.unasked[f.slot].Next(); waiting {
		monitor.Signal(m.wake)
	}
}

// nextBatch returns what the source has yet to be told, or nil.
func (m *machine) nextBatch() *pb.LinkAsks {
	m.mu.Lock()
	defer m.mu.Unlock()
	batch := &pb.LinkAsks{Cancelled: m.cancelled, Backlog: m.backlog}
	m.cancelled = nil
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
			m.shared = append(m.shared, sharing{f, job})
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
	o := &m.overdue
	for ; len(o.stalled) > 0 && room > 0; o.stalled = o.stalled[1:] {
		if f := o.stalled[0]; m.hasAsked(f) {
			request(f)
		}
	}
	if n := min(len(o.tickets), maxBatch); n > 0 {
		batch.Overdue, o.tickets = o.tickets[:n], o.tickets[n:]
		o.unanswered++
	}
	for ; len(m.promoted) > 0 && room > 0; m.promoted = m.promoted[1:] {
		if f := m.promoted[0]; m.hasAsked(f) {
			add(f, group{class: f.class, job: f.job, promotion: true})
		}
	}
	for class := pb.Class(pb.BlockClasses - 1); class >= 0; class-- {
		for room > 0 && m.slots[class] < m.quota {
			f, ok := m.unasked[class].Next()
			if !ok {
				break
			}
			f.item.Flow().Charge(1)
			f.item.Remove()
			f.state, f.slot, m.asked[f.ticket] = asked, class, f
			f.rounds, f.gap = 0, firstGap
			m.slots[class]++
			request(f)
		}
	}
	// These come last, since the source must have the tickets first.
	for ; len(m.shared) > 0 && room > 0; m.shared = m.shared[1:] {
		if s := m.shared[0]; m.hasAsked(s.Fetch) {
			add(s.Fetch, group{class: s.class, job: s.other, also: true})
		}
	}
	if len(batch.Asks)+len(batch.Cancelled)+len(batch.Overdue) == 0 && !m.backlogIsNewsLocked() {
		return nil
	}
	m.toldBacklog = m.backlog
	return batch
}
