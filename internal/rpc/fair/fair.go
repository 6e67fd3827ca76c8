// Package fair is a hierarchical weighted fair queue. It has no clock and no lock.
//
// Each flow has a tag, the cost that it has been charged over its weight, and
// among siblings with work the lowest tag goes first. A flow that was idle may
// lag its siblings by a bounded credit, so one that has had little is served at
// once, and one that has been away can't make up for all that it missed.
package fair

import (
	"container/heap"
	"container/list"
)

// Flow is a node of the queue. It has either children or items.
type Flow[T any] struct {
	parent  *Flow[T]
	credits []int64 // of its children, their children and so on
	arrears int64
	weight  float64
	tag     float64
	index   int // in parent.ready, or -1
	paused  bool
	used    bool // since the last Prune

	children map[any]*Flow[T]
	ready    byTag[T]
	clock    float64 // the highest tag at which a child was served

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
		child = &Flow[T]{parent: f, credits: f.credits[1:], index: -1, tag: f.clock - float64(f.credits[0])/weight}
		f.children[key] = child
	}
	child.weight, child.used = weight, true
	return child
}

// SetArrears lets a child that pauses fall behind by that much more than its credit,
// and make it up. A new child has only the credit.
func (f *Flow[T]) SetArrears(cost int64) { f.arrears = cost }

// Reweigh sets the weight of each child.
func (f *Flow[T]) Reweigh(weight func(key any) float64) {
	for key, child := range f.children {
		child.weight = weight(key)
	}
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
		f = f.ready[0]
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
			f.parent.clock = max(f.parent.clock, f.tag)
		}
		f.tag += float64(cost) / f.weight
		if f.index >= 0 {
			heap.Fix(&f.parent.ready, f.index)
		}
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
			f.tag = max(f.tag, f.parent.clock-float64(f.parent.credits[0]+f.parent.arrears)/f.weight)
			heap.Push(&f.parent.ready, f)
		default:
			heap.Remove(&f.parent.ready, f.index)
		}
	}
}

type byTag[T any] []*Flow[T]

func (h byTag[T]) Len() int           { return len(h) }
func (h byTag[T]) Less(i, j int) bool { return h[i].tag < h[j].tag }

func (h byTag[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byTag[T]) Push(x any) {
	f := x.(*Flow[T])
	f.index = len(*h)
	*h = append(*h, f)
}

func (h *byTag[T]) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h, f.index = nil, (*h)[:last], -1
	return f
}
