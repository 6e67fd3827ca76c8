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
	// HeldBy is the Driver.commandID under which the site is known to hold it. With any other, the command is run again.
	HeldBy uint64 `json:"held_by,omitempty"`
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

// needsSeal reports whether only its seal tells a copy from a later one that gets its inode number.
func (h *hold) needsSeal() bool { return h.kind() == plainCopy && !h.Identity.isUnique() }

func (h *hold) snapshot() driver.Snapshot {
	earliest := h.NewestCtime
	if h.Age.FileSystem != "" { // btrfs says when it took it.
		earliest = h.Made
	}
	gradual := h.kind() == plainCopy || h.kind() == image
	return driver.Snapshot{UUID: h.UUID, Taken: h.Taken, Age: h.Age, Made: cmp.Or(h.Made, h.Taken), Earliest: earliest, Gradual: gradual}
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

// holds looks for the snapshots of all the ready holds.
func (d *Driver) holds() []checked { return d.checkAll(func(h hold) bool { return h.Ready }) }

// checkAll looks for the snapshots of some holds at once.
func (d *Driver) checkAll(wanted func(hold) bool) (all []checked) {
	for _, h := range d.state.get().Holds {
		if wanted(h) {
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

// sweep ends the holds that it is told to. One whose present name can't be learnt in time is left to the next sweep.
func (d *Driver) sweep(ctx context.Context, ends func(hold) bool) error {
	d.releasing.Lock()
	defer d.releasing.Unlock()
	for _, h := range d.state.get().Holds {
		if !ends(h) {
			continue
		}
		seen := d.check(&h)
		if errors.Is(seen, errSilent) {
			d.state.amend(edit(&h, func(h *hold) { h.Inherited = false }))
			continue
		} else if !h.Ready && d.mayHitUnknown(&h, seen) {
			continue
		}
		if err := d.tryRelease(ctx, &h); err != nil {
			return err
		}
		d.forget(&h)
	}
	return nil
}

// mayHitUnknown reports whether another snapshot has taken h's name, while the state may be an old copy that lacks a job's hold on it.
func (d *Driver) mayHitUnknown(h *hold, seen error) bool {
	if d.accounted.Load() || !hasLeft(seen) || h.Released || len(d.config.Release) == 0 {
		return false
	}
	_, err := lstat(string(h.Path))
	return !isMissing(err)
}

// tryRelease lets the command fail, since nothing may be held. Its error says that the command has yet to be run.
func (d *Driver) tryRelease(ctx context.Context, h *hold) error {
	if err := d.runRelease(ctx, h); ctx.Err() != nil {
		return ctx.Err()
	} else if errors.Is(err, errFenced) {
		return err
	} else if err != nil {
		slog.Warn("could not release a snapshot that may not be held", "error", err)
	}
	return nil
}

// releaseGone is sweep for a hold that is gone, and whose manifest is still of use.
func (d *Driver) releaseGone(ctx context.Context, h *hold) error {
	d.releasing.Lock()
	defer d.releasing.Unlock()
	err := d.tryRelease(ctx, h)
	if err == nil {
		d.state.amend(edit(h, func(h *hold) { h.Replaced, h.Released = true, true }))
	}
	return err
}

// isUnfinished reports whether the hold's adoption didn't end.
func (h *hold) isUnfinished() bool { return !h.Ready && h.UUID == none }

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
	seen := d.check(h)
	left := hasLeft(seen) || seen != nil && driver.IsBreak(ctx)
	d.state.amend(edit(h, func(h *hold) { h.Ready = false }))
	if err := d.runRelease(ctx, h); err != nil && (!left || errors.Is(err, errFenced)) {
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
	d.refusals.Delete(h.Manifest)
}

// neighbours returns the other holds that may be at h's path, and that jobs may need.
func (d *Driver) neighbours(h *hold) []checked {
	others := d.checkAll(func(other hold) bool { return !h.is(other) && (other.Ready || other.Inherited) })
	return slices.DeleteFunc(others, func(other checked) bool { return !bytes.Equal(other.Path, h.Path) || hasLeft(other.err) })
}

// twins returns the other holds that are known to be of the directory which is at h's path.
func (d *Driver) twins(h *hold) []checked {
	return slices.DeleteFunc(d.neighbours(h), func(other checked) bool {
		return other.err != nil || other.needsSeal() && !other.Age.Time.Equal(h.Age.Time)
	})
}

// commandedTwin returns a hold that stands for h's directory at the site, if there is one.
func (d *Driver) commandedTwin(h *hold) *hold {
	for _, other := range d.twins(h) {
		if other.Ready || other.Commanded {
			return &other.hold
		}
	}
	return nil
}

// runHold runs the hold command if it must. That goes by name, so it counts only if the snapshot has kept that.
func (d *Driver) runHold(ctx context.Context, h *hold) error {
	if len(d.config.Hold) == 0 {
		h.HeldBy = d.commandID() // A later command then knows that it is new.
		return nil
	} else if twin := d.commandedTwin(h); twin != nil && twin.Age.Time.Equal(h.Age.Time) {
		h.HeldBy = twin.HeldBy
		return nil
	} else if twin != nil { // The site has used that directory again, so the state may be an old copy.
		_ = d.holdAgain(ctx, h) // RenewHolds tries again.
		return nil
	}
	h.HeldBy = d.commandID()
	return cmp.Or(d.holdCommand(ctx, h), d.checkHit(h, h.Inherited))
}

// checkStill returns errMoved if h's snapshot has left that path.
func (h *hold) checkStill(path string) error {
	t, err := h.openAt(path)
	if errors.Is(err, errAnother) || isMissing(err) {
		return errMoved
	} else if err == nil {
		t.Close()
	}
	return err
}

// holdAgain returns the command's failure, unless a rotation has made it miss.
func (d *Driver) holdAgain(ctx context.Context, h *hold) error {
	err := d.holdCommand(ctx, h)
	if err != nil {
		slog.Info("could not hold a snapshot that may be held already", "error", err)
	}
	if d.checkHit(h, !d.accounted.Load()) != nil { // It was most likely held already.
		return nil
	} else if err == nil {
		h.HeldBy = d.commandID()
		d.state.amend(edit(h, func(recorded *hold) { recorded.HeldBy = h.HeldBy }))
	}
	return err
}

// runRelease runs the release command on h's present name, unless that may end the site's hold for another.
func (d *Driver) runRelease(ctx context.Context, h *hold) error {
	if h.Released || len(d.config.Release) == 0 {
		return nil
	}
	var err error
	here := d.locateHold(ctx, h) == nil
	if !slices.ContainsFunc(d.neighbours(h), func(other checked) bool { return !here || other.err == nil || other.Identity.is(h.Identity) }) {
		err = d.releaseName(ctx, h)
	}
	if was := h.Path; ctx.Err() == nil && d.locateHold(ctx, h) == nil && !bytes.Equal(h.Path, was) {
		return d.runRelease(ctx, h)
	}
	return err
}

// locateHold is check, with the walk that alone can follow a mount to its present name.
func (d *Driver) locateHold(ctx context.Context, h *hold) error { return d.recheck(ctx, h, d.check(h)) }

// releaseName holds again each snapshot that the command may have hit: the same one under another
// path, and any that was renamed meanwhile. One that is out of sight is left to RenewHolds.
func (d *Driver) releaseName(ctx context.Context, h *hold) error {
	before := d.state.get().Holds
	isSame := func(other hold) bool {
		return other.Ready && other.Identity.is(h.Identity) && (other.Age.Time.Equal(h.Age.Time) || h.Identity.isUnique() && !h.isDevice())
	}
	for _, other := range before {
		if isSame(other) {
			d.doubtHeld(&other)
		}
	}
	err := d.releaseCommand(ctx, string(h.Path))
	for _, now := range d.holds() {
		renamed := slices.ContainsFunc(before, func(was hold) bool { return was.is(now.hold) && !bytes.Equal(was.Path, now.Path) })
		if now.is(*h) || now.isGone() || now.err == nil && !renamed && !isSame(now.hold) {
			continue
		}
		if d.doubtHeld(&now.hold); d.recheck(ctx, &now.hold, now.err) == nil {
			_ = d.holdAgain(context.WithoutCancel(ctx), &now.hold) // RenewHolds tries again.
		}
	}
	return err
}

func (d *Driver) doubtHeld(h *hold) {
	if h.HeldBy != 0 {
		d.state.amend(edit(h, func(h *hold) { h.HeldBy = 0 }))
	}
}

// Home implements driver.Driver. This driver tells file systems apart by itself.
func (d *Driver) Home() string { return "the directory driver" }
