package catalogcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/catalog/backup"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/retain"
)

// Evacuation needs the catalog's copy just when space is short, so its room is set aside beforehand. That is
// twice the catalog, with the copy itself: a compaction may replace every file, and the last copy stays until the next is whole.

const (
	// The copy and its room take at most this part of the free space, and this part of what is above the floor.
	freeShare, floorShare = 4, 2
	// freeing is how long a file system may take to show the space that was given back.
	freeing = 10 * time.Second
)

const crampedNote = "The file system has too little unallocated space to set room aside for a copy of the catalog, so evacuated pins may end " +
	"if both sites lose their catalogs. Run `btrfs balance`, or set source.catalog_copy."

// floor is zero if the operator has given the shelter a place of its own.
func (c *Copy) floor() int64 {
	if c.Config.CatalogCopy != "" {
		return 0
	}
	return int64(c.Config.FreeFloor)
}

// mayGrow returns the bytes by which the copy in dir and its room may grow, without harm to the site.
func (c *Copy) mayGrow(dir string) (int64, error) {
	space, err := driver.SpaceOf(dir)
	if err != nil || c.Shelter.Cramped() {
		return 0, err
	} else if space.Total == 0 { // It doesn't say, as CephFS without a manager.
		return math.MaxInt64 / 2, nil
	}
	has := backup.Footprint(dir)
	return max(min((space.Free+has)/freeShare, (space.Free+has-c.floor())/floorShare)-has, 0), nil
}

// Cramped reports whether the file system of the holds has too little unallocated space for the copy.
func (c *Copy) Cramped() bool { return c.cramped.Load() }

// Notes says so if no room is set aside for the site's sake.
func (c *Copy) Notes() []string {
	if c.cramped.Load() {
		return []string{crampedNote}
	}
	return nil
}

// KeepRoom fits the room to the catalog, and returns when that is due again: once grown, which
// is called under Mu, says so, or the room is lost, or a while after a failure.
func (c *Copy) KeepRoom(ctx context.Context, grown func() bool) {
	err := c.setAside(ctx)
	if ctx.Err() != nil {
		return
	}
	problem := err
	// The report has a note instead, since this is how a small file system fills.
	if c.cramped.Store(err != nil && c.Shelter.Cramped()); c.cramped.Load() {
		problem = nil
	}
	c.Failures.Note("set room aside for a copy of the catalog", remedy, problem)
	if err != nil {
		c.Mu.AwaitFor(ctx, looks, grown)
	} else {
		c.Mu.Await(ctx, func() bool { return grown() || c.footprint == 0 })
	}
}

// setAside fails if not even one copy would fit. It leaves a margin, so that most snapshots change nothing.
func (c *Copy) setAside(ctx context.Context) error {
	c.changing.Lock()
	defer c.changing.Unlock()
	size := c.Catalog.Size()
	wanted := 2*size + backup.Slack
	c.Mu.Lock()
	has := c.footprint
	c.Mu.Unlock()
	fits := func() bool { return has >= wanted && has <= 2*wanted }
	if lost, exposed := c.Shelter.LostShelter(ctx); lost {
		c.Mu.Update(func() { c.Snapshots = nil })
	} else if exposed && fits() {
		return nil
	}
	return c.Shelter.Shelter(ctx, true, func(dir string) (err error) {
		if has = backup.Footprint(dir); !fits() {
			var growth int64
			if growth, err = c.mayGrow(dir); err == nil {
				err = backup.SetAside(ctx, dir, min(wanted+wanted/8, has+growth))
			}
			has = backup.Footprint(dir)
		}
		c.Mu.Update(func() { c.footprint = has })
		if err == nil && has <= size {
			err = fmt.Errorf("it needs %s, and only %s can be spared", config.Size(wanted), config.Size(has))
		}
		return err
	})
}

// GiveWay removes the copy and its room if free space is below the floor, since that harms no job, and
// breaking a hold does. It reports whether that may yet show to be enough. Mu guards the meter.
func (c *Copy) GiveWay(ctx context.Context, meter *retain.Meter) bool {
	c.Mu.Lock()
	short, stale := c.floor()-meter.Last.Free, meter.Stale
	if short <= 0 {
		c.gaveWay = time.Time{}
	}
	since, copied, spared := c.gaveWay, len(c.Snapshots) > 0, c.footprint-backup.Slack
	c.Mu.Unlock()
	if stale || short <= 0 || !copied && spared < short || !since.IsZero() || !c.changing.TryLock() {
		return time.Since(since) < freeing
	}
	defer c.changing.Unlock()
	slog.Warn("free space is below source.free_floor; removing the copy of the catalog that is beside the holds, and its room")
	err := c.In(ctx, false, func(dir string) error {
		return cmp.Or(backup.Remove(dir, c.Gate), backup.SetAside(ctx, dir, min(backup.Room(dir), backup.Slack)), durable.SyncDir(dir))
	})
	c.Mu.Update(func() {
		c.gaveWay, c.Failing, c.Snapshots, c.footprint = time.Now(), copied, nil, 0
	})
	if copied {
		c.note(cmp.Or(driver.UnlessUnsheltered(err), errors.New("free space is below source.free_floor")))
	}
	return true
}

// Remove deletes the copy and the room in a shelter.
func Remove(dir string) error {
	return errors.Join(backup.Remove(dir, ""), os.RemoveAll(filepath.Join(dir, backup.RoomName)))
}
