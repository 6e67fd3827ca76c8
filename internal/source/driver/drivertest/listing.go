package drivertest

import (
	"io/fs"
	"maps"
	"slices"
	"sort"
	"strings"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// listing is a driver.Listing of what a Scan emitted.
type listing struct {
	files    map[tree.Ino]driver.File
	inos     []tree.Ino
	children map[tree.Ino][]tree.Entry
}

func newListing(files map[tree.Ino]driver.File, children map[tree.Ino][]tree.Entry) *listing {
	for _, entries := range children {
		slices.SortFunc(entries, func(a, b tree.Entry) int { return strings.Compare(a.Name, b.Name) })
	}
	return &listing{files, slices.Sorted(maps.Keys(files)), children}
}

func (l *listing) Lookup(dir tree.Ino, name string) (tree.Entry, error) {
	entries := l.children[dir]
	if i, found := sort.Find(len(entries), func(i int) int { return strings.Compare(name, entries[i].Name) }); found {
		return entries[i], nil
	}
	return tree.Entry{}, fs.ErrNotExist
}

func (l *listing) List(dir tree.Ino, after string, fn func([]byte, *tree.Attr) bool) error {
	for _, e := range l.children[dir] {
		if e.Name > after && !fn([]byte(e.Name), &e.Attr) {
			break
		}
	}
	return nil
}

func (l *listing) Stat(ino tree.Ino) (tree.Entry, error) {
	if f, ok := l.files[ino]; ok {
		return tree.Entry{Link: f.Links[0], Attr: f.Attr}, nil
	}
	return tree.Entry{}, fs.ErrNotExist
}

func (l *listing) Links(ino tree.Ino) ([]tree.Link, error) {
	return slices.Clone(l.files[ino].Links), nil
}

func (l *listing) Inos(first, last tree.Ino, fn func(tree.Ino) bool) error {
	i, _ := slices.BinarySearch(l.inos, first)
	for i < len(l.inos) && l.inos[i] <= last && fn(l.inos[i]) {
		i++
	}
	return nil
}

func (l *listing) Unlisted(fn func(tree.Entry) bool) error {
	for _, f := range l.files {
		if f.Attr.IsUnlisted() && !fn(tree.Entry{Link: f.Links[0], Attr: f.Attr}) {
			break
		}
	}
	return nil
}

func (*listing) Close() {}

// Listing returns what a catalog would have of a snapshot that hasn't been released.
func (h *Harness) Listing(s *Taken) driver.Listing {
	l, _ := h.listings.Load(s.UUID)
	return l.(*listing)
}

// Listed is Take for a snapshot that is held already, and that has no truth to be checked against.
func (h *Harness) Listed(snapshot driver.Snapshot) *Taken {
	s := &Taken{Snapshot: snapshot}
	s.Files = h.Scan(s)
	h.listings.Store(s.UUID, newListing(s.Files, childrenOf(s.Files)))
	return s
}

func childrenOf(files map[tree.Ino]driver.File) map[tree.Ino][]tree.Entry {
	children := map[tree.Ino][]tree.Entry{}
	for _, f := range files {
		for _, l := range f.Links {
			children[l.Parent] = append(children[l.Parent], tree.Entry{Link: l, Attr: f.Attr})
		}
	}
	return children
}
