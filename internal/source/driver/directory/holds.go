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
	// Manifest starts its keys. The UUID can't, since it depends on what the walk finds.
	Manifest uuid.UUID `json:"manifest"`
	// Summed says that the manifest has checksums of the contents.
	Summed bool `json:"summed,omitempty"`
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
	st, err := statTop(string(h.Path))
	if errors.Is(err, driver.ErrGone) || err == nil && (st.Ino != h.TopInode || driver.TimeOf(st.Ctim) != h.TopCtime) {
		return fmt.Errorf("%w: %q was deleted or changed", driver.ErrGone, h.Path)
	}
	return err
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

// sweep ends the holds given and those left unfinished. Their release commands
// may fail, since nothing may be held.
func (d *Driver) sweep(ctx context.Context, gone []hold) error {
	d.releasing.Lock()
	defer d.releasing.Unlock()
	for _, h := range d.current().Holds {
		if h.Ready && !slices.ContainsFunc(gone, func(g hold) bool { return g.Manifest == h.Manifest }) {
			continue
		}
		if err := d.runAlone(ctx, d.config.Release, &h); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			slog.Warn("could not release a snapshot that may not be held", "error", err)
		}
		if err := d.forget(&h); err != nil {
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
	if err := d.runAlone(ctx, d.config.Release, h); err != nil && !errors.Is(h.check(), driver.ErrGone) {
		return errors.Join(err, setReady(true))
	}
	return d.forget(h)
}

func (d *Driver) forget(h *hold) error {
	if err := d.manifest(h).delete(); err != nil {
		return err
	}
	return d.update(func(s *state) {
		s.Holds = slices.DeleteFunc(s.Holds, func(other hold) bool { return other.Manifest == h.Manifest })
	})
}

// runAlone runs a hold or release command, unless another hold has the same directory.
func (d *Driver) runAlone(ctx context.Context, command []string, h *hold) error {
	for _, other := range d.current().Holds {
		if other.Ready && other.Manifest != h.Manifest && bytes.Equal(other.Path, h.Path) && other.check() == nil {
			return nil
		}
	}
	return run(ctx, command, h)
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
