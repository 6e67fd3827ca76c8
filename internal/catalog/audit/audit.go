// Package audit is the service with which a daemon checks its own catalog for `farsnap verify`.
package audit

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/printable"
	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// The steps of an audit.
const (
	StepTables  = "tables"
	StepDigest  = "digest"
	StepListing = "listing"
	StepRepair  = "repair"
)

// repairTimeout is how long a repair may stand still. Its supplier is then taken
// to be out of reach; the daemon goes on trying.
const repairTimeout = 15 * time.Second

// Source is what the source daemon adds to an audit.
type Source interface {
	// CompareListing compares the newest snapshot with the file system, and describes
	// the differences, if any. Progress may be called from many goroutines.
	CompareListing(ctx context.Context, progress func(done, total int64)) (differences string, err error)
	// Rescan has the next snapshot listed in full, and reports whether one now was.
	Rescan(ctx context.Context) bool
}

type auditor struct {
	pb.UnimplementedAuditorServer
	catalog *catalog.Catalog
	source  Source
	running chan struct{}
}

// Register adds the Auditor service. The source is nil on a catalog node. The
// daemon itself must replace a catalog whose Damage is set.
func Register(server *wire.Server, c *catalog.Catalog, source Source, callers ...pki.Role) {
	server.Register(&pb.Auditor_ServiceDesc, NewAuditor(c, source), wire.Access{"Audit": callers})
}

// NewAuditor is Register for a catalog that comes and goes while the server runs.
func NewAuditor(c *catalog.Catalog, source Source) pb.AuditorServer {
	return &auditor{catalog: c, source: source, running: make(chan struct{}, 1)}
}

func (a *auditor) Audit(request *pb.AuditRequest, stream pb.Auditor_AuditServer) error {
	select {
	case a.running <- struct{}{}:
		defer func() { <-a.running }()
	default:
		return status.Error(codes.Aborted, "another `farsnap verify` is running there; wait for it")
	}
	run := &audit{auditor: a, request: request, state: &pb.CatalogAudit{Step: StepTables}}
	ended := make(chan error, 1)
	go func() { ended <- run.all(stream.Context()) }()
	for {
		_ = stream.Send(run.soFar()) // A broken stream ends the audit through its context.
		select {
		case err := <-ended:
			if err != nil {
				return err
			}
			return stream.Send(run.soFar())
		case <-time.After(time.Second):
		}
	}
}

// audit is one call's work.
type audit struct {
	*auditor
	request *pb.AuditRequest
	mu      monitor.Monitor
	state   *pb.CatalogAudit
}

func (a *audit) soFar() *pb.CatalogAudit {
	a.mu.Lock()
	defer a.mu.Unlock()
	return proto.CloneOf(a.state)
}

// step begins one, and returns the function that takes its progress.
func (a *audit) step(name string) func(done, total int64) {
	a.mu.Update(func() { a.state.Step, a.state.Done, a.state.Total = name, 0, 0 })
	return func(done, total int64) { a.mu.Update(func() { a.state.Done, a.state.Total = done, total }) }
}

func (a *audit) all(ctx context.Context) error {
	newest := a.catalog.Newest()
	err := a.check(ctx)
	if errors.Is(err, catalog.ErrCorrupt) {
		a.mu.Update(func() { a.state.Damage = printable.Line(err.Error()) })
		a.step(StepRepair)
		if !a.awaitReplacement(ctx, newest) {
			return nil
		}
		if err = a.check(ctx); errors.Is(err, catalog.ErrCorrupt) {
			return nil
		}
		a.mu.Update(func() { a.state.Repaired = err == nil })
	}
	if err != nil || !a.request.Listing || a.source == nil {
		return err
	}
	differences, err := a.source.CompareListing(ctx, a.step(StepListing))
	if err != nil || differences == "" {
		return err
	}
	a.mu.Update(func() { a.state.Damage, a.state.Repaired = differences, false })
	a.step(StepRepair)
	repaired := a.source.Rescan(ctx)
	a.mu.Update(func() { a.state.Repaired = repaired })
	return nil
}

func (a *audit) check(ctx context.Context) error {
	if err := a.catalog.Damage(); err != nil {
		return err
	}
	if err := a.catalog.CheckTables(ctx, a.step(StepTables)); err != nil {
		return err
	}
	for {
		snapshots := a.catalog.Snapshots()
		if !a.request.AllSnapshots {
			snapshots = snapshots[max(len(snapshots)-1, 0):]
		}
		checked, err := a.checkDigests(ctx, snapshots)
		if err != nil || checked > 0 || len(snapshots) == 0 {
			return err
		}
	}
}

// checkDigests passes over snapshots that are reclaimed meanwhile.
func (a *audit) checkDigests(ctx context.Context, snapshots []tree.Snapshot) (checked int64, err error) {
	var done, total, entries int64
	for _, s := range snapshots {
		total += s.Entries
	}
	progress := a.step(StepDigest)
	for _, s := range snapshots {
		err := a.catalog.VerifyWithProgress(ctx, s, func(entries int64) { progress(done+entries, total) })
		if err == nil {
			checked, entries = checked+1, entries+s.Entries
		} else if !errors.Is(err, catalog.ErrNoSnapshot) {
			return 0, err
		}
		done += s.Entries
	}
	a.mu.Update(func() { a.state.Snapshots, a.state.Entries = checked, entries })
	return checked, nil
}

// awaitReplacement waits until the daemon has dropped the damaged catalog and
// fetched one as new, for as long as it is seen to be at work.
func (a *audit) awaitReplacement(ctx context.Context, newest tree.Snapshot) bool {
	for moved := time.Now(); time.Since(moved) < repairTimeout && monitor.Sleep(ctx, 100*time.Millisecond); {
		switch {
		case a.catalog.Damage() != nil:
		case a.catalog.Newest().Number >= newest.Number:
			return true
		case a.catalog.Writing():
			moved = time.Now()
		}
	}
	return false
}
