package command

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// files follows the visits. It gives each changed file all of its names, and checks their number.
func (c *comparison) files() (files []driver.File, err error) {
	for _, ino := range slices.Collect(maps.Keys(c.lost)) {
		if err := c.emptyIfDeleted(ino); err != nil {
			return nil, err
		}
	}
	inos := slices.AppendSeq(slices.AppendSeq(slices.Collect(maps.Keys(c.changed)), maps.Keys(c.lost)), maps.Keys(c.gained))
	slices.Sort(inos)
	for _, ino := range slices.Compact(inos) {
		f, err := c.file(ino)
		if err == nil && c.stumbled == "" {
			err = c.checkOlder(ino)
		}
		if err != nil {
			return nil, err
		}
		files = append(files, f)
	}
	return files, nil
}

// checkOlder compares a changed file's entry with the older snapshot. If an earlier list
// left the file out, this round mends it, and no audit of a later snapshot could tell.
func (c *comparison) checkOlder(ino tree.Ino) error {
	was, err := c.older.Stat(ino)
	if isMissing(err) || ino >= tree.FirstMadeUp {
		return nil
	} else if err != nil {
		return err
	}
	name, err := c.oldPath(was.Link)
	if err != nil {
		return err
	}
	found, err := c.olderTop.stat(name)
	if isMissing(err) || err == nil && (found.FileID != was.FileID || found.Ctime != was.Ctime) {
		c.stumbled = name
		return nil
	}
	return err
}

func (c *comparison) emptyIfDeleted(ino tree.Ino) error {
	was, err := c.older.Stat(ino)
	if err != nil || !was.IsDir() || c.dirs[was.FileID] != "" {
		return err
	} else if len(c.lost) > maxChanges {
		return errTooMany
	}
	names, err := c.oldNames(ino)
	for name, child := range names {
		add(c.lost, child.Ino, tree.Link{Parent: ino, Name: name})
		if err := c.emptyIfDeleted(child.Ino); err != nil {
			return err
		}
	}
	return err
}

func (c *comparison) file(ino tree.Ino) (f driver.File, err error) {
	old, err := c.older.Links(ino)
	links := append(slices.DeleteFunc(slices.Clone(old), func(l tree.Link) bool { return c.lost[ino][l] }), c.gained[ino]...)
	if err != nil || len(links) == 0 {
		return driver.Deleted(ino), err
	}
	name, err := c.pathOf(links[0])
	a, read := c.changed[ino]
	if err == nil && !read {
		a, err = c.attrs(name)
	}
	if err != nil {
		return f, err
	}
	if a.Ino != ino || len(links) != c.namesDue(a, len(old)) {
		return f, fmt.Errorf("%w to the names of %.300q", errOmission, name)
	}
	if !a.IsDir() && c.claims[ino] == unnamed && len(c.lost[ino])+len(c.gained[ino]) == 0 {
		c.stumbled = name
	}
	a.Holes = c.holes(name, a)
	same, err := c.sameBytes(name, a)
	return driver.File{Attr: a, Links: links, SameContents: same}, err
}

// namesDue returns how many names a file should have in the tree, if it has as many outside as before.
func (c *comparison) namesDue(a tree.Attr, had int) int {
	if a.IsDir() {
		return 1
	} else if was, err := c.older.Stat(a.Ino); err == nil && was.FileID == a.FileID && a.Nlink > 1 {
		return int(a.Nlink) - (int(was.Nlink) - had)
	}
	return int(a.Nlink)
}

// pathOf returns a name's path in the newer snapshot.
func (c *comparison) pathOf(l tree.Link) (string, error) {
	if l.Parent == 0 {
		return ".", nil
	} else if dir := c.dirs[c.changed[l.Parent].FileID]; dir != "" {
		return path.Join(dir, l.Name), nil
	}
	parent, err := c.older.Stat(l.Parent)
	dir := c.dirs[parent.FileID]
	if err == nil && dir == "" {
		dir, err = c.pathOf(parent.Link)
	}
	return path.Join(dir, l.Name), err
}
