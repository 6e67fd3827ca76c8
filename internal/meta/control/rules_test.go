package control

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

func (n *testNode) rules() (rules Rules) {
	require.NoError(n.c.t, settle(func() (err error) { rules, err = n.Rules(n.c.ctx, Rules{}); return err }))
	return rules
}

// changeRules goes about it as an agent does.
func (n *testNode) changeRules(change *pb.RuleChange) error {
	for {
		change.Seen = n.rules().Revision
		if err := settle(func() error { return n.ChangeRules(n.c.ctx, change) }); status.Code(err) != codes.Aborted {
			return err
		}
	}
}

func TestALateChangeOfRulesChangesNothing(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	rule := []*pb.Rule{{Owner: alice, Name: []byte("/env\xff")}}
	put, remove := &pb.RuleChange{Put: rule}, &pb.RuleChange{Remove: rule}
	require.NoError(t, n.changeRules(put))
	require.NoError(t, n.changeRules(remove))
	requireRefusal(t, settle(func() error { return n.ChangeRules(n.c.ctx, put) }), codes.Aborted, "meanwhile")
	require.Empty(t, n.rules().ByKey)

	require.NoError(t, n.changeRules(put))
	requireRefusal(t, settle(func() error { return n.ChangeRules(n.c.ctx, remove) }), codes.Aborted, "meanwhile")
	require.Len(t, n.rules().ByKey, 1)
}

func TestASecondAttemptAtAChangeOnlyWaitsForTheFirst(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	rule := []*pb.Rule{{Owner: alice, Name: []byte("env"), Paths: []byte("a")}}
	for _, change := range []*pb.RuleChange{{Put: rule}, {Remove: rule}} {
		require.NoError(t, n.changeRules(change))
		made := n.rules().Changed
		require.NoError(t, settle(func() error { return n.ChangeRules(n.c.ctx, change) }))
		require.Equal(t, made, n.rules().Changed)

		other := &pb.RuleChange{Seen: change.Seen, Put: []*pb.Rule{{Owner: alice, Name: []byte("env"), Paths: []byte("b")}}}
		requireRefusal(t, settle(func() error { return n.ChangeRules(n.c.ctx, other) }), codes.Aborted, "meanwhile")
	}
}

func TestAReplacedRuleKeepsThePromiseThatTheLeaderMade(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	rule := &pb.Rule{Owner: alice, Name: []byte("/env"), PromisedBytes: 99}
	for _, want := range []int64{0, 7} {
		require.NoError(t, n.changeRules(&pb.RuleChange{Put: []*pb.Rule{rule}}))
		require.Equal(t, want, n.rules().ByKey[rule.Key()].PromisedBytes)
		require.NoError(t, settle(func() error {
			return n.PromiseRoom(n.c.ctx, map[string]*pb.Rule{rule.Key(): {PromisedBytes: 7}, "gone": {}})
		}))
	}
	require.Len(t, n.rules().ByKey, 1)
}

func TestOneUsersRulesLeaveRoomForTheNext(t *testing.T) {
	all := map[string]*pb.Rule{}
	fill := func(owner *pb.Owner) (made int) {
		for ; ; made++ {
			rule := &pb.Rule{Owner: owner, Name: fmt.Append(nil, made), PathsSize: pb.MaxPackedBytes}
			if all[rule.Key()] = rule; pb.AdmitRules(all, owner.Uid) != nil {
				delete(all, rule.Key())
				return made
			}
		}
	}
	require.Equal(t, []int{15, 4}, []int{fill(alice), fill(bob)})
}

func TestOneChangeTakesAllRulesThatAUserMayHave(t *testing.T) {
	t.Parallel()
	n, change := newCluster(t, 1, time.Hour).nodes[0], &pb.RuleChange{}
	for i := range 1000 {
		change.Put = append(change.Put, &pb.Rule{Owner: alice, Name: fmt.Appendf(nil, "%2000d", i), Paths: []byte("x")})
	}
	require.NoError(t, n.changeRules(change))
	require.Len(t, n.rules().ByKey, len(change.Put))
}

func TestARepeatedRuleIsNotWrittenAgain(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	change := &pb.RuleChange{Put: []*pb.Rule{{Owner: alice, Paths: []byte("paths")}}}
	require.NoError(t, n.changeRules(change))
	before := n.rules().at
	require.NoError(t, n.changeRules(change))
	n.do(func(tx *quorum.Tx) {
		changed, _ := tx.ChangedSince(before)
		assert.Contains(t, changed, rulesKey)
		assert.NotContains(t, changed, rulePathsPrefix+change.Put[0].Key())
	})
}

func TestRulesOutliveARestoreAndAWipe(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	removed := []*pb.Rule{{Owner: alice, Name: []byte("removed"), Paths: []byte("x")}}
	require.NoError(t, n.changeRules(&pb.RuleChange{Put: removed}))
	restore := n.backUpRunning()
	made := &pb.Rule{Owner: bob, Name: []byte("made"), Paths: make([]byte, pb.MaxPackedBytes)}
	require.NoError(t, n.changeRules(&pb.RuleChange{Put: []*pb.Rule{made}, Remove: removed}))
	for _, lose := range []func(){restore, func() { n.wipe(); n.c.start(n); n.enrolAll(stores...); n.hear(true, 1, 1) }} {
		lose()
		require.Equal(t, []string{made.Key()}, slices.Collect(maps.Keys(n.rules().ByKey)))
		n.do(func(tx *quorum.Tx) { assert.True(t, bytes.Equal(made.Paths, pathsOf(tx, made.Key()))) })
	}
}
