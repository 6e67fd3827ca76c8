package layer

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"farsnap/internal/base/durable"
)

// RunSuffix follows the name of a JobFile in that of a file with the last Run that got a layer. The scheduler removes it.
const RunSuffix = ".layer"

var errLayerEnded = errors.New("the job's writable layer on this node has ended, or lost its view; submit the job again")

// stage is where a layer is in its life. It only moves forward.
type stage string

const (
	running stage = ""
	ending  stage = "ending"  // Its job is over, and the agent copies it out and removes it.
	unsaved stage = "unsaved" // Only its user or root can copy or remove it.
)

type state struct {
	Stage stage `json:"stage,omitzero"`
	// Ended is when the job ended. If nobody saw that, it is a time at which the job still ran, and Late is set.
	Ended   time.Time `json:"ended,omitzero"`
	Late    bool      `json:"late,omitzero"`
	Failure string    `json:"failure,omitzero"` // why it is unsaved
	// Marked is set unless the layer is from before format 3, and has yet to get a mark in its directory.
	Marked bool `json:"marked,omitzero"`
	// Done is set once its writes are all saved, or given up. Only its mark is then left to clear.
	Done bool `json:"done,omitzero"`
	// Torn is set once the worker's disk has lost a write to the layer. The kernel tells of that only once.
	Torn bool `json:"torn,omitzero"`
}

type record struct {
	Spec
	state
	Resolved []byte `json:"resolved,omitempty"` // In format 2, Keep may have links, and this is then the path without.
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// recover reads what an earlier agent has left of a layer. It fails only for a later release's.
func (l *layer) recover() error {
	l.noteProgress()
	var r record
	isLost := func(err error) bool { return errors.Is(err, durable.ErrDamaged) || errors.As(err, new(*fs.PathError)) }
	err := durable.LoadSince(l.path(recordFile), 1, format, &r)
	if isLost(err) && durable.LoadSince(l.path(spareFile), 2, format, &r) == nil {
		err = nil
	}
	if len(r.Resolved) > 0 {
		r.Keep = r.Resolved
	}
	switch {
	case exists(l.path(unusedFile)), errors.Is(err, fs.ErrNotExist) && !exists(l.path(baselineFile)):
		l.Spec, l.Stage, l.Done = r.Spec, ending, true
	case isLost(err):
		if image, err := os.Stat(l.path(imageFile)); err == nil {
			l.Size = image.Size()
		}
		l.GIDs, l.Stage = []uint32{0}, unsaved
		l.Failure = fmt.Sprintf("its record is damaged, so its user isn't known; root can get its files with `farsnap layers save %s --to DIR`, or discard it", l.id)
	case err != nil:
		return err
	default:
		l.Spec, l.state, l.whole = r.Spec, r.state, true
		if l.Done {
			l.Stage, l.Failure = ending, ""
		}
		if isMounted(l.path(topDir)) || l.Stage == unsaved || l.Done {
			break
		}
		// After a power cut its last writes may be missing, so its user decides.
		if l.Stage = ending; l.isKept() {
			l.Stage, l.Failure = unsaved, "its copy failed, or the worker went down under its job"
			l.Ended = cmp.Or(l.Ended, l.lastSeenRunning())
		}
	}
	return nil
}

// isOrphan reports whether the layer's record is lost.
func (l *layer) isOrphan() bool { return l.View == "" }

func (l *layer) lastSeenRunning() time.Time {
	if info, err := os.Stat(l.path(baselineFile)); err == nil {
		return info.ModTime()
	}
	return l.Since
}

// establish records a layer that is whole, before any job has it.
func (s *Set) establish(l *layer) error {
	if err := cmp.Or(l.write(s.stateOf(l)), l.noteRun(), os.Remove(l.path(unusedFile)), durable.SyncDir(l.dir)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l.whole = true
	return nil
}

func (l *layer) write(now state) error {
	r := record{Spec: l.Spec, state: now}
	return cmp.Or(durable.Save(l.path(recordFile), format, r), durable.Save(l.path(spareFile), format, r))
}

// update changes a layer's state, and records it. If that fails, the next agent takes the job's end for unseen, which is safe.
func (s *Set) update(l *layer, change func(*state)) {
	l.recording.Lock()
	defer l.recording.Unlock()
	s.mu.Lock()
	was := l.state
	change(&l.state)
	now, whole := l.state, l.whole
	s.mu.Unlock()
	if whole && now != was && l.isKept() {
		if err := l.write(now); err != nil {
			slog.Warn("can't record a layer's state", "layer", l.id, "error", err)
		}
	}
}

func (s *Set) stateOf(l *layer) state {
	s.mu.Lock()
	defer s.mu.Unlock()
	return l.state
}

// withdraw comes before a layer's removal, so that no agent saves from one that is partly gone. It needs no room.
func (s *Set) withdraw(l *layer) error {
	l.recording.Lock()
	defer l.recording.Unlock()
	s.mu.Lock()
	l.whole = false
	s.mu.Unlock()
	for _, name := range []string{recordFile, spareFile, baselineFile} {
		if err := os.Rename(l.path(name), l.path(unusedFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if !l.isKept() || !exists(l.dir) {
		return nil
	}
	return durable.SyncDir(l.dir)
}

// noteRun keeps a later step from getting an empty layer in place of one that has ended.
func (s Spec) noteRun() error {
	if s.JobFile == "" {
		return nil
	}
	return os.WriteFile(s.JobFile+RunSuffix, []byte(s.Run), 0o600)
}

func (s Spec) hadLayer() bool {
	if s.JobFile == "" {
		return false
	}
	run, err := os.ReadFile(s.JobFile + RunSuffix)
	return err == nil && string(run) == s.Run
}
