package keep

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"farsnap/internal/catalog"
	"farsnap/internal/model/access"
	"farsnap/internal/model/glob"
	"farsnap/internal/model/tree"
)

const (
	// listedAtOnce, or a turn, bounds one part of a listing. So a huge directory or a slow pattern holds nobody up.
	listedAtOnce = 4096
	// maxLookups bounds those of one step, which braces multiply.
	maxLookups = 1 << 16
)

var errLookups = &glob.DeadEnd{Why: errors.New("too many lookups")}

// index is what all rules match in one snapshot. Its memory follows their directories, and not their files.
type index struct {
	catalog    *catalog.Catalog
	snapshot   tree.Snapshot
	sourcePath string
	watchers   watchers

	// These are set while the matcher runs.
	reader *catalog.Reader
	root   tree.Entry
	at     *step
	name   string // of the entry that a listing is at
	found  func(*tree.Entry)
}

// reading runs fn with the snapshot open.
func (x *index) reading(fn func() error) (err error) {
	if x.reader, err = x.catalog.At(x.snapshot.Version()); err != nil {
		return err
	}
	defer x.reader.Close()
	if x.root, err = x.reader.Lookup(0, ""); err != nil {
		return err
	}
	return fn()
}

// begin queues the first step of each of a rule's paths.
func (x *index) begin(r *rule, paths []string) {
	ctx, may := context.Background(), access.User{UID: r.Owner.GetUid(), GIDs: r.Gids}.May
	m := glob.Matcher{Tree: ruleTree{x, string(r.SourcePath)}, May: may, Denied: func(error) {}, Unfollowed: func(int64) {}}
	m.Later = func(run func() error) { x.at.add(x.name, &step{run: run}) }
	var plainly func(*tree.Entry) error
	enter := func(e *tree.Entry, w *sweep) *step {
		if a := &e.Attr; a.IsRegular() && !a.IsCovered() && may(a, access.Read) {
			if r.upTo == 0 || a.Stub().Version.Number <= r.upTo {
				x.found(e)
			}
		} else if a.IsDir() && glob.CheckList(may, a) == nil {
			return x.at.add(x.name, &step{dir: a.Ino, each: plainly, whole: true, sweep: w})
		}
		return nil
	}
	plainly = func(e *tree.Entry) error { enter(e, x.at.sweep); return nil } //nolint:unparam // Other listings can fail.
	linked := m
	linked.Found = func(end *glob.Chain) error { enter(&end.Entry, nil); return nil }
	m.Found = func(at *glob.Chain) error {
		if top := enter(&at.Entry, nil); top != nil {
			top.sweep = &sweep{top: top, follow: func() error { return linked.Below(ctx, at) }}
			r.unsettled[top.sweep] = true
		}
		return nil
	}
	r.top, r.unsettled = &step{rule: r, done: true}, map[*sweep]bool{}
	r.links = links{severalPaths: len(paths) > 1, files: map[fileKey]knownFile{}, dirs: map[tree.Ino]dirCount{}}
	match := m.Run
	if r.Fixed {
		match = m.RunFixed
	}
	for _, path := range slices.Backward(paths) {
		r.top.add("", &step{run: func() error { return match(ctx, path) }})
	}
}

// end forgets what a rule has matched.
func (x *index) end(r *rule) {
	if r.top != nil {
		x.watchers.undo(r.top)
	}
	r.matches = matches{}
}

// grow takes the rule's next step, or a part of it.
func (x *index) grow(r *rule) (err error) {
	s := r.todo[len(r.todo)-1]
	r.todo = slices.Delete(r.todo, len(r.todo)-1, len(r.todo))
	switch {
	case s.dropped || s.done:
	case s.each == nil:
		x.at, x.name, s.done = s, "", true
		x.found = func(e *tree.Entry) { s.found = append(s.found, file{e.Stub(), e.Holes}); s.addFile(e) }
		// A path that leads nowhere today is watched all the same.
		if err = s.run(); errors.As(err, new(*glob.DeadEnd)) || errors.As(err, new(glob.BadPattern)) {
			err = nil
		}
		r.want(s, "")
	default:
		if len(s.watches) == 0 {
			x.watchers.add(s, tree.Link{Parent: s.dir})
		}
		if s.after, s.done, err = x.list(s, s.after, true, s.addFile); s.done {
			r.want(s, "")
		} else {
			r.todo = append(r.todo, s)
		}
	}
	x.settle(r)
	return err
}

// settle follows links, or stops doing so, once the rule's directories are counted.
func (x *index) settle(r *rule) {
	if len(r.todo) > 0 {
		return
	}
	for w := range r.unsettled {
		if w.files > 0 {
			x.watchers.drop(w.top, linksName)
		} else if !w.top.dropped && w.top.below[linksName] == nil {
			w.top.add(linksName, &step{run: w.follow})
		}
	}
	r.unsettled = map[*sweep]bool{}
}

// list gives a listing its next entries, or only the regular files among them.
func (x *index) list(s *step, after string, all bool, found func(*tree.Entry)) (last string, ended bool, failure error) {
	ended = true
	listed, began, e := 0, time.Now(), &tree.Entry{Link: tree.Link{Parent: s.dir}}
	err := x.reader.List(s.dir, after, func(name []byte, a *tree.Attr) bool {
		if e.Name, e.Attr = string(name), *a; all || a.IsRegular() {
			failure = x.visit(s, e, found)
		}
		listed++
		ended = listed < listedAtOnce && (listed%32 != 0 || time.Since(began) < turn)
		return failure == nil && ended
	})
	return e.Name, ended, cmp.Or(err, failure)
}

// visit gives a listing one entry. A regular file leads to no further step.
func (x *index) visit(s *step, e *tree.Entry, found func(*tree.Entry)) error {
	return x.visitIn(x.reader, s, e, found)
}

// visitIn is visit for an entry of another snapshot.
func (x *index) visitIn(in *catalog.Reader, s *step, e *tree.Entry, found func(*tree.Entry)) error {
	if out, err := s.rule.leavesOut(in, e); out || err != nil {
		return err
	}
	x.at, x.name, x.found = s, e.Name, found
	return s.each(e)
}

// covers reports whether any rule has a file with that stub. After the deadline, any in a rule's directories counts.
func (x *index) covers(stub tree.Stub, deadline time.Time) (covered bool, err error) {
	return x.coversFor(nil, stub, deadline)
}

// coversFor is covers for only that rule, unless it is nil.
func (x *index) coversFor(r *rule, stub tree.Stub, deadline time.Time) (covered bool, err error) {
	watching := func(link tree.Link) []*step {
		return slices.DeleteFunc(x.watchers.of(link), func(s *step) bool { return r != nil && s.rule != r })
	}
	links, err := x.reader.Links(stub.Ino)
	for _, link := range links {
		for _, s := range watching(link) {
			covered = covered || slices.ContainsFunc(s.found, func(f file) bool { return f.stub == stub })
		}
		listings := watching(tree.Link{Parent: link.Parent})
		if covered || len(listings) == 0 {
			continue
		}
		e, err := x.reader.Lookup(link.Parent, link.Name)
		if err != nil || !e.IsRegular() || e.Stub() != stub {
			return false, err
		}
		for _, s := range listings {
			if err := x.visit(s, &e, func(*tree.Entry) { covered = true }); err != nil || covered || time.Now().After(deadline) {
				return true, err
			}
		}
	}
	return covered, err
}

// ruleTree is the glob.Tree of one rule. It notes what the running step reads, and makes each listing a step.
type ruleTree struct {
	*index
	given string // the rule's own word on where the source has the tree
}

func (t ruleTree) Number() uint64 { return t.snapshot.Number }

func (t ruleTree) Root() tree.Entry {
	t.watchers.add(t.at, tree.Link{})
	return t.root
}

func (t ruleTree) Lookup(_ context.Context, dir tree.Ino, name string) (tree.Entry, error) {
	if len(t.at.watches) > maxLookups {
		t.at.rule.memory = indexBytes + 1 // It then doesn't fit.
		return tree.Entry{}, errLookups
	}
	t.watchers.add(t.at, tree.Link{Parent: dir, Name: name})
	e, err := t.reader.Lookup(dir, name)
	if err != nil {
		return e, err
	} else if out, err := t.at.rule.leavesOut(t.reader, &e); out || err != nil {
		return tree.Entry{}, cmp.Or(err, fs.ErrNotExist)
	} else if e.IsCovered() {
		return e, glob.ErrGap
	}
	return e, nil
}

func (t ruleTree) List(_ context.Context, dir tree.Ino, each func(*tree.Entry) error) error {
	t.at.add(t.name, &step{dir: dir, each: each})
	return nil
}

func (t ruleTree) Absolute(target string) (within string, found bool, _ error) {
	within, found = glob.Cut(target, cmp.Or(t.given, t.sourcePath))
	return within, found, nil
}
