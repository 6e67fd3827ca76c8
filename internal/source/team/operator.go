package team

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/reign"
	"farsnap/internal/source/serve"
)

// This file has a reader's answers to the operator.

const (
	// forwardTimeout leaves `farsnap status` the time for another answer.
	forwardTimeout = time.Second
	// mirrorWait is how long a handover waits for a copy that is under way, and may spare it a walk.
	mirrorWait = 5 * time.Second
)

// Handover implements pb.MachinesServer. It ends the reader's server, so its answer may be lost.
func (r *reader) Handover(ctx context.Context, request *pb.HandoverRequest) (*pb.Empty, error) {
	r.mu.AwaitFor(ctx, mirrorWait, func() bool { return !r.mirroring })
	r.mu.AwaitFor(ctx, downAfter, r.hasAskedAllLocked)
	later, heard := r.laterTaker(0)
	seen, err := r.look(ctx)
	switch {
	case heard && later.Number > seen.Number:
		return nil, status.Errorf(codes.FailedPrecondition, "%s takes the snapshots, but here %v; give both machines the same source.catalog_copy, "+
			"pattern and CA, or stop that one", later.Machine.Address, cmp.Or(err, errEarlierReign))
	case err == nil && request.First:
		return nil, status.Errorf(codes.FailedPrecondition, "%s takes the snapshots already; to replace it, leave out --first", seen.Machine.Address)
	case err == nil || errors.Is(err, reign.ErrUnnamed):
		if err := r.checkSight(ctx); err != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "%v; mount the snapshots here, at the same path as on the other machines", err)
		}
	case !errors.Is(err, reign.ErrNone) || !request.First:
		return nil, status.Errorf(codes.FailedPrecondition, "%v; %s", err, PlaceRemedy)
	}
	r.adoptLimits(ctx)
	err = r.claim(func() (*reign.Reign, error) {
		won, err := r.begin(ctx, seen)
		r.noteHandover(won, request)
		return won, err
	})
	if err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "%v; if no other handover came first, check source.catalog_copy and try again", err)
	}
	slog.Info("the operator has made this machine the one that takes snapshots", "by", wire.Asker(ctx))
	return &pb.Empty{}, nil
}

func (r *reader) hasAskedAllLocked() bool {
	return !slices.ContainsFunc(r.roster.Machines, func(m *pb.SourceMachine) bool {
		other := r.others[m.Address]
		return m.Address != r.self.Address && (other == nil || other.err == nil && other.heard.IsZero())
	})
}

// adoptLimits asks the taker once more, since the operator may only just have set them.
func (r *reader) adoptLimits(ctx context.Context) {
	r.mu.Lock()
	conn := r.taker
	r.mu.Unlock()
	if conn == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	if load, _ := pb.NewMachinesClient(conn).Load(ctx, &pb.Empty{}); load.GetLimits() != nil {
		r.adopt(load)
	}
}

// checkSight keeps a working taker's holds from a machine that sees none of them.
func (r *reader) checkSight(ctx context.Context) error {
	seen, err := r.driver.Held(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil && len(r.held)+len(seen) > 0 && !slices.ContainsFunc(seen, func(h driver.Snapshot) bool { return h.Doubt == nil || errors.Is(h.Doubt, driver.ErrForgotten) }) {
		if taker := r.others[r.roster.Taker]; taker != nil && time.Since(taker.heard) < downAfter {
			return errors.New("this machine sees none of the held snapshots")
		}
	}
	return err
}

// Describe implements pb.MachinesServer.
func (r *reader) Describe(context.Context, *pb.Empty) (*pb.MachineReport, error) {
	report := &pb.MachineReport{Address: r.self.Address, Newest: r.files.Holds().Snapshots.Newest().Number, Link: r.link.Report(), Problems: r.problems()}
	report.Last = pb.FromSnapshot(r.catalog.Newest())
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answered && len(r.failures.List()) == 0 {
		report.Followed = max(r.mirrored, report.Newest)
	}
	return report, nil
}

func (r *reader) problems() (problems []*pb.Problem) {
	for _, p := range slices.Concat(r.failures.List(), r.id.Problems(), serve.HungProblems(r.link)) {
		const where = "at source machine %s: %s"
		problems = append(problems, &pb.Problem{
			What: fmt.Sprintf(where, r.self.Address, p.What), Public: fmt.Sprintf(where, r.self.Address, "it may not serve all of its reads"), Remedy: p.Remedy,
		})
	}
	return problems
}

// registerSource adds Source and Auditor services that refer each call but Report to the taker.
func (r *reader) registerSource(server *wire.Server) {
	service, access := &grpc.ServiceDesc{ServiceName: pb.Source_ServiceDesc.ServiceName, HandlerType: new(any)}, wire.Access{}
	for _, method := range pb.Source_ServiceDesc.Methods {
		if method.MethodName != "Report" {
			method.Handler = func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
				return nil, r.refer()
			}
		}
		service.Methods, access[method.MethodName] = append(service.Methods, method), []pki.Role{pki.Source, pki.Catalog}
	}
	server.Register(service, reporter{reader: r}, access)
	server.Register(&pb.Auditor_ServiceDesc, auditor{reader: r}, wire.Access{"Audit": {pki.Source}})
}

type auditor struct {
	pb.UnimplementedAuditorServer
	reader *reader
}

// Audit implements pb.AuditorServer.
func (a auditor) Audit(*pb.AuditRequest, pb.Auditor_AuditServer) error { return a.reader.refer() }

type reporter struct {
	pb.UnimplementedSourceServer
	*reader
}

// Report implements pb.SourceServer. It passes on the taker's, if it can.
func (r reporter) Report(ctx context.Context, request *pb.SourceReportRequest) (*pb.SourceReport, error) {
	// Neither a destination nor another reader may take this machine for the taker.
	if !pki.HasRole(wire.Caller(ctx), pki.Source) || request.Forwarded {
		return nil, r.refer()
	}
	r.mu.Lock()
	conn, taker := r.taker, r.roster.Taker
	r.mu.Unlock()
	var problems []*pb.Problem
	if conn != nil {
		ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
		defer cancel()
		report, err := pb.NewSourceClient(conn).Report(ctx, &pb.SourceReportRequest{NamePins: request.NamePins, Forwarded: true})
		if err == nil {
			if !slices.ContainsFunc(report.Machines, func(m *pb.MachineReport) bool { return m.Address == r.self.Address && m.Up }) {
				report.Problems = append(report.Problems, r.problems()...)
			}
			return report, nil
		}
		problems = append(problems, &pb.Problem{
			What:   fmt.Sprintf("source machine %s, which takes the snapshots, doesn't answer: %s", taker, status.Convert(err).Message()),
			Remedy: "start it, mend the way to it, or run `farsnap handover` here",
		})
	}
	held := r.files.Holds().Snapshots
	report := &pb.SourceReport{
		Newest: pb.FromSnapshot(held.Newest()), Activity: "waiting", ByReader: true, IntervalMillis: time.Duration(r.cfg.Interval).Milliseconds(),
		HeldSnapshots: int64(len(held)), HeldBytes: -1, SecondsUntilFull: -1, Link: r.link.Report(), Problems: append(problems, r.problems()...),
	}
	r.addTo(report)
	return report, nil
}

// refer is the answer to what only the taker does.
func (r *reader) refer() error {
	if taker := r.machines().Taker; taker != "" && taker != r.self.Address {
		return status.Errorf(codes.FailedPrecondition, "%s only serves reads; ask %s, which takes the snapshots, or first run `farsnap handover`", r.self.Address, taker)
	}
	return status.Errorf(codes.FailedPrecondition, "%s only serves reads, and finds no machine that takes snapshots; %s", r.self.Address, PlaceRemedy)
}

// Remove implements pb.MachinesServer.
func (r *reader) Remove(context.Context, *pb.SourceMachine) (*pb.Empty, error) { return nil, r.refer() }

// Follow implements pb.MachinesServer.
func (r *reader) Follow(context.Context, *pb.TakerStateRequest) (*pb.TakerState, error) {
	return nil, r.refer()
}
