package pb

import "farsnap/internal/model/tree"

// FromHistory converts h.
func FromHistory(h tree.History) []*Snapshot {
	list := make([]*Snapshot, len(h))
	for i, s := range h {
		list[i] = FromSnapshot(s)
	}
	return list
}

// History converts a list that a peer sent, and puts it in order.
func History(list []*Snapshot) tree.History {
	h := make(tree.History, len(list))
	for i, s := range list {
		h[i] = s.Tree()
	}
	return h.With()
}
