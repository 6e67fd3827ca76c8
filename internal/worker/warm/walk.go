package warm

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
	"farsnap/internal/model/glob"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
)

// file is a regular file of some view.
type file struct {
	stub  tree.Stub
	holes tree.Holes
	bytes int64 // without its holes
}

// fileOf doesn't go by st_blocks, which is after compression on some file systems.
func fileOf(e *tree.Attr) file {
	f := file{stub: e.Stub(), holes: e.Holes}
	f.bytes = f.data(tree.Range{End: e.Size})
	return f
}

// share returns one block's part of the file's bytes.
func (f *file) share(id block.ID) int64 {
	start := id.Index * block.Size
	return f.data(tree.Range{Start: start, End: start + int64(id.Len())})
}

func (f *file) data(within tree.Range) (bytes int64) {
	for part := range f.holes.Data(within) {
		bytes += part.Len()
	}
	return bytes
}

// maxSeenWords bounds a seen at about 40 MB. That is 64 million files where inode
// numbers are dense.
const maxSeenWords = 1 << 20

// seen is a sparse bitmap of inode numbers. When full it starts again, so that a file
// may be counted twice. It is never fetched twice.
type seen map[tree.Ino]uint64

func (s seen) add(ino tree.Ino) (isNew bool) {
	if len(s) >= maxSeenWords {
		clear(s)
	}
	old, bit := s[ino/64], uint64(1)<<(ino%64)
	s[ino/64] = old | bit
	return old&bit == 0
}

// walker visits once each file that some selections name and the user may read.
type walker struct {
	may     func(*tree.Attr, access.Bit) bool
	denied  func(why error)
	badLine func(why string)
	// unfollowed counts the symbolic links that are left out. It is nil for an evict, which
	// follows only those that the user has named.
	unfollowed func(links int64)

	mu    sync.Mutex
	visit func(v *view.View, files []file) error // one call at a time
	seen  map[*view.View]seen
}

func (w *walker) walk(ctx context.Context, part []selection) (err error) {
	for _, s := range part {
		if s.file != nil {
			err = w.once(s.endsIn.View, []file{*s.file})
		} else {
			err = w.walkPath(ctx, s)
		}
		if s.listed != nil && errors.As(err, &unopened{}) {
			w.badLine(aboutLine(s.listed, err))
			err = nil
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// contents counts what lies below a directory.
type contents struct{ files, links atomic.Int64 }

// walkPath follows the symbolic links below a directory only if they are all that it has.
// In others they may lead to far more than the user meant.
func (w *walker) walkPath(ctx context.Context, s selection) error {
	m := glob.Matcher{Tree: s.view, May: w.may, Denied: w.denied, Unfollowed: w.unfollowed}
	m.Found = func(at *glob.Chain) error {
		var below, linked contents
		if err := w.walkFrom(ctx, at.In.(*viewTree), &at.Attr, &below); err != nil || w.unfollowed == nil || below.links.Load() == 0 {
			return err
		}
		if below.files.Load() > 0 {
			w.unfollowed(below.links.Load())
			return nil
		}
		ends, followed := m, int64(0)
		ends.Unfollowed = func(int64) {} // They are counted below.
		ends.Found = func(end *glob.Chain) error {
			followed++
			return w.walkFrom(ctx, end.In.(*viewTree), &end.Attr, &linked)
		}
		err := ends.Below(ctx, at)
		w.unfollowed(max(below.links.Load()-followed, 0) + linked.links.Load())
		return err
	}
	return m.Run(ctx, s.path)
}

func (w *walker) walkFrom(ctx context.Context, v *viewTree, top *tree.Attr, sum *contents) error {
	if !top.IsDir() || glob.CheckList(w.may, top) != nil {
		files, _ := w.readable(slices.Values([]*tree.Attr{top}), &viewTree{}, sum)
		return w.once(v.View, files)
	}
	if err := w.walkMounted(ctx, v.coversThroughOwn(top.Ino), sum); err != nil || isOwn(top.Ino) {
		return err
	}
	return v.Sweep(ctx, top.Ino, view.Sweeper{
		Enter: func(dir *tree.Attr) bool { return v.covers[dir.Ino] == nil && glob.CheckList(w.may, dir) == nil },
		Visit: func(all iter.Seq[*tree.Attr]) error {
			files, covers := w.readable(all, v, sum)
			if err := w.walkMounted(ctx, covers, sum); err != nil {
				return err
			}
			return w.once(v.View, files)
		},
	})
}

func (w *walker) walkMounted(ctx context.Context, covers []cover, sum *contents) error {
	for _, open := range covers {
		inner, top, err := open(ctx)
		if err == nil {
			err = w.walkFrom(ctx, inner, &top.Attr, sum)
		}
		if errors.Is(err, glob.ErrDenied) {
			w.denied(err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// readable returns the regular files that the user may read and the covers that it meets, and counts what is denied.
func (w *walker) readable(all iter.Seq[*tree.Attr], v *viewTree, sum *contents) (files []file, met []cover) {
	for e := range all {
		switch {
		case v.covers[e.Ino] != nil:
			met = append(met, v.covers[e.Ino])
		case e.IsCovered():
			w.denied(glob.ErrGap)
		case e.IsRegular() && w.may(e, access.Read):
			files = append(files, fileOf(e))
		case e.IsRegular():
			w.denied(glob.ErrDenied)
		case e.IsDir():
			if why := glob.CheckList(w.may, e); why != nil {
				w.denied(why)
			} else {
				met = append(met, v.coversThroughOwn(e.Ino)...)
			}
		case e.IsSymlink():
			sum.links.Add(1)
		}
	}
	sum.files.Add(int64(len(files)))
	return files, met
}

func (w *walker) once(v *view.View, files []file) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seen[v] == nil {
		w.seen[v] = seen{}
	}
	s := w.seen[v]
	return w.visit(v, slices.DeleteFunc(files, func(f file) bool { return !s.add(f.stub.Ino) }))
}
