package control

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

const (
	rulesKey        = quorum.Quiet + "rules"
	rulePrefix      = quorum.Quiet + "rule/"
	rulePathsPrefix = quorum.Quiet + "rulepaths/"
	rulesOfPrefix   = quorum.Quiet + "rulesof/"
)

// Rules is those of `farsnap keep`, without their paths. It is immutable.
type Rules struct {
	ByKey    map[string]*pb.Rule
	Changed  int64 // the revision of their last change
	Revision int64
	Head     uint64
	at       quorum.Cursor
}

// Rules reads them, unless they are still as they last were.
func (n *Node) Rules(ctx context.Context, last Rules) (now Rules, err error) {
	err = n.member.Do(ctx, func(tx *quorum.Tx) error {
		now = Rules{last.ByKey, getInt(tx, rulesKey), revision(tx), getHead(tx).Number, tx.Cursor()}
		if now.Changed != last.Changed {
			now.ByKey = maps.Collect(quorum.List[pb.Rule](tx, rulePrefix))
		}
		return checkRulesKnown(tx)
	})
	return now, err
}

func checkRulesKnown(tx *quorum.Tx) error {
	if namesInDoubt(tx) {
		return status.Error(codes.Unavailable, "the catalog nodes have just started, and may lack rules until the stores have answered")
	}
	return checkReplaced(tx)
}

// AwaitRules waits until they have changed, but at most for limit.
func (n *Node) AwaitRules(ctx context.Context, last Rules, limit time.Duration) {
	n.member.AwaitChange(ctx, last.at, rulesKey, limit)
}

// RulePaths returns what each of the rules now has as its pb.Rule.Paths, or nil if it has gone.
func (n *Node) RulePaths(ctx context.Context, keys []string) (paths map[string][]byte, err error) {
	paths = map[string][]byte{}
	return paths, n.member.Do(ctx, func(tx *quorum.Tx) error {
		for _, key := range keys {
			paths[key] = pathsOf(tx, key)
		}
		return nil
	})
}

// pathsOf makes no condition of what it reads, which would put that in the log. Any change to it also changes rulesKey.
func pathsOf(tx *quorum.Tx, key string) []byte {
	for found, packed := range quorum.ListFrom[wrapperspb.BytesValue](tx, rulePathsPrefix+key, "", 1) {
		if found == "" {
			return packed.Value
		}
	}
	return nil
}

// putRule takes the paths out of the rule.
func putRule(tx *quorum.Tx, rule *pb.Rule) {
	key := rule.Key()
	if !bytes.Equal(pathsOf(tx, key), rule.Paths) {
		tx.Put(rulePathsPrefix+key, wrapperspb.Bytes(rule.Paths))
	}
	rule.Paths, rule.PathsSize = nil, int64(len(rule.Paths))
	tx.Put(rulePrefix+key, rule)
}

func deleteRule(tx *quorum.Tx, key string) {
	tx.Delete(rulePrefix + key)
	tx.Delete(rulePathsPrefix + key)
}

// ChangeRules makes all of a change, or none, and returns once most witnesses have it.
func (n *Node) ChangeRules(ctx context.Context, change *pb.RuleChange) error {
	err := n.member.Do(ctx, func(tx *quorum.Tx) error {
		now := max(revision(tx), getInt(tx, rulesKey)) + 1
		late := false
		for _, rule := range slices.Concat(change.Put, change.Remove) {
			key := rulesOfPrefix + strconv.Itoa(int(rule.Owner.GetUid()))
			putInt(tx, key, now)
			late = late || getInt(tx, key) > change.Seen
		}
		all := maps.Collect(quorum.List[pb.Rule](tx, rulePrefix))
		if late && isMade(tx, all, change) {
			// Were its caller to make it anew, witnesses that are slower than one attempt would never catch up.
			return checkRulesKnown(tx)
		} else if late {
			return status.Error(codes.Aborted, "that user's rules have changed meanwhile")
		}
		putInt(tx, rulesKey, now)
		markUnwitnessed(tx, rulesKey)
		for _, rule := range change.Remove {
			deleteRule(tx, rule.Key())
		}
		var owners []uint32
		for _, given := range change.Put {
			rule, key := proto.CloneOf(given), given.Key()
			rule.Made, rule.Changed, rule.PromisedBytes, rule.FittedIn = cmp.Or(all[key].GetMade(), now), now, all[key].GetPromisedBytes(), 0
			rule.Arrivals = nil
			putRule(tx, rule)
			all[key], owners = rule, append(owners, rule.Owner.GetUid())
		}
		return cmp.Or(checkRulesKnown(tx), pb.AdmitRules(all, owners...))
	})
	if err != nil {
		return err
	}
	return n.awaitWitnessed(ctx, rulesKey)
}

// isMade reports whether the rules are as the change would leave them, as after an earlier attempt at it.
func isMade(tx *quorum.Tx, all map[string]*pb.Rule, change *pb.RuleChange) bool {
	remains := func(rule *pb.Rule) bool { return all[rule.Key()] != nil }
	differs := func(rule *pb.Rule) bool {
		stored := all[rule.Key()]
		return stored == nil || stored.Changed <= change.Seen || stored.Fixed != rule.Fixed || !slices.Equal(stored.Gids, rule.Gids) ||
			!bytes.Equal(stored.SourcePath, rule.SourcePath) || !bytes.Equal(pathsOf(tx, rule.Key()), rule.Paths)
	}
	return !slices.ContainsFunc(change.Remove, remains) && !slices.ContainsFunc(change.Put, differs)
}

// PromiseRoom sets the pb.Rule.PromisedBytes, FittedIn and Arrivals of those rules that still exist. It wakes nobody, since only a new leader reads them.
func (n *Node) PromiseRoom(ctx context.Context, byKey map[string]*pb.Rule) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		for key, promise := range byKey {
			if rule := (&pb.Rule{}); tx.Get(rulePrefix+key, rule) {
				rule.PromisedBytes, rule.FittedIn, rule.Arrivals = promise.PromisedBytes, promise.FittedIn, promise.Arrivals
				tx.Put(rulePrefix+key, rule)
			}
		}
		return checkReplaced(tx)
	})
}

// takeInRules makes the rules those of a store's copy, if that has later ones. Their revision comes last, so that this is done again if it stops half way.
func (n *Node) takeInRules(ctx context.Context, from *testimony) error {
	ifLater := func(change func(*quorum.Tx)) error {
		return n.member.Do(ctx, func(tx *quorum.Tx) error {
			if from.prevails(tx) && from.header.RulesChanged > getInt(tx, rulesKey) {
				change(tx)
			}
			return nil
		})
	}
	theirs := map[string]bool{}
	for rest := from.all.Rules; len(rest) > 0; {
		count := 0
		for size := 0; count < len(rest) && size < pb.MaxPackedBytes; count++ {
			size, theirs[rest[count].Key()] = size+max(proto.Size(rest[count]), pb.MaxPackedBytes/batch), true
		}
		if err := ifLater(func(tx *quorum.Tx) {
			for _, rule := range rest[:count] {
				putRule(tx, proto.CloneOf(rule))
			}
		}); err != nil {
			return err
		}
		rest = rest[count:]
	}
	return ifLater(func(tx *quorum.Tx) {
		for key := range quorum.List[pb.Rule](tx, rulePrefix) {
			if !theirs[key] {
				deleteRule(tx, key)
			}
		}
		putInt(tx, rulesKey, from.header.RulesChanged)
	})
}
