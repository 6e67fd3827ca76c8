// Package layer gives a job a place for its writes, over its view.
//
// A layer is an ext4 file system in an image of a fixed size, which only root can reach. The
// kernel's overlayfs lays it over the view, and checks each write against the source's permissions.
//
// A user can have the writes kept in a directory. That directory is never mounted, since a
// directory that the user planted there would lend its owner and mode to a closed one below. A process
// with the user's ids copies it in through the overlay, and so can do only what the job could. One run
// at a time has that directory: see mark.go.
package layer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/access"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
)

const (
	// format is that of a layer's record and baseline, and of a kept directory's manifest and mark.
	format = 3

	layersDir = "layers" // in agent.dir, with a directory for each layer

	// The names in a layer's directory.
	recordFile   = "layer.json"
	spareFile    = "spare.json" // a second copy of the record
	unusedFile   = "unused"     // there while the layer has nothing to lose
	baselineFile = "baseline.json"
	imageFile    = "image"
	diskDir      = "disk" // the image's mount
	upperDir     = "disk/upper"
	indexDir     = "work/index" // in the image: a name for each hard-linked file that overlayfs has copied
	workDir      = "disk/work"
	topDir       = "top" // the overlay's mount

	jobCheckInterval = 5 * time.Second
)

var idPattern = regexp.MustCompile(`^[0-9a-f]{12}$`)

// Spec describes a layer.
type Spec struct {
	UID   uint32    `json:"uid"`
	GIDs  []uint32  `json:"gids"`
	View  string    `json:"view"`
	Lower string    `json:"lower,omitzero"` // the top of the view's master mount
	Size  int64     `json:"size"`           // Join chooses one for 0.
	Since time.Time `json:"since"`
	// The layer ends with its Process, or when its JobFile goes.
	Process local.Process `json:"process,omitzero"`
	JobFile string        `json:"job_file,omitzero"`
	// Run tells one run of a scheduler's job from all others. Its last word counts the job's restarts.
	Run string `json:"run,omitzero"`
	// Guarded says that a directory above the view's top keeps some users out.
	Guarded bool `json:"guarded,omitzero"`
	// Keep is the directory that keeps the writes, if any, with the links in its path followed at the job's start.
	Keep []byte `json:"keep,omitempty"`
	Base Base   `json:"base"`
}

func (s Spec) user() access.User { return access.User{UID: s.UID, GIDs: s.GIDs} }

// Job is the same for all that share the layer, and for no others.
func (s Spec) Job() string {
	if s.JobFile != "" {
		return s.JobFile + " " + s.Run
	}
	return fmt.Sprint(s.Process)
}

func (s Spec) isKept() bool { return len(s.Keep) > 0 }

// Request is what it takes to make a layer.
type Request struct {
	Spec
	Rebase bool     // Keep may have been kept over another snapshot.
	Proof  *os.File // Keep as the caller opened it, or nil if root vouches for the path
	// Hold, unless nil, keeps the view until the new layer with that id is released.
	Hold func(id string) error
}

// Set is the layers of one agent.
type Set struct {
	dir     string
	limit   int64
	opened  time.Time
	release func(id string)
	saving  context.Context // of each copy out, which goes on when its caller has left

	// mu guards the map and each layer's state. It is never held across a copy.
	mu     sync.Mutex
	layers map[string]*layer
}

type layer struct {
	Spec
	state   // guarded by Set.mu
	id, dir string
	// busy is held while the layer is made, saved or removed. Only its own user waits for that.
	busy sync.Mutex

	unallocated bool      // Its size isn't set aside yet.
	allocated   time.Time // when this agent set it aside
	whole, gone bool
	unreadable  atomic.Int64            // of its last copy
	interrupt   context.CancelCauseFunc // ends the copy that is under way

	recording sync.Mutex                // held while the record is written or withdrawn
	progress  atomic.Pointer[time.Time] // when its work last got on
}

func (l *layer) path(name string) string { return filepath.Join(l.dir, name) }

// Open finds the layers that the last agent left in agentDir. With a limit of 0, all layers may
// take half of the free space. release is called when a layer needs its view no more, perhaps repeatedly.
func Open(agentDir string, limit int64, release func(id string)) (*Set, error) {
	s := &Set{dir: filepath.Join(agentDir, layersDir), limit: limit, opened: time.Now(), release: release, saving: context.Background(), layers: map[string]*layer{}}
	dirs, err := os.ReadDir(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	for _, dir := range dirs {
		l := &layer{id: dir.Name(), dir: filepath.Join(s.dir, dir.Name())}
		if !dir.IsDir() || !idPattern.MatchString(l.id) && !exists(l.path(baselineFile)) { // It is the site's own.
			continue
		}
		if err := l.recover(); err != nil {
			return nil, err
		}
		s.layers[l.id] = l
	}
	return s, err
}

// Resume sees to it that each layer that Open found ends with its job.
func (s *Set) Resume() {
	for _, l := range s.matching(func(*layer) bool { return true }) {
		go s.adopt(s.saving, l)
		go s.watch(l)
	}
}

// Join returns a layer's id, and the path of its overlay. It makes the layer, unless an earlier
// step of the job has.
func (s *Set) Join(ctx context.Context, r Request) (id, top string, err error) {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return "", "", err
	}
	if err := s.awaitEarlier(ctx, r.Spec); err != nil {
		return "", "", err
	}
	measured := time.Now()
	free, err := freeSpace(s.dir)
	if err != nil {
		return "", "", err
	}
	l, isNew, err := s.admit(r.Spec, free, measured)
	if err != nil {
		return "", "", err
	}
	if isNew {
		err = s.create(ctx, l, r)
	} else {
		err = s.share(l, r.Spec)
	}
	return l.id, l.path(topDir), err
}

// admit returns the job's layer, or else a new one, which is busy.
func (s *Set) admit(spec Spec, free int64, measured time.Time) (l *layer, isNew bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	space := room{limit: s.limit, free: free}
	for _, l := range s.layers {
		if l.unallocated || l.allocated.After(measured) { // The disk may not have counted it yet.
			space.free -= l.Size
		}
		switch {
		case l.UID != spec.UID:
			space.others += l.Size
		case spec.JobFile != "" && l.JobFile == spec.JobFile && l.Stage == running:
			return l, false, nil
		default:
			space.own += l.Size
			space.jobs++
		}
	}
	if spec.hadLayer() {
		return nil, false, errLayerEnded
	}
	if spec.Size, err = space.grant(spec.Size); err != nil {
		return nil, false, err
	}
	id := uuid.NewString()[24:]
	l = &layer{Spec: spec, id: id, dir: filepath.Join(s.dir, id), unallocated: true, state: state{Marked: true}}
	l.busy.Lock()
	l.noteProgress()
	s.layers[id] = l
	return l, true, nil
}

// share waits until the layer that another step is making is whole.
func (s *Set) share(l *layer, spec Spec) error {
	if len(s.matching(func(other *layer) bool { return other == l && l.whole })) == 0 {
		l.busy.Lock()
		defer l.busy.Unlock()
	}
	if s.hasEnded(l) || l.View != spec.View {
		return errLayerEnded
	}
	return nil
}

func (s *Set) create(ctx context.Context, l *layer, r Request) error {
	defer l.busy.Unlock()
	if err := s.build(ctx, l, r); err != nil {
		s.markEnded(l, time.Now())
		l.letGoSoon(answerTime / 2)
		return errors.Join(err, s.remove(l))
	}
	go s.watch(l)
	return nil
}

func (s *Set) build(ctx context.Context, l *layer, r Request) error {
	if err := l.makeDisk(ctx); err != nil {
		return fmt.Errorf("--writable: make the layer: %w; the worker needs mkfs.ext4, loop devices, and room in agent.dir", err)
	}
	s.mu.Lock()
	l.unallocated, l.allocated = false, time.Now()
	s.mu.Unlock()
	// With an index, the copy in would fetch each hard-linked file that it removes or replaces.
	if err := l.mountOverlay(ctx, overlayOrder{Indexed: !l.isKept()}); err != nil {
		return fmt.Errorf("--writable: %w; the worker needs overlayfs, so root should run `modprobe overlay`", err)
	}
	if l.isKept() {
		// With the record, the next agent can clear the mark of a start that this one doesn't finish.
		if err := cmp.Or(l.write(s.stateOf(l)), durable.SyncDir(filepath.Dir(l.dir))); err != nil {
			return err
		}
		if err := l.load(ctx, r, s.unsavedOf(l.UID)); err != nil {
			return fmt.Errorf("--writable=%q: %w", l.Keep, err)
		}
	}
	if err := l.hideDisk(); err != nil {
		return fmt.Errorf("--writable: %w", err)
	}
	if r.Hold != nil {
		if err := r.Hold(l.id); err != nil {
			return err
		}
	}
	return s.establish(l)
}

// matching returns layers, oldest first. It calls match with mu held.
func (s *Set) matching(match func(*layer) bool) (found []*layer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.layers {
		if match(l) {
			found = append(found, l)
		}
	}
	slices.SortFunc(found, func(a, b *layer) int { return a.Since.Compare(b.Since) })
	return found
}

// Over returns the Job of the layer over a view, or "".
func (s *Set) Over(view string) (job string, kept bool) {
	for _, l := range s.matching(func(l *layer) bool { return l.View == view }) {
		job, kept = l.Job(), l.isKept()
	}
	return job, kept
}

func (s *Set) unsavedOf(uid uint32) (ids []string) {
	for _, l := range s.matching(func(l *layer) bool { return l.UID == uid && l.Stage == unsaved }) {
		ids = append(ids, l.id)
	}
	return ids
}

// Unsaved counts the layers that have stayed after their jobs, or whose last copy hangs.
func (s *Set) Unsaved() int {
	return len(s.matching(func(l *layer) bool {
		return l.Stage == unsaved || l.Stage == ending && time.Since(*l.progress.Load()) > time.Minute
	}))
}

func (l *layer) isOpenTo(uid uint32) bool { return uid == 0 || uid == l.UID }

// List describes a user's layers, or all of them to root.
func (s *Set) List(uid uint32) (reports []*pb.Layer) {
	for _, l := range s.matching(func(l *layer) bool { return l.isOpenTo(uid) }) {
		reports = append(reports, s.report(l))
	}
	return reports
}

func (s *Set) report(l *layer) *pb.Layer {
	report := &pb.Layer{Id: l.id, Uid: l.UID, Size: l.Size, Keep: l.Keep, SinceUnix: l.Since.Unix()}
	if isMounted(l.path(diskDir)) {
		report.Free, _ = freeSpace(l.path(diskDir)) // It may have just gone.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	report.Starting, report.Ended, report.Failure = l.Stage == running && !l.whole, l.Stage != running, l.Failure
	return report
}
