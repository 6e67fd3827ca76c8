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
	"farsnap/internal/catalog/backup"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/reign"
)

// A pause stops one thing: the taking or adopting of snapshots. One that was taken before it is still
// applied, and reads, holds and evacuation go on.

const (
	pauseFile   = "paused.json"
	pauseFormat = 1
	pauseFolder = "pause" // in a reign's folder
	// keptPauseFile is a single source's copy, in its shelter.
	keptPauseFile = ".farsnap-paused.json"
)

var errPaused = errors.New("replication is paused; `farsnap resume` ends that")

type pauseRecord struct {
	SinceUnix int64 `json:"since_unix"` // 0 after a resume
	// Decided rises with each pause or resume at a source of several machines. It is 0 in a record that doesn't say.
	Decided int64 `json:"decided,omitempty"`
}

type pauseState struct {
	saving    sync.Mutex
	sinceUnix atomic.Int64
	recorded  bool  // source.dir has a record; under saving
	decided   int64 // of the record in force; under saving
	// bequeath, if any, leaves a record for the next taker, whose copy of source.dir may be old.
	bequeath func(pauseRecord) error
}

func (p *pauseState) on() bool { return p.sinceUnix.Load() != 0 }

func (p *pauseState) load(dir string) error {
	var r pauseRecord
	err := durable.Load(filepath.Join(dir, pauseFile), pauseFormat, &r)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; delete that file, and then see in `farsnap status` whether there is a pause", err)
	}
	if p.recorded = err == nil; p.recorded {
		p.use(r)
	}
	return nil
}

func (p *pauseState) record() pauseRecord { return pauseRecord{p.sinceUnix.Load(), p.decided} }

func (p *pauseState) use(r pauseRecord) {
	p.sinceUnix.Store(r.SinceUnix)
	p.decided = r.Decided
}

// shelter brings a single source's copy up to date, or goes by that if source.dir has no record.
func (p *pauseState) shelter(dir, sourceDir string) error {
	if p.bequeath != nil {
		return nil
	}
	var kept pauseRecord
	path := filepath.Join(dir, keptPauseFile)
	if err := durable.Load(path, pauseFormat, &kept); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
		return err
	}
	p.saving.Lock()
	if !p.recorded && kept.SinceUnix != 0 {
		p.sinceUnix.Store(kept.SinceUnix)
		p.recorded = savePause(sourceDir, kept) == nil // Otherwise the next pass tries again.
	}
	own := pauseRecord{SinceUnix: p.sinceUnix.Load()}
	p.saving.Unlock()
	if own == kept {
		return nil
	} else if own.SinceUnix == 0 { // This needs no room.
		return cmp.Or(os.Remove(path), durable.SyncDir(dir))
	}
	return backup.WithRoom(dir, func() error { return durable.Save(path, pauseFormat, own) })
}

// inherit comes after load. The last taker's record, if it left one, replaces that of source.dir, unless a restore
// has made it the earlier. That of source.dir counts again if the site goes back to one machine.
func (p *pauseState) inherit(ctx context.Context, r *reign.Reign, sourceDir string) error {
	note := func(record pauseRecord) {
		if err := savePause(sourceDir, record); err != nil {
			slog.Warn("can't note the last pause or resume", "error", err)
		}
	}
	p.bequeath = func(record pauseRecord) error {
		if err := r.Bequeath(ctx, filepath.Join(pauseFolder, pauseFile), pauseFormat, record); err != nil {
			return fmt.Errorf("%w; check `farsnap machines` and source.catalog_copy, and try again", err)
		}
		note(record)
		return nil
	}
	own := p.record()
	if err := p.load(filepath.Join(r.Folder(), pauseFolder)); err != nil {
		return err
	}
	if !p.recorded && own.Decided == 0 { // A single source's pause takes its place in the order by its start.
		own.Decided = time.Unix(own.SinceUnix, 0).UnixMicro()
	}
	switch left := p.record(); {
	case p.recorded && left.Decided == 0: // An earlier release's gets its place in the order now.
		own = pauseRecord{left.SinceUnix, max(time.Now().UnixMicro(), own.Decided+1)}
		note(own)
		fallthrough
	case own.Decided > 0 && !p.recorded, own.Decided > left.Decided:
		if err := p.bequeath(own); err != nil { // The readers still copy source.dir's.
			slog.Warn("can't leave the last pause or resume for the next taker", "error", err)
		}
		p.use(own)
	case left != own:
		note(left)
	}
	return nil
}

func savePause(dir string, r pauseRecord) error {
	if err := durable.Save(filepath.Join(dir, pauseFile), pauseFormat, r); err != nil {
		return fmt.Errorf("%w; make room in source.dir, or mend its disk", err)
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
	if changed = on != p.on(); p.bequeath != nil {
		r.Decided = max(time.Now().UnixMicro(), p.decided+1)
		err = p.bequeath(r)
	} else if changed || !p.recorded {
		err = savePause(dir, r)
		p.recorded = p.recorded || err == nil
	}
	if err == nil {
		p.use(r)
	}
	return changed, err
}

// Pause implements pb.SourceServer.
func (s *daemon) Pause(ctx context.Context, req *pb.PauseRequest) (*pb.PauseReply, error) {
	changed, err := s.pause.set(s.cfg.Dir, req.Paused)
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	} else if changed {
		slog.Warn("the operator has paused or resumed replication", "paused", req.Paused, "by", wire.Asker(ctx))
	}
	_ = s.syncShelter(ctx) // The status shows a failure, and a refusal ends the daemon.
	s.holding.Lock()       // A snapshot that is being taken comes before the answer.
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
