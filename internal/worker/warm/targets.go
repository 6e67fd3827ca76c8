package warm

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/rpc/pb"
)

// A part of the targets ends at either limit.
const (
	maxPartTargets = 8192
	maxPartBytes   = 1 << 20
)

// Targets turns a user's arguments and list into targets.
type Targets struct {
	args   []string
	taken  int      // of args
	list   *list    // may be nil
	copied *os.File // what has been read of the list, if it is to be read again
	mounts *locator
	any    bool
}

// NewTargets reads from list, unless it is nil, after the arguments. For a warm it gives
// all of them twice, as Task.Next must, and so keeps a copy of the list until Close.
func NewTargets(verb pb.WarmVerb, args []string, list io.Reader) (t *Targets, err error) {
	t = &Targets{args: args}
	if t.mounts, err = newLocator(); err != nil || list == nil {
		return t, err
	}
	if verb == pb.WarmVerb_WARM_VERB_WARM {
		if t.copied, err = os.CreateTemp("", "farsnap-list-"); err != nil {
			return nil, fmt.Errorf("keep a copy of the list: %w; set TMPDIR to a directory that has room for it", err)
		}
		list, err = io.TeeReader(list, t.copied), os.Remove(t.copied.Name())
	}
	t.list = newList(list)
	return t, err
}

// Close drops the copy of the list.
func (t *Targets) Close() { _ = t.copied.Close() }

// Next returns the next part, or io.EOF. After that it starts again.
func (t *Targets) Next() (part []*pb.WarmTarget, err error) {
	for bytes := 0; len(part) < maxPartTargets && bytes < maxPartBytes; {
		path, line, err := t.nextPath()
		switch {
		case errors.Is(err, io.EOF) && len(part) > 0:
			return part, nil
		case errors.Is(err, io.EOF) && !t.any:
			return nil, errors.New("the list is empty; give one path to a line")
		case errors.Is(err, io.EOF):
			t.rewind()
			return nil, err
		case err != nil:
			return nil, err
		case t.mounts.astray && !filepath.IsAbs(path):
			return nil, fmt.Errorf("%.300q: no path of yours leads to the working directory, so its view has ended or lies below a closed directory; "+
				"start the path with a slash and the top of the tree", path)
		}
		target := &pb.WarmTarget{Path: []byte(path), Line: line}
		if len(path) <= maxPath { // A longer one may have been cut short, and is refused as it is.
			in, within := t.mounts.locate(path)
			target.View, target.Path, target.Inner, target.Outer = in.view, []byte(within), t.mounts.viewsIn(in), t.mounts.viewAround(in)
			if line > 0 && in.view != "" && t.mounts.mayBeFromTop(path) {
				target.FromTop = []byte(path)
			}
			if line > 0 && t.list.verbatim != path {
				if other, verbatim := t.mounts.locate(t.list.verbatim); other.view == in.view {
					target.Verbatim = []byte(verbatim)
				}
			}
		}
		part = append(part, target)
		t.any, bytes = true, bytes+proto.Size(target)
	}
	return part, nil
}

func (t *Targets) rewind() {
	if t.taken = 0; t.copied != nil {
		t.list = newList(io.NewSectionReader(t.copied, 0, 1<<62))
	}
}

func (t *Targets) nextPath() (path string, line int64, err error) {
	switch {
	case t.taken < len(t.args):
		if path, t.taken = t.args[t.taken], t.taken+1; path == "" {
			err = errors.New(`a path is empty; the whole tree is "/"`)
		}
		return path, 0, err
	case t.list == nil:
		return "", 0, io.EOF
	}
	path, err = t.list.next()
	return path, t.list.line, err
}
