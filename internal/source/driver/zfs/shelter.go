package zfs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// Shelter implements driver.Sheltering with a dataset, which lasts only while it has files. Like
// a snapshot, it is mounted nowhere, and only while it is used.
func (d *Driver) Shelter(ctx context.Context, create bool, use func(dir string) error) error {
	d.sheltering.Lock()
	defer d.sheltering.Unlock()
	name, err := d.findShelter(ctx)
	if errors.Is(err, driver.ErrNoShelter) && create {
		name, err = d.makeShelter(ctx)
	}
	if err != nil {
		return err
	}
	fd, err := mountWhenFree(name, false)
	if err != nil {
		return fmt.Errorf("mount %s: %w", name, err)
	}
	dir := fmt.Sprintf("/proc/self/fd/%d/", fd)
	if err = unix.Fchmod(fd, 0o700); err == nil {
		err = use(dir)
	}
	files, unread := os.ReadDir(dir)
	unix.Close(fd)
	if unread == nil && len(files) == 0 {
		// Without -r, since any snapshots of it are the site's.
		if _, err := run(ctx, "zfs", "destroy", name); err != nil {
			slog.Info("leaving an empty dataset of the source's", "dataset", name, "why", err)
		}
	}
	if err != nil {
		return fmt.Errorf("in %s: %w", name, err)
	}
	return nil
}

// LostShelter implements driver.Sheltering. `zfs receive -F` destroys children that the sender lacks.
func (d *Driver) LostShelter(ctx context.Context) (lost, exposed bool) {
	_, err := d.findShelter(ctx)
	return errors.Is(err, driver.ErrNoShelter), true
}

func (d *Driver) shelterName() string { return ".farsnap-" + d.owner }

// findShelter looks through the whole pool, since the tree may have been renamed. A received copy has
// the property too, but not as its own.
func (d *Driver) findShelter(ctx context.Context) (string, error) {
	makers, err := get(ctx, "-r", "-t", "filesystem", madeByProperty, d.pool.name)
	for name, maker := range makers {
		if maker == d.owner && path.Base(name) == d.shelterName() {
			return name, nil
		}
	}
	if err != nil {
		return "", err
	}
	return "", driver.ErrNoShelter
}

// shelterParent puts it as far from the tree as it can, for the sake of the site's tools and
// quotas. But the names of an encrypted tree's files stay under its key.
func shelterParent(ctx context.Context, dataset string) (parent string, options []string, err error) {
	rows, err := list(ctx, "encryptionroot", "-d", "1", "-t", "filesystem,volume", dataset)
	if err != nil {
		return "", nil, err
	}
	parent, _, _ = strings.Cut(dataset, "/")
	if options = []string{"-o", "encryption=off"}; len(rows) > 0 && rows[0]["encryptionroot"] != "-" {
		parent, options = rows[0]["encryptionroot"], nil
	}
	// `zfs send -R` fails if a child lacks the snapshot, and a site with no children needn't take its own with -r.
	if parent == dataset && len(rows) == 1 {
		return "", nil, fmt.Errorf("%w: its dataset would be the first child of %s, which could break a `zfs send -R` (`zfs create -o canmount=off %[2]s/empty` allows that)", driver.ErrNoShelter, parent)
	}
	return parent, options, nil
}

// FindShelter returns the pool in which a source for that dataset has its shelter, or would make it. It changes nothing.
func FindShelter(ctx context.Context, dataset string) (string, error) {
	parent, _, err := shelterParent(ctx, dataset)
	pool, _, _ := strings.Cut(parent, "/")
	return pool, err
}

func (d *Driver) makeShelter(ctx context.Context) (string, error) {
	parent, options, err := shelterParent(ctx, d.config.Dataset)
	if err != nil {
		return "", err
	}
	name := parent + "/" + d.shelterName()
	properties := []string{"mountpoint=legacy", "canmount=noauto", "readonly=off", excludeProperty + "=on", madeByProperty + "=" + d.owner}
	// A restore of the tree may have brought this source's own back to that very place.
	if maker, err := run(ctx, "zfs", "get", "-H", "-s", "received", "-o", "value", madeByProperty, name); err == nil && strings.TrimSpace(maker) == d.owner {
		_, err = run(ctx, "zfs", slices.Concat([]string{"set"}, properties, []string{name})...)
		return name, err
	}
	for _, property := range properties {
		options = append(options, "-o", property)
	}
	_, err = run(ctx, "zfs", slices.Concat([]string{"create"}, options, []string{name})...)
	return name, err
}
