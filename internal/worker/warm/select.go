package warm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

// selectors is how many targets are looked up at once.
const selectors = 16

// selection is a target that has been found good. One that names a single file
// keeps it, so that a long list is looked up only once.
type selection struct {
	view *view.View
	path string // from the view's top
	file *file
}

// selectAll checks every target, so that a mistake in one stops the task before it
// has done anything to the others. It reports the first that is bad.
func (t *Task) selectAll(ctx context.Context, views map[string]*view.View, targets []*pb.WarmTarget) ([]selection, error) {
	if len(targets) > maxPartTargets {
		return nil, fmt.Errorf("a part of the list has more than %d paths", maxPartTargets)
	}
	for _, target := range targets {
		if views[target.View] == nil {
			v, err := t.Open(ctx, target.View)
			if err != nil {
				return nil, err
			}
			views[target.View] = v
		}
	}
	part, failures := make([]selection, len(targets)), make([]error, len(targets))
	var lookups errgroup.Group
	lookups.SetLimit(selectors)
	for i, target := range targets {
		lookups.Go(func() error {
			part[i], failures[i] = t.selectOne(ctx, views[target.View], target)
			return nil
		})
	}
	_ = lookups.Wait()
	i := slices.IndexFunc(failures, func(err error) bool { return err != nil })
	switch {
	case i < 0:
		return part, nil
	case targets[i].Line > 0:
		return nil, fmt.Errorf("line %d of the list: %.300q: %w", targets[i].Line, targets[i].Path, failures[i])
	}
	return nil, fmt.Errorf("%.300q: %w", targets[i].Path, failures[i])
}

func (t *Task) selectOne(ctx context.Context, v *view.View, target *pb.WarmTarget) (s selection, err error) {
	if len(target.Path) > unix.PathMax {
		return s, fmt.Errorf("it is longer than %d bytes; give one path to a line", unix.PathMax)
	}
	s = selection{view: v, path: string(target.Path)}
	if target.View == "" {
		if s.path, err = withinPin(s.path, v.Pin()); err != nil {
			return s, err
		}
	}
	errFound := errors.New("found")
	m := matcher{view: v, may: t.May, denied: func() {}}
	m.found = func(at *trail) error {
		if e := &at.Entry; e.IsRegular() && !m.globbed {
			if !t.May(&e.Attr, access.Read) {
				return errDenied
			}
			s.file = new(fileOf(&e.Attr))
		}
		if e := &at.Entry; e.IsDir() && !m.globbed && !mayList(t.May, &e.Attr) {
			return errDenied
		}
		return errFound
	}
	switch err := m.run(ctx, s.path); {
	case errors.Is(err, errFound):
		return s, nil
	case err == nil:
		return s, fmt.Errorf("nothing that you may see in snapshot %d matches it; check the pattern", v.Pin().Snapshot.GetNumber())
	default:
		return s, err
	}
}

// withinPin turns a path within the tree into one from the top of the pin's subtree.
// A directory above the subtree stands for all of it.
func withinPin(path string, pin *pb.Pin) (string, error) {
	names, top := split(path), split(string(pin.Subtree))
	shared := min(len(names), len(top))
	if !slices.Equal(names[:shared], top[:shared]) {
		return "", fmt.Errorf("pin %q shows only %q; give a path that starts so", pin.Name, "/"+string(pin.Subtree))
	}
	return strings.Join(names[shared:], "/"), nil
}
