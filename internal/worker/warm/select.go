package warm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/model/access"
	"farsnap/internal/model/glob"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

// selectors is how many targets are looked up at once.
const selectors = 16

// selection is a target that has been found good. One that names a single file
// keeps it, so that a long list is looked up only once.
type selection struct {
	view   *viewTree
	path   string    // from the view's top
	plain  int       // how many of its first names are no patterns
	endsIn *viewTree // which may be mounted in that view; nil for a glob
	file   *file
	listed *pb.WarmTarget // its line of a list; nil for an argument
}

// selectAll checks every target, so that a mistake in an argument stops the task before
// it has done anything to the others. A line of a list that names nothing is left out.
func (t *Task) selectAll(ctx context.Context, targets []*pb.WarmTarget, totals *tally) ([]selection, error) {
	if len(targets) > maxPartTargets {
		return nil, fmt.Errorf("a part of the list has more than %d paths", maxPartTargets)
	}
	var whole *viewTree
	trees := make([]*viewTree, len(targets))
	for i, target := range targets {
		var err error
		if trees[i], err = t.treeOf(ctx, target.View, target.Inner); err != nil {
			return nil, err
		} else if target.Outer != nil && !t.forRules {
			trees[i] = trees[i].inside(&outerView{target.Outer, t})
		}
		if len(target.FromTop) == 0 {
			continue
		} else if whole, err = t.treeOf(ctx, "", nil); err != nil {
			return nil, err
		}
	}
	part, failures := make([]selection, len(targets)), make([]error, len(targets))
	var lookups errgroup.Group
	lookups.SetLimit(selectors)
	for i, target := range targets {
		lookups.Go(func() error {
			part[i], failures[i] = t.selectOne(ctx, trees[i], target)
			if failures[i] == nil && len(target.FromTop) > 0 {
				failures[i] = t.checkSameFromTop(ctx, whole, part[i], string(target.FromTop))
			}
			return nil
		})
	}
	_ = lookups.Wait()
	var good []selection
	for i, err := range failures {
		switch target := targets[i]; {
		case err == nil:
			if target.Line > 0 {
				part[i].listed = &pb.WarmTarget{Line: target.Line, Path: target.Path} // The rest may be large.
			}
			good = append(good, part[i])
		case target.Line > 0 && (errors.As(err, new(*glob.DeadEnd)) || errors.As(err, &unopened{})):
			totals.badLine(aboutLine(target, err))
		default:
			return nil, fmt.Errorf("%.300q: %w", target.Path, err)
		}
	}
	return good, nil
}

func aboutLine(target *pb.WarmTarget, err error) string {
	return fmt.Sprintf("line %d of the list: %.300q: %v", target.Line, target.Path, err)
}

// checkSameFromTop refuses a line that names one file in a mount, and another from the top of the tree, as a recorded list has it.
func (t *Task) checkSameFromTop(ctx context.Context, whole *viewTree, mounted selection, path string) error {
	fromTop, err := t.selectInTree(ctx, whole, path)
	switch {
	case errors.As(err, new(*glob.DeadEnd)):
		return nil
	case err != nil || fromTop.file == nil || mounted.file != nil && *mounted.file == *fromTop.file:
		return err
	}
	return &glob.DeadEnd{Why: errors.New("it names one file in the mount below this directory, and another from the top of the tree; " +
		"start it with ./ for the first, or run this elsewhere for the second")}
}

func (t *Task) open(ctx context.Context, id string) (_ *view.View, err error) {
	t.opening.Lock()
	defer t.opening.Unlock()
	if t.views[id] == nil {
		t.views[id], err = t.Open(ctx, id)
	}
	return t.views[id], err
}

// selectOne refuses an absolute path that can be read in two ways, unless the user has said
// where the source has the tree.
func (t *Task) selectOne(ctx context.Context, v *viewTree, target *pb.WarmTarget) (selection, error) {
	if len(target.Verbatim) > 0 {
		if s, err := t.selectOne(ctx, v, &pb.WarmTarget{View: target.View, Path: target.Verbatim}); !errors.As(err, new(*glob.DeadEnd)) {
			return s, err
		}
	}
	path := string(target.Path)
	if len(path) > maxPath {
		return selection{}, &glob.DeadEnd{Why: fmt.Errorf("it is longer than %d bytes; give one path to a line", maxPath)}
	}
	if target.View != "" && !strings.HasPrefix(path, "/") {
		return t.selectInView(ctx, v, path)
	}
	if target.View != "" || len(glob.Split(path)) == 0 {
		return t.selectInTree(ctx, v, path)
	}
	within, atSource, err := t.sourcePath.cut(path)
	if err != nil {
		return selection{}, err
	}
	fromTop, err := t.selectInTree(ctx, v, path)
	if !atSource || slices.Equal(glob.Split(within), glob.Split(path)) {
		return fromTop, err
	}
	switch asAtSource, sourceErr := t.selectInTree(ctx, v, within+glob.LastSlash(path)); {
	case t.SourcePath != "" && sourceErr == nil, errors.As(err, new(*glob.DeadEnd)):
		return asAtSource, sourceErr
	case errors.As(sourceErr, new(*glob.DeadEnd)):
		return fromTop, err
	case err != nil || sourceErr != nil:
		return selection{}, cmp.Or(err, sourceErr)
	}
	return selection{}, &glob.DeadEnd{Why: errors.New("it names one thing as the source has it, and another from the top of the tree; " +
		"give --source-path for the first, or leave out the leading slash for the second")}
}

func (t *Task) selectInTree(ctx context.Context, v *viewTree, path string) (selection, error) {
	within, err := withinPin(path, v.Pin())
	if err != nil {
		return selection{}, &glob.DeadEnd{Why: err}
	}
	return t.selectInView(ctx, v, within+glob.LastSlash(path))
}

func (t *Task) selectInView(ctx context.Context, v *viewTree, path string) (selection, error) {
	s := selection{view: v, path: path}
	errFound := errors.New("found")
	m := glob.Matcher{Tree: v, May: t.May, Denied: func(error) {}, Unfollowed: func(int64) {}}
	m.Found = func(at *glob.Chain) error {
		if isOwn(at.Ino) && m.Globbed {
			return nil
		} else if isOwn(at.Ino) {
			return errOwnDir
		}
		if !m.Globbed {
			s.endsIn = at.In.(*viewTree)
		}
		if e := &at.Entry; e.IsRegular() && !m.Globbed {
			if !t.May(&e.Attr, access.Read) {
				return glob.ErrDenied
			}
			s.file = new(fileOf(&e.Attr))
		}
		if e := &at.Entry; e.IsDir() && !m.Globbed {
			return cmp.Or(glob.CheckList(t.May, &e.Attr), errFound)
		}
		return errFound
	}
	switch err := m.Run(ctx, s.path); {
	case errors.Is(err, errFound):
		if s.plain = m.Plain; m.Globbed {
			return s, t.checkStart(ctx, s)
		}
		return s, nil
	case err == nil:
		return s, &glob.DeadEnd{Why: fmt.Errorf("nothing that you may see in snapshot %d matches it; check the pattern", v.Pin().Snapshot.GetNumber())}
	case errors.As(err, new(glob.BadPattern)):
		return s, &glob.DeadEnd{Why: err}
	default:
		return s, err
	}
}

// checkStart refuses a glob that begins in a directory of the job's own.
func (t *Task) checkStart(ctx context.Context, s selection) error {
	m := glob.Matcher{Tree: s.view, May: t.May, Denied: func(error) {}, Unfollowed: func(int64) {}}
	m.Found = func(at *glob.Chain) error {
		if isOwn(at.Ino) {
			return errOwnDir
		}
		return nil
	}
	return m.Run(ctx, strings.Join(glob.Split(s.path)[:s.plain], "/"))
}

// withinPin turns a path within the tree into one from the top of the pin's subtree.
// A directory above the subtree stands for all of it.
func withinPin(path string, pin *pb.Pin) (string, error) {
	names, top := glob.Split(path), glob.Split(pin.Subtrees().Top())
	shared := min(len(names), len(top))
	if !slices.Equal(names[:shared], top[:shared]) {
		return "", fmt.Errorf("pin %q shows only %q; give a path that starts so", pin.Name, "/"+string(pin.Subtree))
	}
	return strings.Join(names[shared:], "/"), nil
}
