package directory

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// format is the version of the state file and of the manifests beside it. The earlier
// ones lack only fields and keys.
const format = 4

// state is saved whenever it changes.
type state struct {
	Holds   []hold   `json:"holds"`
	LastIno tree.Ino `json:"last_ino"` // given to any file
	// Found is a hold that both the state and its copy lacked, until the others that they may lack have been named.
	Found uuid.UUID `json:"found,omitzero"`

	// CutShort is when a release command last failed, or was found unfinished.
	CutShort time.Time `json:"cut_short,omitzero"`

	// Of the snapshot last adopted: its path and its age.
	Newest []byte     `json:"newest"`
	Last   driver.Age `json:"last,omitzero"`

	// Looked has the look and the turn of each match that needs no other look, in order.
	Looked []uint64 `json:"looked,omitempty"`
	// Follow is the pattern that Looked goes with.
	Follow []byte `json:"follow,omitempty"`

	// Format 2 had Written for Last.
	Written time.Time `json:"written,omitzero"`
}

// stateFile never has a reader wait for the disk.
type stateFile struct {
	path    string
	keeper  *keeper
	current atomic.Pointer[state]

	mu      sync.Mutex
	unsaved bool
}

func loadState(path, follow string) (*stateFile, error) {
	s := &state{LastIno: tree.Root}
	err := durable.Load(path, 1, s)
	if err == nil {
		for i := range s.Holds {
			s.Holds[i].Manifest = s.Holds[i].UUID
			if s.Holds[i].Ready {
				s.Written = s.Holds[i].NewestCtime
			}
		}
		if matches, _ := filepath.Match(follow, string(s.Newest)); matches { // Open has checked the pattern.
			s.Follow = []byte(follow)
		}
		s.migrate(parsePattern(follow))
	} else if err = durable.LoadSince(path, 2, format-1, s); err == nil {
		s.migrate(parsePattern(follow))
	} else if err = durable.Load(path, format, s); errors.Is(err, durable.ErrDamaged) {
		slog.Warn("the directory driver's state is damaged; finding its holds again from the catalog", "path", path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	f := &stateFile{path: path}
	f.current.Store(s)
	return f, nil
}

// migrate gives the holds of an earlier format the ranks of their names, and has the matches looked at afresh.
func (s *state) migrate(p pattern) {
	rank := func(age *driver.Age, path []byte) {
		if age.FileSystem == "" && age.Series != sentSeries {
			age.Series, age.Rank, _ = dateIn(p.nameOf(string(path)), time.Now())
		}
	}
	s.Last.Time, s.Written, s.Looked = cmp.Or(s.Last.Time, s.Written), time.Time{}, nil
	rank(&s.Last, s.Newest)
	for i := range s.Holds {
		if h := &s.Holds[i]; h.Ready {
			h.Age.Time = cmp.Or(h.Age.Time, h.NewestCtime)
			rank(&h.Age, h.Path)
		}
	}
}

// get returns the state, which is never altered.
func (f *stateFile) get() *state { return f.current.Load() }

// update changes a copy of the state, which takes its place once it is durable.
func (f *stateFile) update(change func(*state)) error {
	defer f.keeper.sync()
	return f.apply(change, false)
}

// amend is update for a change that mustn't wait for room on the disk, and that a crash may undo.
func (f *stateFile) amend(change func(*state)) {
	if err := f.apply(change, true); err != nil {
		slog.Warn("could not save the directory driver's state; trying again with the next snapshot", "error", err)
	}
}

// catchUp saves what amend couldn't.
func (f *stateFile) catchUp() {
	f.mu.Lock()
	unsaved := f.unsaved
	f.mu.Unlock()
	if unsaved {
		f.amend(func(*state) {})
	}
}

func (f *stateFile) apply(change func(*state), regardless bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := *f.get()
	next.Holds = slices.Clone(next.Holds)
	change(&next)
	err := durable.Save(f.path, format, next)
	if err == nil || regardless {
		f.current.Store(&next)
		f.keeper.note(&next)
		f.unsaved = err != nil
	}
	return err
}

// edit returns a change to the state's record of h, if it still has one.
func edit(h *hold, change func(*hold)) func(*state) {
	return func(s *state) {
		if i := slices.IndexFunc(s.Holds, h.is); i >= 0 {
			change(&s.Holds[i])
		}
	}
}
