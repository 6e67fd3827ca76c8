package warm

import (
	"cmp"
	"context"

	"farsnap/internal/block"
	"farsnap/internal/tree"
	"farsnap/internal/view"
)

// file is a regular file of some view.
type file struct {
	stub  tree.Stub
	bytes int64 // without its holes
	job   string
}

func fileOf(v *view.View, e *tree.Attr) file {
	f := file{stub: e.Stub(), bytes: e.Size, job: cmp.Or(v.Pin().Name, v.Pin().Id)}
	// A short file may lie in its inode, and have no blocks to its name.
	if e.Size > block.Size {
		f.bytes = min(e.Size, e.Blocks*512)
	}
	return f
}

// share returns one block's part of the file's bytes. The tree doesn't say where the
// holes are, so the blocks of a sparse file have equal parts.
func (f *file) share(id block.ID) int64 {
	if f.bytes == f.stub.Size {
		return int64(id.Len())
	}
	blocks := block.Count(f.stub.Size)
	if id.Index < f.bytes%blocks {
		return f.bytes/blocks + 1
	}
	return f.bytes / blocks
}

// maxSeenWords bounds a seen at about 60 MB. That is 64 million files where inode
// numbers are dense.
const maxSeenWords = 1 << 20

// seen is a sparse bitmap of inode numbers for each job. When full it starts again,
// so that a file may be counted twice. It is never fetched twice.
type seen map[seenKey]uint64

type seenKey struct {
	job  string
	word tree.Ino
}

func (s seen) add(f file) (isNew bool) {
	if len(s) >= maxSeenWords {
		clear(s)
	}
	key, bit := seenKey{f.job, f.stub.Ino / 64}, uint64(1)<<(f.stub.Ino%64)
	old := s[key]
	s[key] = old | bit
	return old&bit == 0
}

// walker visits once each file that some selections name and the user may read.
type walker struct {
	may    func(*tree.Attr, Access) bool
	visit  func(file) error
	denied func()
	seen   seen
}

func (w *walker) walk(ctx context.Context, part []selection) (err error) {
	for _, s := range part {
		if s.file != nil {
			err = w.once(*s.file)
		} else {
			m := matcher{view: s.view, may: w.may, denied: w.denied, found: func(at trail) error { return w.walkFrom(ctx, s.view, at.last()) }}
			err = m.run(ctx, s.path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *walker) walkFrom(ctx context.Context, v *view.View, top *tree.Entry) error {
	visit := func(e *tree.Attr) (descend bool, err error) {
		switch {
		case e.IsDir() && mayList(w.may, e):
			return true, ctx.Err()
		case e.IsRegular() && w.may(e, Read):
			return false, w.once(fileOf(v, e))
		case e.IsDir() || e.IsRegular():
			w.denied()
		}
		return false, nil
	}
	if descend, err := visit(&top.Attr); !descend || err != nil {
		return err
	}
	return v.Sweep(ctx, top.Ino, visit)
}

func (w *walker) once(f file) error {
	if !w.seen.add(f) {
		return nil
	}
	return w.visit(f)
}
