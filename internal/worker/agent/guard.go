package agent

import (
	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// guard keeps a `mount`, which the whole machine can see, closed to the
// users who couldn't reach its top directory at the source.
type guard struct {
	// Mounter has passed enter, and is admitted without the groups that a container drops.
	Mounter uint32           `json:"mounter"`
	Above   []*pb.EntryReply `json:"above"`
}

func (g *guard) access() *access.Guard {
	dirs := make([]tree.Entry, len(g.Above))
	for i, above := range g.Above {
		if dir, err := above.Tree(); err == nil { // or else it has no permissions
			dirs[i] = dir
		}
	}
	return &access.Guard{Mounter: g.Mounter, Above: dirs}
}
