package source

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/tunnel"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/recovery"
)

// This file decides when the catalog is recovered, and from whom. Package recovery does the work.

// spareDir has a clone of the catalog while that is rebuilt.
const spareDir = ".farsnap-spare"

// beginRecoveryLocked has the destinations that are in step lend too, or the catalog would
// lose their trees. Those that don't fit are left out, which takes a takeover.
func (s *daemon) beginRecoveryLocked(name string, c *contact) {
	for _, other := range s.contacts {
		other.lends = other == c || (other.inStep && !other.apart || other.lends) && recovery.Fit(c.Theirs, other.Theirs, s.held)
	}
	if s.loop.recovering {
		return
	}
	slog.Warn("the destination is ahead of the source's catalog; recovering the catalog from it",
		"destination", name, "head", c.Head.Number)
	s.loop.recovering, s.loop.recoveryBegan = true, time.Now()
	s.doubtLocked(s.held)
	if s.loop.interrupt != nil {
		s.loop.interrupt()
	}
	s.refreshLocked()
}

// lendersLocked leaves out those that have gone silent, unless all have.
func (s *daemon) lendersLocked() []recovery.Lender {
	var calling, silent []recovery.Lender
	for _, name := range slices.Sorted(maps.Keys(s.contacts)) {
		if c := s.contacts[name]; c.lends && c.calling() {
			calling = append(calling, recovery.Lender{Name: name, Tunnels: c.tunnels, Theirs: c.Theirs})
		} else if c.lends {
			silent = append(silent, recovery.Lender{Name: name, Tunnels: c.tunnels, Theirs: c.Theirs})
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
		s.dropSpare()
		return false, nil // They were retired meanwhile, which ended the recovery.
	}
	err := s.borrowCatalog(ctx, lenders)
	if err == nil {
		err = s.reholdLent(ctx, lenders)
	}
	s.mu.Update(func() {
		if !s.loop.recovering {
			err = nil // likewise
			return
		}
		for _, l := range lenders {
			if err == nil {
				err = s.recordLocked(l.Name, func(d *pb.DestinationLedger) { d.Adopted = pb.FromSnapshot(l.Head) })
			}
		}
		s.loop.recovering = err != nil
	})
	s.mu.Update(s.refreshLocked)
	if err == nil {
		s.dropSpare()
	}
	if ctx.Err() == nil {
		s.failures.Note("recover the catalog from the destination", "check that the destination is up; the source keeps trying", err)
	}
	return true, err
}

// keepSpare lets the destinations that are in step go on reading, however slow a lender is.
func (s *daemon) keepSpare() {
	if known := s.files.Holds(); known.Spare != nil || len(known.Snapshots) == 0 || s.catalog.Damage() != nil {
		return
	}
	spare, err := s.catalog.Clone(filepath.Join(s.cfg.Dir, spareDir))
	if err != nil {
		slog.Warn("can't keep a copy of the catalog, so cold reads wait for the recovery; check source.dir", "error", err)
		s.dropSpare()
		return
	}
	s.mu.Update(func() { s.spare = spare })
}

func (s *daemon) dropSpare() {
	var err error
	if spare := s.spare; spare != nil { // Only its caller's goroutine sets it.
		s.mu.Update(func() {
			s.spare = nil
			s.refreshLocked()
		})
		err = spare.Close()
	}
	if err = errors.Join(err, os.RemoveAll(filepath.Join(s.cfg.Dir, spareDir))); err != nil {
		slog.Warn("can't delete the copy of the catalog that served during a recovery", "error", err)
	}
}

func (s *daemon) borrowCatalog(ctx context.Context, lenders []recovery.Lender) error {
	if err := s.catalog.Mend(); err != nil {
		return err
	}
	s.mu.Lock()
	several := len(s.knownNamesLocked()) > 1
	s.mu.Unlock()
	// The backup may have trees that another destination has lost too, and the next would replace it.
	// One for evacuations also has the holds that pins had reached, which a rescue needs and a wiped site no longer has.
	if several || s.backsUpEvacuations() {
		if err := s.restoreBackup(ctx, false); err != nil {
			return err
		}
	}
	s.keepSpare()
	rewind := func() error {
		s.mu.Lock()
		regained, held := maps.Clone(s.loop.regained), s.held
		s.mu.Unlock()
		return recovery.Rewind(ctx, s.catalog, recovery.Lent(lenders), regained, held)
	}
	if err := s.dropCatalog(rewind); err != nil {
		return err
	}
	return recovery.Borrow(ctx, s.catalog, filepath.Join(s.cfg.Dir, "incoming"), s.id, lenders, s.reloadHistory)
}

// recognize finds, among the snapshots that the catalog lacks, those of this file system.
func (s *daemon) recognize(snapshots tree.History) map[uuid.UUID]bool {
	reholder, forgetful := s.driver.(driver.Reholder)
	s.mu.Lock()
	own := s.marks.Own
	s.mu.Unlock()
	if !forgetful && len(own) == 0 {
		return nil
	}
	recognized, known := map[uuid.UUID]bool{}, tree.History(s.catalog.Snapshots())
	for _, snapshot := range snapshots {
		recognized[snapshot.UUID] = !known.Has(snapshot) && (slices.Contains(own, s.tagOf(snapshot)) || forgetful && reholder.Recognizes(snapshot.UUID))
	}
	return recognized
}

// reholdLent has the driver hold again the recovered snapshots that it has forgotten.
func (s *daemon) reholdLent(ctx context.Context, lenders []recovery.Lender) error {
	if _, ok := s.driver.(driver.Reholder); !ok {
		return nil
	}
	s.mu.Update(func() {
		s.recallLocked(recovery.Lent(lenders))
		s.doubtLocked(s.held)
		s.swept, s.loop.recovered = false, true
	})
	if err := s.rehold(ctx); err != nil {
		return err
	}
	// What the driver adopted after its loss has file ids of its own, and no destination has it. The site
	// may have one hold for it and for a pinned snapshot, so that one must be held again first.
	_, err := s.release(ctx, func(holds []*pb.Hold) ([]*pb.Hold, error) {
		head := slices.IndexFunc(s.held, driver.Is(s.history.Newest().UUID))
		if head < 0 || slices.ContainsFunc(s.held, forgotten) || len(s.unheardByLocked(lenders)) > 0 {
			return nil, nil
		}
		return slices.DeleteFunc(holds[head+1:], func(h *pb.Hold) bool { return h.Number > 0 || len(h.Destinations) > 0 }), nil
	})
	return err
}

// unheardByLocked returns the destinations that a recovery knows nothing of.
func (s *daemon) unheardByLocked(lenders []recovery.Lender) []string {
	return slices.DeleteFunc(s.destinationsLocked(), func(name string) bool {
		return slices.ContainsFunc(lenders, func(l recovery.Lender) bool { return l.Name == name })
	})
}

// dropCatalog runs drop with every hold in doubt, since the catalog may no longer
// say why it is held.
func (s *daemon) dropCatalog(drop func() error) error {
	s.backup.Stop()
	s.noteDropped()
	s.mu.Update(func() {
		s.history, s.loop.afresh, s.loop.looked = nil, 0, false
		if s.ledger.Young || s.loop.young {
			s.endYouthLocked()
			_ = s.commitLocked(s.ledger) // The status shows a failure.
		}
		for _, c := range s.contacts {
			c.inStep = false
		}
		s.doubtLocked(s.held)
		s.refreshLocked()
	})
	defer s.reloadHistory()
	return drop()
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
