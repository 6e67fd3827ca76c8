package view

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

// Namer finds the paths of files that are known only by their inode numbers.
type Namer struct {
	view  *View
	enter func(dir *tree.Attr) bool
	dirs  map[tree.Ino]*namedDir // nil for one that has no path for this user
}

type namedDir struct {
	ino   tree.Ino
	path  string
	files []tree.Ino
	names []string // of others
}

// NewNamer returns one that gives no path through a directory which enter refuses.
func (v *View) NewNamer(enter func(dir *tree.Attr) bool) *Namer {
	return &Namer{v, enter, map[tree.Ino]*namedDir{0: nil, v.root.Ino: {ino: v.root.Ino, path: v.pin.Subtrees().Top()}}}
}

// Add takes a file, and a directory that has it. It reports false if the file has several names, and none was found that the user may see.
func (n *Namer) Add(ctx context.Context, file, dir tree.Ino) (bool, error) {
	if added, err := n.addTo(ctx, file, dir); added || err != nil {
		return added, err
	}
	e, err := n.view.StatInView(ctx, file)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return n.addTo(ctx, file, e.Parent)
}

// AddLink takes a name that is known. It reports false if the user may not see that.
func (n *Namer) AddLink(ctx context.Context, name tree.Link) (bool, error) {
	d, err := n.findInView(ctx, name.Parent)
	if d != nil {
		d.names = append(d.names, name.Name)
	}
	return d != nil, err
}

func (n *Namer) addTo(ctx context.Context, file, dir tree.Ino) (bool, error) {
	d, err := n.findInView(ctx, dir)
	if d != nil {
		d.files = append(d.files, file)
	}
	return d != nil, err
}

func (n *Namer) findInView(ctx context.Context, dir tree.Ino) (*namedDir, error) {
	d, err := n.find(ctx, dir)
	if d == nil || !n.view.pin.Subtrees().Contain(d.path) {
		return nil, err
	}
	return d, nil
}

func (n *Namer) find(ctx context.Context, dir tree.Ino) (*namedDir, error) {
	if d, known := n.dirs[dir]; known {
		return d, nil
	}
	n.dirs[dir] = nil
	e, err := n.view.dirEntry(ctx, dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	above, err := n.find(ctx, e.Parent)
	if above != nil && n.enter(&e.Attr) {
		n.dirs[dir] = &namedDir{ino: dir, path: path.Join(above.path, e.Name)}
	}
	return n.dirs[dir], err
}

// Paths gives one for each file and each name, from the top of the tree, directory by directory.
func (n *Namer) Paths(ctx context.Context, yield func(string) error) error {
	byPath := map[string]*namedDir{}
	for _, d := range n.dirs {
		if d != nil && len(d.files)+len(d.names) > 0 {
			byPath[d.path] = d
		}
	}
	for _, at := range slices.Sorted(maps.Keys(byPath)) {
		sought := map[tree.Ino]bool{}
		for _, file := range byPath[at].files {
			sought[file] = true
		}
		names := byPath[at].names
		if len(sought) > 0 {
			if err := n.view.readDir(ctx, byPath[at].ino, 0, tree.NamesOnly, func(e *tree.Entry) bool {
				if sought[e.Ino] {
					delete(sought, e.Ino)
					names = append(names, strings.Clone(e.Name))
				}
				return len(sought) > 0
			}); err != nil {
				return err
			}
		}
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			if err := yield(path.Join(at, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// maxDepth bounds how many of a directory's ancestors are looked at.
const maxDepth = 256

// ancestors returns dir and the directories above it, up to the view's root.
func (v *View) ancestors(dir tree.Ino) []tree.Ino {
	dirs := []tree.Ino{dir}
	for dir != v.root.Ino && dir != tree.Root && len(dirs) < maxDepth {
		link, found := v.walk.linkOf(dir)
		if !found {
			e, err := v.Stat(v.ctx, dir)
			if err != nil {
				break
			}
			v.walk.saw(&e)
			link = e.Link
		}
		dir = link.Parent
		dirs = append(dirs, dir)
	}
	return dirs
}

// pathOf returns a name's path from the tree's top. dirs has those of some directories, and gains others.
func (v *View) pathOf(name tree.Link, dirs map[tree.Ino]string) (_ string, known bool) {
	if _, known := dirs[name.Parent]; !known && name.Parent != 0 {
		for _, dir := range slices.Backward(v.ancestors(name.Parent)) {
			if _, known := dirs[dir]; !known {
				link, _ := v.walk.linkOf(dir)
				if above, known := dirs[link.Parent]; known {
					dirs[dir] = path.Join(above, link.Name)
				}
			}
		}
	}
	above, known := dirs[name.Parent]
	whole := path.Join(above, name.Name)
	return whole, known && len(whole) <= list.MaxPathBytes && !strings.ContainsRune(name.Name, 0)
}
