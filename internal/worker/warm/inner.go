package warm

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/access"
	"farsnap/internal/model/glob"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

// maxTreesBytes bounds what a task is told of views in views.
const maxTreesBytes = 1 << 20

// cover opens the view that is mounted on a directory, and returns its entry that shows there.
// It is called only once a walk gets there, since that view may be of another pin or agent.
type cover func(context.Context) (*viewTree, tree.Entry, error)

// Over implements glob.Host.
func (v *viewTree) Over(ctx context.Context, dir tree.Ino) (glob.Tree, tree.Entry, error) {
	if open := v.covers[dir]; open != nil {
		return open(ctx)
	}
	return nil, tree.Entry{}, nil
}

// treeOf returns a view, with those that the user has mounted in it.
func (t *Task) treeOf(ctx context.Context, id string, inner []*pb.InnerView) (*viewTree, error) {
	key, err := proto.Marshal(&pb.InnerView{View: id, Inner: inner})
	if err != nil {
		return nil, err
	} else if known, found := t.trees.Load(string(key)); found {
		return known.(*viewTree), nil
	} else if t.treesBytes.Add(int64(len(key))) > maxTreesBytes {
		return nil, errors.New("too many views are mounted in others; unmount some")
	}
	v := &viewTree{sourcePath: t.sourcePath, covers: map[tree.Ino]cover{}}
	if v.View, err = t.open(ctx, id); err != nil {
		return nil, err
	}
	for _, in := range inner {
		switch dir, err := t.findDir(ctx, v, string(in.At)); {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, glob.ErrDenied): // No walk gets there. It may be in the job's own layer.
		case err != nil:
			return nil, err
		default:
			v.covers[dir.Ino] = func(ctx context.Context) (*viewTree, tree.Entry, error) {
				over, err := t.treeOf(ctx, in.View, in.Inner)
				if err != nil {
					return nil, dir, fmt.Errorf("the view that is mounted on %.300q: %w", dir.Name, err)
				}
				top, err := t.findDir(ctx, over, string(in.Root))
				if errors.Is(err, fs.ErrNotExist) { // It is the job's own.
					err = glob.ErrDenied
				}
				return over, top, err
			}
		}
	}
	known, _ := t.trees.LoadOrStore(string(key), v)
	return known.(*viewTree), nil
}

// findDir takes a path with no links or patterns. It gives fs.ErrNotExist unless the snapshot has a directory there.
func (t *Task) findDir(ctx context.Context, v *viewTree, path string) (dir tree.Entry, err error) {
	dir = v.Root()
	for _, name := range glob.Split(path) {
		if !t.May(&dir.Attr, access.Search) {
			return dir, glob.ErrDenied
		} else if dir, err = v.View.Lookup(ctx, dir.Ino, name); view.IsGap(err) || err == nil && !dir.IsDir() {
			return dir, fs.ErrNotExist
		} else if err != nil {
			return dir, err
		}
	}
	return dir, nil
}
