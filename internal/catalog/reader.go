package catalog

import (
	"cmp"
	"io/fs"
	"slices"
	"strings"

	"farsnap/internal/model/tree"
)

// Reader reads one snapshot, for one goroutine. It stays right even if the
// snapshot is reclaimed meanwhile. Close it soon: it keeps disk space, and holds
// up Wipe and Close.
//
// A name or inode that the snapshot lacks is fs.ErrNotExist, and nothing else is.
type Reader struct {
	snapshot tree.Snapshot
	points   *cursor
	lists    *cursor // nil until the first List, and during one
}

// At returns a reader of a snapshot, or ErrNoSnapshot.
func (c *Catalog) At(v tree.Version) (*Reader, error) {
	cur, err := c.newCursor()
	if err != nil {
		return nil, err
	}
	s, err := cur.snapshot(v)
	if err != nil {
		cur.close()
		return nil, err
	}
	return &Reader{snapshot: s, points: cur}, nil
}

// Close ends the reader's use.
func (r *Reader) Close() {
	if r.lists != nil {
		r.lists.close()
	}
	r.points.close()
}

// Snapshot returns what r reads.
func (r *Reader) Snapshot() tree.Snapshot { return r.snapshot }

// Lookup returns the entry of a name. The root is the empty name in directory 0.
func (r *Reader) Lookup(dir tree.Ino, name string) (tree.Entry, error) {
	e := tree.Entry{Link: tree.Link{Parent: dir, Name: name}}
	found, err := r.points.attr(nameKey(nil, e.Link), r.snapshot.Number, &e.Attr)
	if !found || err != nil {
		return tree.Entry{}, cmp.Or(err, fs.ErrNotExist)
	}
	return e, nil
}

// List calls fn, in name order and while it returns true, for the entries of dir
// that follow the name `after`. Its arguments are good until it returns.
func (r *Reader) List(dir tree.Ino, after string, fn func(name []byte, a *tree.Attr) bool) error {
	return r.ListDetail(dir, after, tree.WithAttrs, fn)
}

// ListDetail is List, but may leave out what a listing with that detail doesn't need.
func (r *Reader) ListDetail(dir tree.Ino, after string, detail tree.Detail, fn func(name []byte, a *tree.Attr) bool) (err error) {
	cur := r.lists
	r.lists = nil
	if cur == nil {
		if cur, err = r.points.clone(); err != nil {
			return err
		}
	}
	defer func() {
		if r.lists != nil {
			r.lists.close()
		}
		r.lists = cur
	}()
	after, _, _ = strings.Cut(after, "\x00")
	names := Range{pastVersions(nil, nameKey(nil, tree.Link{Parent: dir, Name: after})), numbered(nil, NamesSpace, dir+1)}
	var a tree.Attr
	scanErr := cur.scan(names, r.snapshot.Number, func(key, value []byte) bool {
		if detail == tree.NamesOnly && tree.DecodePlainFile(value, &a) {
			return fn(key[9:], &a)
		}
		err = decodeAttr(value, &a)
		return err == nil && fn(key[9:], &a)
	})
	return cmp.Or(scanErr, cur.catalog.check(err))
}

// Links returns all the names of an inode: none if it isn't in use.
func (r *Reader) Links(ino tree.Ino) (links []tree.Link, err error) {
	err = r.points.links(ino, r.snapshot.Number, func(l tree.Link) bool {
		links = append(links, l)
		return true
	})
	return links, err
}

// LinkedAfter reports whether an entry's name has come to its inode, or a symlink has changed, since that snapshot,
// which the catalog needn't still have. What changed in snapshots that it skipped counts as changed in the next that it took.
func (r *Reader) LinkedAfter(e *tree.Entry, number uint64) (after bool, err error) {
	key := fileKey(nil, e.Ino, e.Link)
	if e.IsSymlink() {
		key = nameKey(nil, e.Link)
	}
	err = r.points.versions(key, func(written, _ uint64, _ []byte) {
		after = after || number < written && written <= r.snapshot.Number
	})
	return after, err
}

// Origin returns the number of the snapshot with which the catalog got the tree's top, and so all that it then had.
func (r *Reader) Origin() (number uint64, err error) {
	top, err := r.Lookup(0, "")
	if err != nil {
		return 0, err
	}
	err = r.points.versions(fileKey(nil, top.Ino, top.Link), func(written, _ uint64, _ []byte) {
		if written <= r.snapshot.Number {
			number = max(number, written)
		}
	})
	return number, err
}

// Inos calls fn, in order and while it returns true, for the inode numbers in use
// from first to last. fn mustn't use r.
func (r *Reader) Inos(first, last tree.Ino, fn func(tree.Ino) bool) error {
	var previous tree.Ino
	keys := Range{numbered(nil, FilesSpace, first), numbered(nil, FilesSpace, last+1)}
	return r.points.scan(keys, r.snapshot.Number, func(key, _ []byte) bool {
		k, _ := ParseKey(key)
		repeated := k.Ino == previous
		previous = k.Ino
		return repeated || fn(k.Ino)
	})
}

func (r *Reader) firstLink(ino tree.Ino) (link tree.Link, err error) {
	missing := fs.ErrNotExist
	err = r.points.links(ino, r.snapshot.Number, func(l tree.Link) bool {
		link, missing = l, nil
		return false
	})
	return link, cmp.Or(err, missing)
}

// Stat returns one of the entries of an inode.
func (r *Reader) Stat(ino tree.Ino) (tree.Entry, error) {
	link, err := r.firstLink(ino)
	if err != nil {
		return tree.Entry{}, err
	}
	return r.Lookup(link.Parent, link.Name)
}

// StatWithin is Stat for one of the inode's entries below dir.
func (r *Reader) StatWithin(ino, dir tree.Ino) (tree.Entry, error) {
	links, err := r.Links(ino)
	if err != nil {
		return tree.Entry{}, err
	}
	outside := map[tree.Ino]bool{}
	for _, link := range links {
		if outside[link.Parent] {
			continue
		}
		within := link.Parent == dir
		if err := r.climb(link.Parent, func(l tree.Link) { within = within || l.Parent == dir }); err != nil {
			return tree.Entry{}, err
		} else if within {
			return r.Lookup(link.Parent, link.Name)
		}
		outside[link.Parent] = true
	}
	return tree.Entry{}, fs.ErrNotExist
}

// climb calls fn with the link of ino and of each directory above it, but for
// the root's.
func (r *Reader) climb(ino tree.Ino, fn func(tree.Link)) error {
	for loop := (loopCheck{}); ino != tree.Root; {
		if err := loop.pass(ino, r.snapshot.Number); err != nil {
			return err
		}
		link, err := r.firstLink(ino)
		if err != nil {
			return err
		}
		fn(link)
		ino = link.Parent
	}
	return nil
}

// Path returns one of the paths of an inode, relative to the root, which is ".".
func (r *Reader) Path(ino tree.Ino) (string, error) {
	var names []string
	if err := r.climb(ino, func(l tree.Link) { names = append(names, l.Name) }); err != nil {
		return "", err
	}
	slices.Reverse(names)
	return cmp.Or(strings.Join(names, "/"), "."), nil
}

// Resolve returns the entry at a clean relative path. It follows no symlinks.
func (r *Reader) Resolve(path string) (tree.Entry, error) {
	e, err := r.Lookup(0, "")
	for name := range strings.SplitSeq(path, "/") {
		if err == nil && name != "" && name != "." {
			e, err = r.Lookup(e.Ino, name)
		}
	}
	return e, err
}

func holds(a *tree.Attr, stub tree.Stub) bool { return a.IsRegular() && a.Stub() == stub }
