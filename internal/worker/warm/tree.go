package warm

import (
	"cmp"
	"context"
	"errors"
	"io/fs"

	"farsnap/internal/model/glob"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
)

// viewTree is a view as a glob.Tree.
type viewTree struct {
	*view.View
	sourcePath sourcePath
	covers     map[tree.Ino]cover
	// own has, by their parents, the directories that only the job's layer has, as far as they lead to covers.
	own   map[tree.Ino][]tree.Entry
	outer *outerView // or nil
}

func (v *viewTree) Number() uint64 { return v.Pin().Snapshot.GetNumber() }

func (v *viewTree) Lookup(ctx context.Context, dir tree.Ino, name string) (tree.Entry, error) {
	if e, found := v.ownDir(dir, name); found {
		return e, nil
	} else if isOwn(dir) {
		return e, fs.ErrNotExist
	}
	e, err := v.View.Lookup(ctx, dir, name)
	if errors.Is(err, view.ErrCovered) {
		err = glob.ErrGap
	}
	return e, err
}

func (v *viewTree) List(ctx context.Context, dir tree.Ino, each func(*tree.Entry) error) (failure error) {
	for _, e := range v.own[dir] {
		if err := each(&e); err != nil {
			return err
		}
	}
	if isOwn(dir) {
		return nil
	}
	err := v.ReadDir(ctx, dir, 0, func(e *tree.Entry) bool {
		if _, replaced := v.ownDir(dir, e.Name); !replaced {
			failure = cmp.Or(ctx.Err(), each(e))
		}
		return failure == nil
	})
	return cmp.Or(err, failure)
}

func (v *viewTree) Absolute(target string) (within string, found bool, err error) {
	if within, found, err = v.sourcePath.cut(target); found {
		within, found = glob.Cut(within, "/"+v.Pin().Subtrees().Top())
	}
	return within, found, err
}
