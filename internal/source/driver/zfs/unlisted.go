package zfs

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A directory is unlisted if its names, or the attributes of one of them, can't be read. It then has
// no names in the tree, and gives jobs errors. That must be known before any of them is emitted:
//
//  1. A comparison that meets damage notes the directory as a suspect, looks for more, and fails.
//  2. The next begins by trying each suspect, and each directory that its base has as unlisted.
//  3. Those that fail hide what is below them, as a mount point does. The others are listed again.

// maxSuspects tells a disk that has failed from a few bad blocks.
const maxSuspects = 1024

type suspect struct {
	*place
	since time.Time
}

// isDamage knows ZFS's ECKSUM, which Linux calls "invalid exchange".
func isDamage(err error) bool { return errors.Is(err, unix.EBADE) || driver.IsDamage(err) }

// damageError is damage that the listing of a directory has met.
type damageError struct {
	dir *place
	error
}

func (e *damageError) Unwrap() error { return e.error }

// blame marks an error from reading a directory, or a file in it. The top can't be done without.
func blame(dir *place, err error) error {
	if dir.Ino == tree.Root || !isDamage(err) {
		return err
	}
	return &damageError{dir, err}
}

// spare notes the directory that a task's error blames, and lets the comparison go on for now.
func (c *comparison) spare(err error) error {
	damage, ok := errors.AsType[*damageError](err)
	if !ok || !c.driver.noteSuspect(suspect{damage.dir, time.Now()}) {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.damage = cmp.Or(c.damage, err)
	return nil
}

// noteSuspect reports whether there was room.
func (d *Driver) noteSuspect(s suspect) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, known := d.suspects[s.FileID]
	if !known && len(d.suspects) < maxSuspects {
		d.suspects[s.FileID], known = s, true
	}
	return known
}

// failIfDamaged ends a comparison that spare has let go on.
func (c *comparison) failIfDamaged(*worker) error {
	if c.damage == nil {
		return nil
	}
	return fmt.Errorf("a directory is damaged, and if that lasts, the next snapshot will show it as unreadable; see `zpool status -v`: %s", c.damage.Error())
}

// findUnlisted comes once it is known which files are gone, and before any directory is listed.
func (c *comparison) findUnlisted(w *worker) error {
	c.driver.mu.Lock()
	suspects := maps.Clone(c.driver.suspects)
	c.driver.mu.Unlock()
	if c.older != nil {
		if err := w.older.Unlisted(func(e tree.Entry) bool {
			if !c.gone.has(e.Ino) {
				suspects[e.FileID] = suspect{place: &place{FileID: e.FileID}}
				c.changed.add(e.Ino)
				c.stale.add(e.Ino)
			}
			return true
		}); err != nil {
			return err
		}
	}
	for id, s := range suspects {
		monitor.Sleep(c.ctx, time.Until(s.since.Add(driver.DamageLasts)))
		if !c.isDamaged(w, s.place) {
			c.driver.mu.Lock()
			delete(c.driver.suspects, id)
			c.driver.mu.Unlock()
			continue
		}
		c.driver.noteSuspect(s) // for a scan, which has no base
		c.unlisted.add(id.Ino)
		c.grafts.covered[id.Ino], c.grafts.hiding = true, true
		old, err := c.isOld(w, id.Ino)
		if old {
			c.changed.add(id.Ino)
			_, err = c.loseAll(w, id.Ino)
		}
		if err != nil {
			return err
		}
	}
	return c.hideChildren()
}

// hideChildren hides the datasets that are mounted below an unlisted directory.
func (c *comparison) hideChildren() error {
	for _, damage := range c.grafts.blocked {
		if !c.unlisted.has(damage.dir.Ino) {
			return fmt.Errorf("find a mount point: %w", damage)
		}
	}
	for m, way := range c.grafts.ways {
		if slices.ContainsFunc(way, c.unlisted.has) {
			c.grafts.covered[inoOf(m.number, topObject)] = true
		}
	}
	return nil
}

// isDamaged reads all that a listing would. Any other error comes again in that.
func (c *comparison) isDamaged(w *worker, at *place) bool {
	if m := c.newer.member(numberOf(at.Ino)); m == nil || m.role != readable {
		return false
	}
	err := c.inDirectory(w, at, func(dir openDir) error {
		return c.eachChunk(w, dir, func(names []name) error {
			for _, n := range names {
				if _, err := dir.statAt(dir.fd, n.text, n.ino); err != nil {
					return blame(at, err)
				}
			}
			return c.ctx.Err()
		})
	})
	_, damaged := errors.AsType[*damageError](err)
	return damaged
}

// marked returns the attributes that the tree has for a file.
func (c *comparison) marked(a tree.Attr) tree.Attr {
	if c.unlisted.has(a.Ino) {
		a.SetUnlisted()
	}
	return a
}
