package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

func TestAReplacedRuleKeepsThePromiseThatTheLeaderMade(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	rule := &pb.Rule{Owner: alice, Name: []byte("/env"), PromisedBytes: 99}
	for _, want := range []int64{0, 7} {
		require.NoError(t, n.changeRules(&pb.RuleChange{Put: []*pb.Rule{rule}}))
		require.Equal(t, want, n.rules().ByKey[rule.Key()].PromisedBytes)
		require.NoError(t, settle(func() error { return n.PromiseRoom(n.c.ctx, map[string]int64{rule.Key(): 7, "gone": 1}) }))
	}
	require.Len(t, n.rules().ByKey, 1)
}

func TestOneUsersRulesLeaveRoomForTheNext(t *testing.T) {
	all := map[string]*pb.Rule{}
	fill := func(owner *pb.Owner) (made int) {
		for ; ; made++ {
			rule := &pb.Rule{Owner: owner, Name: fmt.Append(nil, made), PathsSize: pb.MaxPackedBytes}
			if all[rule.Key()] = rule; admitRules(all, []*pb.Rule{rule}) != nil {
				delete(all, rule.Key())
				return made
			}
		}
	}
	require.Equal(t, []int{15, 4}, []int{fill(alice), fill(bob)})
}
