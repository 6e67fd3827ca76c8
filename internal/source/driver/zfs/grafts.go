package zfs

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

// grafts are the names in a hold's tree that don't come from their directory's own dataset:
// the tops of children, and what is made up. Each hides whatever had its name.
type grafts struct {
	names  map[tree.Ino]map[string]tree.Ino // by directory
	madeUp map[tree.Ino]tree.Attr
	// covered has the directories that are mount points. hiding says that one isn't empty.
	covered map[tree.Ino]bool
	hiding  bool
	// ways has the directories above each member's top, and blocked the errors of those that a search failed in.
	ways    map[*member][]tree.Ino
	blocked []*damageError
}

func (c *comparison) findGrafts(w *worker) error {
	c.grafts = grafts{names: map[tree.Ino]map[string]tree.Ino{}, madeUp: map[tree.Ino]tree.Attr{}, covered: map[tree.Ino]bool{}, ways: map[*member][]tree.Ino{}}
	members := slices.SortedFunc(slices.Values(c.newer.members), func(a, b *member) int { return comparePaths(a.path, b.path) })
	above := []*member{members[0]}
	for _, m := range members[1:] {
		for !within(m.path, above[len(above)-1].path) {
			above = above[:len(above)-1]
		}
		v, err := c.mount(above[len(above)-1])
		if err == nil {
			err = c.grafts.add(v, m, w.buffer)
		}
		if damage, ok := errors.AsType[*damageError](err); ok && c.driver.noteSuspect(suspect{damage.dir, time.Now()}) {
			c.grafts.blocked = append(c.grafts.blocked, damage)
		} else if err != nil {
			return fmt.Errorf("find the mount point %q: %w", m.path, err)
		}
		if m.role == readable {
			above = append(above, m)
		}
	}
	return nil
}

// add grafts m into the dataset that has its mount point. Like `zfs mount`, it makes the
// directories that are missing on the way.
func (g *grafts) add(v volume, m *member, buffer []byte) error {
	steps := strings.Split(strings.TrimPrefix(m.path[len(v.path):], "/"), "/")
	dir, fd := inoOf(v.number, topObject), int(v.top.Fd())
	g.ways[m] = slices.Clone(g.ways[v.member])
	for i, step := range steps {
		g.ways[m] = append(g.ways[m], dir)
		next := g.names[dir][step]
		if _, madeUp := g.madeUp[dir]; next == 0 && !madeUp {
			var err error
			in := fd
			if fd, next, err = v.enter(in, step); err != nil {
				_, gen, _ := identify(in) // With none, it isn't found damaged, and the error stands.
				return blame(&place{FileID: tree.FileID{Ino: dir, Gen: gen}}, err)
			} else if next != 0 {
				defer unix.Close(fd)
			}
		}
		last := i == len(steps)-1
		if last && next != 0 {
			point, err := openAt(fd, ".", unix.O_RDONLY)
			if err != nil {
				return err
			}
			names, err := v.readNames(point, buffer)
			if unix.Close(point); err != nil && !isDamage(err) {
				return err
			}
			g.covered[next], g.hiding = true, g.hiding || len(names) > 0 || err != nil
		}
		if last || next == 0 {
			next = g.set(tree.Link{Parent: dir, Name: step}, m, i, last)
		}
		dir = next
	}
	return nil
}

// set names m's top, or what is made up for that step of its path.
func (g *grafts) set(l tree.Link, m *member, step int, last bool) tree.Ino {
	ino := inoOf(m.number, topObject)
	if !last || m.role != readable {
		ino = inoOf(m.number, firstMadeUp+uint64(step))
		a := tree.Attr{FileID: tree.FileID{Ino: ino}, Mode: unix.S_IFDIR | 0o755, Nlink: 2}
		if last && m.role == closed {
			a.Mode = unix.S_IFDIR | 0o700
		} else if last {
			a.Xattrs = []tree.Xattr{{Name: tree.UnreadableXattr}}
		}
		g.madeUp[ino] = a
	}
	if g.names[l.Parent] == nil {
		g.names[l.Parent] = map[string]tree.Ino{}
	}
	g.names[l.Parent][l.Name] = ino
	return ino
}

// enter opens a directory by name, with O_PATH. Its inode number is zero if there is none.
func (v volume) enter(dir int, name string) (fd int, ino tree.Ino, err error) {
	fd, err = openAt(dir, name, unix.O_PATH|unix.O_DIRECTORY)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
		return -1, 0, nil
	} else if err != nil {
		return -1, 0, err
	}
	object, _, err := identify(fd)
	if err == nil {
		ino, err = v.ino(object)
	}
	if err != nil {
		unix.Close(fd)
	}
	return fd, ino, err
}

// hide reports whether a directory is a mount point, or under one.
func (g *grafts) hide(dir openDir) (bool, error) {
	for fd, ino := dir.fd, dir.Ino; !g.covered[ino]; {
		if !g.hiding || dir.object(ino) == dir.root {
			return false, nil
		}
		parent, above, err := dir.enter(fd, "..")
		if fd != dir.fd {
			unix.Close(fd)
		}
		if above == 0 {
			return false, fmt.Errorf("find the directory above object %d of %s: %w", dir.object(ino), dir.volume.name, cmp.Or(err, error(unix.ENOENT)))
		}
		if fd, ino = parent, above; g.covered[ino] || dir.object(ino) == dir.root {
			unix.Close(fd)
		}
	}
	return true, nil
}

// markMovedGrafts has the directories listed that a graft has joined or left.
func (c *comparison) markMovedGrafts(w *worker) error {
	if c.older == nil {
		return nil
	}
	for dir, names := range c.grafts.names {
		for text, ino := range names {
			links, err := w.older.Links(ino)
			if err != nil {
				return err
			}
			if c.gone.has(ino) || !slices.Equal(links, []tree.Link{{Parent: dir, Name: text}}) {
				for _, l := range append(links, tree.Link{Parent: dir}) {
					c.stale.add(l.Parent)
				}
			}
		}
	}
	return nil
}

// addGraft takes a new name of a dataset's top, or of a directory that is made up.
func (c *comparison) addGraft(w *worker, l tree.Link, ino tree.Ino) error {
	if a, madeUp := c.grafts.madeUp[ino]; madeUp {
		err := c.add(w, a, l)
		for text, below := range c.grafts.names[ino] {
			if err == nil {
				err = c.addGraft(w, tree.Link{Parent: ino, Name: text}, below)
			}
		}
		return err
	}
	if old, err := c.gain(w, ino, l, nil); old || err != nil {
		return err
	}
	v, err := c.volumeOf(ino)
	if err != nil {
		return err
	}
	a, err := v.statAt(int(v.top.Fd()), ".", ino)
	if err == nil {
		err = c.add(w, a, l)
	}
	if err != nil {
		return err
	}
	return c.list(w, func(w *worker) error { return c.addDirectory(w, &place{FileID: a.FileID}) })
}
