package source

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/catalog/transfer"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/tunnel"
	"farsnap/internal/source/driver"
)

// A recovery replaces the source's catalog with the trees that its destinations lend it.
// Their stubs then mean the same at all sites, and the next snapshot is an ordinary diff
// on top of the newest head.

// lender is a destination as a recovery found it.
type lender struct {
	name    string
	tunnels chan net.Conn
	theirs
}

// beginRecoveryLocked has the destinations that are in step lend too, or the catalog would
// lose their trees. Those that don't fit are left out, which takes a takeover.
func (s *daemon) beginRecoveryLocked(name string, c *contact) {
	for _, other := range s.contacts {
		other.lends = other == c || (other.inStep || other.lends) && fit(c.theirs, other.theirs, s.heldSetLocked())
	}
	if s.loop.recovering {
		return
	}
	slog.Warn("the destination is ahead of the source's catalog; recovering the catalog from it",
		"destination", name, "head", c.head.Number)
	s.loop.recovering, s.loop.recoveryBegan = true, time.Now()
	s.doubtLocked(s.held)
	if s.loop.interrupt != nil {
		s.loop.interrupt()
	}
	s.refreshLocked()
}

// lendersLocked leaves out those that have gone silent, unless all have.
func (s *daemon) lendersLocked() []lender {
	var calling, silent []lender
	for _, name := range slices.Sorted(maps.Keys(s.contacts)) {
		if c := s.contacts[name]; c.lends && c.calling() {
			calling = append(calling, lender{name, c.tunnels, c.theirs})
		} else if c.lends {
			silent = append(silent, lender{name, c.tunnels, c.theirs})
		}
	}
	if len(calling) == 0 {
		return silent
	}
	return calling
}

// recoverIfBehind reports whether there was a recovery to attempt. One that
// fails stays due, and resumes where it stopped.
func (s *daemon) recoverIfBehind(ctx context.Context) (bool, error) {
	s.mu.Lock()
	due, began := s.loop.recovering, s.loop.recoveryBegan
	s.mu.Unlock()
	if !due {
		return false, nil
	}
	s.setActivity(recovering)
	s.mu.AwaitFor(ctx, time.Until(began.Add(stragglerTimeout)), func() bool { return len(s.unheardLocked()) == 0 })
	s.mu.Lock()
	lenders := s.lendersLocked()
	s.mu.Unlock()
	if len(lenders) == 0 {
		return false, nil // They were retired meanwhile, which ended the recovery.
	}
	err := s.borrowCatalog(ctx, lenders)
	if err == nil {
		err = s.rehold(ctx)
	}
	s.mu.Update(func() {
		if !s.loop.recovering {
			err = nil // likewise
			return
		}
		for _, l := range lenders {
			if err == nil {
				err = s.recordLocked(l.name, func(d *pb.DestinationLedger) { d.Adopted = pb.FromSnapshot(l.head) })
			}
		}
		s.loop.recovering = err != nil
	})
	s.mu.Update(s.refreshLocked)
	if ctx.Err() == nil {
		s.failures.Note("recover the catalog from the destination", "check that the destination is up; the source keeps trying", err)
	}
	return true, err
}

func (s *daemon) borrowCatalog(ctx context.Context, lenders []lender) error {
	var all tree.History
	for _, l := range lenders {
		all = all.With(l.catalog...)
	}
	if err := s.dropCatalog(func() error { return s.rewind(ctx, all) }); err != nil {
		return err
	}
	receiver := transfer.NewReceiver(s.catalog, filepath.Join(s.cfg.Dir, "incoming"))
	conns := map[string][]*grpc.ClientConn{}
	for _, snapshot := range all {
		base := s.catalog.Newest()
		if snapshot.Number <= base.Number {
			continue
		}
		pull := receiver.Pull
		i := slices.IndexFunc(lenders, func(l lender) bool { return l.catalog.Has(snapshot) && l.catalog.Has(base) })
		if i < 0 {
			pull, i = receiver.PullWhole, slices.IndexFunc(lenders, func(l lender) bool { return l.catalog.Has(snapshot) })
		}
		from := lenders[i]
		for len(conns[from.name]) < tunnel.Count {
			conn, err := s.id.Dial(from.name, pki.Catalog, grpc.WithContextDialer(from.dial))
			if err != nil {
				return err
			}
			defer conn.Close()
			conns[from.name] = append(conns[from.name], conn)
		}
		err := pull(ctx, conns[from.name], snapshot)
		s.reloadHistory()
		if err != nil {
			return err
		}
	}
	return nil
}

// recognize asks the driver about the snapshots that the catalog lacks.
func (s *daemon) recognize(snapshots tree.History) map[uuid.UUID]bool {
	reholder, ok := s.driver.(driver.Reholder)
	if !ok {
		return nil
	}
	recognized, known := map[uuid.UUID]bool{}, tree.History(s.catalog.Snapshots())
	for _, snapshot := range snapshots {
		recognized[snapshot.UUID] = !known.Has(snapshot) && reholder.Recognizes(snapshot.UUID)
	}
	return recognized
}

// unsureLocked reports whether the driver's record of its holds may have been lost
// with the source's directory. Only a destination can tell.
func (s *daemon) unsureLocked() bool {
	_, forgetful := s.driver.(driver.Reholder)
	return forgetful && (!s.loop.placed || s.loop.recovering)
}

// rehold has the driver hold again the recovered snapshots that it has forgotten.
func (s *daemon) rehold(ctx context.Context) error {
	reholder, ok := s.driver.(driver.Reholder)
	if !ok {
		return nil
	}
	history := tree.History(s.catalog.Snapshots())
	for _, snapshot := range history {
		listing, err := s.catalog.At(snapshot.Version())
		if err != nil {
			return err
		}
		err = reholder.Rehold(ctx, driver.Snapshot{UUID: snapshot.UUID, Taken: snapshot.Taken}, listing)
		listing.Close()
		if errors.Is(err, driver.ErrGone) {
			slog.Info("a recovered snapshot can't be held again", "snapshot", snapshot.Number, "why", err)
		} else if err != nil {
			return err
		}
	}
	// What the driver adopted after its loss has file ids of its own, and no destination has it.
	if err := s.listHeld(ctx); err != nil {
		return err
	}
	_, err := s.release(ctx, func(holds []*pb.Hold) ([]*pb.Hold, error) {
		head := slices.IndexFunc(holds, func(h *pb.Hold) bool { return h.Uuid == history.Newest().UUID.String() })
		if head < 0 {
			return nil, nil
		}
		return slices.DeleteFunc(holds[head+1:], func(h *pb.Hold) bool { return h.Number > 0 || len(h.Destinations) > 0 }), nil
	})
	return err
}

// rewind goes back to the newest snapshot up to which the catalog has all of theirs.
func (s *daemon) rewind(ctx context.Context, theirs tree.History) error {
	var common tree.Snapshot
	for _, snapshot := range theirs {
		if !s.catalog.Has(snapshot.Version()) {
			break
		}
		common = snapshot
	}
	if common.Number == 0 || s.catalog.Damage() != nil {
		return s.catalog.Wipe()
	}
	return s.catalog.Rollback(ctx, common)
}

// dropCatalog runs drop with every hold in doubt, since the catalog may no longer
// say why it is held.
func (s *daemon) dropCatalog(drop func() error) error {
	s.mu.Update(func() {
		s.history = nil
		for _, c := range s.contacts {
			c.inStep = false
		}
		s.doubtLocked(s.held)
		s.refreshLocked()
	})
	defer s.reloadHistory()
	return drop()
}

func (l lender) dial(ctx context.Context, _ string) (net.Conn, error) {
	select {
	case conn := <-l.tunnels:
		return conn, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Lend implements pb.SourceServer.
func (s *daemon) Lend(stream pb.Source_LendServer) error {
	name := tunnel.Lender(stream.Context())
	s.mu.Lock()
	c := s.contacts[name]
	s.mu.Unlock()
	if c == nil {
		return status.Errorf(codes.FailedPrecondition, "the source hasn't asked destination %q for its catalog", name)
	}
	near, far := net.Pipe()
	select {
	case c.tunnels <- near:
		tunnel.Join(stream, far)
	case <-stream.Context().Done():
	}
	return nil
}
