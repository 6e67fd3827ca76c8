// Package glob finds what a user's path or glob names in a snapshot. Its caller reads the tree.
package glob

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
)

// maxLinks is how many symbolic links Linux follows in one path.
const maxLinks = 40

// DeadEnd is why a path leads nowhere. It fails a plain path, and is passed over
// among the matches of a glob.
type DeadEnd struct{ Why error }

func (d *DeadEnd) Error() string { return d.Why.Error() }

// BadPattern is a mistake in a glob, which an earlier name's glob mustn't pass over as a dead end.
type BadPattern struct{ error }

// brokenLink is the dead end of a symbolic link.
type brokenLink struct{ error }

func (b brokenLink) Unwrap() error { return b.error }

// These dead ends are counted when a walk passes over them.
var (
	ErrDenied = &DeadEnd{errors.New("permission denied; ask its owner at the source")}
	ErrGap    = &DeadEnd{errors.New("the snapshot lacks the files of that nested subvolume or mount; see `farsnap status`")}
)

func isBarred(err error) bool { return errors.Is(err, ErrDenied) || errors.Is(err, ErrGap) }

// Chain is an entry and the directories above it, up to the tree's root. Chains share
// those, so a chain of directories costs memory in proportion to its length.
type Chain struct {
	tree.Entry
	In    Tree // the matcher's, or one that is mounted in that
	above *Chain
}

func topOf(t Tree) *Chain { return &Chain{Entry: t.Root(), In: t} }

// with goes down to an entry of the directory, or to what covers that.
func (t *Chain) with(ctx context.Context, e tree.Entry) (*Chain, error) {
	e.Name = strings.Clone(e.Name) // so as not to keep its page
	if host, ok := t.In.(Host); ok && e.IsDir() {
		if inner, top, err := host.Over(ctx, e.Ino); inner != nil || err != nil {
			return &Chain{top, inner, t}, err
		}
	}
	return &Chain{e, t.In, t}, nil
}

// Split returns the names of a path.
func Split(path string) []string {
	return slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" || name == "." })
}

// LastSlash returns "/" for a path that names only directories, which Split forgets.
func LastSlash(path string) string {
	if strings.HasSuffix(path, "/") || strings.HasSuffix(path, "/.") {
		return "/"
	}
	return ""
}

// CheckList returns why a directory can't be listed, if it can't.
func CheckList(may func(*tree.Attr, access.Bit) bool, dir *tree.Attr) error {
	switch {
	case !may(dir, access.Read) || !may(dir, access.Search):
		return ErrDenied
	case dir.IsGap():
		return ErrGap
	}
	return nil
}

// Tree is one snapshot, or a subtree of it. Lookup gives ErrGap for a file that a mount covers.
type Tree interface {
	Root() tree.Entry
	Lookup(ctx context.Context, dir tree.Ino, name string) (tree.Entry, error)
	// List gives each the directory's entries, until it fails.
	List(ctx context.Context, dir tree.Ino, each func(*tree.Entry) error) error
	// Absolute turns a link's absolute target into a path from the root, if it lies below that.
	Absolute(target string) (within string, found bool, err error)
	Number() uint64
}

// Host is a Tree in which others may be mounted.
type Host interface {
	// Over returns the tree that covers a directory, or nil, and its entry that shows there.
	Over(ctx context.Context, dir tree.Ino) (Tree, tree.Entry, error)
}

// Guest is a Tree that may be mounted in another.
type Guest interface {
	// Above returns the tree to which ".." leads from a directory and the path from its root, or nil if it stays in this mount.
	Above(ctx context.Context, dir tree.Ino) (outer Tree, within string, err error)
	// Outside is Above for a link's absolute target. It may return this very tree, and returns nil if it knows none there.
	Outside(ctx context.Context, target string) (outer Tree, within string, err error)
}

// Matcher finds what one path or glob names, as far as the user may look. A name
// that exists is never taken for a pattern.
type Matcher struct {
	Tree   Tree
	May    func(*tree.Attr, access.Bit) bool
	Found  func(*Chain) error
	Denied func(why error)
	// Unfollowed counts the links that a glob matches and that lead nowhere in the tree.
	// If it is nil, a glob follows no link.
	Unfollowed func(links int64)
	// Later, if set, takes all that would need the tree again in the middle of a listing. So
	// the caller can put off and repeat any such step, or any one entry of a listing.
	Later func(step func() error)

	Globbed bool // some name has been taken for a pattern
	Plain   int  // how many names were found before that

	fixed bool // see RunFixed
}

// Run calls Found for each match.
func (m *Matcher) Run(ctx context.Context, path string) error {
	return m.match(ctx, topOf(m.Tree), namesOf(path))
}

// namesOf is Split, with a last "." for a path that names only directories.
func namesOf(path string) []string {
	names := Split(path)
	// The directories that "**/" matches hold all that "**" does.
	if LastSlash(path) != "" && len(names) > 0 && names[len(names)-1] != "**" {
		names = append(names, ".")
	}
	return names
}

func (m *Matcher) match(ctx context.Context, at *Chain, names []string) error {
	if len(names) == 0 {
		return m.Found(at)
	}
	name, rest := names[0], names[1:]
	next, err := m.step(ctx, at, name, new(int))
	switch {
	case m.fixed && isPattern(name) && !errors.Is(err, fs.ErrNotExist):
		if own, _ := parsePattern(name); err == nil && !own.matches(ctx, name) {
			err = m.match(ctx, next, rest)
		}
		if err := m.passOver(err); err != nil {
			return err
		}
	case err == nil:
		if !m.Globbed {
			m.Plain++
		}
		return m.match(ctx, next, rest)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return m.matchPattern(ctx, at, names)
}

// matchPattern is match, in a directory, for names whose first isn't to be looked up.
func (m *Matcher) matchPattern(ctx context.Context, at *Chain, names []string) error {
	name, rest := names[0], names[1:]
	if !isPattern(name) {
		return m.matchChoices(ctx, at, names)
	} else if name == "**" {
		return m.matchBelow(ctx, at, rest)
	}
	pattern, err := parsePattern(name)
	if err != nil {
		return BadPattern{err}
	}
	if len(pattern) > 1 && slices.ContainsFunc(pattern, isNoName) {
		return m.matchChoices(ctx, at, names)
	}
	return m.list(ctx, at, func(e *tree.Entry) error {
		if !pattern.matches(ctx, e.Name) {
			return ctx.Err()
		}
		return m.matchEntry(ctx, at, e, rest)
	})
}

// matchChoices matches each choice of the first name's braces as a path of its own, since it may be more
// or less than one name. Without such braces, that name is missing.
func (m *Matcher) matchChoices(ctx context.Context, at *Chain, names []string) error {
	for n := 1; n <= len(names) && strings.Contains(names[0], "{"); n++ {
		braces := strings.Join(names[:n], "/")
		if !isPattern(braces) {
			continue
		}
		_, tooMany := parsePattern(strings.Join(names, "/")) // Later braces multiply the work.
		choices, err := parsePattern(braces)
		if err = cmp.Or(err, tooMany); err != nil {
			return BadPattern{err}
		}
		if choices[0] == braces { // The slash is in a class.
			break
		}
		if slices.ContainsFunc(choices, filepath.IsAbs) {
			return BadPattern{errors.New("a choice in braces begins with a slash; put that before them, or give several paths")}
		}
		if slices.Contains(choices, "") { // It would mean the whole directory.
			return BadPattern{errors.New("a choice in braces leaves no name; check the variable that it comes from")}
		}
		m.Globbed = true
		for _, choice := range choices {
			err := m.match(ctx, at, slices.Concat(unescape(namesOf(choice)), names[n:]))
			if err = cmp.Or(m.passOver(err), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	}
	return at.missing(names[0])
}

// Below calls Found for all but the directories below one, and follows the links among them.
func (m *Matcher) Below(ctx context.Context, top *Chain) error { return m.matchBelow(ctx, top, nil) }

// matchBelow matches names here, in every directory below, and in those that links there lead to.
// It doesn't recurse, since a tree can be of any depth.
func (m *Matcher) matchBelow(ctx context.Context, top *Chain, names []string) error {
	for len(names) > 0 && names[0] == "**" {
		names = names[1:]
	}
	m.Globbed = true
	for stack := []*Chain{top}; len(stack) > 0; {
		rest := len(stack) - 1
		dir := stack[rest]
		if stack = stack[:rest]; len(names) > 0 {
			// The listing below counts a directory that is denied.
			if err := m.match(ctx, dir, names); !isBarred(err) && m.passOver(err) != nil {
				return err
			}
		}
		err := m.list(ctx, dir, func(e *tree.Entry) error {
			switch {
			case e.IsDir() && m.Later == nil:
				below, err := dir.with(ctx, *e)
				if err == nil {
					stack = append(stack, below)
				}
				return m.passOver(err)
			case e.IsDir():
				return m.apart(e, func(e *tree.Entry) error {
					below, err := dir.with(ctx, *e)
					if err == nil {
						err = m.matchBelow(ctx, below, names)
					}
					return m.passOver(err)
				})
			case len(names) == 0:
				return m.matchEntry(ctx, dir, e, nil)
			case e.IsSymlink():
				return m.apart(e, func(e *tree.Entry) error { return m.matchLinked(ctx, dir, e, names) })
			}
			return nil
		})
		if dir != top {
			err = m.passOver(err)
		}
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		slices.Reverse(stack[rest:])
	}
	return nil
}

// apart takes the step that follows from a listed entry, unless Later does.
func (m *Matcher) apart(e *tree.Entry, step func(*tree.Entry) error) error {
	if m.Later == nil || e.IsRegular() {
		return step(e)
	}
	own := *e
	own.Xattrs = slices.Clone(e.Xattrs)
	m.Later(func() error { return step(&own) })
	return nil
}

// matchLinked matches names in the directory that a link leads to. Like a shell it looks no deeper, since
// the link may lead to the tree's top. It counts the link if that may have left something out.
func (m *Matcher) matchLinked(ctx context.Context, at *Chain, link *tree.Entry, names []string) error {
	end, err := m.follow(ctx, at, *link, new(int))
	if errors.As(err, new(*DeadEnd)) {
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
	if m.Later != nil { // The rest only counts.
		return nil
	}
	err = m.list(ctx, end, func(e *tree.Entry) error {
		if below, err := m.follow(ctx, end, *e, new(int)); err != nil || below.IsDir() {
			return fs.SkipAll
		}
		return nil
	})
	if errors.Is(err, fs.SkipAll) {
		m.Unfollowed(1)
		return nil
	}
	return m.passOver(err)
}

func (m *Matcher) matchEntry(ctx context.Context, at *Chain, e *tree.Entry, rest []string) error {
	return m.apart(e, func(e *tree.Entry) error {
		next, err := m.follow(ctx, at, *e, new(int))
		if err == nil {
			err = m.match(ctx, next, rest)
		}
		return m.passOver(err)
	})
}

func (m *Matcher) passOver(err error) error {
	if isBarred(err) {
		m.Denied(err)
	} else if errors.As(err, &brokenLink{}) {
		m.Unfollowed(1)
	}
	if errors.As(err, new(*DeadEnd)) {
		return nil
	}
	return err
}

func (m *Matcher) list(ctx context.Context, at *Chain, each func(*tree.Entry) error) error {
	if err := CheckList(m.May, &at.Attr); err != nil {
		return err
	}
	m.Globbed = true
	return at.In.List(ctx, at.Ino, each)
}

// step goes down one name, or up one. It gives fs.ErrNotExist only if that very
// name is missing. links counts the symbolic links followed.
func (m *Matcher) step(ctx context.Context, at *Chain, name string, links *int) (*Chain, error) {
	switch dir := &at.Entry; {
	case !dir.IsDir():
		return nil, &DeadEnd{fmt.Errorf("%q isn't a directory; check the path", dir.Name)}
	case name == ".":
		return at, nil
	case !m.May(&dir.Attr, access.Search):
		return nil, ErrDenied
	case name == "..":
		return m.up(ctx, at, links)
	case dir.IsGap():
		return nil, ErrGap
	}
	e, err := at.In.Lookup(ctx, at.Ino, name)
	if err != nil {
		return nil, err
	}
	return m.follow(ctx, at, e, links)
}

func (m *Matcher) up(ctx context.Context, at *Chain, links *int) (*Chain, error) {
	if guest, ok := at.In.(Guest); ok {
		if outer, dir, err := guest.Above(ctx, at.Ino); err != nil {
			return nil, err
		} else if outer != nil {
			return m.along(ctx, topOf(outer), dir, links)
		}
	}
	if at.above == nil {
		return nil, &DeadEnd{errors.New("it leads above the top of the snapshot; check the path")}
	}
	return at.above, nil
}

// follow returns where an entry of the directory leads.
func (m *Matcher) follow(ctx context.Context, at *Chain, e tree.Entry, links *int) (*Chain, error) {
	if !e.IsSymlink() || m.Globbed && m.Unfollowed == nil {
		return at.with(ctx, e)
	}
	end, err := m.resolve(ctx, at, e, links)
	if errors.As(err, new(*DeadEnd)) {
		err = brokenLink{err}
	}
	return end, err
}

func (m *Matcher) resolve(ctx context.Context, at *Chain, e tree.Entry, links *int) (*Chain, error) {
	if *links == maxLinks {
		return nil, &DeadEnd{fmt.Errorf("%q is in a loop of symbolic links; check the path", e.Name)}
	}
	*links++
	if !strings.HasPrefix(e.Target, "/") {
		return m.along(ctx, at, e.Target, links)
	}
	// Like Linux, this starts afresh outside a tree that is mounted in another.
	outer, within, err := outside(ctx, m.Tree, e.Target)
	if err != nil {
		return nil, err
	} else if outer != nil {
		return m.along(ctx, topOf(outer), within, links)
	}
	for _, in := range []Tree{m.Tree, at.In} {
		if within, inTree, err := in.Absolute(e.Target); err != nil {
			return nil, err
		} else if inTree {
			return m.along(ctx, topOf(in), within, links)
		}
	}
	return nil, &DeadEnd{fmt.Errorf("%q is a link to the absolute path %q, which isn't in this view; give that file's path within the tree", e.Name, e.Target)}
}

func outside(ctx context.Context, in Tree, path string) (Tree, string, error) {
	if guest, ok := in.(Guest); ok {
		return guest.Outside(ctx, path)
	}
	return nil, "", nil
}

// along follows a path that has no patterns.
func (m *Matcher) along(ctx context.Context, at *Chain, path string, links *int) (_ *Chain, err error) {
	for _, name := range Split(path) {
		dir := at
		if at, err = m.step(ctx, dir, name, links); errors.Is(err, fs.ErrNotExist) {
			return nil, dir.missing(name)
		} else if err != nil {
			return nil, err
		}
	}
	return at, nil
}

func (t *Chain) missing(name string) error {
	return &DeadEnd{fmt.Errorf("snapshot %d has no %.300q there; "+
		"give a path from the top of the tree or inside a mounted view, or say where the source has the tree with --source-path",
		t.In.Number(), name)}
}

// Cut returns what follows a directory in a path that lies below it. No path lies below "".
func Cut(path, dir string) (within string, found bool) {
	names, top := Split(path), Split(dir)
	if dir == "" || len(names) < len(top) || !slices.Equal(names[:len(top)], top) {
		return "", false
	}
	return strings.Join(names[len(top):], "/"), true
}
