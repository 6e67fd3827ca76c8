// Package fair is a hierarchical weighted fair queue. It has no clock and no lock.
//
// Each flow has a tag, the cost that it has been charged over its weight, and
// among siblings with work the lowest tag goes first. A flow that was idle may
// lag its siblings by a bounded credit, so one that has had little is served at
// once, and one that has been away can't make up for all that it missed. Equal
// tags go in order of arrival.
package fair

import (
	"cmp"
	"container/heap"
	"container/list"
	"slices"
)

// Flow is a node of the queue. It has either children or items.
type Flow[T any] struct {
	parent  *Flow[T]
	credits []int64 // of its children, their children and so on
	arrears int64
	turn    int64 // of its children
	longest int64 // wait of a child, as the cost of what passes it
	weight  float64
	tag     float64
	rank    float64 // the tag at the start of its turn, by which it is ordered
	arrival uint64
	index   int // in parent.ready, or -1
	paused  bool
	used    bool // since the last Prune
	// A flow has waited through so many calls of Age, at the first of which that was its parent's newest.
	aged   int
	agedAt uint64

	children map[any]*Flow[T]
	ready    byRank[T]
	arrivals uint64
	newest   uint64  // the arrival of the last child to be made
	clock    float64 // the highest rank at which a child was served

	// A flow with a longest wait also keeps its ready children in line, by when they were last served.
	line      list.List
	served    int64 // the cost of all, without refunds
	outOfTurn bool  // the last child to be served was overdue
	inLine    *list.Element
	since     int64 // the parent's served when this flow got in line

	items list.List
}

// Item is a place in a flow.
type Item[T any] struct {
	flow    *Flow[T]
	element *list.Element
}

// New returns the root of a queue, given the credit of a flow at each level.
func New[T any](credits ...int64) *Flow[T] { return &Flow[T]{credits: credits} }

// Child returns the child with that key, made if need be, and sets its weight.
func (f *Flow[T]) Child(key any, weight float64) *Flow[T] {
	child := f.children[key]
	if child == nil {
		if f.children == nil {
			f.children = map[any]*Flow[T]{}
		}
		f.arrivals++
		f.newest = f.arrivals
		tag := f.clock - f.lag(f.credits[0], weight)
		child = &Flow[T]{parent: f, credits: f.credits[1:], index: -1, tag: tag, rank: tag, arrival: f.arrivals}
		f.children[key] = child
	}
	child.weight, child.used = weight, true
	return child
}

// SetCredit changes the credit of the root's children.
func (f *Flow[T]) SetCredit(cost int64) { f.credits[0] = cost }

// SetArrears lets a child that pauses fall behind by that much more than its credit,
// and make it up. A new child has only the credit.
func (f *Flow[T]) SetArrears(cost int64) { f.arrears = cost }

// SetTurn lets a child keep its place until it has been charged that much times its
// weight. Children that want less than a turn then finish one after another, in order
// of arrival, where equal shares would finish them all at the end.
func (f *Flow[T]) SetTurn(cost int64) { f.turn = cost }

// SetLongestWait lets a child go out of turn once that much has passed it, at every second turn
// at most. Credits bound what each newcomer takes, but not what an endless run of them does.
// It must be called before any child has work.
func (f *Flow[T]) SetLongestWait(cost int64) { f.longest = cost }

// overdue returns the child that goes out of turn, if any.
func (f *Flow[T]) overdue() *Flow[T] {
	if front := f.line.Front(); front != nil && !f.outOfTurn {
		if child := front.Value.(*Flow[T]); f.served-child.since > f.longest {
			return child
		}
	}
	return nil
}

// Age is for flows without a longest wait, at and below f. A child that has waited through so many calls, behind
// newcomers or those whose credit puts them over slack ahead, gets in line with the first of them.
func (f *Flow[T]) Age(calls int, slack int64) {
	var starved []*Flow[T]
	for _, child := range f.ready {
		child.Age(calls, slack)
		if child.aged++; child.aged == 1 {
			child.agedAt = f.newest
		}
		behind := (child.rank - f.ready[0].rank) * child.weight
		if child.aged > calls && f.parent != nil && f.longest == 0 && (behind > float64(slack) || behind > 0 && f.newest > child.agedAt) {
			starved = append(starved, child)
		}
	}
	slices.SortFunc(starved, func(a, b *Flow[T]) int { return cmp.Compare(a.rank, b.rank) })
	for _, child := range starved {
		f.arrivals++
		child.tag, child.rank, child.arrival, child.aged = f.ready[0].rank, f.ready[0].rank, f.arrivals, 0
		heap.Fix(&f.ready, child.index)
	}
}

// lag returns how far a credit puts a child behind the clock. With turns that
// is the same for any weight, or a heavy newcomer would queue behind later ones.
func (f *Flow[T]) lag(credit int64, weight float64) float64 {
	if f.turn > 0 {
		return float64(credit)
	}
	return float64(credit) / weight
}

// Reweigh sets the weight of each child.
func (f *Flow[T]) Reweigh(weight func(key any, child *Flow[T]) float64) {
	for key, child := range f.children {
		child.weight = weight(key, child)
	}
}

// Heaviest returns the greatest weight of a child that has work to show, or the
// flow's own if none has.
func (f *Flow[T]) Heaviest() (weight float64) {
	for _, child := range f.ready {
		weight = max(weight, child.weight)
	}
	return cmp.Or(weight, f.weight)
}

// Push adds an item at the back of a flow that Child has returned since the last Prune.
func (f *Flow[T]) Push(value T) Item[T] {
	item := Item[T]{flow: f, element: f.items.PushBack(value)}
	f.update()
	return item
}

// Remove takes the item out of its flow, at no charge.
func (i Item[T]) Remove() {
	i.flow.items.Remove(i.element)
	i.flow.update()
}

// Flow returns the flow that the item was pushed to.
func (i Item[T]) Flow() *Flow[T] { return i.flow }

// Next returns the item below f whose turn it is, and leaves it in place.
func (f *Flow[T]) Next() (value T, ok bool) {
	for len(f.ready) > 0 {
		f = cmp.Or(f.overdue(), f.ready[0])
	}
	if f.items.Len() == 0 {
		return value, false
	}
	return f.items.Front().Value.(T), true
}

// Charge bills the flow and those above it. A negative cost is a refund.
func (f *Flow[T]) Charge(cost int64) {
	for ; f.parent != nil; f = f.parent {
		if cost > 0 {
			f.parent.serve(f, cost)
		}
		f.tag += float64(cost) / f.weight
		if had := f.tag - f.rank; had >= 0 && had < float64(f.parent.turn) {
			continue
		}
		f.rank = f.tag
		if f.index >= 0 {
			heap.Fix(&f.parent.ready, f.index)
		}
	}
}

func (f *Flow[T]) serve(child *Flow[T], cost int64) {
	f.outOfTurn = f.overdue() == child
	if !f.outOfTurn { // A light child's rank may be far ahead of the others'.
		f.clock = max(f.clock, child.rank)
	}
	f.served, child.aged = f.served+cost, 0
	if child.inLine != nil {
		child.since = f.served
		f.line.MoveToBack(child.inLine)
	}
}

// SetPaused hides the flow's items from those above it, or shows them again.
func (f *Flow[T]) SetPaused(paused bool) {
	f.paused = paused
	f.update()
}

// Fronts visits the first item of every flow below f, paused or not.
func (f *Flow[T]) Fronts(visit func(T)) {
	if front := f.items.Front(); front != nil {
		visit(front.Value.(T))
	}
	for _, child := range f.children {
		child.Fronts(visit)
	}
}

// Prune forgets the empty flows that Child hasn't returned since the last Prune.
func (f *Flow[T]) Prune() {
	for key, child := range f.children {
		child.Prune()
		if !child.used && child.items.Len() == 0 && len(child.children) == 0 {
			delete(f.children, key)
		}
		child.used = false
	}
}

// update keeps each flow in its parent's heap exactly while it has work to show.
func (f *Flow[T]) update() {
	for ; f.parent != nil; f = f.parent {
		switch ready := !f.paused && f.items.Len()+len(f.ready) > 0; {
		case ready == (f.index >= 0):
			return
		case ready:
			least := f.parent.clock - f.parent.lag(f.parent.credits[0]+f.parent.arrears, f.weight)
			f.tag, f.rank = max(f.tag, least), max(f.rank, least)
			heap.Push(&f.parent.ready, f)
			if f.parent.longest > 0 {
				f.inLine, f.since = f.parent.line.PushBack(f), f.parent.served
			}
		default:
			heap.Remove(&f.parent.ready, f.index)
			if f.inLine != nil {
				f.parent.line.Remove(f.inLine)
				f.inLine = nil
			}
		}
	}
}

type byRank[T any] []*Flow[T]

func (h byRank[T]) Len() int { return len(h) }

func (h byRank[T]) Less(i, j int) bool {
	return h[i].rank < h[j].rank || h[i].rank == h[j].rank && h[i].arrival < h[j].arrival
}

func (h byRank[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byRank[T]) Push(x any) {
	f := x.(*Flow[T])
	f.index = len(*h)
	*h = append(*h, f)
}

func (h *byRank[T]) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h, f.index = nil, (*h)[:last], -1
	return f
}
