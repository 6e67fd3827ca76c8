package source

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/printable"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/omission"
	"farsnap/internal/source/publish"
	"farsnap/internal/source/retain"
)

// A driver.Fallible may leave out a change. So the source audits its catalog by itself, has the next
// snapshot mend it, and reports the wrong names. Catalog nodes pass those on to the workers that renew pins.

// auditState is zero for any other driver.
type auditState struct {
	omission.Record
	driver   driver.Fallible
	rebases  bool // the fold under way builds on an earlier snapshot than the last
	interval time.Duration
	settled  map[uuid.UUID]bool // suspects that have been audited
	done     retain.Audited
	asked    int                // the operator's audits, which come first
	stop     context.CancelFunc // ends the source's own, if one runs
}

// suspect reports whether that is news.
func (a *auditState) suspect(id uuid.UUID) bool {
	if a.settled[id] || slices.Contains(a.Suspects, id) {
		return false
	}
	a.Suspects = append(slices.Clip(a.Suspects), id)
	return true
}

func (a *auditState) settle(id uuid.UUID) {
	a.settled[id] = true
	a.dropSuspects(func(other uuid.UUID) bool { return other == id })
}

func (a *auditState) dropSuspects(drop func(uuid.UUID) bool) {
	a.Suspects = slices.DeleteFunc(slices.Clone(a.Suspects), drop)
}

func (s *daemon) openAudits() (err error) {
	d, fallible := s.driver.(driver.Fallible)
	if !fallible {
		return nil
	}
	s.audits = auditState{driver: d, interval: d.AuditInterval(), settled: map[uuid.UUID]bool{}, done: retain.Audited{}}
	d.UseAudit(s)
	s.audits.Record, err = omission.Load(s.cfg.Dir)
	return err
}

// Suspect implements driver.Audit.
func (s *daemon) Suspect(id uuid.UUID) {
	s.mu.Update(func() {
		if s.audits.suspect(id) {
			s.saveAuditsLocked()
		}
	})
}

// Doubts implements driver.Audit. An earlier snapshot than the last may have what has been mended since.
func (s *daemon) Doubts() driver.Doubts {
	s.mu.Lock()
	defer s.mu.Unlock()
	return driver.Doubts{Inos: s.audits.Doubts.Inos, All: s.audits.Doubts.All || s.audits.rebases}
}

// diff folds in the changes since older, which mends the doubts. It needs s.mending.
func (s *daemon) diff(ctx context.Context, older, base tree.Snapshot, next publish.Next) error {
	s.mu.Update(func() { s.audits.rebases = !older.Same(base) })
	err := s.publisher.Diff(ctx, older, next)
	if err == nil && next.Number == s.catalog.Newest().Number {
		s.mu.Update(func() { s.noteMendedLocked(next.Number, s.audits.Doubts.All) })
	}
	return err
}

func (s *daemon) auditLoop(ctx context.Context) {
	a := &s.audits
	for a.driver != nil && monitor.Sleep(ctx, time.Second) {
		running, stop := context.WithCancel(ctx)
		var due tree.Snapshot
		s.mu.Update(func() {
			s.forgetOmissionsLocked()
			if due = s.dueAuditLocked(); due.Number > 0 {
				s.audited, a.stop = due.UUID, stop
			}
		})
		var err error
		if due.Number > 0 {
			if _, err = s.audit(running, due, s.pacer(running)); running.Err() != nil {
				err = nil
			}
			s.mu.Update(func() { s.audited, a.stop = uuid.Nil, nil })
			s.failures.Note("audit the catalog", "mend that; the source keeps trying", err)
		}
		if stop(); err != nil {
			monitor.Sleep(ctx, retryDelay)
		}
	}
}

func (s *daemon) dueAuditLocked() tree.Snapshot {
	a, holds, held := &s.audits, s.files.Holds(), driver.SetOf(s.held)
	a.dropSuspects(func(id uuid.UUID) bool { // A round that failed leaves one that the catalog lacks.
		return !held[id] || id != s.loop.folding && !s.retentionLocked().Knows(id)
	})
	maps.DeleteFunc(a.settled, func(id uuid.UUID, _ bool) bool { return !held[id] })
	maps.DeleteFunc(a.done, func(id uuid.UUID, _ uint64) bool { return !held[id] })
	if a.asked > 0 || s.loop.recovering || s.loop.restoring {
		return tree.Snapshot{}
	}
	due := s.urgentAuditLocked()
	regular := time.Since(a.At).Abs() >= a.interval && !a.Doubts.Any()
	if newest := s.history.Newest(); due.Number == 0 && regular && holds.Snapshots.Has(newest) && holds.Doubts[newest.UUID] == nil {
		return newest
	}
	return due
}

// urgentAuditLocked returns the oldest suspect or else a hold to which pins have been evacuated, if any is in sight.
func (s *daemon) urgentAuditLocked() tree.Snapshot {
	holds := s.files.Holds()
	suspects := slices.DeleteFunc(slices.Clone(holds.Snapshots), func(h tree.Snapshot) bool { return !slices.Contains(s.audits.Suspects, h.UUID) })
	for _, snapshot := range append(suspects, s.retentionLocked().ToAudit()...) {
		if holds.Doubts[snapshot.UUID] == nil {
			return snapshot
		}
	}
	return tree.Snapshot{}
}

// pacer spares the file system, unless an audit is urgent. A large tree's otherwise takes half of its interval.
func (s *daemon) pacer(ctx context.Context) func(done, total int64) {
	began := time.Now()
	return func(done, total int64) {
		rate := max(float64(total)/(s.audits.interval/2).Seconds(), retain.AuditRate)
		s.mu.AwaitFor(ctx, time.Duration(float64(done)/rate*float64(time.Second))-time.Since(began), func() bool {
			return s.urgentAuditLocked().Number > 0
		})
	}
}

// audit compares a snapshot with the file system, and records the outcome. Its caller has set s.audited.
func (s *daemon) audit(ctx context.Context, snapshot tree.Snapshot, progress func(done, total int64)) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // A catalog that is being wiped or mended waits for its readers.
		for monitor.Sleep(ctx, time.Second) {
			if !s.catalogHas(snapshot) {
				cancel()
			}
		}
	}()
	listing, err := s.catalog.At(snapshot.Version())
	if err != nil {
		return "", err
	}
	defer listing.Close()
	finding := omission.Finding{Listing: listing}
	difference, err := s.publisher.Compare(ctx, snapshot, progress, finding.Add)
	if err != nil {
		return "", err
	} else if difference != "" {
		return difference, s.noteFinding(ctx, snapshot, &finding, difference)
	}
	s.mu.Update(func() {
		s.audits.Passed(snapshot.Number)
		s.audits.done[snapshot.UUID] = snapshot.Number
		if slices.Contains(s.audits.Suspects, snapshot.UUID) {
			s.audits.settle(snapshot.UUID)
		}
		s.saveAuditsLocked()
	})
	return "", nil
}

// noteFinding looks for the wrong names in every held snapshot, and asks for the one that will mend them.
func (s *daemon) noteFinding(ctx context.Context, snapshot tree.Snapshot, finding *omission.Finding, difference string) error {
	s.mending.Lock()
	defer s.mending.Unlock()
	a := &s.audits
	s.mu.Lock()
	clean, held := a.Clean, driver.SetOf(s.held)
	s.mu.Unlock()
	snapshots := slices.DeleteFunc(slices.Clone(s.catalog.Snapshots()), func(other tree.Snapshot) bool { return !held[other.UUID] })
	verdicts, unseen, err := finding.Trace(ctx, s.catalog, a.driver, snapshots, clean)
	if err != nil {
		return err
	} else if unseen.Has(snapshot) {
		return fmt.Errorf("snapshot %d went out of sight", snapshot.Number)
	}
	s.mu.Update(func() {
		a.Failed(snapshot.Number, difference, verdicts, finding.Doubts())
		a.settle(snapshot.UUID)
		a.done[snapshot.UUID] = s.catalog.Newest().Number + 1
		for _, other := range unseen {
			a.suspect(other.UUID)
		}
		s.saveAuditsLocked()
		s.loop.requested = s.loop.requested || a.Doubts.Any() && a.asked == 0 // The operator's audit asks by itself.
	})
	return nil
}

func (s *daemon) catalogHas(snapshot tree.Snapshot) bool {
	r, err := s.catalog.At(snapshot.Version())
	if err == nil {
		r.Close()
	}
	return err == nil
}

func (s *daemon) saveAuditsLocked() {
	s.failures.Note("record an audit", "make room in source.dir, or mend its disk", s.audits.Save(s.cfg.Dir))
}

// noteMendedLocked follows a fold, which has read either the doubted files or all.
func (s *daemon) noteMendedLocked(number uint64, all bool) {
	if a := &s.audits; a.driver != nil && (all || a.Doubts.Any()) {
		a.NoteMended(number, all)
		s.saveAuditsLocked()
	}
}

func (s *daemon) forgetOmissionsLocked() {
	if len(s.audits.Omissions) == 0 || !s.accountedForLocked() {
		return
	}
	oldest := s.history.Newest().Number
	for number := range ledger.NumbersUsed(slices.DeleteFunc(slices.Collect(maps.Values(s.ledger.Destinations)), (*pb.DestinationLedger).GetRetired)...) {
		if number > 0 {
			oldest = min(oldest, number)
		}
	}
	if s.audits.Forget(oldest) {
		s.saveAuditsLocked()
	}
}

func (s *daemon) auditProblemsLocked() (problems []*pb.Problem) {
	a := &s.audits
	if !a.At.IsZero() && time.Since(a.At) > 3*a.interval+time.Hour {
		problems = append(problems, &pb.Problem{
			What:   fmt.Sprintf("no audit of the catalog has ended for %v", time.Since(a.At).Round(time.Hour)),
			Remedy: "let the source run without a restart; if the file system can't be listed that fast, raise source.command.audit_interval",
		})
	}
	if a.Found == "" {
		return problems
	}
	var numbers []string
	for _, o := range a.Omissions {
		if numbers = append(numbers, fmt.Sprint(o.First)); o.Last > o.First {
			numbers[len(numbers)-1] += fmt.Sprint(" to ", o.Last)
		}
	}
	what := "an audit has found that changes were left out"
	if len(numbers) > 0 {
		what += fmt.Sprintf(", so jobs on snapshot %s get errors for those files", printable.Few(slices.Compact(numbers)))
	}
	mend := fmt.Sprintf("snapshot %d is right again", a.Mended)
	if a.Doubts.Any() {
		mend = "the next snapshot will be right"
	}
	return append(problems, &pb.Problem{
		What: printable.Line(what + ": " + a.Found), Public: what,
		Remedy: mend + "; rerun the jobs that may have used those files, mend source.command.program, and run `farsnap verify --listing` at the source to clear this",
	})
}
