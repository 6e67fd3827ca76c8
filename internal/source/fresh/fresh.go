// Package fresh works out which of the source's snapshots were taken after which requests, from
// their order alone, and when another is due. See journal/fresh.md.
package fresh

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

const (
	// lookInterval replaces the operator's for a look that must only learn which snapshots the site has already.
	lookInterval = time.Second
	// maxMarks is how many snapshots a destination may fall behind during one transfer, and still serve requests with it.
	maxMarks = 1024
)

// Kind is how the source comes by its snapshots.
type Kind int

// The kinds.
const (
	Own     Kind = iota // it takes them
	Adopted             // the site takes each at one instant
	Copied              // the site builds them, one after another
)

// mark says that a snapshot was taken after the requests whose tickets are up to a round.
type mark struct{ round, snapshot uint64 }

// Rounds follows the source's snapshot loop. The caller locks.
type Rounds struct {
	interval time.Duration
	run      uint64
	kind     Kind
	marks    []mark // rising in both fields

	begun   uint64
	running bool
	found   bool      // the round under way has a snapshot that no earlier one had
	due     bool      // the next round is for requests
	asked   bool      // and so is the one under way
	rested  time.Time // when the last such ended

	looked   uint64 // the last round that left nothing of the site's unadopted
	appeared uint64 // the newest snapshot came into sight after this round began
}

// New takes the least time between the rounds that requests cause.
func New(interval time.Duration) Rounds { return Rounds{interval: interval, run: rand.Uint64()} }

// Restart voids all tickets, since the snapshots' numbers may now mean others.
func (r *Rounds) Restart() {
	*r = Rounds{interval: r.interval, run: rand.Uint64(), kind: r.kind, rested: r.rested}
}

// Next returns the ticket of a request that has come by now.
func (r *Rounds) Next() *pb.Ticket { return &pb.Ticket{Run: r.run, Round: r.begun + 1} }

// Ask notes that requests are waiting: the latest that has a ticket, and whether some have none.
func (r *Rounds) Ask(now time.Time, latest *pb.Ticket, newcomers bool) {
	wanted, rest := latest.GetRound(), r.interval
	if newcomers || latest.GetRun() != r.run {
		wanted = r.begun + 1
	}
	if r.kind != Own && wanted > r.begun {
		rest = min(rest, lookInterval)
	}
	r.due = r.due || !r.running && wanted > r.Taken() && now.Sub(r.rested) >= rest
}

// Due reports whether a round should begin.
func (r *Rounds) Due() bool { return r.due }

// Begin comes before a round takes its snapshot.
func (r *Rounds) Begin() {
	r.begun++
	r.running, r.found, r.asked, r.due = true, false, r.due, false
}

// Took takes the driver's answer, and the age of what was published before. That is zero if the operator allows going back.
func (r *Rounds) Took(s driver.Snapshot, err error, published driver.Age) {
	switch {
	case errors.Is(err, driver.ErrNothingNew):
		r.kind = max(r.kind, Adopted)
	case err != nil:
	case s.Age.Live:
		r.kind, r.found = Own, true
	default:
		if r.kind = Adopted; s.Gradual {
			r.kind = Copied
		}
		again := s.Repeats != uuid.Nil || s.Age.Time.Equal(published.Time) && s.Age.Transaction == published.Transaction && s.Age.Rank == published.Rank
		r.found = !again && published != driver.Age{}
	}
}

// End takes whether the round has left nothing undone, and the number of the newest snapshot after it.
func (r *Rounds) End(now time.Time, succeeded bool, newest uint64) {
	if r.running = false; r.asked {
		r.rested = now
	}
	if !succeeded {
		return
	}
	if r.found {
		round := r.begun
		switch r.kind {
		case Adopted: // The site may have taken it at any time since the last look.
			round = r.looked
		case Copied: // The site began it once it had finished the last.
			round = r.appeared
		case Own:
		}
		r.appeared = r.looked
		if round > r.Taken() {
			r.marks = append(r.marks[max(len(r.marks)+1-maxMarks, 0):], mark{round, newest})
		}
	}
	r.looked = r.begun
}

// Kind is that of the last round.
func (r *Rounds) Kind() Kind { return r.kind }

// Taken returns the round of the last ticket for which there is a snapshot.
func (r *Rounds) Taken() uint64 {
	if len(r.marks) == 0 {
		return 0
	}
	return r.marks[len(r.marks)-1].round
}

// ServedBy returns the round of the last ticket that a head serves, and the first snapshot that did so.
func (r *Rounds) ServedBy(head uint64) (round, snapshot uint64) {
	for _, m := range r.marks {
		if m.snapshot <= head {
			round, snapshot = m.round, m.snapshot
		}
	}
	return round, snapshot
}
