package warm

import (
	"errors"
	"io"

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
	list   *list // may be nil
	mounts *locator
	any    bool
}

// NewTargets reads from list, unless it is nil, after the arguments.
func NewTargets(args []string, list io.Reader) (*Targets, error) {
	mounts, err := newLocator()
	t := &Targets{args: args, mounts: mounts}
	if list != nil {
		t.list = newList(list)
	}
	return t, err
}

// Next returns the next part, or io.EOF.
func (t *Targets) Next() (part []*pb.WarmTarget, err error) {
	for bytes := 0; len(part) < maxPartTargets && bytes < maxPartBytes; {
		path, line, err := t.nextPath()
		switch {
		case errors.Is(err, io.EOF) && len(part) > 0:
			return part, nil
		case errors.Is(err, io.EOF) && !t.any:
			return nil, errors.New("the list is empty; give one path to a line")
		case err != nil:
			return nil, err
		}
		view, path := t.mounts.locate(path)
		part = append(part, &pb.WarmTarget{View: view, Path: []byte(path), Line: line})
		t.any, bytes = true, bytes+len(path)
	}
	return part, nil
}

func (t *Targets) nextPath() (path string, line int64, err error) {
	switch {
	case len(t.args) > 0:
		if path, t.args = t.args[0], t.args[1:]; path == "" {
			err = errors.New(`a path is empty; the whole tree is "/"`)
		}
		return path, 0, err
	case t.list == nil:
		return "", 0, io.EOF
	}
	path, err = t.list.next()
	return path, t.list.line, err
}
