package team

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/reign"
)

// If the taker, the place and a destination's catalog are all restored, a reader may have the last trees of pins. It would
// drop them to follow the taker, so the taker hands over to it instead. The token has each number before it is given,
// so only a restore or a loss of the place leads here.

const (
	// yieldWait is time enough for a machine that is up to answer a new taker, or to call it.
	yieldWait = 10 * time.Second
	// refusalLasts is time enough for a destination that was refused to call again.
	refusalLasts = 30 * time.Second
)

// Footing is how far a taker's own history goes.
type Footing struct {
	history tree.History
	highest uint64        // of the numbers that it knows to be given
	head    tree.Snapshot // the newest that a destination has
}

// FootingOf is for a taker with that ledger and catalog.
func FootingOf(book *pb.SourceLedger, history tree.History) Footing {
	var heads tree.History
	for _, d := range book.Destinations {
		heads = heads.With(d.Acknowledged.Tree())
	}
	return Footing{history, book.Highest, heads.Newest()}
}

// hasForgotten reports whether a number was given without the taker's knowledge. The snapshot's UUID may be unknown.
func (f Footing) hasForgotten(s tree.Snapshot) bool {
	if own, taken := f.history.Numbered(s.Number); taken {
		return own.UUID != s.UUID && s.UUID != uuid.Nil
	}
	return s.Number > f.highest
}

// isBehind is false of a reader's newest snapshot if the destinations have gone on without that.
func (f Footing) isBehind(last tree.Snapshot) bool {
	return f.hasForgotten(last) && last.Number > f.head.Number && last.Taken.After(f.head.Taken)
}

// heir returns the machine that is furthest ahead, or nil.
func (f Footing) heir(machines []*pb.SourceMachine, lasts map[string]tree.Snapshot) (heir *pb.SourceMachine) {
	for _, machine := range machines {
		if last := lasts[machine.Address]; f.isBehind(last) && (heir == nil || last.Taken.After(lasts[heir.Address].Taken)) {
			heir = machine
		}
	}
	return heir
}

// yield hands a new reign over to a reader that is ahead, before the daemon starts on what may be a backup. It reports whether it did.
func (m *Member) yield(ctx context.Context, r *reign.Reign) bool {
	book, err := ledger.Load(m.cfg.Dir)
	if err != nil || ledger.IsOriginal(m.cfg.Dir, book) { // The daemon reports a failure.
		return false
	}
	others, lasts := slices.DeleteFunc(slices.Clone(m.machines().Machines), at(m.self.Address)), map[string]tree.Snapshot{}
	asking, stop := context.WithTimeout(ctx, yieldWait)
	defer stop()
	var calls sync.WaitGroup
	for _, machine := range others {
		conn, err := m.id.Dial(machine.PeerAddress, pki.Source, grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
		if err != nil {
			continue
		}
		defer conn.Close()
		calls.Go(func() {
			if report, err := describe(asking, pb.NewMachinesClient(conn), machine.Address); err == nil {
				m.mu.Update(func() { lasts[machine.Address] = report.Last.Tree() })
			}
		})
	}
	calls.Wait()
	f := FootingOf(book, nil)
	f.highest = max(f.highest, r.GivenBefore())
	heir := f.heir(others, lasts)
	return heir != nil && m.handTo(ctx, heir) == nil
}

func (m *Member) handTo(ctx context.Context, heir *pb.SourceMachine) error {
	conn, err := m.id.Dial(heir.PeerAddress, pki.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	if _, err = pb.NewMachinesClient(conn).Handover(ctx, &pb.HandoverRequest{Yields: true}); err == nil {
		slog.Warn("source.dir and source.catalog_copy were older than a reader's; handed over to it", "reader", heir.Address)
	}
	return err
}

func (m *Member) noteHandover(r *reign.Reign, request *pb.HandoverRequest) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if request.Yields {
		m.yielded = r
	} else {
		m.appointed = r
	}
}

// IsHeir reports whether a restored taker has yielded this reign. Whatever it adopted alone is in the catalog's copy, which mustn't replace the catalog.
func (t *Taker) IsHeir() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.yielded == t.reign
}

// footing is behind nobody if the operator has chosen this machine.
func (t *Taker) footing() Footing {
	f := t.daemon.Footing()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.appointed == t.reign {
		return Footing{highest: math.MaxUint64}
	}
	f.history, f.highest = f.history.With(t.given), max(f.highest, t.reign.GivenBefore(), t.given.Number)
	if t.yielded == t.reign { // Only higher numbers count, or what the last taker adopted alone would win it the reign back.
		f.history, f.highest = nil, max(f.highest, f.history.Newest().Number)
	}
	return f
}

// refusal is the last that spareReaders gave.
type refusal struct {
	*pb.Problem
	destination string
	at          time.Time
}

// spareReaders refuses a destination's word while a reader may have trees that it and the taker have both lost. An answer would end the pins on those.
func (t *Taker) spareReaders(ctx context.Context, request *pb.SyncRequest) error {
	f, theirs := t.footing(), pb.History(request.Catalog).With(request.Head.Tree()).Newest()
	f.head = tree.History{}.With(f.head, theirs).Newest()
	seen := (&pb.Snapshot{Number: request.Seen, Uuid: request.SeenUuid}).Tree()

	t.mu.Lock()
	heir, alone := f.heir(t.roster.Machines, t.lasts), len(t.lasts) == 0
	silent := slices.DeleteFunc(slices.Clone(t.roster.Machines), func(m *pb.SourceMachine) bool {
		_, called := t.lasts[m.Address]
		return called || m.Address == t.self.Address
	})
	t.mu.Unlock()

	var problem *pb.Problem
	goOn := "`farsnap handover` at " + t.self.Address
	switch {
	case heir != nil:
		problem = awaiting(fmt.Sprintf("source machine %s, which has them, to take over", heir.Address), goOn)
	case seen.Number <= theirs.Number || !f.hasForgotten(seen):
	case len(silent) > 0:
		problem = awaiting(fmt.Sprintf("source machine %s, which may have them", silent[0].Address), goOn)
	case alone || time.Since(t.began) < yieldWait: // It may have forgotten machines too.
		problem = awaiting("the source's other machines, which may have them", goOn)
	}
	t.mu.Update(func() {
		if problem != nil || t.refusal.destination == request.Destination {
			t.refusal = refusal{problem, request.Destination, time.Now()}
		}
	})
	if problem == nil {
		return nil
	}
	why := problem.What
	if heir != nil { // The caller's patience mustn't cut a handover short.
		if err := t.handTo(context.WithoutCancel(ctx), heir); err != nil {
			why += ": " + status.Convert(err).Message()
		}
	}
	return status.Error(codes.Unavailable, why)
}

func awaiting(whom, command string) *pb.Problem {
	return &pb.Problem{
		What:   "snapshots were lost in a restore, and replication waits for " + whom,
		Remedy: "start `farsnap source` there, and mend what `farsnap status` says there; to go on without it, and end the pins on those snapshots, run " + command,
	}
}

// Hindrance says why replication waits for a reader, or is nil.
func (t *Taker) Hindrance() *pb.Problem {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.refusal.at) > refusalLasts {
		return nil
	}
	return t.refusal.Problem
}
