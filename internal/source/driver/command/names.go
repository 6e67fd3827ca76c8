package command

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// files follows the visits. It gives each changed file all of its names, and checks their number.
func (w *worker) files(ctx context.Context) ([]driver.File, error) {
	for _, ino := range slices.Collect(maps.Keys(w.lost)) {
		if err := w.emptyIfDeleted(ctx, ino); err != nil {
			return nil, err
		}
	}
	inos := slices.AppendSeq(slices.Collect(maps.Keys(w.changed)), maps.Keys(w.lost))
	slices.Sort(inos)
	inos = slices.Compact(inos)
	files := make([]driver.File, len(inos))
	for i, ino := range inos {
		files[i].Attr.Ino = ino
	}
	err := inShares(ctx, w, files, func(w *worker, files []driver.File) (err error) {
		for i := 0; i < len(files) && err == nil; i++ {
			w.steps.Add(1)
			files[i], err = w.file(ctx, files[i].Attr.Ino)
		}
		return err
	})
	return slices.DeleteFunc(files, func(f driver.File) bool { return f.Attr.Ino == 0 }), err
}

func (w *worker) emptyIfDeleted(ctx context.Context, ino tree.Ino) error {
	w.steps.Add(1)
	was, err := w.older.Stat(ino)
	if err != nil || !was.IsDir() || w.dirs[was.FileID] != "" {
		return err
	} else if len(w.lost) > maxChanges {
		return errTooMany
	}
	var subdirs []tree.Ino
	err = w.older.List(ino, "", func(name []byte, a *tree.Attr) bool {
		if add(w.lost, a.Ino, tree.Link{Parent: ino, Name: string(name)}) && a.IsDir() {
			subdirs = append(subdirs, a.Ino)
		}
		return true
	})
	for i := 0; i < len(subdirs) && err == nil; i++ {
		err = w.emptyIfDeleted(ctx, subdirs[i])
	}
	if err != nil {
		return err
	}
	return ctx.Err()
}

// file returns what to emit for an inode, or nothing if it turns out to be as it was.
func (w *worker) file(ctx context.Context, ino tree.Ino) (f driver.File, err error) {
	is := w.changed[ino]
	met := is != nil
	if !met { // It has only lost names.
		was, err := w.older.Stat(ino)
		if err != nil {
			return f, err
		}
		is = &change{was: formerOf(&was), differs: true}
	}
	links, had, err := w.linksOf(ino, is.was)
	if err != nil {
		return f, err
	}
	oldName, err := w.checkOlder(is.was)
	if err != nil || len(links) == 0 {
		return driver.Deleted(ino), err
	}
	name, err := w.newPath(links[0])
	if err == nil && !met {
		is.Attr, err = w.attrs(name)
	}
	if err != nil {
		return f, err
	} else if is.Ino != ino || len(links) != is.namesDue(had) {
		return f, fmt.Errorf("%w to the names of %.300q", errOmission, name)
	}
	renamed := len(w.lost[ino])+len(w.gained[ino]) > 0
	if is.said == unnamed && !is.IsDir() && !renamed && !w.walks && !w.doubted[ino] {
		w.stumble(name)
	}
	same, err := w.sameBytes(ctx, oldName, name, is)
	if err != nil || same && !is.differs && !renamed {
		return f, err
	}
	a := is.Attr
	a.Holes = w.holes(name, a)
	return driver.File{Attr: a, Links: links, SameContents: same}, nil
}

// linksOf returns an inode's names in the newer snapshot, and how many it had.
func (w *worker) linksOf(ino tree.Ino, was former) (links []tree.Link, had int, err error) {
	switch {
	case was.Ino == 0:
	case was.isDir || was.nlink == 1:
		links = []tree.Link{was.link}
	default:
		links, err = w.older.Links(ino)
		links = slices.Clone(links)
	}
	had = len(links)
	return append(slices.DeleteFunc(links, func(l tree.Link) bool { return w.lost[ino][l] }), w.gained[ino]...), had, err
}

// namesDue returns how many names a file should have in the tree, if it has as many outside as before.
func (is *change) namesDue(had int) int {
	if is.IsDir() {
		return 1
	} else if is.was.FileID == is.FileID && is.Nlink > 1 {
		return int(is.Nlink) - (int(is.was.nlink) - had)
	}
	return int(is.Nlink)
}

// checkOlder returns a changed file's path in the older snapshot, if it is there as the listing says. If an
// earlier list left the file out, this round mends it, and no audit of a later snapshot could tell.
func (w *worker) checkOlder(was former) (string, error) {
	if was.Ino == 0 || was.Ino >= tree.FirstMadeUp {
		return "", nil
	}
	name, err := w.oldPath(was.link)
	if err != nil {
		return "", err
	}
	found, err := w.olderTop.stat(name)
	if err == nil && found.FileID == was.FileID && found.Ctime == was.ctime {
		return name, nil
	} else if err != nil && !isMissing(err) {
		return "", err
	}
	if !w.doubted[was.Ino] {
		w.stumble(name)
	}
	return "", nil
}

func (c *comparison) stumble(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stumbled = name
}

// newPath returns a name's path in the newer snapshot.
func (w *worker) newPath(l tree.Link) (string, error) {
	if parent := w.changed[l.Parent]; parent != nil && parent.IsDir() {
		return path.Join(w.dirs[parent.FileID], l.Name), nil
	}
	return w.pathBy(l, w.newPaths, w.newPath)
}

func (w *worker) oldPath(l tree.Link) (string, error) { return w.pathBy(l, w.oldPaths, w.oldPath) }

// pathBy returns the path of a name whose directory has the name that the listing gives it.
func (w *worker) pathBy(l tree.Link, known map[tree.Ino]string, pathOf func(tree.Link) (string, error)) (string, error) {
	if l.Parent == 0 {
		return ".", nil
	}
	dir, found := known[l.Parent]
	if !found {
		parent, err := w.older.Stat(l.Parent)
		if err == nil {
			dir, err = pathOf(parent.Link)
		}
		if err != nil {
			return "", err
		}
		known[l.Parent] = dir
	}
	return path.Join(dir, l.Name), nil
}
