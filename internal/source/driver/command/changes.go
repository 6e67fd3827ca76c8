package command

import (
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// maxChanges bounds a comparison's memory, to a few GB.
const maxChanges = 5_000_000

var (
	errOmission = fmt.Errorf("%w: the program left out a change", driver.ErrNoDiff)
	errTooMany  = fmt.Errorf("%w: over %d files have changed", driver.ErrNoDiff, maxChanges)
)

// claim is what the program has said of a file. Of several, the highest counts.
type claim int

const (
	unnamed claim = iota
	keptBytes
	anyChange
)

// comparison goes down the newer snapshot, but only towards what the program named. The way to an
// inode is kept by the directories' numbers, so it still leads there when they have moved.
type comparison struct {
	*top
	older    driver.Listing
	olderTop *top

	claims       map[tree.Ino]claim // by number, and by the paths that were visited
	paths, trees map[string]claim
	toInode      map[tree.Ino]map[string]bool
	toPath       map[string]map[string]bool

	dirs     map[tree.FileID]string // the paths of those that were met
	oldDirs  map[tree.Ino]string    // in the older snapshot, as far as oldPath has needed them
	changed  map[tree.Ino]tree.Attr
	lost     map[tree.Ino]map[tree.Link]bool
	gained   map[tree.Ino][]tree.Link
	compared int64  // bytes
	stumbled string // the path of a change that the program didn't name
}

// Changes implements driver.Driver. It emits nothing until the whole difference is consistent.
func (d *Driver) Changes(ctx context.Context, older, newer uuid.UUID, emit driver.Emit) error {
	c := &comparison{
		claims: map[tree.Ino]claim{}, paths: map[string]claim{}, trees: map[string]claim{},
		toInode: map[tree.Ino]map[string]bool{}, toPath: map[string]map[string]bool{}, dirs: map[tree.FileID]string{},
		changed: map[tree.Ino]tree.Attr{}, lost: map[tree.Ino]map[tree.Link]bool{}, gained: map[tree.Ino][]tree.Link{},
		oldDirs: map[tree.Ino]string{},
	}
	var files []driver.File
	err := d.within(ctx, older, func(from *top) error {
		return d.within(ctx, newer, func(to *top) error {
			records, err := d.ask(ctx, changesLimit, "changes", d.known()[older].Name, d.known()[newer].Name)
			if err != nil {
				return err
			}
			if c.older, err = d.catalog(older); err != nil {
				return err
			}
			defer c.older.Close()
			c.olderTop, c.top = from, to
			files, err = c.run(ctx, records)
			return err
		})
	})
	if errors.Is(err, errOmission) { // The fault may lie in a list that was published.
		d.noteSlip(err)
		d.suspect(older)
	}
	if err != nil {
		return err
	} else if c.stumbled != "" {
		d.noteSlip(fmt.Errorf("the program left out a change to %.300q", c.stumbled))
		d.suspect(older)
		d.suspect(newer)
	}
	batch := driver.NewBatch(ctx, emit)
	for _, f := range files {
		if err := batch.Add(f); err != nil {
			return err
		}
	}
	return batch.Flush()
}

func (c *comparison) run(ctx context.Context, records []string) (files []driver.File, err error) {
	for _, record := range records {
		if err := c.note(record); err != nil {
			return nil, fmt.Errorf("the program names the change %.300q: %w", record, err)
		}
	}
	var standIns []tree.Ino // Gaps needs their paths.
	err = c.older.Inos(tree.FirstMadeUp, tree.LastIno, func(ino tree.Ino) bool { standIns = append(standIns, ino); return true })
	for _, ino := range standIns {
		err = errors.Join(err, c.markWay(ino))
	}
	root, failed := c.attrs(".")
	if err = errors.Join(err, failed); err != nil {
		return nil, err
	}
	if err = c.visit(ctx, ".", root, unnamed); err == nil {
		files, err = c.files()
	}
	if isMissing(err) {
		return nil, fmt.Errorf("%w: %w", errOmission, err)
	}
	return files, err
}

// add reports whether the member is new.
func add[K, V comparable](sets map[K]map[V]bool, key K, member V) bool {
	if sets[key] == nil {
		sets[key] = map[V]bool{}
	}
	had := sets[key][member]
	sets[key][member] = true
	return !had
}

func (c *comparison) note(record string) error {
	said := anyChange
	if rest, same := strings.CutPrefix(record, "same-bytes "); same {
		record, said = rest, keptBytes
	}
	kind, name, _ := strings.Cut(record, " ")
	if n, err := strconv.ParseUint(name, 10, 63); kind == "inode" && err == nil {
		ino := c.number(n)
		c.claims[ino] = max(c.claims[ino], said)
		return c.markWay(ino)
	}
	if kind != "path" && kind != "tree" || !filepath.IsLocal(name) {
		return errors.New("expected `inode NUMBER`, or `path` or `tree` and a path within the snapshot")
	}
	name = path.Clean(name)
	c.paths[name], c.paths[path.Dir(name)] = max(c.paths[name], said), max(c.paths[path.Dir(name)], said)
	if kind == "tree" {
		c.trees[name] = max(c.trees[name], said)
	}
	for name != "." && add(c.toPath, path.Dir(name), path.Base(name)) {
		name = path.Dir(name)
	}
	return nil
}

func (c *comparison) markWay(ino tree.Ino) error {
	links, err := c.older.Links(ino)
	for _, l := range links {
		if ino != tree.Root && add(c.toInode, l.Parent, l.Name) {
			if err := c.markWay(l.Parent); err != nil {
				return err
			}
		}
	}
	return err
}

// differs leaves out what the source adds to the catalog, and what changes when a file system moves blocks.
func differs(was, is tree.Attr) bool {
	was.SetGap(false)
	was.SetWays(nil)
	was.Version, was.Holes, was.Blocks = is.Version, is.Holes, is.Blocks
	if slices.Equal(was.Xattrs, is.Xattrs) {
		was.Xattrs = is.Xattrs // Empty is as good as nil.
	}
	return !reflect.DeepEqual(was, is)
}

// visit takes a file, and reads what may have changed below it. above is the claim of the `tree` records that cover it.
func (c *comparison) visit(ctx context.Context, name string, a tree.Attr, above claim) error {
	was, err := c.older.Stat(a.Ino)
	if err != nil && !isMissing(err) {
		return err
	} else if len(c.changed) > maxChanges {
		return errTooMany
	}
	above = max(above, c.trees[name])
	said := max(above, c.claims[a.Ino], c.paths[name])
	changed := said != unnamed || differs(was.Attr, a)
	if changed {
		c.changed[a.Ino], c.claims[a.Ino] = a, said
	}
	if !a.IsDir() || a.Ino >= tree.FirstMadeUp || ctx.Err() != nil {
		return ctx.Err()
	}
	c.dirs[a.FileID] = name
	if changed {
		return c.relist(ctx, name, a.Ino, was.FileID == a.FileID, above)
	}
	return c.passThrough(ctx, name, a.Ino)
}

// passThrough visits those names of an unchanged directory that lead to changes.
func (c *comparison) passThrough(ctx context.Context, name string, dir tree.Ino) error {
	for child := range c.toPath[name] {
		if _, err := c.older.Lookup(dir, child); err == nil {
			add(c.toInode, dir, child)
		} else if !isMissing(err) {
			return err
		}
	}
	for child := range c.toInode[dir] {
		is, err := c.attrs(path.Join(name, child))
		old, failed := c.older.Lookup(dir, child)
		if err := errors.Join(err, failed); err != nil {
			return err
		} else if is.FileID != old.FileID {
			return fmt.Errorf("%w to %.300q", errOmission, name)
		} else if err := c.visit(ctx, path.Join(name, child), is, unnamed); err != nil {
			return err
		}
	}
	return nil
}

// relist finds the names that a directory has gained and lost.
func (c *comparison) relist(ctx context.Context, name string, dir tree.Ino, existed bool, above claim) (err error) {
	var old map[string]tree.FileID
	if existed {
		if old, err = c.oldNames(dir); err != nil {
			return err
		}
	}
	err = c.list(name, func(child string, is tree.Attr) error {
		if base := path.Base(child); old[base] == is.FileID {
			delete(old, base)
		} else {
			c.gained[is.Ino] = append(c.gained[is.Ino], tree.Link{Parent: dir, Name: base})
		}
		return c.visit(ctx, child, is, above)
	})
	for child, was := range old {
		add(c.lost, was.Ino, tree.Link{Parent: dir, Name: child})
	}
	return err
}

func (c *comparison) oldNames(dir tree.Ino) (map[string]tree.FileID, error) {
	names := map[string]tree.FileID{}
	return names, c.older.List(dir, "", func(name []byte, a *tree.Attr) bool {
		names[string(name)] = a.FileID
		return true
	})
}
