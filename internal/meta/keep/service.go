package keep

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/meta/control"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	// listPatience is how long a list waits for the leader to catch up with the state.
	listPatience = 500 * time.Millisecond
	// confirmPatience leaves a store time to ask the next node.
	confirmPatience = 250 * time.Millisecond
	// maxProblems is how many rules `status` names.
	maxProblems = 5
)

var errNotLeading = status.Error(codes.Unavailable, "no catalog node leads; `farsnap status` says which nodes to start")

type service struct {
	pb.UnimplementedRulesServer
	n *Node
}

// Register serves pb.Rules.
func (n *Node) Register(server *wire.Server) {
	site := []pki.Role{pki.Worker, pki.Store, pki.Catalog}
	server.Register(&pb.Rules_ServiceDesc, service{n: n}, wire.Access{"List": site, "Change": {pki.Worker, pki.Catalog}, "Cover": {pki.Store}, "Queue": {pki.Worker, pki.Catalog}})
}

// catchUp reads the rules, and waits a moment for the leader to have those and the head.
func (t *term) catchUp(ctx context.Context) (stored control.Rules, current bool, err error) {
	t.mu.Update(func() { stored, t.asked = t.stored, time.Now() })
	if stored, err = t.Control.Rules(ctx, stored); err != nil {
		return stored, false, err
	}
	t.mu.AwaitFor(ctx, listPatience, func() bool {
		current = t.hasLocked(stored)
		return current && t.stores.known
	})
	return stored, current, nil
}

// List calls no rule kept that hasn't been matched against the head as of the call.
func (s service) List(ctx context.Context, request *pb.RulesRequest) (*pb.RulesReply, error) {
	t := s.n.current.Load()
	if t == nil {
		return nil, errNotLeading
	}
	stored, current, err := t.catchUp(ctx)
	if err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	reply := &pb.RulesReply{Revision: stored.Revision, Snapshot: t.index.snapshot.Number, RoomBytes: t.stores.present(), TakenBytes: t.taken}
	shed := t.stores.problems()
	for key, rule := range stored.ByKey {
		if request.Uid != 0 && request.Uid != rule.Owner.GetUid() {
			continue
		}
		report := &pb.RuleReport{Rule: rule}
		if r := t.rules[key]; r != nil && current {
			report = r.reportAfter(request.After)
		}
		if report.State == pb.RuleState_RULE_STATE_KEPT && len(shed) > 0 {
			report.State, report.Problem = pb.RuleState_RULE_STATE_FAILING, shed[0]
		}
		reply.Rules = append(reply.Rules, report)
	}
	t.listTrialsLocked(reply, request.Uid, stored.ByKey)
	slices.SortFunc(reply.Rules, func(a, b *pb.RuleReport) int { return byAge(a.Rule, b.Rule) })
	return reply, nil
}

func (s service) Change(ctx context.Context, change *pb.RuleChange) (*pb.Empty, error) {
	for _, rule := range change.Put {
		if _, err := pb.UnpackPaths(rule.Paths); err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "the paths of rule %.300q: %v", rule.Name, err)
		}
	}
	t := s.n.current.Load()
	if t == nil {
		return nil, errNotLeading
	}
	t.removeTrials(change.Remove)
	if len(change.Put) > 0 {
		if _, current, err := t.catchUp(ctx); err != nil || !current {
			return nil, cmp.Or(err, errCounting)
		} else if err := t.try(ctx, change.Put); err != nil {
			return nil, err
		}
	}
	return &pb.Empty{}, s.n.Control.ChangeRules(ctx, change)
}

func (s service) Cover(ctx context.Context, request *pb.RuledFiles) (*pb.RuledFiles, error) {
	ids, err := pb.RequestedIDs(request.Ids)
	if err != nil {
		return nil, err
	}
	t := s.n.current.Load()
	if t == nil {
		return nil, errNotLeading
	}
	if current, err := t.isCurrent(ctx); err != nil {
		return nil, errNotLeading
	} else if current {
		ids = t.cover(ctx, ids)
	}
	return &pb.RuledFiles{Ids: block.PackIDs(ids)}, nil
}

// isCurrent reports whether this node has the site's rules and head. A leader whose disk hangs
// never learns that it was deposed, and on its word the stores would take off the next one's marks.
func (t *term) isCurrent(ctx context.Context) (bool, error) {
	t.mu.Lock()
	known := t.stored
	t.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, confirmPatience)
	defer cancel()
	stored, err := t.Control.Rules(ctx, known)
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.hasLocked(stored), err
}

func (t *term) hasLocked(stored control.Rules) bool {
	return t.stored.Changed >= stored.Changed && t.index.snapshot.Number >= stored.Head
}

// Problems returns those of the rules, if this node leads. It waits for nothing.
func (n *Node) Problems() []*pb.Problem {
	if t := n.current.Load(); t != nil {
		return *t.problems.Load()
	}
	return nil
}

func (t *term) noteProblemsLocked() {
	var problems []*pb.Problem
	for _, r := range t.ordered {
		if r.unfit != nil || r.outgrown != nil || r.failure != nil || r.stalled != nil {
			problems = append(problems, r.report().Problem)
		}
	}
	if more := len(problems) - maxProblems; more > 0 {
		problems = append(problems[:maxProblems], &pb.Problem{What: fmt.Sprintf("%d more rules aren't kept", more), Remedy: "see `farsnap keep --list`"})
	}
	t.problems.Store(new(append(problems, t.stores.problems()...)))
}
