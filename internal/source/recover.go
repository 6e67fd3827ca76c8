package source

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"slices"

	"github.com/google/uuid"
	"google.golang.org/grpc"

	"farsnap/internal/catalog/transfer"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/tunnel"
	"farsnap/internal/source/driver"
)

// recovery is the task of replacing the source's catalog with a destination's.
// The stubs that the destination has then mean the same at both sites, and the
// next snapshot is an ordinary diff on top of its head.
type recovery struct {
	destination string
	theirs      // as last reported
}

func (s *daemon) beginRecoveryLocked(destination string, t theirs) {
	begins := s.loop.recovery == nil
	s.loop.recovery = &recovery{destination: destination, theirs: t}
	if begins {
		slog.Warn("the destination is ahead of the source's catalog; recovering the catalog from it",
			"destination", destination, "head", t.head.Number)
		s.doubtLocked(s.held)
		if s.loop.interrupt != nil {
			s.loop.interrupt()
		}
		s.refreshLocked()
	}
}

// recoverIfBehind reports whether there was a recovery to attempt. One that
// fails stays due, and resumes where it stopped.
func (s *daemon) recoverIfBehind(ctx context.Context) (bool, error) {
	s.mu.Lock()
	r := s.loop.recovery
	s.mu.Unlock()
	if r == nil {
		return false, nil
	}
	s.setActivity(recovering)
	err := s.borrowCatalog(ctx, r)
	if err == nil {
		err = s.rehold(ctx)
	}
	s.mu.Update(func() {
		if s.loop.recovery == nil {
			err = nil // the destination was retired meanwhile
			return
		}
		if err == nil {
			err = s.recordLocked(r.destination, func(d *pb.DestinationLedger) { d.Adopted = pb.FromSnapshot(r.head) })
		}
		if err == nil {
			s.loop.recovery = nil
		}
	})
	s.mu.Update(s.refreshLocked)
	if ctx.Err() == nil {
		s.failures.Note("recover the catalog from the destination", "check that the destination is up; the source keeps trying", err)
	}
	return true, err
}

func (s *daemon) borrowCatalog(ctx context.Context, r *recovery) error {
	if err := s.dropCatalog(func() error { return s.rewind(ctx, r.catalog) }); err != nil {
		return err
	}
	conns := make([]*grpc.ClientConn, tunnel.Count)
	for i := range conns {
		conn, err := s.id.Dial(r.destination, pki.Catalog, grpc.WithContextDialer(s.dialTunnel))
		if err != nil {
			return err
		}
		defer conn.Close()
		conns[i] = conn
	}
	receiver := transfer.NewReceiver(s.catalog, filepath.Join(s.cfg.Dir, "incoming"))
	for _, snapshot := range r.catalog {
		if snapshot.Number <= s.catalog.Newest().Number {
			continue
		}
		err := receiver.Pull(ctx, conns, snapshot)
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
	return forgetful && (!s.loop.placed || s.loop.recovery != nil)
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

func (s *daemon) dialTunnel(ctx context.Context, _ string) (net.Conn, error) {
	select {
	case conn := <-s.tunnels:
		return conn, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Lend implements pb.SourceServer.
func (s *daemon) Lend(stream pb.Source_LendServer) error {
	near, far := net.Pipe()
	select {
	case s.tunnels <- near:
		tunnel.Join(stream, far)
	case <-stream.Context().Done():
	}
	return nil
}
