package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const (
	// startAttempts allows for etcd's refusing to start a learner when another has
	// been admitted since.
	startAttempts  = 5
	catchUpTimeout = time.Minute
)

// join starts a new learner, and has it promoted once it has caught up.
func (m *Member) join(ctx context.Context, at *pb.Seat, held *saved) (e *etcd, err error) {
	leader, err := m.client(at.GetAddress())
	if err != nil {
		return nil, err
	}
	request := &pb.AdmitRequest{Seat: m.seat, MemberId: rand.Uint64() | 1, PeerUrl: m.reachedAt(ctx, at.GetAddress())}
	request.Empty = held.epoch == 0 || m.disk.pointer.Returning
	returning := false
	for attempt := 0; e == nil; attempt++ {
		if attempt == startAttempts {
			return nil, err
		}
		limited, cancel := context.WithTimeout(ctx, stepTimeout)
		reply, refusal := leader.Admit(limited, request)
		cancel()
		if refusal != nil {
			return nil, refusal
		}
		returning = reply.Retired
		if e, err = m.startEtcd(ctx, reply.Epoch, reply.PeerUrls); err != nil {
			if cut := m.greet(ctx, reply.PeerUrls[at.GetName()]); cut != nil {
				return nil, fmt.Errorf("it can't reach catalog node %q at that one's node.catalog.peer_advertise: %w", at.GetName(), cut)
			}
			monitor.Sleep(ctx, time.Duration(attempt)*pollInterval)
		}
	}
	m.enter(pb.Standing_PHASE_RUNNING, e)
	for range 2 { // once to apply, and once to log
		if err := e.catchUp(leader); err != nil {
			return e, err
		}
	}
	if err := m.disk.adopt(e, returning); err != nil {
		return e, err
	}
	limited, cancel := context.WithTimeout(e.ctx, stepTimeout)
	defer cancel()
	request.Empty = returning // A retirement since Admit is meant for this very node.
	if _, err := leader.Promote(limited, request); err != nil {
		return e, err
	}
	if err := m.disk.noteSeated(); err != nil {
		return e, err
	}
	return e, e.catchUp(leader) // so that it knows of its own vote
}

// catchUp returns when the member has applied all that was committed before the
// call, and logged all that it had applied before the call. A learner never
// notices that its leader is gone, so it asks.
func (e *etcd) catchUp(leader pb.QuorumClient) error {
	for start := time.Now(); time.Since(start) < catchUpTimeout && monitor.Sleep(e.ctx, retryDelay); {
		if e.Lead() == 0 && time.Since(start) < CallTimeout {
			continue // a read now would be dropped, and retried only much later
		}
		ctx, cancel := context.WithTimeout(e.ctx, surveyTimeout)
		err := e.LinearizableReadNotify(ctx)
		cancel()
		if err == nil {
			return nil
		}
		ctx, cancel = context.WithTimeout(e.ctx, stepTimeout)
		standing, _ := leader.Survey(ctx, &pb.Empty{})
		cancel()
		if !standing.GetLeading() || standing.Epoch != e.epoch {
			return errors.New("the leader stopped leading")
		}
	}
	return cmp.Or(context.Cause(e.ctx), errors.New("etcd did not catch up; check that the catalog nodes reach each other's node.catalog.peer_advertise"))
}

// service is the leader's side of joining.
type service struct {
	pb.UnimplementedQuorumServer
	m *Member
}

func (s service) Survey(context.Context, *pb.Empty) (*pb.Standing, error) { return s.m.standing(), nil }

func (s service) Admit(ctx context.Context, request *pb.AdmitRequest) (*pb.AdmitReply, error) {
	name, id := request.Seat.GetName(), types.ID(request.MemberId)
	if _, err := types.NewURLs([]string{request.PeerUrl}); err != nil || name == "" || id == 0 {
		return nil, status.Error(codes.InvalidArgument, "a learner needs a name, an id and a peer address")
	}
	reply := &pb.AdmitReply{PeerUrls: map[string]string{}}
	return reply, s.m.reconfigure(ctx, func(ctx context.Context, e *etcd) error {
		if reply.Retired = seated(e.roster().Retired, name) != nil; reply.Retired && !request.Empty {
			return errRetired(name)
		}
		members := e.Cluster().Members()
		// Learners that died would keep all others out. Any that are alive ask again.
		crowded := len(members)-len(e.voters()) >= maxLearners
		for _, old := range members {
			inTheWay := old.Name == name || slices.Contains(old.PeerURLs, request.PeerUrl) || crowded && old.IsLearner
			if old.ID == id || !inTheWay {
				continue
			}
			if old.ID == e.MemberID() {
				return status.Errorf(codes.InvalidArgument,
					"catalog node %q has the same name or peer address; give each node its own node.name and node.catalog.peer_advertise", old.Name)
			}
			if _, err := e.RemoveMember(ctx, uint64(old.ID)); err != nil {
				return err
			}
		}
		if !e.IsMemberExist(id) {
			if _, err := e.AddMember(ctx, membership.Member{
				ID: id, Attributes: membership.Attributes{Name: name},
				RaftAttributes: membership.RaftAttributes{PeerURLs: []string{request.PeerUrl}, IsLearner: true},
			}); err != nil {
				return err
			}
		}
		reply.Epoch = e.epoch
		for _, member := range e.Cluster().Members() {
			reply.PeerUrls[member.Name] = member.PeerURLs[0]
		}
		return nil
	})
}

func (s service) Promote(ctx context.Context, request *pb.AdmitRequest) (*pb.Empty, error) {
	return &pb.Empty{}, s.m.reconfigure(ctx, func(ctx context.Context, e *etcd) error {
		if member := e.Cluster().Member(types.ID(request.MemberId)); member == nil || member.Name != request.Seat.GetName() {
			return status.Error(codes.NotFound, "the leader has no such learner")
		}
		// The seat comes first, so that a founding waits for every node that has voted.
		err := e.do(ctx, func(tx *Tx) error {
			roster := tx.Roster()
			if seated(roster.Retired, request.Seat.Name) != nil && !request.Empty {
				return errRetired(request.Seat.Name)
			}
			if seat(roster, request.Seat) {
				putRoster(tx, roster)
			}
			return nil
		})
		for err == nil {
			if _, err = e.PromoteMember(ctx, request.MemberId); !errors.Is(err, etcderrors.ErrLearnerNotReady) {
				break
			}
			monitor.Sleep(ctx, retryDelay)
			err = ctx.Err()
		}
		return err
	})
}

func errRetired(name string) error {
	return status.Errorf(codes.FailedPrecondition,
		"catalog node %q has been retired; stop it, or empty its node.dir and restart it to add it again", name)
}

// reconfigure runs one change of members at a time, on a leader that a majority
// has just confirmed.
func (m *Member) reconfigure(ctx context.Context, change func(context.Context, *etcd) error) error {
	e, phase := m.current()
	if phase < pb.Standing_PHASE_RUNNING || !e.leading() {
		return ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	select {
	case e.reconfiguring <- struct{}{}:
		defer func() { <-e.reconfiguring }()
	case <-ctx.Done():
		return ErrUnavailable
	}
	if !e.confirmLead(ctx) {
		return ErrUnavailable
	}
	return change(ctx, e)
}
