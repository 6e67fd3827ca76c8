package link

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// Time alone can't tell a stalled fetch from one that waits its turn on a full link, and repeating
// those would add to the load. So the store asks the source about the fetches that are overdue,
// and repeats only those that the source calls stalled. A session that has hung as a whole is replaced.

const (
	// roundTime is how often the store looks for overdue fetches.
	roundTime = 5 * time.Second
	// A fetch is first overdue after firstGap rounds. The gaps then double, up to longestGap.
	firstGap, longestGap = 2, 8
	// A session ends once it has been hung for hungRounds.
	hungRounds = 12
)

// The ways in which a session hangs.
var (
	errMute = errors.New("requests haven't gone out to the source for a minute")
	errDeaf = errors.New("the source doesn't say what has become of overdue requests")
	errHeld = errors.New("the source waits for this store to take its answers, and none has come for a minute")
)

// overdue is the store's questions to the source in one session. Client.mu guards it.
type overdue struct {
	tickets    []uint64 // yet to be asked about
	stalled    []*Fetch // yet to be repeated
	unanswered int      // questions that have been sent
	held       bool     // the source has said that it waits for this store
	heldSince  int64    // machine.batches then
	hung       int      // rounds in a row
}

// watchOverdue runs until the session ends, or should.
func (m *machine) watchOverdue(ctx context.Context) (err error) {
	for err == nil && monitor.Sleep(ctx, roundTime) {
		err = m.findOverdue()
	}
	return err
}

func (m *machine) findOverdue() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	o := &m.overdue
	if why := m.whyHungLocked(); why == nil {
		o.hung = 0
	} else if o.hung++; o.hung >= hungRounds {
		m.hang = why
		return why
	}
	if o.asking() {
		return nil
	}
	for ticket, f := range m.asked {
		if f.rounds++; f.rounds >= f.gap {
			f.rounds, f.gap = 0, min(2*f.gap, longestGap)
			o.tickets = append(o.tickets, ticket)
		}
	}
	monitor.Signal(m.wake)
	return nil
}

func (o *overdue) asking() bool { return o.unanswered+len(o.tickets) > 0 }

// whyHungLocked returns nil unless the session looks hung just now.
func (m *machine) whyHungLocked() error {
	switch o := &m.overdue; {
	case o.asking():
		return errDeaf
	case len(m.asked) == 0 && m.fetches > 0:
		return errMute
	case len(m.asked) > 0 && o.held && o.heldSince == m.batches.Load():
		return errHeld
	}
	return nil
}

// Hang returns why a session was replaced, while fetches wait and no answer has come since.
func (c *Client) Hang() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.machines {
		if m.fetches == 0 {
			m.hang = nil
		} else if m.hang != nil {
			return m.hang
		}
	}
	return nil
}

// repeat takes the source's answer. A fetch keeps its ticket, so whichever request is answered first ends it.
func (m *machine) repeat(answer *pb.LinkStalls) {
	m.mu.Lock()
	o := &m.overdue
	o.unanswered--
	if batches := m.batches.Load(); !answer.Held || !o.held || batches != o.heldSince {
		o.held, o.heldSince, o.hung = answer.Held, batches, 0
	}
	var stalled []*Fetch
	for _, ticket := range answer.Tickets {
		if f := m.asked[ticket]; f != nil && !m.passOnLocked(f) {
			f.repeated, stalled = true, append(stalled, f)
		}
	}
	o.stalled = append(o.stalled, stalled...)
	m.mu.Unlock()
	if len(stalled) > 0 {
		fetchesRepeated.Add(float64(len(stalled)))
		slog.Warn("fetches have stalled though the source answers, and are made again; if this recurs, check the source's disk", "count", len(stalled), "block", stalled[0].id)
		monitor.Signal(m.wake)
	}
}
