package directory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// hold is an adopted snapshot.
type hold struct {
	UUID  uuid.UUID `json:"uuid"`
	Taken time.Time `json:"taken"`
	Path  []byte    `json:"path"`
	// Manifest starts its keys. The UUID can't, since it depends on what the walk finds.
	Manifest uuid.UUID `json:"manifest"`
	// Summed says that the manifest has checksums of the contents, and Sealed that its last key was written.
	Summed bool `json:"summed,omitempty"`
	Sealed bool `json:"sealed,omitempty"`
	// Ready is false while the hold is being taken or released. One that a crash
	// left so is released.
	Ready bool `json:"ready"`
	// Inherited says, of one that isn't ready, that a run whose state is lost may hold its
	// directory for jobs. Commanded says that its own hold command succeeded.
	Inherited bool `json:"inherited,omitempty"`
	Commanded bool `json:"commanded,omitempty"`
	// Replaced says that it is gone, though another snapshot may have its identity.
	Replaced bool `json:"replaced,omitempty"`
	// Released says that it is gone and its release command has run. It stays only for its manifest.
	Released bool `json:"released,omitempty"`

	Files       int64     `json:"files"`
	TopInode    uint64    `json:"top_inode"`
	TopCtime    tree.Time `json:"top_ctime"`
	NewestCtime time.Time `json:"newest_ctime"` // of any file, but no later than Taken

	// A hold of an earlier format lacks these. It gets Identity and Way when it is next seen.
	Trust    kind       `json:"kind,omitempty"`
	Age      driver.Age `json:"age,omitzero"`
	Identity identity   `json:"identity,omitzero"`
	Way      []step     `json:"way,omitempty"`
	// Made is when the site took it, from which kept_for counts.
	Made time.Time `json:"made,omitzero"`
	// LastMount is the mount that it was last seen in, as mountID.lasting gives it.
	LastMount uint64 `json:"last_mount,omitempty"`
	// Unlisted has the paths of some of the directories that couldn't be read.
	Unlisted [][]byte `json:"unlisted,omitempty"`
	// Rules are the settings under which it was adopted: see Driver.rules.
	Rules string `json:"rules,omitempty"`
}

func (h *hold) is(other hold) bool { return h.Manifest == other.Manifest }

func (h *hold) kind() kind {
	switch {
	case h.Trust != "":
		return h.Trust
	case h.Summed:
		return plainCopy
	}
	return snapshot
}

// isMount reports whether the snapshot is a mount of its own.
func (h *hold) isMount() bool {
	return slices.ContainsFunc(h.Way, step.isOwnMount)
}

func (h *hold) snapshot() driver.Snapshot {
	return driver.Snapshot{UUID: h.UUID, Taken: h.Taken, Age: h.Age, Made: cmp.Or(h.Made, h.Taken)}
}

func (s *state) newestHold() (newest hold) {
	for _, h := range s.Holds {
		if h.Ready {
			newest = h
		}
	}
	return newest
}

// find returns a hold, whether or not its snapshot is still there.
func (d *Driver) find(id uuid.UUID) (*hold, error) {
	for _, h := range d.state.get().Holds {
		if h.UUID == id && h.Ready {
			return &h, nil
		}
	}
	return nil, fmt.Errorf("%w: snapshot %s is not held", driver.ErrGone, id)
}

// checked is a hold with the answer to a look for its snapshot.
type checked struct {
	hold
	err error
}

func (c checked) isGone() bool { return errors.Is(c.err, driver.ErrGone) }

// hasLeft reports whether a check has shown that a hold's path is no longer its snapshot's.
func hasLeft(checked error) bool {
	return errors.Is(checked, driver.ErrGone) || errors.Is(checked, errUnmounted)
}

// holds looks for the snapshots of all the ready holds at once.
func (d *Driver) holds() (all []checked) {
	for _, h := range d.state.get().Holds {
		if h.Ready {
			all = append(all, checked{hold: h})
		}
	}
	var looks sync.WaitGroup
	for i := range all {
		looks.Go(func() { all[i].err = d.check(&all[i].hold) })
	}
	looks.Wait()
	return all
}

// Held implements driver.Driver.
func (d *Driver) Held(context.Context) (held []driver.Snapshot, err error) {
	for _, h := range slices.DeleteFunc(d.holds(), checked.isGone) {
		s := h.snapshot()
		if s.Doubt = h.err; s.Doubt == nil {
			s.Doubt = d.manifests.check(&h.hold)
		}
		held = append(held, s)
	}
	return held, nil
}

// sweep ends the holds that it is told to. Their release commands may fail, since nothing may be held.
func (d *Driver) sweep(ctx context.Context, ends func(hold) bool) error {
	d.releasing.Lock()
	defer d.releasing.Unlock()
	for _, h := range d.state.get().Holds {
		if !ends(h) {
			continue
		}
		if err := d.runRelease(ctx, &h); ctx.Err() != nil {
			return ctx.Err()
		} else if errors.Is(err, errFenced) {
			return err
		} else if err != nil {
			slog.Warn("could not release a snapshot that may not be held", "error", err)
		}
		d.forget(&h)
	}
	return nil
}

// releaseGone is sweep for a hold that is gone, and whose manifest is still of use.
func (d *Driver) releaseGone(ctx context.Context, h *hold) {
	d.releasing.Lock()
	defer d.releasing.Unlock()
	if err := d.runRelease(ctx, h); err != nil {
		slog.Warn("could not release a snapshot that is gone", "error", err)
	}
	d.state.amend(edit(h, func(h *hold) { h.Replaced, h.Released = true, ctx.Err() == nil }))
}

// isAbandoned reports whether the hold's adoption or release didn't end, and nobody can need it.
func isAbandoned(h hold) bool { return !h.Ready && !h.Inherited }

// Release implements driver.Driver. It never deletes the directory, and needs no room on the disk.
func (d *Driver) Release(ctx context.Context, id uuid.UUID) error {
	d.releasing.Lock()
	defer d.releasing.Unlock()
	h, err := d.find(id)
	if errors.Is(err, driver.ErrGone) {
		return nil
	}
	left := hasLeft(d.check(h)) // This finds its present name.
	d.state.amend(edit(h, func(h *hold) { h.Ready = false }))
	if err := d.runRelease(ctx, h); err != nil && !left {
		d.state.amend(edit(h, func(h *hold) { h.Ready = true }))
		return err
	}
	d.forget(h)
	return nil
}

func (d *Driver) forget(h *hold) {
	d.state.amend(func(s *state) { s.Holds = slices.DeleteFunc(s.Holds, h.is) })
	d.manifests.delete(h)
	d.mounts.Delete(h.Manifest)
}

// sharers returns the other holds that the site's hold on h's path stands for.
func (d *Driver) sharers(h *hold) (others []hold) {
	for _, other := range d.state.get().Holds {
		if h.is(other) || !bytes.Equal(other.Path, h.Path) {
			continue
		}
		if !other.Ready && other.Inherited || other.Ready && !hasLeft(d.check(&other)) && bytes.Equal(other.Path, h.Path) {
			others = append(others, other)
		}
	}
	return others
}

// runHold runs the hold command, unless it has been run for another hold of the same directory.
func (d *Driver) runHold(ctx context.Context, h *hold) error {
	if slices.ContainsFunc(d.sharers(h), func(other hold) bool { return other.Ready || other.Commanded }) {
		return nil
	}
	return d.holdCommand(ctx, string(h.Path))
}

// runRelease runs the release command, unless another hold has the same directory.
func (d *Driver) runRelease(ctx context.Context, h *hold) error {
	if h.Released || len(d.sharers(h)) > 0 {
		return nil
	}
	return d.releaseCommand(ctx, string(h.Path))
}

// Home implements driver.Driver. This driver tells file systems apart by itself.
func (d *Driver) Home() string { return "the directory driver" }
