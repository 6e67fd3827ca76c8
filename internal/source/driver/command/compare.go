package command

import (
	"context"
	"fmt"
	"path"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// share is how many files a worker takes at once.
const share = 256

// comparison finds how the newer snapshot differs from the catalog's listing of the older. It goes down
// towards what was named, or everywhere if it walks. The way to an inode is kept by the directories' numbers,
// so it still leads there when they have moved.
type comparison struct {
	*top
	claims
	olderTop  *top
	openOlder func() (driver.Listing, error)
	walks     bool
	doubted   map[tree.Ino]bool // which an audit has found wrong in the listing
	settled   time.Time         // a file with an earlier ctime wasn't being written when the older snapshot was taken
	idle      chan *worker
	steps     *atomic.Int64
	compared  atomic.Int64 // bytes

	// mu guards the rest, each during the phase that writes it.
	mu       sync.Mutex
	toInode  map[tree.Ino][]string
	dirs     map[tree.FileID]string // the paths of those that have changed or moved
	changed  map[tree.Ino]*change
	lost     map[tree.Ino]map[tree.Link]bool
	gained   map[tree.Ino][]tree.Link
	stumbled string // the path of a change that the program didn't name, in this round or an earlier one
}

// change is a file of the newer snapshot that was named, differs, or may have other bytes.
type change struct {
	tree.Attr
	was     former
	said    claim
	differs bool
}

// former is what matters of the listing's entry with a file's inode number. It is zero if there is none.
type former struct {
	tree.FileID
	link         tree.Link
	size         int64
	mtime, ctime tree.Time
	nlink        uint32
	isDir        bool
}

func formerOf(e *tree.Entry) former {
	return former{e.FileID, e.Link, e.Size, e.Mtime, e.Ctime, e.Nlink, e.IsDir()}
}

// worker is one goroutine's part in a comparison.
type worker struct {
	*comparison
	older              driver.Listing
	oldPaths, newPaths map[tree.Ino]string // of the directories that it has needed
}

func (d *Driver) newComparison(p pair, said claims, doubts driver.Doubts) *comparison {
	c := &comparison{
		top: p.to, claims: said, olderTop: p.from, doubted: map[tree.Ino]bool{}, steps: &d.steps,
		openOlder: func() (driver.Listing, error) { return d.catalog(p.older) },
		settled:   d.known()[p.older].Taken.Add(-driver.DoubtTime), idle: make(chan *worker, walkers),
		toInode: map[tree.Ino][]string{}, dirs: map[tree.FileID]string{}, changed: map[tree.Ino]*change{},
		lost: map[tree.Ino]map[tree.Link]bool{}, gained: map[tree.Ino][]tree.Link{},
	}
	for _, ino := range doubts.Inos {
		c.doubted[ino] = true
	}
	return c
}

func (c *comparison) run(ctx context.Context) ([]driver.File, error) {
	for range walkers {
		older, err := c.openOlder()
		if err != nil {
			return nil, err
		}
		defer older.Close()
		c.idle <- &worker{c, older, map[tree.Ino]string{}, map[tree.Ino]string{}}
	}
	w := <-c.idle
	if err := w.markWays(ctx); err != nil {
		return nil, err
	}
	is, err := w.attrs(".")
	if err != nil {
		return nil, err
	}
	was, err := w.older.Stat(tree.Root)
	if err != nil {
		return nil, err
	}
	root, err := w.judge(".", &is, &was, unnamed, false)
	if err == nil {
		err = w.visit(ctx, *root)
	}
	if err != nil {
		return nil, err
	}
	return w.files(ctx)
}

// each calls do for the numbers below n, with idle workers as far as there are any, and otherwise with w.
func (w *worker) each(ctx context.Context, n int, do func(w *worker, i int) error) error {
	group, running := errgroup.WithContext(ctx)
	var next atomic.Int64
	var work func(w *worker) error
	work = func(w *worker) error {
		for i := int(next.Add(1)) - 1; i < n && running.Err() == nil; i = int(next.Add(1)) - 1 {
			if helper := w.helper(i < n-1); helper != nil {
				group.Go(func() error {
					defer func() { helper.idle <- helper }()
					return work(helper)
				})
			}
			if err := do(w, i); err != nil {
				next.Store(int64(n))
				return err
			}
		}
		return ctx.Err()
	}
	own := work(w)
	if err := group.Wait(); err != nil {
		return err
	}
	return own
}

func (c *comparison) helper(wanted bool) *worker {
	if wanted {
		select {
		case w := <-c.idle:
			return w
		default:
		}
	}
	return nil
}

func inShares[T any](ctx context.Context, w *worker, all []T, do func(*worker, []T) error) error {
	return w.each(ctx, (len(all)+share-1)/share, func(w *worker, i int) error {
		return do(w, all[i*share:min((i+1)*share, len(all))])
	})
}

// differs leaves out what the source adds to the catalog, and what changes when a file system moves blocks.
func differs(was tree.Attr, is *tree.Attr) bool {
	was.SetGap(false)
	was.SetWays(nil)
	was.Version, was.Holes, was.Blocks = is.Version, is.Holes, is.Blocks
	if slices.Equal(was.Xattrs, is.Xattrs) {
		was.Xattrs = is.Xattrs // Empty is as good as nil.
	}
	return !reflect.DeepEqual(&was, is)
}

// directory is one that is to be visited.
type directory struct {
	path    string
	ino     tree.Ino
	existed bool
	relist  bool
	above   claim // of the `tree` records that cover it
}

// judge notes a file if it may have changed, and returns it if it is a directory to visit.
func (w *worker) judge(name string, is *tree.Attr, was *tree.Entry, above claim, moved bool) (*directory, error) {
	w.steps.Add(1)
	above = max(above, w.trees[name])
	said, different := max(above, w.inodes[is.Ino], w.paths[name]), differs(was.Attr, is)
	unsettled := w.walks && is.IsRegular() && is.Size > 0 && !is.Ctime.Time().Before(w.settled)
	changed := said != unnamed || different || unsettled
	if changed || moved {
		w.mu.Lock()
		defer w.mu.Unlock()
		if earlier := w.changed[is.Ino]; earlier != nil {
			said = max(said, earlier.said)
		}
		w.changed[is.Ino] = &change{*is, formerOf(was), said, different}
		if is.IsDir() {
			w.dirs[is.FileID] = name
		}
		if len(w.changed) > maxChanges {
			return nil, errTooMany
		}
	}
	if !is.IsDir() || is.Ino >= tree.FirstMadeUp {
		return nil, nil
	}
	return &directory{name, is.Ino, was.FileID == is.FileID, changed || w.walks || w.doubted[is.Ino], above}, nil
}

// visit reads what may have changed below a directory.
func (w *worker) visit(ctx context.Context, dir directory) error {
	find := w.waysIn
	if dir.relist {
		find = w.relist
	}
	names, old, err := find(dir)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var subdirs []directory
	err = inShares(ctx, w, names, func(w *worker, names []string) error {
		found, err := w.look(dir, names, old)
		mu.Lock()
		defer mu.Unlock()
		subdirs = append(subdirs, found...)
		return err
	})
	if err != nil {
		return err
	}
	return w.each(ctx, len(subdirs), func(w *worker, i int) error { return w.visit(ctx, subdirs[i]) })
}

// waysIn returns those names of an unchanged directory that lead to changes.
func (w *worker) waysIn(dir directory) (names []string, _ map[string]*tree.Entry, _ error) {
	names = slices.Clone(w.toInode[dir.ino])
	for name := range w.toPath[dir.path] {
		if _, err := w.older.Lookup(dir.ino, name); err == nil {
			names = append(names, name)
		} else if !isMissing(err) {
			return nil, nil, err
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil, nil
}

// relist returns all of a directory's names, and the entries that it had. It notes the names that are gone.
func (w *worker) relist(dir directory) (names []string, old map[string]*tree.Entry, err error) {
	if names, err = w.names(dir.path); err != nil {
		return nil, nil, err
	}
	slices.Sort(names)
	old = map[string]*tree.Entry{}
	if !dir.existed {
		return names, old, nil
	}
	return names, old, w.older.List(dir.ino, "", func(name []byte, a *tree.Attr) bool {
		link := tree.Link{Parent: dir.ino, Name: string(name)}
		if _, kept := slices.BinarySearch(names, link.Name); kept {
			old[link.Name] = &tree.Entry{Link: link, Attr: *a}
		} else {
			w.lose(a.Ino, link)
		}
		return true
	})
}

func (c *comparison) lose(ino tree.Ino, link tree.Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	add(c.lost, ino, link)
}

// look judges some names of a directory, and returns its subdirectories among them. old is nil unless it was listed again.
func (w *worker) look(dir directory, names []string, old map[string]*tree.Entry) (subdirs []directory, err error) {
	open, err := w.openDir(dir.path, unix.O_PATH)
	if err != nil {
		return nil, err
	}
	defer open.Close()
	for _, base := range names {
		name, link := path.Join(dir.path, base), tree.Link{Parent: dir.ino, Name: base}
		is, err := w.attrsIn(open, name)
		if err != nil {
			return nil, err
		}
		was := old[base]
		if !dir.relist {
			was = new(tree.Entry)
			if *was, err = w.older.Lookup(dir.ino, base); err != nil {
				return nil, err
			} else if was.FileID != is.FileID {
				return nil, fmt.Errorf("%w to %.300q", errOmission, dir.path)
			}
		}
		moved := was == nil || was.FileID != is.FileID
		if moved {
			if was, err = w.move(is.Ino, link, was); err != nil {
				return nil, err
			}
		}
		sub, err := w.judge(name, &is, was, dir.above, moved)
		if err != nil {
			return nil, err
		} else if sub != nil {
			subdirs = append(subdirs, *sub)
		}
	}
	return subdirs, nil
}

// move notes that an inode has a name which another had, or none. It returns the listing's entry of that inode, which may be empty.
func (w *worker) move(ino tree.Ino, link tree.Link, replaced *tree.Entry) (*tree.Entry, error) {
	if replaced != nil {
		w.lose(replaced.Ino, link)
	}
	w.mu.Lock()
	w.gained[ino] = append(w.gained[ino], link)
	w.mu.Unlock()
	was, err := w.older.Stat(ino)
	if isMissing(err) {
		return &tree.Entry{}, nil
	}
	return &was, err
}
