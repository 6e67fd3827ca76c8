package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// service implements pb.AgentServer.
type service struct {
	pb.UnimplementedAgentServer
	*agent
}

func checkRequest(r *pb.ViewRequest) error {
	if r.ReadTimeoutNanos < 0 {
		return errors.New("the read timeout is negative")
	}
	if r.Use != "" && uuid.Validate(r.Use) != nil {
		return errors.New("the id of the use is no UUID")
	}
	if max(len(r.Path), len(r.Subtree)) > unix.PathMax {
		return fmt.Errorf("a path is longer than %d bytes", unix.PathMax)
	}
	return nil
}

func (s service) Mount(ctx context.Context, r *pb.ViewRequest) (*pb.ViewGrant, error) {
	caller := local.CallerOf(ctx)
	dir := caller.Conn.Take()
	defer dir.Close()
	if _, u, _ := s.mountAt(dir); u != nil && u.ID == r.Use { // The last agent ended before its answer.
		return &pb.ViewGrant{View: s.inspect(u.ID, caller.UID), Use: u.ID}, nil
	}
	if err := cmp.Or(checkRequest(r), mayMountOn(dir, caller)); err != nil {
		return nil, fmt.Errorf("mount on %q: %w", r.Path, err)
	}
	r.Shell = false
	return s.grant(ctx, caller, r, dir)
}

func (s service) Unmount(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) {
	caller := local.CallerOf(ctx)
	dir := caller.Conn.Take()
	defer dir.Close()
	m, u, err := s.mountAt(dir)
	if errors.Is(err, errNoMount) {
		return &pb.Empty{}, s.unmountDead(caller, dir)
	} else if err != nil {
		return nil, err
	}
	if err := u.checkOwner(caller); err != nil {
		return nil, err
	}
	// The use ends first, or the watch on the mounts would end it and leave this
	// call nothing to wait for.
	s.endUse(m, u)
	if err := mounts.Detach(dir); err != nil && !errors.Is(err, unix.EINVAL) { // EINVAL: it went with its view
		return nil, err
	}
	return &pb.Empty{}, nil
}

var errNoMount = status.Error(codes.NotFound, "this agent has mounted no view there; give the path that `farsnap mount` was given")

// mountAt returns the use whose mount has dir for its top.
func (a *agent) mountAt(dir *os.File) (*mounted, *use, error) {
	spot, table, err := inspect(dir)
	if err != nil {
		return nil, nil, err
	}
	m, u := a.findUse(func(m *mounted, u *use) bool {
		return spot.IsMountTop && u.Mount == spot.Mount && table.View(spot.Mount) == m.id
	})
	if u == nil {
		return nil, nil, errNoMount
	}
	return m, u, nil
}

func (u *use) checkOwner(caller *local.Caller) error {
	if caller.UID != 0 && caller.UID != u.Owner.Uid {
		return fmt.Errorf("permission denied: that view is %q's, and only they or root may end it", u.Owner.User)
	}
	return nil
}

func (s service) Borrow(ctx context.Context, r *pb.ViewRequest) (*pb.ViewGrant, error) {
	if err := checkRequest(r); err != nil {
		return nil, err
	}
	caller := local.CallerOf(ctx)
	if b := r.Borrower; b != nil {
		if caller.UID != 0 {
			return nil, errors.New("permission denied: only root may ask for a view for somebody else")
		}
		pidfd := caller.Conn.Take()
		defer pidfd.Close()
		pid, err := local.PIDOf(pidfd)
		if err != nil {
			return nil, fmt.Errorf("the agent can't see the job's process (%w); run the agent in the machine's own PID namespace", err)
		}
		caller = &local.Caller{PID: pid, UID: b.Uid, GIDs: b.Gids, Job: b.Job, Conn: caller.Conn}
	}
	site, err := s.site.Current(ctx)
	if err != nil {
		return nil, err
	}
	grant, err := s.grant(ctx, caller, r, nil)
	if err != nil {
		return nil, err
	}
	grant.IdleLimitMillis = site.IdleLimitMillis
	if caller.UID != 0 && r.Borrower == nil {
		grant.Entrance = s.entrance.provide()
	}
	return grant, nil
}

func (s service) Return(ctx context.Context, r *pb.ReturnRequest) (*pb.AgentView, error) {
	var report *pb.AgentView
	m, u := s.findUse(func(m *mounted, u *use) bool {
		if u.ID == r.Use && u.Process.PID != 0 {
			report = m.reportLocked(local.CallerOf(ctx).UID)
		}
		return report != nil
	})
	if u == nil {
		return nil, errors.New("the view has already ended")
	}
	if err := u.checkOwner(local.CallerOf(ctx)); err != nil {
		return nil, err
	}
	s.mu.Lock()
	u.deserted = r.Deserted
	s.mu.Unlock()
	s.endUse(m, u)
	return report, nil
}

func (s service) Pin(ctx context.Context, r *pb.ViewRequest) (*pb.ViewGrant, error) {
	if err := checkRequest(r); err != nil {
		return nil, err
	}
	return s.pin(ctx, local.CallerOf(ctx), r)
}

func (s service) Status(ctx context.Context, _ *pb.Empty) (*pb.AgentStatus, error) {
	catalogUp, _ := s.site.Answering()
	reply := &pb.AgentStatus{NoCatalog: !catalogUp, UnsavedLayers: int32(s.layers.Unsaved()), Waiting: s.leases.PinsWaitFor()}
	reply.Disk, reply.SlowDisk = s.disk.check(ctx)
	reply.DiskCache = s.cacheReport()
	s.mu.Lock()
	defer s.mu.Unlock()
	reply.DeadViews = int32(len(s.dead))
	for _, id := range slices.Sorted(maps.Keys(s.views)) {
		reply.Views = append(reply.Views, s.views[id].reportLocked(local.CallerOf(ctx).UID))
	}
	return reply, nil
}

func (s service) Stop(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) {
	if local.CallerOf(ctx).UID != 0 {
		return nil, errNotRoot
	}
	survey, turns := fusefs.NewSurvey(), make(chan struct{}, endingAtOnce)
	s.mu.Lock()
	s.stopping = true
	for _, m := range s.views {
		s.ending.Go(func() { s.endView(m, survey, turns) })
	}
	for _, dead := range s.dead {
		s.ending.Go(dead.clear)
	}
	s.mu.Unlock()
	s.ending.Wait()
	s.exit()
	return &pb.Empty{}, nil
}
