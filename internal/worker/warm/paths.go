package warm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"farsnap/internal/model/glob"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

// Paths only checks the targets, and gives each the good ones as paths from the top of the tree, also as glob.Fix has them.
// The report has the lines of the list that were left out.
func (t *Task) Paths(ctx context.Context, each func(path, fixed string, listed bool) error) (Report, error) {
	totals := &tally{}
	t.forRules = true
	t.sourcePath, t.views = askSourcePath(ctx, t.Site, t.SourcePath), map[string]*view.View{}
	for last := false; !last; {
		part, err := t.selectNext(ctx, totals)
		if last = errors.Is(err, io.EOF); err != nil && !last {
			return Report{}, err
		}
		for _, s := range part {
			subtrees := s.view.Pin().Subtrees()
			path := FromTop(subtrees.Top(), s.path)
			if s.endsIn != nil && s.endsIn != s.view {
				return Report{}, fmt.Errorf("%.300q leads into a view that is mounted in another; give its path without links or \"..\"", path)
			} else if !subtrees.Contain(strings.Trim(path, "/")) {
				return Report{}, fmt.Errorf("%.300q is more than its view shows; name each of that view's subtrees", path)
			} else if err := each(path, glob.Fix(path, len(glob.Split(subtrees.Top()))+s.plain), s.listed != nil); err != nil {
				return Report{}, err
			}
		}
	}
	return totals.report(), nil
}

// FromTop spells a path within a subtree in one way, with a leading slash.
func FromTop(subtree, path string) string {
	names := glob.Split(subtree + "/" + path)
	if n := len(names); n > 0 && glob.LastSlash(path) != "" && strings.ContainsAny(names[n-1], "*?]}") {
		names = append(names, "")
	}
	return "/" + strings.Join(names, "/")
}

// Spellings returns what FromTop may have made of a target, whose files may be gone by now.
func (t *Task) Spellings(ctx context.Context, target *pb.WarmTarget) ([]string, error) {
	if t.views == nil {
		t.sourcePath, t.views = askSourcePath(ctx, t.Site, t.SourcePath), map[string]*view.View{}
	}
	path := string(target.Path)
	if target.View != "" && !strings.HasPrefix(path, "/") {
		v, err := t.open(ctx, target.View)
		if err != nil {
			return nil, err
		}
		return []string{FromTop(v.Pin().Subtrees().Top(), path)}, nil
	}
	spellings := []string{FromTop("", path)}
	if within, atSource, _ := t.sourcePath.cut(path); atSource { // Without the source's path, the rule's own name still works.
		spellings = append(spellings, FromTop("", within+glob.LastSlash(path)))
	}
	return spellings, nil
}
