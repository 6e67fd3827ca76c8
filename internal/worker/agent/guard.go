package agent

import (
	"log/slog"
	"slices"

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

// guardLocked closes a view that is about to be served, as far as it needs that.
func (a *agent) guardLocked(m *mounted) {
	at := slices.IndexFunc(m.Uses, (*use).isMount)
	root, _ := m.Root.Tree() // An agent that knew nothing of ways has left them in it.
	switch {
	case m.Guard != nil:
		m.fs.Guard(m.Guard.access())
	case !m.AboveChecked && at >= 0 && (len(m.Pin.Subtree) > 0 || root.Ways() != nil):
		// An older release made it, and didn't record what lies above. An empty entry closes it to other users.
		slog.Warn("an old mount is closed to all but its mounter; mount it again", "view", m.id)
		m.fs.Guard((&guard{Mounter: m.Uses[at].Owner.GetUid(), Above: []*pb.EntryReply{{}}}).access())
	}
}
