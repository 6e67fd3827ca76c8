// Package directory is the driver for snapshots that show as directories, and
// for plain copies. It assumes nothing of the file system but POSIX, so it walks
// each snapshot in full when it adopts it, and keeps what it saw as a manifest.
// Listings and diffs come from manifests, and a file is read only while it is as
// its manifest says. Where the file system doesn't keep a snapshot from changing, the
// manifest has checksums of the contents too.
package directory

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// format is the version of the state file and of the manifests beside it. Format 1
// lacks only fields and keys.
const format = 2

// Driver implements driver.Driver.
type Driver struct {
	config    config.Directory
	statePath string
	db        *pebble.DB

	releasing sync.Mutex // so that a hold's release command runs once

	mu    sync.Mutex
	state state
	// stalled is what the last Take found amiss. wentBack lasts until a snapshot is adopted.
	stalled, wentBack *driver.Problem
}

// state is saved whenever it changes.
type state struct {
	Holds   []hold   `json:"holds"`
	Newest  []byte   `json:"newest"`   // the path last adopted
	LastIno tree.Ino `json:"last_ino"` // given to any file
	// Written is when the snapshot last adopted was last written to. None older follows it.
	Written time.Time `json:"written,omitzero"`
	// Seen has the matches that were there when one was last adopted or turned down,
	// in order. Only the others can be newer.
	Seen []uint64 `json:"seen,omitempty"`
	// Follow is the pattern that those two go with.
	Follow []byte `json:"follow,omitempty"`
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Open opens the driver, which keeps its manifests in stateDir.
func Open(cfg config.Directory, stateDir string) (*Driver, error) {
	if _, err := filepath.Match(cfg.Follow, ""); err != nil || !filepath.IsAbs(cfg.Follow) {
		return nil, fmt.Errorf("follow = %q is not a pattern of absolute paths; write it like \"/tank/.zfs/snapshot/*\"", cfg.Follow)
	}
	for _, command := range [][]string{cfg.Hold, cfg.Release} {
		if len(command) == 0 {
			continue
		}
		if _, err := exec.LookPath(command[0]); err != nil {
			return nil, fmt.Errorf("%w; hold and release are each a list of a program and its arguments, and no shell reads them", err)
		}
	}
	if err := os.MkdirAll(stateDir, 0o700); err != nil {
		return nil, err
	}
	d := &Driver{config: cfg, statePath: filepath.Join(stateDir, "directory.json")}
	err := d.load()
	if err != nil {
		return nil, err
	}
	d.db, err = pebble.Open(filepath.Join(stateDir, "manifests"), &pebble.Options{
		Logger: quietLogger{pebble.DefaultLogger}, CacheSize: 256 << 20, MemTableSize: 32 << 20,
		// The default is the oldest, which cannot tell a damaged log from a torn one.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		// Pebble's default ends the process. The read's error is enough.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		return nil, fmt.Errorf("open the manifests in %s: %w", stateDir, err)
	}
	return d, nil
}

func (d *Driver) load() error {
	s := &d.state
	s.LastIno = tree.Root
	if durable.Load(d.statePath, 1, s) == nil {
		for i := range s.Holds {
			s.Holds[i].Manifest = s.Holds[i].UUID
			if s.Holds[i].Ready {
				s.Written = s.Holds[i].NewestCtime
			}
		}
		if matches, _ := filepath.Match(d.config.Follow, string(s.Newest)); matches { // Open has checked the pattern.
			s.Follow = []byte(d.config.Follow)
		}
		return nil
	}
	err := durable.Load(d.statePath, format, s)
	if errors.Is(err, durable.ErrDamaged) {
		// A destination can make good a lost state.
		slog.Warn("the directory driver's state is damaged; starting without it", "path", d.statePath)
		return os.RemoveAll(filepath.Join(filepath.Dir(d.statePath), "manifests"))
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Close implements driver.Driver.
func (d *Driver) Close() error { return d.db.Close() }

// Notes implements driver.Driver.
func (d *Driver) Notes() []string {
	notes := []string{"The directory driver finds changes by walking all of each snapshot, which takes time in proportion to the number of files."}
	if len(d.config.Hold) == 0 {
		notes = append(notes, "No hold command is set, so deleting a snapshot breaks the jobs that use it.")
	}
	return notes
}

// Problems implements driver.Troubled.
func (d *Driver) Problems() (problems []driver.Problem) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range []*driver.Problem{d.stalled, d.wentBack} {
		if p != nil {
			problems = append(problems, *p)
		}
	}
	return problems
}

func (d *Driver) current() state {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.state
}

// update changes a copy of the state, which takes its place once it is durable.
func (d *Driver) update(change func(*state)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	next := d.state
	next.Holds = slices.Clone(next.Holds)
	change(&next)
	if err := durable.Save(d.statePath, format, next); err != nil {
		return err
	}
	d.state = next
	return nil
}
