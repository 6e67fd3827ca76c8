package status

import (
	"cmp"
	"slices"
	"strconv"

	"farsnap/internal/rpc/pb"
)

// Plan is a subtree that look-ahead is bringing into the stores.
type Plan struct {
	Path     string `json:"path"` // within the tree; empty unless the reader is root, or has a view that asks for it
	Snapshot uint64 `json:"snapshot"`
	Node     string `json:"node"` // the catalog node that runs it
	Views    int64  `json:"views"`
	// AskedBytes and LandedBytes are before compression, and include what was hydrated already.
	// All three are -1 unless the reader is root, or the only user who has asked.
	AskedBytes  int64 `json:"asked_bytes"`
	LandedBytes int64 `json:"landed_bytes"`
	WireBytes   int64 `json:"wire_bytes"`
}

func (r *Report) addPlans(nodes []*pb.ReplicaReport) {
	for _, node := range nodes {
		for _, p := range node.Plans {
			r.Plans = append(r.Plans, Plan{string(p.Path), p.Snapshot, node.Node, p.Askers, p.AskedBytes, p.LandedBytes, p.WireBytes})
		}
	}
	slices.SortStableFunc(r.Plans, func(a, b Plan) int { return cmp.Compare(b.Views, a.Views) })
}

func (r *Report) plansTable(maxRows int) Table {
	t := Table{Title: "Look-ahead", limit: maxRows, Columns: []string{"Plan", "Snapshot", "Node", "Views", "Landed", "Sent"}}
	for _, p := range r.Plans {
		landed, sent := "-", "-"
		if p.AskedBytes >= 0 {
			landed, sent = size(p.LandedBytes)+" of "+size(p.AskedBytes), size(p.WireBytes)
		}
		t.add(quoted(p.Path), number(p.Snapshot), p.Node, strconv.FormatInt(p.Views, 10), landed, sent)
	}
	return t
}
