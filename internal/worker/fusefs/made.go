package fusefs

import (
	"context"
	"io/fs"

	"farsnap/internal/model/tree"
)

// madeView is a view with some directories that its snapshot lacks.
type madeView struct {
	View
	byIno  map[tree.Ino]tree.Entry
	byName map[tree.Link]tree.Entry
	added  map[tree.Ino][]tree.Entry // by parent
	gained map[tree.Ino]uint32       // subdirectories, by parent
}

// WithDirs adds directories to a view, to mount on. They have nothing in them but each other. Those that are added come
// first in their parent's listing, and each that is covering takes the place of the entry with its name.
func WithDirs(v View, added, covering []tree.Entry) View {
	if len(added)+len(covering) == 0 {
		return v
	}
	m := &madeView{v, map[tree.Ino]tree.Entry{}, map[tree.Link]tree.Entry{}, map[tree.Ino][]tree.Entry{}, map[tree.Ino]uint32{}}
	for _, e := range added {
		m.added[e.Parent] = append(m.added[e.Parent], e)
	}
	for _, list := range [][]tree.Entry{added, covering} {
		for _, e := range list {
			m.byIno[e.Ino], m.byName[e.Link] = e, e
			m.gained[e.Parent]++
		}
	}
	return m
}

// counted corrects a directory's number of links, by which `find` knows whether it has subdirectories.
func (m *madeView) counted(e tree.Entry) tree.Entry {
	if e.IsDir() && e.Nlink >= 2 {
		e.Nlink += m.gained[e.Ino]
	}
	return e
}

func (m *madeView) Root() tree.Entry { return m.counted(m.View.Root()) }

func (m *madeView) Lookup(ctx context.Context, dir tree.Ino, name string) (tree.Entry, error) {
	if e, made := m.byName[tree.Link{Parent: dir, Name: name}]; made {
		return m.counted(e), nil
	} else if _, made := m.byIno[dir]; made {
		return tree.Entry{}, fs.ErrNotExist
	}
	e, err := m.View.Lookup(ctx, dir, name)
	return m.counted(e), err
}

func (m *madeView) Stat(ctx context.Context, ino tree.Ino) (tree.Entry, error) {
	return m.stat(ctx, ino, m.View.Stat)
}

func (m *madeView) StatInView(ctx context.Context, ino tree.Ino) (tree.Entry, error) {
	return m.stat(ctx, ino, m.View.StatInView)
}

func (m *madeView) stat(ctx context.Context, ino tree.Ino, ask func(context.Context, tree.Ino) (tree.Entry, error)) (e tree.Entry, err error) {
	e, made := m.byIno[ino]
	if !made {
		e, err = ask(ctx, ino)
	}
	return m.counted(e), err
}

func (m *madeView) ReadDir(ctx context.Context, dir tree.Ino, offset int64, yield func(*tree.Entry) bool) error {
	return m.list(ctx, dir, offset, yield, m.View.ReadDir)
}

func (m *madeView) ReadNames(ctx context.Context, dir tree.Ino, offset int64, yield func(*tree.Entry) bool) error {
	return m.list(ctx, dir, offset, yield, m.View.ReadNames)
}

func (m *madeView) list(ctx context.Context, dir tree.Ino, offset int64, yield func(*tree.Entry) bool,
	ask func(context.Context, tree.Ino, int64, func(*tree.Entry) bool) error,
) error {
	added := m.added[dir]
	for ; offset < int64(len(added)); offset++ {
		if !yield(new(m.counted(added[offset]))) {
			return nil
		}
	}
	if _, made := m.byIno[dir]; made {
		return nil
	}
	return ask(ctx, dir, offset-int64(len(added)), func(e *tree.Entry) bool {
		if e.IsSymlink() {
			if cover, covered := m.byName[tree.Link{Parent: dir, Name: e.Name}]; covered {
				e = new(m.counted(cover))
			}
		} else if e.IsDir() && m.gained[e.Ino] > 0 {
			e = new(m.counted(*e))
		}
		return yield(e)
	})
}
