package agent

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
)

// guard keeps a `mount`, which the whole machine can see, closed to the
// users who couldn't reach its top directory at the source.
type guard struct {
	// Mounter has passed enter, and is admitted without the groups that a container drops.
	Mounter uint32           `json:"mounter"`
	Above   []*pb.EntryReply `json:"above"`
}

// admits returns the check for fusefs.FS.Guard.
func (g *guard) admits() func(context.Context, access.User) (bool, error) {
	dirs := make([]tree.Entry, len(g.Above))
	for i, above := range g.Above {
		if dir, err := above.Tree(); err == nil { // or else it has no permissions
			dirs[i] = dir
		}
	}
	return func(_ context.Context, user access.User) (bool, error) {
		return user.UID == g.Mounter || !slices.ContainsFunc(dirs, func(dir tree.Entry) bool { return !user.May(&dir.Attr, access.Search) }), nil
	}
}

// guardLocked closes a view that is about to be served, as far as it needs that.
func (a *agent) guardLocked(m *mounted) {
	at := slices.IndexFunc(m.Uses, (*use).isMount)
	root, _ := m.Root.Tree() // An agent that knew nothing of ways has left them in it.
	switch {
	case m.Guard != nil:
		m.fs.Guard(m.Guard.admits())
	case !m.AboveChecked && at >= 0 && (len(m.Pin.Subtree) > 0 || root.Ways() != nil):
		a.guardLate(m, &guard{Mounter: m.Uses[at].Owner.GetUid()})
	}
}

// guardLate is for a mount whose record doesn't say what lies above its top. Other users
// than its mounter wait until a catalog node has said.
func (a *agent) guardLate(m *mounted, g *guard) {
	var admits func(context.Context, access.User) (bool, error)
	known := make(chan struct{})
	m.fs.Guard(func(ctx context.Context, user access.User) (bool, error) {
		if user.UID == g.Mounter || user.UID == 0 {
			return true, nil
		}
		select {
		case <-known:
			return admits(ctx, user)
		case <-ctx.Done():
			return false, context.Cause(ctx)
		}
	})
	ctx := m.fs.Live()
	go func() {
		for ok := true; ok; ok = monitor.Sleep(ctx, time.Second) {
			o, err := a.enter(ctx, &local.Caller{}, m.lease, view.Options{})
			if err == nil {
				o.view.Close()
				g.Above = o.above
				admits = g.admits()
				close(known)
				a.keepGuard(m, g)
				return
			}
		}
	}()
}

func (a *agent) keepGuard(m *mounted, g *guard) {
	a.mu.Lock()
	if m.AboveChecked = true; len(g.Above) > 0 {
		m.Guard = g
	}
	a.mu.Unlock()
	if err := a.save(m); err != nil && !errors.Is(err, errViewEnded) {
		slog.Warn("can't record a mount's guard; the next agent will look it up again", "error", err)
	}
}
