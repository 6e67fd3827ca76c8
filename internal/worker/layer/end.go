package layer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
)

// stopTimeout bounds Stop's copies, which a user's lock or a dead file server could hold up for ever.
const stopTimeout = 30 * time.Second

var (
	errRunning = errors.New("that layer's job is still running; end the job first")
	errUnsaved = errors.New("its copy failed, or the worker went down under its job")
)

// take returns the layer that r names, which is then busy, or nil if the user has no such layer.
func (s *Set) take(uid uint32, r *pb.LayerRequest) *layer {
	found := s.matching(func(l *layer) bool {
		return l.isOpenTo(uid) && (l.id == r.Id || r.JobFile != "" && l.JobFile == r.JobFile)
	})
	if len(found) == 0 {
		return nil
	}
	l := found[len(found)-1] // An earlier run of a requeued job may have left one.
	if l.busy.Lock(); l.gone {
		l.busy.Unlock()
		return nil
	}
	return l
}

// copyOut reports on a busy layer as it was before a copy, with that copy's outcome. For nil
// the report is empty, so that a call can be repeated after the layer has gone.
func (s *Set) copyOut(l *layer, to target, save func(*layer, target) (unreadable int64, err error)) *pb.Layer {
	if l == nil {
		return &pb.Layer{}
	}
	defer l.busy.Unlock()
	if len(to.Path) == 0 {
		to = target{Path: l.Keep}
	}
	report := s.report(l)
	unreadable, err := save(l, to)
	if report.Keep, report.Unreadable, report.Failure = to.Path, unreadable, ""; err != nil {
		report.Failure = strings.ToValidUTF8(err.Error(), "?")
	}
	return report
}

// Save copies a running job's writes so far to the directory that keeps them.
func (s *Set) Save(uid uint32, r *pb.LayerRequest) *pb.Layer {
	return s.copyOut(s.take(uid, r), target{}, func(l *layer, to target) (int64, error) { return l.save(s.saving, to, false) })
}

// End saves a layer if it is kept, and then removes it. If the save fails, the layer stays.
func (s *Set) End(uid uint32, r *pb.LayerRequest) *pb.Layer {
	return s.copyOut(s.take(uid, r), target{}, s.end)
}

// takeUnsaved is take for a layer that has stayed after its job.
func (s *Set) takeUnsaved(uid uint32, id string) (*layer, error) {
	l := s.take(uid, &pb.LayerRequest{Id: id})
	if l == nil {
		return nil, fmt.Errorf("you have no layer %.40q on this worker; `farsnap layers` lists those that aren't saved yet", id)
	} else if !s.hasEnded(l) {
		l.busy.Unlock()
		return nil, errRunning
	}
	return l, nil
}

// Rescue is End for a layer that has stayed. proof is r.Keep as the caller opened it.
func (s *Set) Rescue(uid uint32, r *pb.LayerRequest, proof *os.File) (*pb.Layer, error) {
	l, err := s.takeUnsaved(uid, r.Id)
	return s.copyOut(l, target{r.Keep, proof}, s.end), err
}

// Discard removes a layer that has stayed.
func (s *Set) Discard(uid uint32, id string) error {
	l, err := s.takeUnsaved(uid, id)
	if err != nil {
		return err
	}
	defer l.busy.Unlock()
	return s.remove(l)
}

// Stop ends all layers in agentDir, where no agent may be running, and leaves no mount. One that
// can't be saved stays on disk for the next agent.
func Stop(agentDir string) error {
	s, err := Open(agentDir, 0, func(string) {})
	if err != nil {
		return err
	}
	var cancel context.CancelFunc
	s.saving, cancel = context.WithTimeout(s.saving, stopTimeout)
	defer cancel()
	var ending sync.WaitGroup
	all := s.matching(func(*layer) bool { return true })
	for _, l := range all {
		if l.failure == nil {
			ending.Go(func() { _, _ = s.end(l, target{Path: l.Keep}) }) // It logs a failure.
		}
	}
	ending.Wait()
	for _, l := range all {
		err = errors.Join(err, unmount(l.path(diskDir)))
	}
	return err
}

// end needs the layer to be busy.
func (s *Set) end(l *layer, to target) (unreadable int64, err error) {
	if l.gone {
		return 0, nil
	}
	s.markEnded(l)
	if unreadable, err = l.save(s.saving, to, true); err != nil {
		err = errors.Join(err, unmount(l.path(topDir)), syncFileSystem(l.path(diskDir)))
	} else {
		err = s.remove(l)
	}
	if err != nil {
		slog.Warn("a job's layer stays on this worker", "layer", l.id, "uid", l.UID, "error", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l.failure = err
	return unreadable, err
}

// remove takes the record first, so that no agent saves from a layer that is partly gone.
func (s *Set) remove(l *layer) error {
	err := os.Remove(l.path(recordFile))
	if err == nil && l.isKept() {
		err = durable.SyncDir(l.dir)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := l.destroyMounts(); err != nil {
		return err
	}
	if err := os.RemoveAll(l.dir); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l.gone = true
	delete(s.layers, l.id)
	return nil
}
