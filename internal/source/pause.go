package source

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// A pause stops one thing: the taking or adopting of snapshots. One that was taken before it is still
// applied, and reads, holds and evacuation go on.

const (
	pauseFile   = "paused.json"
	pauseFormat = 1
)

var errPaused = errors.New("replication is paused; `farsnap resume` ends that")

type pauseRecord struct {
	SinceUnix int64 `json:"since_unix"` // 0 after a resume
}

type pauseState struct {
	saving    sync.Mutex
	sinceUnix atomic.Int64
}

func (p *pauseState) on() bool { return p.sinceUnix.Load() != 0 }

func (p *pauseState) load(dir string) error {
	var r pauseRecord
	if err := durable.LoadSince(filepath.Join(dir, pauseFile), 1, pauseFormat, &r); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; delete that file to start without a pause", err)
	}
	p.sinceUnix.Store(r.SinceUnix)
	return nil
}

func (p *pauseState) set(dir string, on bool) (changed bool, err error) {
	p.saving.Lock()
	defer p.saving.Unlock()
	var r pauseRecord
	if on == p.on() {
		return false, nil
	} else if on {
		r.SinceUnix = time.Now().Unix()
	}
	if err := durable.Save(filepath.Join(dir, pauseFile), pauseFormat, r); err != nil {
		return false, err
	}
	p.sinceUnix.Store(r.SinceUnix)
	return true, nil
}

// Pause implements pb.SourceServer.
func (s *daemon) Pause(ctx context.Context, req *pb.PauseRequest) (*pb.PauseReply, error) {
	changed, err := s.pause.set(s.cfg.Dir, req.Paused)
	if err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "%v; make room in source.dir, or mend its disk", err)
	} else if changed {
		slog.Warn("the operator has paused or resumed replication", "paused", req.Paused, "by", wire.Asker(ctx))
	}
	s.holding.Lock() // A snapshot that is being taken comes before the answer.
	defer s.holding.Unlock()
	s.mu.Update(func() { s.loop.requested = s.loop.requested || changed && !req.Paused })
	return &pb.PauseReply{Changed: changed}, nil
}

// pauseProblemsLocked has one only while a new snapshot is needed.
func (s *daemon) pauseProblemsLocked() []*pb.Problem {
	if !s.pause.on() {
		return nil
	}
	newest, budget := s.history.Newest(), s.budgetLocked()
	var why string
	switch {
	case newest.Number == 0 || s.isGoneLocked(newest):
		why = "the source holds no newest snapshot for new jobs"
	case len(slices.Concat(budget.SpaceProblems(), budget.ExpiryProblems())) > 0:
		why = "the head's hold can't go until there is a newer one"
	default:
		return nil
	}
	return []*pb.Problem{{What: "replication is paused, and " + why, Remedy: "run `farsnap resume` at the source"}}
}
