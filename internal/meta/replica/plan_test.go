package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"farsnap/internal/model/tree"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
)

func TestNextStep(t *testing.T) {
	history, snapshot := treetest.History, treetest.Snapshot
	has := func(name, snapshots string) holdings { return holdings{name: name, snapshots: history(snapshots)} }
	for _, c := range []struct {
		name, own, wanted, source string
		neighbours                []holdings
		want                      step
	}{
		{name: "up to date", own: "1 5", wanted: "5", source: "5"},
		{name: "the WAN", own: "1", wanted: "1 5", source: "1 5", neighbours: []holdings{has("a", "1")}, want: step{fetch: snapshot("5")}},
		{name: "a neighbour before the WAN", own: "1", wanted: "5", source: "5", neighbours: []holdings{has("a", "1 5")}, want: step{fetch: snapshot("5"), sender: "a"}},
		{name: "a whole tree before the WAN", own: "1", wanted: "5", source: "5", neighbours: []holdings{has("a", "5")}, want: step{fetch: snapshot("5"), sender: "a", whole: true}},
		{name: "a diff before a whole tree", own: "1", wanted: "5", neighbours: []holdings{has("a", "5"), has("c", "1 5")}, want: step{fetch: snapshot("5"), sender: "c"}},
		{name: "pins in order", wanted: "3 5", neighbours: []holdings{has("a", "2 3 5")}, want: step{fetch: snapshot("3"), sender: "a"}},
		{name: "past a pin that nobody has", wanted: "3 5", neighbours: []holdings{has("a", "5")}, want: step{fetch: snapshot("5"), sender: "a"}},
		{name: "not past one that the leader will fetch", wanted: "3 5", neighbours: []holdings{has("a", "5"), {name: "c", wanted: history("3 5")}}},
		{
			name: "as the leader receives it", own: "1", wanted: "1 5", want: step{fetch: snapshot("5"), sender: "a"},
			neighbours: []holdings{{name: "a", snapshots: history("1"), receiving: snapshot("5")}},
		},
		{name: "a skipped pin", own: "5", wanted: "3 5", neighbours: []holdings{has("a", "3 5")}, want: step{fetch: snapshot("3"), sender: "a"}},
		{name: "a skipped pin, on a lone node", own: "1 5", wanted: "3 5", source: "3 5", want: step{fetch: snapshot("3")}},
		{name: "back from a withdrawn offer", own: "4 5'", wanted: "4 5", source: "4 5", want: step{fetch: snapshot("5"), rewind: true}},
		{name: "never back from the only head", own: "3' 5", wanted: "3 5", source: "3 5", want: step{fetch: snapshot("3"), drop: true}},
	} {
		o := planInput{own: history(c.own), wanted: history(c.wanted), neighbours: c.neighbours, sourcePath: history(c.source)}
		assert.Equal(t, c.want, o.next(), c.name)
	}
}

// Nodes start with any snapshots, decide in groups on the same view, and act.
func TestNodesNeverLoseAWantedSnapshotAndCatchUpWithACompleteOne(t *testing.T) {
	wanted := treetest.History("2 4 5 7")
	rapid.Check(t, func(t *rapid.T) {
		nodes := make([]holdings, rapid.IntRange(2, 5).Draw(t, "nodes"))
		for i := range nodes {
			nodes[i].name = fmt.Sprint(i)
			for _, s := range treetest.History("1 2 3 4 5 7 8'") {
				if rapid.Bool().Draw(t, "has") {
					nodes[i].snapshots = append(nodes[i].snapshots, s)
				}
			}
		}
		complete := func(n holdings) bool { return len(n.snapshots.With(wanted...)) == len(n.snapshots) }
		anywhere := func(s tree.Snapshot) bool {
			return slices.ContainsFunc(nodes, func(n holdings) bool { return n.snapshots.Has(s) })
		}
		present := slices.DeleteFunc(slices.Clone(wanted), func(s tree.Snapshot) bool { return !anywhere(s) })
		hadComplete := slices.ContainsFunc(nodes, complete)

		for round := range 200 {
			view := slices.Clone(nodes)
			for i, n := range view {
				if round < 20 && rapid.Bool().Draw(t, "idle") {
					continue
				}
				s := planInput{own: n.snapshots, wanted: wanted, neighbours: slices.Delete(slices.Clone(view), i, i+1)}.next()
				if s.rewind {
					nodes[i].snapshots = slices.DeleteFunc(slices.Clone(n.snapshots), func(own tree.Snapshot) bool { return own.Number >= s.fetch.Number })
				} else {
					nodes[i].snapshots = n.snapshots.With(s.fetch)
				}
			}
			for _, s := range present {
				require.True(t, anywhere(s), "snapshot %d is lost", s.Number)
			}
		}
		for _, n := range nodes {
			require.True(t, !hadComplete || complete(n), "node %s is stuck at %v", n.name, n.snapshots)
		}
	})
}

func TestASupplierThatFailsOrIsDamagedGivesWay(t *testing.T) {
	head := treetest.History("5")
	a, c := holdings{name: "a", snapshots: head}, holdings{name: "c", snapshots: head}
	o := planInput{wanted: head, neighbours: []holdings{a, c}, sourcePath: head, failures: map[string]int{}}
	for _, sender := range []string{"a", "c", "", "a"} {
		for range triesInTurn {
			require.Equal(t, step{fetch: head[0], sender: sender}, o.next())
			o.failures[sender]++
		}
	}

	a.hear(&pb.NodeHoldings{Snapshots: pb.FromHistory(head), Damaged: true})
	o = planInput{wanted: head, neighbours: []holdings{a}, sourcePath: head}
	assert.Equal(t, step{fetch: head[0]}, o.next(), "the source before a damaged neighbour")
	o.sourcePath = nil
	assert.Equal(t, step{fetch: head[0], sender: "a"}, o.next(), "the damage may be elsewhere in its catalog")
	a.doubtful = treetest.History("3 5")
	o = planInput{own: head, wanted: a.doubtful, neighbours: []holdings{a}}
	assert.Zero(t, o.next(), "nothing is dropped on its word")
}
