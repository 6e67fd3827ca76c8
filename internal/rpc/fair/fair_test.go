package fair

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// backlog is a queue of flows that never run dry.
type backlog struct {
	root  *Flow[string]
	items map[string]Item[string]
}

func newBacklog(credits ...int64) *backlog {
	return &backlog{root: New[string](credits...), items: map[string]Item[string]{}}
}

func (b *backlog) add(name string, flow *Flow[string]) { b.items[name] = flow.Push(name) }

func (b *backlog) serve(turns int) map[string]int {
	served := map[string]int{}
	for range turns {
		name, _ := b.root.Next()
		b.items[name].Flow().Charge(1)
		served[name]++
	}
	return served
}

func TestSharesFollowWeightsAtEveryLevel(t *testing.T) {
	b := newBacklog(0, 0)
	b.add("alone", b.root.Child(1, 1).Child("alone", 100))
	b.add("light", b.root.Child(2, 4).Child("light", 1))
	b.add("heavy", b.root.Child(2, 4).Child("heavy", 3))
	assert.InDeltaMapValues(t, map[string]int{"alone": 200, "light": 200, "heavy": 600}, b.serve(1000), 1)

	b.root.Child(2, 4).Reweigh(func(any, *Flow[string]) float64 { return 1 })
	assert.InDeltaMapValues(t, map[string]int{"alone": 200, "light": 400, "heavy": 400}, b.serve(1000), 1)

	b.items["alone"].Remove()
	assert.InDeltaMapValues(t, map[string]int{"light": 500, "heavy": 500}, b.serve(1000), 1)
}

func TestAQuietFlowGoesFirstButOnlyForItsCredit(t *testing.T) {
	b := newBacklog(20)
	b.add("old", b.root.Child("old", 1))
	b.serve(1000)
	b.add("new", b.root.Child("new", 1))
	for range 3 {
		assert.Equal(t, map[string]int{"new": 20}, b.serve(20))
		assert.InDeltaMapValues(t, map[string]int{"new": 50, "old": 50}, b.serve(100), 1)
		b.items["new"].Flow().SetPaused(true)
		assert.Equal(t, map[string]int{"old": 1000}, b.serve(1000))
		b.items["new"].Flow().SetPaused(false)
	}
}

func TestEmptyingAFlowEarnsItNothing(t *testing.T) {
	b := newBacklog(20)
	b.add("steady", b.root.Child("steady", 1))
	served := 0
	for range 1000 {
		b.add("fitful", b.root.Child("fitful", 1))
		served += b.serve(1)["fitful"]
		b.items["fitful"].Remove()
	}
	assert.InDelta(t, 500, served, 1)
}

func TestTurnsGoWholeAndInOrderOfArrival(t *testing.T) {
	b := newBacklog(10)
	b.root.SetTurn(10)
	b.add("first", b.root.Child("first", 1))
	b.add("heavy", b.root.Child("heavy", 4))
	b.add("last", b.root.Child("last", 1))
	for range 3 {
		assert.Equal(t, map[string]int{"first": 10}, b.serve(10))
		assert.Equal(t, map[string]int{"heavy": 40}, b.serve(40))
		assert.Equal(t, map[string]int{"last": 10}, b.serve(10))
	}
	b.add("new", b.root.Child("new", 1))
	assert.Equal(t, map[string]int{"new": 10}, b.serve(10))
}

func TestARefundIsServedAgain(t *testing.T) {
	b := newBacklog(0)
	b.add("a", b.root.Child("a", 1))
	b.add("b", b.root.Child("b", 1))
	b.serve(100)
	b.items["b"].Flow().Charge(-30)
	assert.Equal(t, map[string]int{"b": 30}, b.serve(30))
}

func TestNoItemIsLostOrReordered(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		root, count := New[int](5, 5), 0
		items := map[int]Item[int]{}
		paused := map[*Flow[int]]bool{}
		leaf := func(t *rapid.T) *Flow[int] {
			key := rapid.IntRange(0, 8).Draw(t, "flow")
			return root.Child(key/3, float64(1+key/3)).Child(key, 1)
		}
		t.Repeat(map[string]func(*rapid.T){
			"push":   func(t *rapid.T) { count++; items[count] = leaf(t).Push(count) },
			"charge": func(t *rapid.T) { leaf(t).Charge(rapid.Int64Range(-9, 9).Draw(t, "cost")) },
			"pause":  func(t *rapid.T) { f := leaf(t); paused[f] = !paused[f]; f.SetPaused(paused[f]) },
			"prune":  func(*rapid.T) { root.Prune() },
			"remove": func(t *rapid.T) {
				n := rapid.IntRange(0, count).Draw(t, "item")
				if item, ok := items[n]; ok {
					item.Remove()
					delete(items, n)
				}
			},
			"": func(t *rapid.T) {
				var fronts, visible, visited []int
				seen := map[*Flow[int]]bool{}
				for _, n := range slices.Sorted(maps.Keys(items)) {
					if f := items[n].Flow(); !seen[f] {
						if seen[f], fronts = true, append(fronts, n); !paused[f] {
							visible = append(visible, n)
						}
					}
				}
				next, ok := root.Next()
				require.Equal(t, len(visible) > 0, ok)
				require.True(t, !ok || slices.Contains(visible, next))
				root.Fronts(func(n int) { visited = append(visited, n) })
				require.ElementsMatch(t, fronts, visited)
			},
		})
		for _, item := range items {
			item.Remove()
		}
		root.Prune()
		root.Prune()
		require.Empty(t, root.children)
	})
}
