package warm

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/access"
	"farsnap/internal/model/glob"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

// These bound what a task is told of views in views.
const maxTreesBytes, maxOwnDirs = 1 << 20, 1 << 14

var errTooManyViews = errors.New("too many views are mounted in others; unmount some")

// unopened is why a walk can't go on into another view. It is no glob.DeadEnd, which a glob would pass over.
type unopened struct{ error }

func (u unopened) Unwrap() error { return u.error }

// errOwnDir refuses a directory that findDir has made up. It may be a renamed one, with files of the snapshot.
var errOwnDir = &glob.DeadEnd{Why: errors.New("only your job has that directory; give the name that the snapshot has for it, or the path of a view below it")}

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

// outerView is the outermost around a target's view. Like a cover, it is opened only once a link leads there.
type outerView struct {
	*pb.OuterView
	task *Task
}

func (o *outerView) open(ctx context.Context) (glob.Tree, error) {
	v, err := o.task.treeOf(ctx, o.View, o.Inner)
	if err != nil {
		return nil, unopened{fmt.Errorf("a link leads out to the view around this one: %w", err)}
	}
	return v, nil
}

// inside returns the same tree as mounted in another, or in none.
func (v *viewTree) inside(outer *outerView) *viewTree {
	mounted := *v
	mounted.outer = outer
	return &mounted
}

// Above implements glob.Guest.
func (v *viewTree) Above(ctx context.Context, dir tree.Ino) (_ glob.Tree, within string, err error) {
	if v.outer == nil {
		return nil, "", nil
	}
	root, err := v.outer.task.findDir(ctx, v, string(v.outer.Root), false)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, glob.ErrDenied) { // No walk gets there.
		return nil, "", nil
	} else if err != nil || root.Ino != dir {
		return nil, "", err
	}
	outer, err := v.outer.open(ctx)
	return outer, string(v.outer.Dir), err
}

// Outside implements glob.Guest.
func (v *viewTree) Outside(ctx context.Context, target string) (_ glob.Tree, within string, err error) {
	if v.outer == nil {
		return nil, "", nil
	}
	if _, inTree, err := v.sourcePath.cut(target); !inTree {
		return nil, "", err
	}
	if within, stays := glob.Cut(target, string(v.outer.Point)); stays {
		return v, string(v.outer.Root) + "/" + within, nil
	}
	if within, found := glob.Cut(target, string(v.outer.OwnPoint)); found {
		outer, err := v.outer.open(ctx)
		return outer, string(v.outer.OwnRoot) + "/" + within, err
	}
	// It leads into neither mount, so it means what it does in a view that lies in no other.
	within, found, err := v.Absolute(target)
	if !found {
		return nil, "", err
	}
	return v.inside(nil), within, nil
}

// treeOf returns a view, with those that the user has mounted in it.
func (t *Task) treeOf(ctx context.Context, id string, inner []*pb.InnerView) (*viewTree, error) {
	key, err := proto.Marshal(&pb.WarmTarget{View: id, Inner: inner})
	if err != nil {
		return nil, err
	} else if known, found := t.trees.Load(string(key)); found {
		return known.(*viewTree), nil
	}
	v := &viewTree{sourcePath: t.sourcePath, covers: map[tree.Ino]cover{}, own: map[tree.Ino][]tree.Entry{}}
	if v.View, err = t.open(ctx, id); err != nil {
		return nil, err
	} else if t.treesBytes.Add(int64(len(key))) > maxTreesBytes {
		return nil, errTooManyViews
	}
	for _, in := range inner {
		switch dir, err := t.findDir(ctx, v, string(in.At), !t.forRules); {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, glob.ErrDenied): // No walk gets there.
		case err != nil:
			return nil, err
		default:
			v.covers[dir.Ino] = func(ctx context.Context) (*viewTree, tree.Entry, error) {
				over, err := t.treeOf(ctx, in.View, in.Inner)
				if err != nil {
					return nil, dir, unopened{fmt.Errorf("the view that is mounted on %.300q: %w", dir.Name, err)}
				}
				top, err := t.findDir(ctx, over, string(in.Root), false)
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

// findDir takes a path with no links or patterns. Where the snapshot has no directory on the
// way, it takes that for one of the job's own if mayAdd is set, and otherwise gives fs.ErrNotExist.
func (t *Task) findDir(ctx context.Context, v *viewTree, path string, mayAdd bool) (dir tree.Entry, err error) {
	dir = v.Root()
	for _, name := range glob.Split(path) {
		if !t.May(&dir.Attr, access.Search) {
			return dir, glob.ErrDenied
		}
		parent := dir.Ino
		if dir, err = v.Lookup(ctx, parent, name); view.IsGap(err) || errors.Is(err, glob.ErrGap) || err == nil && !dir.IsDir() {
			err = fs.ErrNotExist
		}
		if mayAdd && errors.Is(err, fs.ErrNotExist) {
			ino := tree.LastIno + tree.Ino(t.ownDirs.Add(1))
			if ino > tree.LastIno+maxOwnDirs {
				return dir, errTooManyViews
			}
			dir = tree.Entry{Link: tree.Link{Parent: parent, Name: name}, Attr: tree.Attr{FileID: tree.FileID{Ino: ino}, Mode: unix.S_IFDIR | 0o555}}
			v.own[parent] = append(v.own[parent], dir)
		} else if err != nil {
			return dir, err
		}
	}
	return dir, nil
}

// isOwn reports whether findDir has made a number up.
func isOwn(ino tree.Ino) bool { return ino > tree.LastIno }

func (v *viewTree) ownDir(parent tree.Ino, name string) (tree.Entry, bool) {
	for _, e := range v.own[parent] {
		if e.Name == name {
			return e, true
		}
	}
	return tree.Entry{}, false
}

// coversThroughOwn returns those to which only the job's own directories lead from dir. No sweep of the snapshot meets them.
func (v *viewTree) coversThroughOwn(dir tree.Ino) (covers []cover) {
	for _, e := range v.own[dir] {
		if open := v.covers[e.Ino]; open != nil {
			covers = append(covers, open)
		} else {
			covers = append(covers, v.coversThroughOwn(e.Ino)...)
		}
	}
	return covers
}
