// Package keep is the user's end of `farsnap keep`: it makes, lists and removes the rules that meta/keep follows.
package keep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/warm"
)

// A wait asks about the rules after firstPoll, and then at growing intervals.
const firstPoll, longestPoll = 10 * time.Millisecond, 500 * time.Millisecond

// Task is one call of the verb.
type Task struct {
	Rules pb.RulesClient
	Order *pb.KeepOrder
	// Targets reads the user's paths, as for a warm.
	Targets  *warm.Task
	Owner    *pb.Owner
	GIDs     []uint32
	Progress func(Report)
}

// Run does the task. A rule that it has made stays if ctx ends.
func (t *Task) Run(ctx context.Context) (Report, error) {
	if uid := t.Order.Uid; uid != nil && *uid != t.Owner.Uid && t.Owner.Uid != 0 {
		return Report{}, errors.New("permission denied: only root may list or remove another user's rules")
	}
	switch t.Order.Verb {
	case pb.KeepOrder_ADD:
		return t.add(ctx)
	case pb.KeepOrder_REMOVE:
		return t.remove(ctx)
	}
	chosen := func(r *pb.Rule) bool { return t.Order.Uid == nil || *t.Order.Uid == r.Owner.GetUid() }
	if t.Order.Wait {
		return t.awaitKept(ctx, chosen)
	}
	listed, err := t.await(ctx, chosen)
	return reportOf(listed), err
}

func (t *Task) add(ctx context.Context) (report Report, err error) {
	rules, checked, err := t.newRules(ctx)
	defer func() { report.BadLines, report.FirstBadLines = checked.BadLines, checked.FirstBadLines }()
	if err != nil {
		return Report{}, err
	}
	repeated := false
	if err := t.change(ctx, func(listed *pb.RulesReply) (*pb.RuleChange, error) {
		if repeated {
			t.Progress(Report{Rules: []Rule{{State: "counting", Files: listed.TriedFiles, Bytes: listed.TriedBytes}}})
		}
		repeated = true
		return &pb.RuleChange{Put: slices.Collect(maps.Values(rules))}, nil
	}); err != nil {
		return Report{}, err
	}
	chosen := func(r *pb.Rule) bool { return rules[r.Key()] != nil }
	listed, err := t.await(ctx, chosen, pb.RuleState_RULE_STATE_COUNTING)
	if err != nil {
		return Report{}, err
	}
	if i := slices.IndexFunc(listed.Rules, is(pb.RuleState_RULE_STATE_UNFIT)); i >= 0 {
		return Report{}, status.Error(codes.FailedPrecondition, errorOf(listed.Rules[i].Problem).Error())
	}
	if report = reportOf(listed); t.Order.Wait {
		report, err = t.awaitKept(ctx, chosen)
	}
	if err == nil && len(report.Rules) < len(rules) {
		err = errors.New("a rule has been removed meanwhile; see `farsnap keep --list`")
	}
	return report, err
}

func errorOf(p *pb.Problem) error { return fmt.Errorf("%s; %s", p.What, p.Remedy) }

// newRules returns the rules for the targets, by key.
func (t *Task) newRules(ctx context.Context) (map[string]*pb.Rule, warm.Report, error) {
	const unnamed = ""
	byName, count, bytes := map[string][]string{}, 0, 0
	checked, err := t.Targets.Paths(ctx, func(path, fixed string, listed bool) error {
		name := path
		if listed {
			name = string(t.Order.ListName)
		}
		name = cmp.Or(string(t.Order.Name), name)
		if byName[name], count, bytes = append(byName[name], fixed), count+1, bytes+len(fixed)+1; count > pb.MaxRulePaths || bytes > pb.MaxRuleBytes {
			return pb.ErrLongRule
		}
		return nil
	})
	if err != nil || len(byName) == 0 {
		return nil, checked, cmp.Or(err, errors.New("made no rule, since no line of the list names anything"))
	}
	rules, packed := map[string]*pb.Rule{}, 0
	for name, paths := range byName {
		slices.Sort(paths)
		r := &pb.Rule{Owner: t.Owner, Name: []byte(name), Gids: t.GIDs, Fixed: true, SourcePath: t.Order.SourcePath, Paths: pb.PackPaths(slices.Compact(paths))}
		if name == unnamed {
			r.Name = fmt.Appendf(nil, "list-%016x", xxh3.Hash(r.Paths))
		}
		if rules[r.Key()], packed = r, packed+len(r.Paths); packed > pb.MaxPackedBytes {
			return nil, checked, pb.ErrLongRule
		}
	}
	return rules, checked, pb.AdmitRules(rules, t.Owner.Uid) // Such a change fits in a message.
}

func (t *Task) remove(ctx context.Context) (Report, error) {
	wanted, err := t.names(ctx)
	if err != nil {
		return Report{}, err
	}
	var removed *pb.RulesReply
	err = t.change(ctx, func(listed *pb.RulesReply) (change *pb.RuleChange, err error) {
		if removed == nil { // A later try may find the first one's work.
			removed, err = t.find(listed, wanted)
		}
		change = &pb.RuleChange{}
		for _, r := range removed.GetRules() {
			change.Remove = append(change.Remove, r.Rule)
		}
		return change, err
	})
	return reportOf(removed), err
}

// names returns, for each rule that is to go, the names that it may have.
func (t *Task) names(ctx context.Context) (wanted [][]string, err error) {
	for _, name := range [][]byte{t.Order.Name, t.Order.ListName} {
		if len(name) > 0 {
			wanted = append(wanted, []string{string(name)})
		}
	}
	for {
		targets, err := t.Targets.Next()
		if errors.Is(err, io.EOF) {
			return wanted, nil
		} else if err != nil || len(wanted) > pb.MaxRulePaths {
			return nil, cmp.Or(err, pb.ErrLongRule)
		}
		for _, target := range targets {
			names, err := t.Targets.Spellings(ctx, target)
			if err != nil {
				return nil, err
			}
			wanted = append(wanted, slices.Insert(names, 0, string(target.Verbatim)))
		}
	}
}

func (t *Task) find(listed *pb.RulesReply, wanted [][]string) (*pb.RulesReply, error) {
	uid, byName := *cmp.Or(t.Order.Uid, &t.Owner.Uid), map[string]*pb.RuleReport{}
	for _, r := range listed.Rules {
		if r.Rule.Owner.GetUid() == uid {
			byName[string(r.Rule.Name)] = r
		}
	}
	found := map[*pb.RuleReport]bool{}
	for _, names := range wanted {
		i := slices.IndexFunc(names, func(name string) bool { return byName[name] != nil })
		if i < 0 {
			return nil, fmt.Errorf("removed nothing, since uid %d has no rule %.300q; `farsnap keep --list` has the names", uid, names[0])
		}
		found[byName[names[i]]] = true
	}
	listed.Rules = slices.DeleteFunc(listed.Rules, func(r *pb.RuleReport) bool { return !found[r] })
	return listed, nil
}

// change ties a change to a list of the rules, so that an attempt which arrives late does nothing.
func (t *Task) change(ctx context.Context, plan func(*pb.RulesReply) (*pb.RuleChange, error)) error {
	for {
		listed, err := t.list(ctx, 0)
		if err != nil {
			return err
		}
		change, err := plan(listed)
		if err != nil {
			return err
		}
		change.Seen = listed.Revision
		if _, err = t.Rules.Change(ctx, change); status.Code(err) != codes.Aborted {
			return err
		}
	}
}

func (t *Task) list(ctx context.Context, after uint64) (*pb.RulesReply, error) {
	return t.Rules.List(ctx, &pb.RulesRequest{Uid: t.Owner.Uid, After: after}, grpc.MaxCallRecvMsgSize(pb.RuleStateBytes))
}

func is(states ...pb.RuleState) func(*pb.RuleReport) bool {
	return func(r *pb.RuleReport) bool { return slices.Contains(states, r.State) }
}

// await returns the chosen rules once none is in any of those states.
func (t *Task) await(ctx context.Context, chosen func(*pb.Rule) bool, busy ...pb.RuleState) (*pb.RulesReply, error) {
	var since uint64 // New snapshots may bring new files for ever.
	for rest := firstPoll; ; rest = min(rest+rest/4, longestPoll) {
		listed, err := t.list(ctx, since)
		if err != nil {
			return nil, err
		}
		listed.Rules = slices.DeleteFunc(listed.Rules, func(r *pb.RuleReport) bool { return !chosen(r.Rule) })
		if !slices.ContainsFunc(listed.Rules, is(busy...)) {
			return listed, nil
		}
		if slices.ContainsFunc(listed.Rules, is(pb.RuleState_RULE_STATE_FETCHING)) { // So the leader has the head.
			since = cmp.Or(since, listed.Snapshot)
		}
		t.Progress(reportOf(listed))
		monitor.Sleep(ctx, rest)
	}
}

func (t *Task) awaitKept(ctx context.Context, chosen func(*pb.Rule) bool) (Report, error) {
	listed, err := t.await(ctx, chosen, pb.RuleState_RULE_STATE_COUNTING, pb.RuleState_RULE_STATE_FETCHING)
	for _, r := range listed.GetRules() {
		if r.Problem != nil {
			return reportOf(listed), errorOf(r.Problem)
		}
	}
	return reportOf(listed), err
}
