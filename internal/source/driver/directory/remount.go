package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"farsnap/internal/source/driver"
)

// Snapshots of one block device have the same file system in them, so no identity tells them
// apart. Once such a hold's mount has changed, only a walk shows where its snapshot is.

// errRemounted has the source call Rehold, which makes that walk.
var errRemounted = fmt.Errorf("it may have been mounted again, here or under another name: %w", driver.ErrForgotten)

// isDevice reports whether the snapshot is a mount of its own that can't be known by itself.
func (h *hold) isDevice() bool {
	return h.isMount() && h.Identity.Subvolume == none && !isAutomount(string(h.Path)) && h.kind() != plainCopy
}

// sameMount reports whether t is the mount that h was last seen in. The first that a run sees is taken to be.
func (d *Driver) sameMount(h *hold, t *top) bool {
	now := [2]uint64{t.mount, t.device}
	was, _ := d.mounts.LoadOrStore(h.Manifest, now)
	return was == now
}

// lookalikes returns the paths at which a snapshot with h's identity is mounted, its own first.
func (d *Driver) lookalikes(h *hold) (paths []string) {
	matches, _ := d.matches() // One that doesn't answer is no use.
	for _, m := range matches {
		if m.path != string(h.Path) {
			paths = append(paths, m.path)
		}
	}
	return slices.DeleteFunc(slices.Insert(paths, 0, string(h.Path)), func(path string) bool {
		t, err := h.openAt(path)
		if err == nil {
			t.Close()
		}
		return err != nil
	})
}

// findRemounted follows h to the lookalike that is as its manifest says. It notes that h is gone if there is none.
func (d *Driver) findRemounted(ctx context.Context, h *hold) error {
	for _, path := range d.lookalikes(h) {
		t, err := h.openAt(path)
		if err != nil {
			return err
		}
		err = d.checkRecorded(ctx, &subject{top: t, kind: h.kind()}, h)
		t.Close()
		if errors.Is(err, errChanging) {
			continue
		} else if err != nil {
			return err
		}
		d.mounts.Store(h.Manifest, [2]uint64{t.mount, t.device})
		if t, err = d.follow(h, path); err == nil {
			t.Close()
		}
		return err
	}
	if err := h.checkWay(); err != nil {
		return err
	}
	h.Replaced = true
	d.state.amend(edit(h, func(h *hold) { h.Replaced = true }))
	return nil
}

// recheck is check for callers that may walk.
func (d *Driver) recheck(ctx context.Context, h *hold, checked error) error {
	if !errors.Is(checked, errRemounted) {
		return checked
	}
	if d.manifests.check(h) != nil { // Making the manifest again checks it as well.
		d.mounts.Delete(h.Manifest)
	} else if err := d.findRemounted(ctx, h); err != nil {
		return fmt.Errorf("%w: %w", errRemounted, err)
	}
	return d.check(h)
}
