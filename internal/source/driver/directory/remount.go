package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// Snapshots of one block device have the same file system in them, so no identity tells them
// apart. Only a walk shows which mount has such a hold's snapshot, and each run makes its own.

// maxSearches bounds how often one recheck starts again because of a new mount.
const maxSearches = 3

var (
	// errRemounted has the source call Rehold, which makes that walk.
	errRemounted = fmt.Errorf("it may have been mounted again, here or under another name: %w", driver.ErrForgotten)
	// errUnmounted is no proof of a loss, since a rotation may take any time to mount the snapshot again.
	errUnmounted = errors.New("its mount point is gone or has another snapshot, and it isn't mounted elsewhere")
	errUnwalked  = errors.New("a mount that may have it can't be walked")
)

// mountID changes when something else is mounted.
type mountID struct{ mount, device uint64 }

func (t *top) mountID() mountID { return mountID{t.mount, t.device} }

// lasting is what no other mount will ever have, or zero before Linux 6.8, whose ids are smaller and used again.
func (id mountID) lasting() uint64 {
	if id.mount <= math.MaxInt32 || len(bootID()) == 0 {
		return 0
	}
	return hash(bootID(), id.mount, id.device)
}

// lookalike is a mount that has a hold's identity.
type lookalike struct {
	path string
	mountID
}

// sighting is what the last search for a hold's snapshot found.
type sighting struct {
	in     mountID     // or zero, if it was in none
	tried  []lookalike // in vain
	failed error       // why the walk of one of those didn't end
}

func (d *Driver) sighting(h *hold) sighting {
	stored, _ := d.mounts.Load(h.Manifest)
	s, _ := stored.(sighting)
	return s
}

// isDevice reports whether the snapshot is a mount of its own that can't be known by itself.
func (h *hold) isDevice() bool {
	return h.isMount() && h.Identity.Subvolume == none && !isAutomount(string(h.Path)) && h.kind() != plainCopy
}

// mayChangeIn reports whether the snapshot's files may change while it stays in that mount, as on NFS or FUSE.
func (h *hold) mayChangeIn(id mountID) bool { return h.Summed && unix.Major(id.device) == 0 }

// lookalikes returns the mounts that may have h's snapshot, with that at its own path first.
func (d *Driver) lookalikes(h *hold) (found []lookalike) {
	paths := []string{string(h.Path)}
	matches, _ := d.matches() // One that doesn't answer is no use.
	for _, m := range matches {
		if m.path != string(h.Path) {
			paths = append(paths, m.path)
		}
	}
	for _, path := range paths {
		if t, err := h.openAt(path); err == nil {
			found = append(found, lookalike{path, t.mountID()})
			t.Close()
		}
	}
	return found
}

// checkMounts is checkSight for a snapshot that the site mounts.
func (d *Driver) checkMounts(h *hold) error {
	seen := d.sighting(h)
	// The mount points come first, so that a mount made meanwhile shows in one look or the other.
	doubt := cmp.Or(d.checkMountPoint(h, seen.in), h.checkWay())
	if h.isDevice() && slices.ContainsFunc(d.lookalikes(h), func(l lookalike) bool { return !slices.Contains(seen.tried, l) }) {
		return errRemounted
	}
	return cmp.Or(seen.failed, doubt)
}

// checkMountPoint returns errUnmounted if h's mount point is gone, or has another mount than the last.
func (d *Driver) checkMountPoint(h *hold, last mountID) error {
	i := slices.IndexFunc(h.Way, step.isOwnMount)
	dir := ancestry(string(h.Path))[i]
	is, err := stepAt(dir)
	st, statErr := lstat(dir + "/.")
	switch err = cmp.Or(err, statErr); {
	case isMissing(err):
		return errUnmounted
	case err != nil || !is.Mount: // checkWay judges these.
	case is.FileSystem != h.Way[i].FileSystem || h.isDevice() && (st.Mnt_id != last.mount || !h.mayChangeIn(last)):
		return errUnmounted
	}
	return nil
}

// findRemounted follows h to the first lookalike whose walk succeeds, and notes those that it tried.
func (d *Driver) findRemounted(ctx context.Context, h *hold, walk func(path string) error) error {
	last, all := d.sighting(h), d.lookalikes(h)
	_, searched := d.mounts.Load(h.Manifest)
	var next sighting
	var found *lookalike
	for _, l := range all {
		next.tried = append(next.tried, l)
		if last.failed == nil && slices.Contains(last.tried, l) {
			continue
		}
		err := walk(l.path)
		differs := errors.Is(err, errChanging)
		if err == nil {
			found = &l
			break
		} else if ctx.Err() != nil || !differs && d.manifests.check(h) != nil { // Rehold must try again.
			return err
		} else if !differs {
			next.failed = fmt.Errorf("%w: %q: %v", errUnwalked, l.path, err) //nolint:errorlint // Its EIO is no file's.
		}
		// A restart mustn't let one changed or damaged file stop the rest, each of which has checks of its own.
		if !searched && l.path == string(h.Path) && (differs && h.mayChangeIn(l.mountID) || driver.IsDamage(err)) {
			found = &l
		} else if differs && !h.mayChangeIn(l.mountID) && h.LastMount != 0 && h.LastMount == l.lasting() { // It was edited.
			found = &l
		}
	}
	if found == nil {
		d.mounts.Store(h.Manifest, next)
		return nil
	}
	d.mounts.Store(h.Manifest, sighting{in: found.mountID})
	if mount := found.lasting(); mount != h.LastMount {
		h.LastMount = mount
		d.state.amend(edit(h, func(h *hold) { h.LastMount = mount }))
	}
	t, err := d.follow(h, found.path)
	if err == nil {
		t.Close()
	}
	return err
}

// search is check, after any walks that the last one called for.
func (d *Driver) search(ctx context.Context, h *hold, checked error, walk func(path string) error) error {
	due := errors.Is(checked, errRemounted) || errors.Is(checked, errUnwalked)
	for n := 0; due && n < maxSearches; n++ {
		if err := d.findRemounted(ctx, h, walk); err != nil {
			return fmt.Errorf("%w: %w", errRemounted, err)
		}
		if checked = d.check(h); errors.Is(checked, driver.ErrGone) { // No later mount may put that in doubt.
			h.Replaced = true
			d.state.amend(edit(h, func(h *hold) { h.Replaced = true }))
		}
		due = errors.Is(checked, errRemounted)
	}
	return checked
}

// recheck searches by h's manifest, if it has one. Rehold must do it otherwise.
func (d *Driver) recheck(ctx context.Context, h *hold, checked error) error {
	if !h.isDevice() || d.manifests.check(h) != nil {
		return checked
	}
	return d.search(ctx, h, checked, func(path string) error {
		t, err := h.openAt(path)
		if err != nil {
			return err
		}
		defer t.Close()
		return d.checkRecorded(ctx, &subject{top: t, kind: h.kind(), remounted: true}, h)
	})
}
