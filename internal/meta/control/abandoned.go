package control

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"farsnap/internal/meta/pinset"
	"farsnap/internal/rpc/pb"
)

// abandonedProblems shows the pins that the leader's last sweep found abandoned, and that are still live.
func (n *Node) abandonedProblems(live pinset.Set) []*pb.Problem {
	count, hosts := 0, map[string]bool{}
	if ids := n.abandoned.Load(); ids != nil {
		for _, id := range *ids {
			if pin := live.Get(id); pin != nil {
				count, hosts[pin.Owner.GetHost()] = count+1, true
			}
		}
	}
	if count == 0 {
		return nil
	}
	names := slices.Sorted(maps.Keys(hosts))
	return []*pb.Problem{{
		What: fmt.Sprintf("jobs have died or been cut off on %s, such as %q, and have left %s that the source must still hold",
			english.Plural(len(names), "worker", ""), names[:min(len(names), 3)], english.Plural(count, "pin", "")),
		Remedy: "restart those agents; if the jobs are gone for good, run `farsnap unpin --abandoned`, or `farsnap unpin --host HOST`, as root",
	}}
}
