package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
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
	"farsnap/internal/source/driver"
)

// A pause stops one thing: the taking or adopting of snapshots. One that was taken before it is still
// applied, and reads, holds and evacuation go on.

const (
	pauseFile   = "paused.json"
	pauseFormat = 1
	pauseFolder = "pause" // in a reign's folder
)

var errPaused = errors.New("replication is paused; `farsnap resume` ends that")

type pauseRecord struct {
	SinceUnix int64 `json:"since_unix"` // 0 after a resume
}

type pauseState struct {
	saving    sync.Mutex
	sinceUnix atomic.Int64
	// bequeath, if any, leaves a record for the next taker, whose copy of source.dir may be old.
	bequeath func(pauseRecord) error
}

func (p *pauseState) on() bool { return p.sinceUnix.Load() != 0 }

func (p *pauseState) load(dir string) error {
	r := pauseRecord{p.sinceUnix.Load()}
	if err := durable.Load(filepath.Join(dir, pauseFile), pauseFormat, &r); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; delete that file to start without a pause", err)
	}
	p.sinceUnix.Store(r.SinceUnix)
	return nil
}

// inherit comes after load. The last taker's record, if it left one, replaces that of source.dir,
// which counts again if the site goes back to one machine.
func (p *pauseState) inherit(ctx context.Context, fence driver.Fence, sourceDir string) error {
	dir := filepath.Join(fence.Folder(), pauseFolder)
	p.bequeath = func(r pauseRecord) error {
		if err := fence.Confirm(ctx); err != nil { // Unlike a write, it gives up on a disk that hangs.
			return err
		} else if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		return cmp.Or(durable.Save(filepath.Join(dir, pauseFile), pauseFormat, r), durable.SyncDir(fence.Folder()), fence.Confirm(ctx))
	}
	own := p.sinceUnix.Load()
	if err := p.load(dir); err != nil || own == p.sinceUnix.Load() {
		return err
	}
	if err := durable.Save(filepath.Join(sourceDir, pauseFile), pauseFormat, pauseRecord{p.sinceUnix.Load()}); err != nil {
		slog.Warn("can't note the last pause or resume in source.dir; make room there, or mend its disk", "error", err)
	}
	return nil
}

func (p *pauseState) set(dir string, on bool) (changed bool, err error) {
	p.saving.Lock()
	defer p.saving.Unlock()
	var r pauseRecord
	if on {
		r.SinceUnix = cmp.Or(p.sinceUnix.Load(), time.Now().Unix())
	}
	if changed = on != p.on(); changed {
		if err := durable.Save(filepath.Join(dir, pauseFile), pauseFormat, r); err != nil {
			return false, fmt.Errorf("%w; make room in source.dir, or mend its disk", err)
		}
	}
	if p.bequeath != nil {
		if err := p.bequeath(r); err != nil {
			return false, fmt.Errorf("%w; check `farsnap machines` and source.catalog_copy, and try again", err)
		}
	}
	p.sinceUnix.Store(r.SinceUnix)
	return changed, nil
}

// Pause implements pb.SourceServer.
func (s *daemon) Pause(ctx context.Context, req *pb.PauseRequest) (*pb.PauseReply, error) {
	changed, err := s.pause.set(s.cfg.Dir, req.Paused)
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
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
