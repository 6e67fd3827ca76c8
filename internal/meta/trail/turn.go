package trail

import (
	"context"
	"maps"
	"sync"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/rpc/pb"
)

const (
	// turnLifetime bounds the wait for the turn of a view that has died.
	turnLifetime = 10 * time.Second
	maxTurnDirs  = 1 << 16
)

// turns has, for each directory, when each view's turn began.
type turns struct {
	mu   sync.Mutex
	dirs *lru.Cache[uint64, map[uint64]time.Time]
}

func newTurns() turns {
	dirs := lru.New[uint64, map[uint64]time.Time](maxTurnDirs)
	return turns{dirs: dirs}
}

// Turn implements pb.TrailServer.
func (s *Service) Turn(_ context.Context, request *pb.TurnRequest) (*pb.TurnReply, error) {
	t := &s.turns
	t.mu.Lock()
	defer t.mu.Unlock()
	views, known := t.dirs.Get(request.Dir)
	if !known {
		views = map[uint64]time.Time{}
		t.dirs.Add(request.Dir, views)
	}
	maps.DeleteFunc(views, func(view uint64, began time.Time) bool {
		return view == request.View || time.Since(began) > turnLifetime
	})
	reply := &pb.TurnReply{Granted: !request.Over && len(views) < pb.MaxTurns, Others: uint32(len(views))}
	if reply.Granted {
		views[request.View] = time.Now()
	}
	return reply, nil
}
