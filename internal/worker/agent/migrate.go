package agent

import (
	"log/slog"
	"slices"

	"farsnap/internal/rpc/pb"
)

// migrate closes a mount to other users if the release that made it didn't record what lies above it.
// It runs at the agent's start, before the view is served.
func (r *record) migrate(id string) {
	at := slices.IndexFunc(r.Uses, (*use).isMount)
	if r.Guard != nil || r.AboveChecked || at < 0 {
		return
	}
	root, _ := r.Root.Tree() // An agent that knew nothing of ways has left them in it.
	if len(r.Pin.Subtree) > 0 || root.Ways() != nil {
		slog.Warn("an old mount is closed to all but its mounter; mount it again", "view", id)
		r.Guard = &guard{Mounter: r.Uses[at].Owner.GetUid(), Above: []*pb.EntryReply{{}}} // An empty entry has no permissions.
	}
}
