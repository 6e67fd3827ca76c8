package source

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"

	"google.golang.org/grpc"

	"farsnap/internal/catalog/transfer"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/tunnel"
)

// recovery is the task of replacing the source's catalog with a destination's.
// The stubs that the destination has then mean the same at both sites, and the
// next snapshot is an ordinary diff on top of its head.
type recovery struct {
	destination string
	theirs      // as last reported
}

func (s *daemon) beginRecoveryLocked(destination string, t theirs) {
	if s.loop.recovery == nil {
		slog.Warn("the destination is ahead of the source's catalog; recovering the catalog from it",
			"destination", destination, "head", t.head.Number)
		s.doubtLocked(s.held)
		if s.loop.interrupt != nil {
			s.loop.interrupt()
		}
		s.mu.NotifyLocked()
	}
	s.loop.recovery = &recovery{destination: destination, theirs: t}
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
