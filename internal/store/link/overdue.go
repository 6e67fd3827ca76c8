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
// and repeats only those that the source calls stalled.

const (
	// roundTime is how often the store looks for overdue fetches.
	roundTime = 5 * time.Second
	// A fetch is first overdue after firstGap rounds. The gaps then double, up to longestGap.
	firstGap, longestGap = 2, 8
	// A session ends once a question has had no answer for deafRounds.
	deafRounds = 12
)

var errDeaf = errors.New("the source doesn't say what has become of overdue requests")

// overdue is the store's questions to the source in one session. Client.mu guards it.
type overdue struct {
	tickets    []uint64 // yet to be asked about
	stalled    []*Fetch // yet to be repeated
	unanswered int      // questions that have been sent
	deaf       int      // rounds for which some have been, and no answer has come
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
	if o.unanswered+len(o.tickets) > 0 {
		if o.deaf++; o.deaf >= deafRounds {
			return errDeaf
		}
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

// repeat takes the source's answer. A fetch keeps its ticket, so whichever request is answered first ends it.
func (m *machine) repeat(answer *pb.LinkStalls) {
	m.mu.Lock()
	o := &m.overdue
	o.unanswered, o.deaf = o.unanswered-1, 0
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
