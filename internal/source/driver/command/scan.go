package command

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"sync"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// walkers hide a network file system's round trips.
const walkers = 16

type scan struct {
	*top
	emit  driver.Emit
	group *errgroup.Group

	mu     sync.Mutex
	dirs   map[tree.Ino]struct{}
	linked map[tree.Ino]driver.File // those with names yet to be found
}

// Scan implements driver.Driver.
func (d *Driver) Scan(ctx context.Context, id uuid.UUID, emit driver.Emit) error {
	return d.within(ctx, id, func(t *top) error {
		a, err := t.attrs(".")
		if err != nil {
			return err
		}
		group, running := errgroup.WithContext(ctx)
		group.SetLimit(walkers)
		s := &scan{top: t, emit: emit, group: group, dirs: map[tree.Ino]struct{}{}, linked: map[tree.Ino]driver.File{}}
		group.Go(s.walker(running, ".", tree.Entry{Attr: a}))
		if err := group.Wait(); err != nil {
			return err
		}
		batch := driver.NewBatch(ctx, emit)
		for _, f := range s.linked { // Their other names lie outside the tree.
			if err := batch.Add(f); err != nil {
				return err
			}
		}
		return batch.Flush()
	})
}

func (s *scan) walker(ctx context.Context, name string, e tree.Entry) func() error {
	return func() error {
		batch := driver.NewBatch(ctx, s.emit)
		if err := s.walk(ctx, batch, name, e); err != nil {
			return err
		}
		return batch.Flush()
	}
}

func (s *scan) walk(ctx context.Context, batch *driver.Batch, name string, e tree.Entry) error {
	f, whole, err := s.meet(e)
	if whole {
		f.Attr.Holes = s.holes(name, f.Attr)
		err = batch.Add(f)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil || !e.IsDir() || e.Ino >= tree.FirstMadeUp {
		return err
	}
	return s.list(name, func(child string, a tree.Attr) error {
		next := tree.Entry{Link: tree.Link{Parent: e.Ino, Name: path.Base(child)}, Attr: a}
		if a.IsDir() && s.group.TryGo(s.walker(ctx, child, next)) {
			return nil
		}
		return s.walk(ctx, batch, child, next)
	})
}

// meet returns a file with its names so far, and whether those are all.
func (s *scan) meet(e tree.Entry) (f driver.File, whole bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, met := s.dirs[e.Ino]; met {
		return f, false, fmt.Errorf("%q has the inode number of a directory elsewhere; use [source.directory]", e.Name)
	} else if e.IsDir() {
		s.dirs[e.Ino] = struct{}{}
	}
	f = driver.File{Attr: e.Attr, Links: append(s.linked[e.Ino].Links, e.Link)}
	if whole = e.IsDir() || len(f.Links) >= int(e.Nlink); whole {
		delete(s.linked, e.Ino)
	} else {
		s.linked[e.Ino] = f
	}
	return f, whole, nil
}

// Stat implements driver.Fallible.
func (d *Driver) Stat(ctx context.Context, id uuid.UUID, name string) (found *tree.Attr, err error) {
	err = d.within(ctx, id, func(t *top) error {
		a, err := t.attrs(name)
		if isMissing(err) {
			return nil
		}
		found = &a
		return err
	})
	return found, err
}
