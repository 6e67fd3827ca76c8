package directory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os/exec"
	"slices"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// commandLimit is how long a hold or release command may take.
const commandLimit = 5 * time.Minute

// hold is an adopted snapshot.
type hold struct {
	UUID  uuid.UUID `json:"uuid"`
	Taken time.Time `json:"taken"`
	Path  []byte    `json:"path"`
	// Ready is false while the hold is being taken or released. One that a crash
	// left so is released.
	Ready bool `json:"ready"`

	Files       int64     `json:"files"`
	TopInode    uint64    `json:"top_inode"`
	TopCtime    tree.Time `json:"top_ctime"`
	NewestCtime time.Time `json:"newest_ctime"` // of any file, but no later than Taken
}

// check reports whether the snapshot's top is still the directory that was walked.
func (h *hold) check() error {
	var st unix.Stat_t
	err := unix.Stat(string(h.Path), &st)
	if isMissing(err) || err == nil && (st.Ino != h.TopInode || driver.TimeOf(st.Ctim) != h.TopCtime) {
		return fmt.Errorf("%w: %q was deleted or changed", driver.ErrGone, h.Path)
	} else if err != nil {
		return &fs.PathError{Op: "stat", Path: string(h.Path), Err: err}
	}
	return nil
}

func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ELOOP)
}

// find returns a hold, whether or not its snapshot is still there.
func (d *Driver) find(id uuid.UUID) (*hold, error) {
	for _, h := range d.current().Holds {
		if h.UUID == id && h.Ready {
			return &h, nil
		}
	}
	return nil, fmt.Errorf("%w: snapshot %s is not held", driver.ErrGone, id)
}

func (d *Driver) intact(id uuid.UUID) (*hold, error) {
	h, err := d.find(id)
	if err != nil {
		return nil, err
	}
	return h, h.check()
}

// holds sorts the ready holds by whether their snapshots are still there.
func (d *Driver) holds() (intact, gone []hold, err error) {
	for _, h := range d.current().Holds {
		if !h.Ready {
			continue
		}
		switch err := h.check(); {
		case err == nil:
			intact = append(intact, h)
		case errors.Is(err, driver.ErrGone):
			gone = append(gone, h)
		default:
			return nil, nil, err
		}
	}
	return intact, gone, nil
}

// Held implements driver.Driver.
func (d *Driver) Held(context.Context) (held []driver.Snapshot, err error) {
	intact, _, err := d.holds()
	for _, h := range intact {
		held = append(held, driver.Snapshot{UUID: h.UUID, Taken: h.Taken})
	}
	return held, err
}

// Take implements driver.Driver. It walks the whole snapshot.
func (d *Driver) Take(ctx context.Context) (driver.Snapshot, error) {
	if err := d.sweep(ctx, nil); err != nil {
		return driver.Snapshot{}, err
	}
	path, err := d.newestOfSite()
	if err != nil {
		return driver.Snapshot{}, err
	}
	intact, gone, err := d.holds()
	if err != nil {
		return driver.Snapshot{}, err
	}
	var previous uuid.UUID
	if n := len(intact); n > 0 {
		if previous = intact[n-1].UUID; string(intact[n-1].Path) == path {
			return driver.Snapshot{}, driver.ErrNothingNew
		}
	}
	// With a new snapshot in sight, the missing ones aren't merely unmounted.
	if err := d.sweep(ctx, gone); err != nil {
		return driver.Snapshot{}, err
	}
	h := hold{UUID: uuid.New(), Taken: time.Now().UTC(), Path: []byte(path)}
	if err := d.adopt(ctx, &h, previous); err != nil {
		return driver.Snapshot{}, err
	}
	return driver.Snapshot{UUID: h.UUID, Taken: h.Taken}, nil
}

// adopt records the hold before it runs the command, so that none can leak. The
// next Take clears up after a failure.
func (d *Driver) adopt(ctx context.Context, h *hold, previous uuid.UUID) error {
	if err := d.update(func(s *state) { s.Holds = append(s.Holds, *h) }); err != nil {
		return err
	}
	if err := run(ctx, d.config.Hold, h); err != nil {
		return err
	}
	lastIno, err := d.record(ctx, h, previous)
	if err != nil {
		return err
	}
	h.Ready = true
	return d.update(func(s *state) { s.Holds[len(s.Holds)-1], s.Newest, s.LastIno = *h, h.Path, lastIno })
}

// sweep ends the holds given and those left unfinished. Their release commands
// may fail, since nothing may be held.
func (d *Driver) sweep(ctx context.Context, gone []hold) error {
	d.releasing.Lock()
	defer d.releasing.Unlock()
	for _, h := range d.current().Holds {
		if h.Ready && !slices.ContainsFunc(gone, func(g hold) bool { return g.UUID == h.UUID }) {
			continue
		}
		if err := run(ctx, d.config.Release, &h); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			slog.Warn("could not release a snapshot that may not be held", "error", err)
		}
		if err := d.forget(h.UUID); err != nil {
			return err
		}
	}
	return nil
}

// Release implements driver.Driver. It never deletes the directory.
func (d *Driver) Release(ctx context.Context, id uuid.UUID) error {
	d.releasing.Lock()
	defer d.releasing.Unlock()
	h, err := d.find(id)
	if errors.Is(err, driver.ErrGone) {
		return nil
	}
	setReady := func(ready bool) error {
		return d.update(func(s *state) {
			s.Holds[slices.IndexFunc(s.Holds, func(h hold) bool { return h.UUID == id })].Ready = ready
		})
	}
	if err := setReady(false); err != nil {
		return err
	}
	if err := run(ctx, d.config.Release, h); err != nil && !errors.Is(h.check(), driver.ErrGone) {
		return errors.Join(err, setReady(true))
	}
	return d.forget(id)
}

func (d *Driver) forget(id uuid.UUID) error {
	if err := d.manifest(id).delete(); err != nil {
		return err
	}
	return d.update(func(s *state) { s.Holds = slices.DeleteFunc(s.Holds, func(h hold) bool { return h.UUID == id }) })
}

func run(ctx context.Context, command []string, h *hold) error {
	if len(command) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, commandLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, command[0], slices.Concat(command[1:], []string{string(h.Path)})...)
	cmd.WaitDelay = time.Second
	_, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return fmt.Errorf("the command %q failed (%w) and said %.300q", cmd.Args, err, bytes.TrimSpace(exit.Stderr))
	} else if err != nil {
		return fmt.Errorf("run %q: %w", cmd.Args, err)
	}
	return nil
}
