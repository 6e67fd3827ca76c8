package plans

import (
	"farsnap/internal/model/access"
	"farsnap/internal/model/selection"
	"farsnap/internal/model/tree"
)

// pageEntries of a directory are read at once.
const pageEntries = 512

// cursor walks the files that a user may read below a directory, depth first and by name. It has one page
// for each level, and no tree between two steps, so a subtree may be of any size and its walk take any time.
type cursor struct {
	user   access.User
	takes  func(*tree.Entry) bool
	levels []*level
}

type level struct {
	dir   tree.Ino
	after string
	ended bool // page is the last
	page  []item
}

type item struct {
	selection.File
	isDir bool
}

func newCursor(top tree.Ino, user access.User, takes func(*tree.Entry) bool) *cursor {
	return &cursor{user: user, takes: takes, levels: []*level{{dir: top}}}
}

func (c *cursor) ended() bool { return len(c.levels) == 0 }

// step looks at about so many more entries, and returns the files that come next.
func (c *cursor) step(t Tree, entries int) (files []selection.File, err error) {
	for !c.ended() && err == nil {
		switch l := c.levels[len(c.levels)-1]; {
		case len(l.page) > 0 && l.page[0].isDir:
			c.levels, l.page = append(c.levels, &level{dir: l.page[0].Ino}), l.page[1:]
		case len(l.page) > 0:
			files, l.page = append(files, l.page[0].File), l.page[1:]
		case l.ended:
			c.levels = c.levels[:len(c.levels)-1]
		case entries <= 0:
			return files, nil
		default:
			var seen int
			seen, err = c.read(t, l)
			entries -= max(seen, 1)
		}
	}
	return files, err
}

func (c *cursor) read(t Tree, l *level) (seen int, err error) {
	var e tree.Entry
	err = t.List(l.dir, l.after, func(name []byte, a *tree.Attr) bool {
		e.Name, e.Attr = string(name), *a
		isDir := a.IsDir() && !a.IsUnreadable()
		if (isDir || a.IsRegular() && a.Size > 0 && c.takes(&e)) && c.user.MayOpen(a) {
			l.page = append(l.page, item{selection.File{Stub: a.Stub(), Holes: a.Holes}, isDir})
		}
		seen++
		return seen < pageEntries
	})
	l.after, l.ended = e.Name, seen < pageEntries
	return seen, err
}
