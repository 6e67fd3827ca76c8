// Package directory is the driver for snapshots that show as directories, and
// for plain copies that Publish has sealed. It assumes nothing of the file system but POSIX, so it walks
// each snapshot in full when it adopts it, and keeps what it saw as a manifest.
// Listings and diffs come from manifests, and a file is read only while it is as
// its manifest says. Where the file system doesn't keep a snapshot from changing, the
// manifest has checksums of the contents too.
package directory

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/config"
	"farsnap/internal/source/driver"
)

// Driver implements driver.Driver.
type Driver struct {
	driver.Defaults
	config    config.Directory
	pattern   pattern
	excluded  []string // source.exclude_nested
	state     *stateFile
	manifests *manifests
	opened    time.Time
	probes    probes
	steps     atomic.Int64
	mounts    sync.Map          // the sighting of each hold that isDevice, by manifest
	refusals  sync.Map          // the last holdRefusal of each hold, by manifest
	published func() driver.Age // or nil, if the driver's own record must do
	catalog   func(uuid.UUID) (driver.Listing, error)

	fence    driver.Fence // nil for a single source
	mirrored []byte       // what Mirror last made the state

	deployment string        // see UseShelter
	chosen     driver.Folder // likewise
	kept       keeper
	knownUntil time.Time // when the newest hold of the state that this run found was taken

	releasing sync.Mutex // so that a hold's release command runs once

	// accounted says that the state has every hold that a job needs, so that any other snapshot may be released.
	accounted atomic.Bool
	upgraded  sync.Once // for noteUnidentified

	// This belongs to Take, Rehold and ReleaseStrays, which don't overlap.
	hangs      map[uint64]givenUp // by their matches' turns
	rulesTried string             // those under which the last snapshot can't be adopted again
	inherited  map[string]bool    // the paths that were there at first, which an earlier run may hold

	stalled atomic.Pointer[driver.Problem] // what the last Take found amiss
	passed  atomic.Pointer[[]string]       // its notes on the matches that it passed over
	strays  atomic.Pointer[[]string]       // the paths that a lost state may have held
}

var _ driver.Reholder = (*Driver)(nil)

// Open opens the driver, which keeps its manifests in stateDir.
func Open(cfg config.Directory, stateDir string) (*Driver, error) {
	if _, err := filepath.Match(cfg.Follow, ""); err != nil || !filepath.IsAbs(cfg.Follow) {
		return nil, fmt.Errorf("follow = %q is not a pattern of absolute paths; write it like \"/tank/.zfs/snapshot/*\"", cfg.Follow)
	}
	if err := cfg.CheckHolding(); err != nil {
		return nil, err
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
	d := &Driver{config: cfg, pattern: parsePattern(cfg.Follow), opened: time.Now(), hangs: map[uint64]givenUp{}}
	var err error
	if d.state, err = loadState(filepath.Join(stateDir, "directory.json"), cfg.Follow); err != nil {
		return nil, err
	}
	d.state.keeper, d.knownUntil = &d.kept, lastTaken(d.state.get().Holds)
	if slices.ContainsFunc(d.state.get().Holds, isAbandoned) {
		d.state.amend(func(s *state) { s.CutShort = d.opened.UTC() })
	}
	d.manifests = &manifests{dir: filepath.Join(stateDir, "manifests"), state: d.state}
	if err := d.manifests.mend(); err != nil {
		return nil, err
	}
	return d, nil
}

// UseGuard implements driver.Driver.
func (d *Driver) UseGuard(published func() driver.Age) { d.published = published }

// UseCatalog implements driver.Driver.
func (d *Driver) UseCatalog(open func(uuid.UUID) (driver.Listing, error)) { d.catalog = open }

// Close implements driver.Driver.
func (d *Driver) Close() error {
	d.kept.close()
	return d.manifests.close()
}

// Notes implements driver.Driver.
func (d *Driver) Notes() []string {
	notes := []string{"The directory driver finds changes by walking all of each snapshot, which takes time in proportion to the number of files."}
	if len(d.config.Hold) == 0 {
		notes = append(notes, fmt.Sprintf("No hold command is set, so the site must keep each snapshot for %v. Pins are evacuated after half of that.", d.config.KeptFor))
	}
	if passed := d.passed.Load(); passed != nil {
		notes = append(notes, *passed...)
	}
	if strays := d.strays.Load(); strays != nil {
		notes = append(notes, fmt.Sprintf("The source has lost its record of what it held. If no destination uses %s, run the release command on them.", quoteSome(*strays)))
	}
	return notes
}

// namedPaths is how many paths a note names.
const namedPaths = 5

func quoteSome(paths []string) string {
	var quoted []string
	for _, path := range paths[:min(len(paths), namedPaths)] {
		quoted = append(quoted, fmt.Sprintf("%q", path))
	}
	if len(paths) > namedPaths {
		quoted = append(quoted, "and others")
	}
	return strings.Join(quoted, ", ")
}

// Problems implements driver.Driver.
func (d *Driver) Problems() []driver.Problem {
	problems := append(d.unheldProblems(), d.kept.problems()...)
	if p := d.stalled.Load(); p != nil {
		return append([]driver.Problem{*p}, problems...)
	}
	return problems
}
