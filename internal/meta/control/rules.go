package control

import (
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
	"farsnap/internal/model/share"
	"farsnap/internal/rpc/pb"
)

const (
	rulesKey        = quorum.Quiet + "rules"
	rulePrefix      = quorum.Quiet + "rule/"
	rulePathsPrefix = quorum.Quiet + "rulepaths/"
	rulesOfPrefix   = quorum.Quiet + "rulesof/"

	// The rules may take ruleStateBytes of the state, and each counts as leastRuleBytes or more.
	ruleStateBytes, leastRuleBytes = 64 << 20, 4 << 10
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
		return checkReplaced(tx)
	})
	return now, err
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
			packed := &wrapperspb.BytesValue{}
			tx.Get(rulePathsPrefix+key, packed)
			paths[key] = packed.Value
		}
		return nil
	})
}

// ChangeRules makes all of a change, or none.
func (n *Node) ChangeRules(ctx context.Context, change *pb.RuleChange) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		now := max(revision(tx), getInt(tx, rulesKey)) + 1
		putInt(tx, rulesKey, now)
		for _, rule := range slices.Concat(change.Put, change.Remove) {
			key := rulesOfPrefix + strconv.Itoa(int(rule.Owner.GetUid()))
			if putInt(tx, key, now); getInt(tx, key) > change.Seen {
				return status.Error(codes.Aborted, "that user's rules have changed meanwhile")
			}
		}
		all := maps.Collect(quorum.List[pb.Rule](tx, rulePrefix))
		for _, rule := range change.Remove {
			tx.Delete(rulePrefix + rule.Key())
			tx.Delete(rulePathsPrefix + rule.Key())
		}
		for _, given := range change.Put {
			rule, key := proto.CloneOf(given), given.Key()
			rule.Paths, rule.PathsSize, rule.Made, rule.Changed = nil, int64(len(given.Paths)), cmp.Or(all[key].GetMade(), now), now
			rule.PromisedBytes = all[key].GetPromisedBytes()
			tx.Put(rulePrefix+key, rule)
			tx.Put(rulePathsPrefix+key, wrapperspb.Bytes(given.Paths))
			all[key] = rule
		}
		return cmp.Or(admitRules(all, change.Put), checkReplaced(tx))
	})
}

// PromiseRoom sets the pb.Rule.PromisedBytes of those rules that still exist. It wakes nobody, since only a new leader reads them.
func (n *Node) PromiseRoom(ctx context.Context, bytesByKey map[string]int64) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		for key, bytes := range bytesByKey {
			if rule := (&pb.Rule{}); tx.Get(rulePrefix+key, rule) {
				rule.PromisedBytes = bytes
				tx.Put(rulePrefix+key, rule)
			}
		}
		return checkReplaced(tx)
	})
}

func admitRules(all map[string]*pb.Rule, put []*pb.Rule) error {
	left, byUser := int64(ruleStateBytes), map[uint32]int64{}
	for key, rule := range all {
		// Names count several times, so that a list of all rules fits in one message.
		size := max(rule.PathsSize+int64(2*len(key)+8*proto.Size(rule)), leastRuleBytes)
		left -= size
		byUser[rule.Owner.GetUid()] += size
	}
	for _, rule := range put {
		if own := byUser[rule.Owner.GetUid()]; own > share.Of(own+left) {
			return status.Error(codes.ResourceExhausted, "you would have too many rules, or too long lists; remove some, or put several paths under one --name")
		}
	}
	return nil
}
