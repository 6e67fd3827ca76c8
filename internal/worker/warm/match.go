package warm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
)

// maxLinks is how many symbolic links Linux follows in one path.
const maxLinks = 40

// deadEnd is why a path leads nowhere. It fails a plain path, and is passed over
// among the matches of a glob.
type deadEnd struct{ error }

// badPattern is a mistake in a glob, which an earlier name's glob mustn't pass over as a dead end.
type badPattern struct{ error }

// brokenLink is the dead end of a symbolic link.
type brokenLink struct{ error }

func (b brokenLink) Unwrap() error { return b.error }

// These dead ends are counted when a walk passes over them.
var (
	errDenied = &deadEnd{errors.New("permission denied; ask its owner at the source")}
	errGap    = &deadEnd{errors.New("the snapshot lacks the files of that nested subvolume or mount; see `farsnap status`")}
)

func isBarred(err error) bool { return errors.Is(err, errDenied) || errors.Is(err, errGap) }

// chain is an entry and the directories above it, up to the view's top. Chains share
// those, so a chain of directories costs memory in proportion to its length.
type chain struct {
	tree.Entry
	above *chain
}

func (t *chain) with(e tree.Entry) *chain {
	e.Name = strings.Clone(e.Name) // so as not to keep its page
	return &chain{e, t}
}

func split(path string) []string {
	return slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" || name == "." })
}

// lastSlash returns "/" for a path that names only directories, which split forgets.
func lastSlash(path string) string {
	if strings.HasSuffix(path, "/") || strings.HasSuffix(path, "/.") {
		return "/"
	}
	return ""
}

// checkList returns why a directory can't be listed, if it can't.
func checkList(may func(*tree.Attr, access.Bit) bool, dir *tree.Attr) error {
	switch {
	case !may(dir, access.Read) || !may(dir, access.Search):
		return errDenied
	case dir.IsGap():
		return errGap
	}
	return nil
}

// matcher finds what one path or glob names, as far as the user may look. A name
// that exists is never taken for a pattern.
type matcher struct {
	view   *view.View
	may    func(*tree.Attr, access.Bit) bool
	found  func(*chain) error
	denied func(why error)
	// unfollowed counts the links that a glob matches and that lead nowhere in the view.
	// If it is nil, a glob follows no link.
	unfollowed func(links int64)
	sourcePath sourcePath // for links to absolute paths

	globbed bool // some name has been taken for a pattern
}

func (m *matcher) run(ctx context.Context, path string) error {
	return m.match(ctx, &chain{Entry: m.view.Root()}, namesOf(path))
}

// namesOf is split, with a last "." for a path that names only directories.
func namesOf(path string) []string {
	names := split(path)
	// The directories that "**/" matches hold all that "**" does.
	if lastSlash(path) != "" && len(names) > 0 && names[len(names)-1] != "**" {
		names = append(names, ".")
	}
	return names
}

func (m *matcher) match(ctx context.Context, at *chain, names []string) error {
	if len(names) == 0 {
		return m.found(at)
	}
	name, rest := names[0], names[1:]
	next, err := m.step(ctx, at, name, new(int))
	switch {
	case err == nil:
		return m.match(ctx, next, rest)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case !isPattern(name):
		return m.matchChoices(ctx, at, names)
	}
	if name == "**" {
		return m.matchBelow(ctx, at, rest)
	}
	pattern, err := parsePattern(name)
	if err != nil {
		return badPattern{err}
	}
	if len(pattern) > 1 && slices.ContainsFunc(pattern, isNoName) {
		return m.matchChoices(ctx, at, names)
	}
	return m.list(ctx, at, 0, func(e *tree.Entry) error {
		if !pattern.matches(ctx, e.Name) {
			return ctx.Err()
		}
		return m.matchEntry(ctx, at, e, rest)
	})
}

// matchChoices matches each choice of the first name's braces as a path of its own, since it may be more
// or less than one name. Without such braces, that name is missing.
func (m *matcher) matchChoices(ctx context.Context, at *chain, names []string) error {
	for n := 1; n <= len(names) && strings.Contains(names[0], "{"); n++ {
		braces := strings.Join(names[:n], "/")
		if !isPattern(braces) {
			continue
		}
		_, tooMany := parsePattern(strings.Join(names, "/")) // Later braces multiply the work.
		choices, err := parsePattern(braces)
		if err = cmp.Or(err, tooMany); err != nil {
			return badPattern{err}
		}
		if choices[0] == braces { // The slash is in a class.
			break
		}
		if slices.ContainsFunc(choices, filepath.IsAbs) {
			return badPattern{errors.New("a choice in braces begins with a slash; put that before them, or give several paths")}
		}
		if slices.Contains(choices, "") { // It would mean the whole directory.
			return badPattern{errors.New("a choice in braces leaves no name; check the variable that it comes from")}
		}
		m.globbed = true
		for _, choice := range choices {
			err := m.match(ctx, at, slices.Concat(unescape(namesOf(choice)), names[n:]))
			if err = cmp.Or(m.passOver(err), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	}
	return m.missing(names[0])
}

// matchBelow matches names here, in every directory below, and in those that links there lead to.
// It doesn't recurse, since a tree can be of any depth.
func (m *matcher) matchBelow(ctx context.Context, top *chain, names []string) error {
	for len(names) > 0 && names[0] == "**" {
		names = names[1:]
	}
	type level struct {
		dir  *chain
		done int64 // entries
	}
	m.globbed = true
	for stack := []level{{dir: top}}; len(stack) > 0; {
		at := &stack[len(stack)-1]
		if at.done == 0 && len(names) > 0 {
			// The listing below counts a directory that is denied.
			if err := m.match(ctx, at.dir, names); !isBarred(err) && m.passOver(err) != nil {
				return err
			}
		}
		var below *chain
		err := m.list(ctx, at.dir, at.done, func(e *tree.Entry) error {
			switch at.done++; {
			case e.IsDir():
				below = at.dir.with(*e)
				return fs.SkipAll
			case len(names) == 0:
				return m.matchEntry(ctx, at.dir, e, nil)
			case e.IsSymlink():
				return m.matchLinked(ctx, at.dir, e, names)
			}
			return nil
		})
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if below != nil {
			stack = append(stack, level{dir: below})
			continue
		}
		stack = stack[:len(stack)-1]
		if len(stack) == 0 {
			return err
		}
		if m.passOver(err) != nil {
			return err
		}
	}
	return nil
}

// matchLinked matches names in the directory that a link leads to. Like a shell it looks no deeper, since
// the link may lead to the tree's top. It counts the link if that may have left something out.
func (m *matcher) matchLinked(ctx context.Context, at *chain, link *tree.Entry, names []string) error {
	end, err := m.follow(ctx, at, *link, new(int))
	if errors.As(err, new(*deadEnd)) {
		if next, _ := parsePattern(names[0]); next.matches(ctx, link.Name) {
			return nil // It has been counted as a match.
		}
	}
	if err != nil || !end.IsDir() {
		return m.passOver(err)
	}
	if err := m.match(ctx, end, names); !isBarred(err) && m.passOver(err) != nil {
		return err
	}
	err = m.list(ctx, end, 0, func(e *tree.Entry) error {
		if below, err := m.follow(ctx, end, *e, new(int)); err != nil || below.IsDir() {
			return fs.SkipAll
		}
		return nil
	})
	if errors.Is(err, fs.SkipAll) {
		m.unfollowed(1)
		return nil
	}
	return m.passOver(err)
}

func (m *matcher) matchEntry(ctx context.Context, at *chain, e *tree.Entry, rest []string) error {
	next, err := m.follow(ctx, at, *e, new(int))
	if err == nil {
		err = m.match(ctx, next, rest)
	}
	return m.passOver(err)
}

func (m *matcher) passOver(err error) error {
	if isBarred(err) {
		m.denied(err)
	} else if errors.As(err, &brokenLink{}) {
		m.unfollowed(1)
	}
	if errors.As(err, new(*deadEnd)) {
		return nil
	}
	return err
}

func (m *matcher) list(ctx context.Context, at *chain, offset int64, each func(*tree.Entry) error) (failure error) {
	if err := checkList(m.may, &at.Attr); err != nil {
		return err
	}
	m.globbed = true
	err := m.view.ReadDir(ctx, at.Ino, offset, func(e *tree.Entry) bool {
		failure = cmp.Or(ctx.Err(), each(e))
		return failure == nil
	})
	return cmp.Or(err, failure)
}

// step goes down one name, or up one. It gives fs.ErrNotExist only if that very
// name is missing. links counts the symbolic links followed.
func (m *matcher) step(ctx context.Context, at *chain, name string, links *int) (*chain, error) {
	switch dir := &at.Entry; {
	case !dir.IsDir():
		return nil, &deadEnd{fmt.Errorf("%q isn't a directory; check the path", dir.Name)}
	case name == ".":
		return at, nil
	case !m.may(&dir.Attr, access.Search):
		return nil, errDenied
	case name == ".." && at.above == nil:
		return nil, &deadEnd{errors.New("it leads above the top of the snapshot; check the path")}
	case name == "..":
		return at.above, nil
	case dir.IsGap():
		return nil, errGap
	}
	e, err := m.view.Lookup(ctx, at.Ino, name)
	if errors.Is(err, view.ErrCovered) {
		return nil, errGap
	} else if err != nil {
		return nil, err
	}
	return m.follow(ctx, at, e, links)
}

// follow returns where an entry of the directory leads.
func (m *matcher) follow(ctx context.Context, at *chain, e tree.Entry, links *int) (*chain, error) {
	if !e.IsSymlink() || m.globbed && m.unfollowed == nil {
		return at.with(e), nil
	}
	end, err := m.resolve(ctx, at, e, links)
	if errors.As(err, new(*deadEnd)) {
		err = brokenLink{err}
	}
	return end, err
}

func (m *matcher) resolve(ctx context.Context, at *chain, e tree.Entry, links *int) (_ *chain, err error) {
	if *links == maxLinks {
		return nil, &deadEnd{fmt.Errorf("%q is in a loop of symbolic links; check the path", e.Name)}
	}
	*links++
	target := e.Target
	if strings.HasPrefix(target, "/") {
		within, inTree, err := m.sourcePath.cut(target)
		if err != nil {
			return nil, err
		}
		above := len(split(within)) < len(split(string(m.view.Pin().Subtree)))
		if target, err = withinPin(within, m.view.Pin()); !inTree || above || err != nil {
			return nil, &deadEnd{fmt.Errorf("%q is a link to the absolute path %q, which isn't in this view; give that file's path within the tree", e.Name, e.Target)}
		}
		at = &chain{Entry: m.view.Root()}
	}
	for _, name := range split(target) {
		if at, err = m.step(ctx, at, name, links); errors.Is(err, fs.ErrNotExist) {
			return nil, m.missing(name)
		} else if err != nil {
			return nil, err
		}
	}
	return at, nil
}

func (m *matcher) missing(name string) error {
	return &deadEnd{fmt.Errorf("snapshot %d has no %.300q there; "+
		"give a path from the top of the tree or inside a mounted view, or say where the source has the tree with --source-path",
		m.view.Pin().Snapshot.GetNumber(), name)}
}
