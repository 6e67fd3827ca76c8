// Package catalogcopy keeps a backup of the source's catalog in the shelter, whose disk may be full,
// unmounted or hung. The source decides when it is due, and when it is restored.
package catalogcopy

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/base/stuck"
	"farsnap/internal/base/trouble"
	"farsnap/internal/catalog"
	"farsnap/internal/catalog/backup"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// scratchDir has a checkpoint of the catalog while that is being copied. It is deleted whole, so it has a name that no operator would choose.
const scratchDir = ".farsnap-checkpoint"

const (
	// Patience is how long a round waits for the backup, whose disk may hang.
	Patience = 20 * time.Second
	// looks is the time between looks for a backup that the site's tools may destroy.
	looks = 10 * time.Second
)

const remedy = "make room there and in source.dir, or set source.catalog_copy to another disk; till then pins may end if both sites lose their catalogs"

// Copy is the backup and its room. Its owner sets the first group of fields before any call.
type Copy struct {
	Config   *config.Source
	Catalog  *catalog.Catalog
	Shelter  driver.Sheltering
	Gate     durable.Gate // of the reign, if the source has several machines
	OwnDisk  bool         // nothing else may use the shelter's disk, and so show that it hangs
	Failures *trouble.Log
	Mu       *monitor.Monitor // the owner's, which guards the rest

	Snapshots tree.History // that the backup has
	Failing   bool

	cramped   atomic.Bool        // no room is set aside, for the site's sake
	stop      context.CancelFunc // ends the saving that CatchUp began; nil once that is over
	behind    bool               // a CatchUp has gone without it, since an earlier saving was under way
	changing  sync.Mutex         // held while it or its room changes; it comes before Mu
	gaveWay   time.Time          // when it was removed, if free space has been below the floor ever since
	footprint int64              // of it and its room, as last seen
}

// In calls use in the shelter, as driver.Sheltering does.
func (c *Copy) In(ctx context.Context, create bool, use func(dir string) error) error {
	const remedy = "if this lasts, check the disk of source.catalog_copy, or of the snapshots; till then new pins may end if both sites lose their catalogs"
	if c.OwnDisk {
		defer c.Failures.NoteIfSlow("finish with the copy of the catalog", remedy, Patience)()
	}
	return c.Shelter.Shelter(ctx, create, use)
}

// Saved asks the disk which snapshots the backup has.
func (c *Copy) Saved(ctx context.Context) (saved tree.History, err error) {
	err = c.In(ctx, false, func(dir string) (err error) {
		saved, err = backup.Snapshots(dir)
		return err
	})
	return saved, driver.UnlessUnsheltered(err)
}

// watchSave sets Failing if the disk hangs before ctx ends. Time alone can't show that, since a large catalog takes long.
func (c *Copy) watchSave(ctx context.Context) {
	writes := stuck.New("the second place", Patience, 1)
	for monitor.Sleep(ctx, looks) {
		if errors.Is(writes.Do(ctx, func() error { return c.Shelter.Shelter(ctx, true, durable.Probe) }), stuck.ErrHung) {
			c.Mu.Update(func() { c.Failing = c.Failing || ctx.Err() == nil })
		}
	}
}

// Load sets Snapshots at the start. It leaves any failure for Save to report.
func (c *Copy) Load(ctx context.Context) {
	_ = os.RemoveAll(filepath.Join(c.Config.Dir, scratchDir)) // A crash may have left it.
	saved, _ := c.Saved(ctx)
	c.Mu.Update(func() { c.Snapshots = saved })
}

// Save brings the backup up to date.
func (c *Copy) Save(ctx context.Context) error {
	saving, saved := context.WithCancel(ctx)
	go c.watchSave(saving)
	c.changing.Lock()
	defer c.changing.Unlock()
	var now tree.History
	err := c.In(ctx, true, func(dir string) error {
		spare, err := c.mayGrow(dir)
		if err == nil {
			now, err = backup.Save(ctx, c.Catalog, filepath.Join(c.Config.Dir, scratchDir), dir, c.Gate, spare)
		}
		return err
	})
	if saved(); ctx.Err() != nil {
		return ctx.Err()
	}
	c.Mu.Update(func() {
		if c.Failing = err != nil; err == nil {
			c.Snapshots = now
		}
	})
	c.note(err)
	return err
}

// Retire turns a backup that is of no more use into room.
func (c *Copy) Retire(ctx context.Context) error {
	err := driver.UnlessUnsheltered(c.In(ctx, false, func(dir string) error { return backup.Retire(ctx, dir, c.Gate) }))
	if ctx.Err() == nil {
		c.Mu.Update(func() { c.Failing, c.Snapshots = false, nil })
		c.cramped.Store(false)
		c.note(err)
	}
	return err
}

func (c *Copy) note(err error) {
	c.Failures.Note("keep a copy of the catalog", remedy, err)
}

// CatchUp saves the backup if it lacks a snapshot, and calls saving first. It waits for Patience from since on.
// After that it goes on alone, and later calls don't wait until it has caught up.
func (c *Copy) CatchUp(ctx context.Context, since time.Time, saving func()) {
	c.Mu.Lock()
	if c.behind = c.stop != nil; c.behind {
		c.Mu.Unlock()
		return
	}
	alone, stop := context.WithCancel(context.WithoutCancel(ctx))
	c.stop = stop
	c.Mu.Unlock()
	go func() {
		defer stop()
		for again := true; again; {
			c.catchUp(alone, saving)
			c.Mu.Update(func() {
				if again, c.behind = c.behind && alone.Err() == nil, false; !again {
					c.stop = nil
				}
			})
		}
	}()
	if c.Mu.AwaitFor(ctx, time.Until(since.Add(Patience)), c.IdleLocked); ctx.Err() != nil {
		stop()
	}
}

func (c *Copy) catchUp(ctx context.Context, saving func()) {
	saved, _ := c.Saved(ctx) // Saving reports a failure.
	if slices.ContainsFunc(c.Catalog.Snapshots(), func(snapshot tree.Snapshot) bool { return !saved.Has(snapshot) }) {
		saving()
		_ = c.Save(ctx) // The next call tries again.
	} else {
		c.Mu.Update(func() { c.Snapshots, c.Failing = saved, false })
		c.note(nil)
	}
}

// IdleLocked reports whether no CatchUp is going on.
func (c *Copy) IdleLocked() bool { return c.stop == nil }

// Stop keeps a saving that has outlasted its round from replacing the backup. It doesn't wait.
func (c *Copy) Stop() {
	c.Mu.Lock()
	defer c.Mu.Unlock()
	if c.stop != nil {
		c.stop()
	}
}

// ForgetLocked is told that the shelter has been emptied.
func (c *Copy) ForgetLocked() { c.Snapshots, c.footprint = nil, 0 }

// Watch forgets a backup that has been destroyed, so that its owner makes it again.
func (c *Copy) Watch(ctx context.Context) {
	_, exposed := c.Shelter.LostShelter(ctx)
	for exposed && c.Mu.Await(ctx, func() bool { return len(c.Snapshots) > 0 }) && monitor.Sleep(ctx, looks) {
		c.changing.Lock()
		if lost, _ := c.Shelter.LostShelter(ctx); lost {
			c.Mu.Update(c.ForgetLocked)
		}
		c.changing.Unlock()
	}
}
