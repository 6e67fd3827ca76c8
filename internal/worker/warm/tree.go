package warm

import (
	"cmp"
	"context"
	"errors"

	"farsnap/internal/model/glob"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
)

// viewTree is a view as a glob.Tree.
type viewTree struct {
	*view.View
	sourcePath sourcePath
	covers     map[tree.Ino]cover
}

func (v *viewTree) Number() uint64 { return v.Pin().Snapshot.GetNumber() }

func (v *viewTree) Lookup(ctx context.Context, dir tree.Ino, name string) (tree.Entry, error) {
	e, err := v.View.Lookup(ctx, dir, name)
	if errors.Is(err, view.ErrCovered) {
		err = glob.ErrGap
	}
	return e, err
}

func (v *viewTree) List(ctx context.Context, dir tree.Ino, each func(*tree.Entry) error) (failure error) {
	err := v.ReadDir(ctx, dir, 0, func(e *tree.Entry) bool {
		failure = cmp.Or(ctx.Err(), each(e))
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
