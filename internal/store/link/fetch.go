package link

import (
	"sync/atomic"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/fair"
	"farsnap/internal/rpc/pb"
)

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
