package warm

import (
	"context"
	"errors"
	"iter"
	"os"
	"slices"

	"golang.org/x/sync/semaphore"

	"farsnap/internal/model/access"
	"farsnap/internal/model/glob"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// CheckedLines is how many of an order's lines are looked up before it is taken. The others are when the job nears them.
	CheckedLines = 1000
	// Lines are looked up in batches that grow from one size to the other, since a search wants only a few.
	leastLookups, mostLookups = 4, 256
)

var errOtherView = errors.New("it leads into another view than the list's first line; give each view an order of its own")

// Order is a job's list of the files that it will read in one view. It implements view.List.
type Order struct {
	task  *Task
	view  *view.View
	spool *Spool
	turns *semaphore.Weighted
}

// NewOrder looks lines up in v, which shows what the spool's view does, with its user's permissions. A path within the tree means v too.
// Files takes one of turns for each batch of lookups.
func NewOrder(s *site.Site, v *view.View, spool *Spool, turns *semaphore.Weighted) *Order {
	t := &Task{Site: s, May: spool.Head.User.May, SourcePath: string(spool.Head.SourcePath), views: map[string]*view.View{"": v, spool.Head.View: v}}
	t.Open = func(context.Context, string) (*view.View, error) {
		return nil, unopened{errOtherView}
	}
	t.sourcePath = askSourcePath(s.Context(), s, t.SourcePath)
	return &Order{task: t, view: v, spool: spool, turns: turns}
}

// Check reports on the first lines. It fails if none of them names anything that the user may read.
func (o *Order) Check(ctx context.Context) (Report, error) {
	var first []*pb.WarmTarget
	for _, target := range o.spool.From(0) {
		if first = append(first, target); len(first) == CheckedLines {
			break
		}
	}
	totals := &tally{}
	good, err := o.selectAll(ctx, first, totals)
	report := totals.report()
	if err == nil && len(good) == 0 {
		err = errors.New("the list doesn't begin with anything that you may read in this view; give the paths as the job opens them")
	}
	return report, err
}

func (o *Order) selectAll(ctx context.Context, targets []*pb.WarmTarget, totals *tally) ([]selection, error) {
	return o.task.selectAll(ctx, slices.DeleteFunc(slices.Clone(targets), func(target *pb.WarmTarget) bool {
		other := target.View != "" && target.View != o.spool.Head.View
		if other {
			totals.badLine(aboutLine(target, errOtherView))
		}
		return other
	}), totals)
}

// Files implements view.List.
func (o *Order) Files(ctx context.Context, from int64) iter.Seq2[tree.Stub, tree.Holes] {
	return func(yield func(tree.Stub, tree.Holes) bool) {
		for batch := range o.batches(from) {
			if o.turns.Acquire(ctx, 1) != nil {
				return
			}
			good, err := o.selectAll(ctx, batch, &tally{})
			if err != nil && len(batch) > 1 { // One line that can't be looked up loses no other.
				for i := range batch {
					one, _ := o.selectAll(ctx, batch[i:i+1], &tally{})
					good = append(good, one...)
				}
			}
			o.turns.Release(1)
			for _, s := range good {
				if !o.expand(ctx, s, yield) {
					return
				}
			}
			for range len(batch) - len(good) {
				if !yield(tree.Stub{}, "") {
					return
				}
			}
			if ctx.Err() != nil {
				return
			}
		}
	}
}

func (o *Order) batches(from int64) iter.Seq[[]*pb.WarmTarget] {
	return func(yield func([]*pb.WarmTarget) bool) {
		batch := make([]*pb.WarmTarget, 0, leastLookups)
		for _, target := range o.spool.From(from) {
			if batch = append(batch, target); len(batch) < cap(batch) {
				continue
			} else if !yield(batch) {
				return
			}
			batch = make([]*pb.WarmTarget, 0, min(2*len(batch), mostLookups))
		}
		yield(batch)
	}
}

// expand yields a selection's files, those of a directory or a glob by name, and reports whether more are wanted.
func (o *Order) expand(ctx context.Context, s selection, yield func(tree.Stub, tree.Holes) bool) bool {
	if s.file != nil {
		return yield(s.file.stub, s.file.holes)
	}
	errEnough := errors.New("enough")
	m := glob.Matcher{Tree: s.view, May: o.task.May, Denied: func(error) {}, Unfollowed: func(int64) {}}
	below := m
	below.Found = func(at *glob.Chain) error { // It enters no directory that a link leads to, which may be one above.
		if e := &at.Attr; e.IsRegular() && o.task.May(e, access.Read) && !yield(e.Stub(), e.Holes) {
			return errEnough
		}
		return nil
	}
	m.Found = func(at *glob.Chain) error {
		if at.IsDir() {
			return below.Below(ctx, at)
		}
		return below.Found(at)
	}
	return !errors.Is(m.Run(ctx, s.path), errEnough) && yield(tree.Stub{}, "")
}

// Paths implements view.List.
func (o *Order) Paths(from int64) iter.Seq2[int64, string] {
	return func(yield func(int64, string) bool) {
		for line, target := range o.spool.From(from) {
			if !yield(line, string(target.Path)) {
				return
			}
		}
	}
}

// Close implements view.List.
func (o *Order) Close() {
	o.view.Close()
	o.spool.Close()
}

// ViewOf returns the view that an order is for: the one that its first target lies in, or else the
// working directory, or else $FARSNAP_ROOT.
func (t *Targets) ViewOf(first *pb.WarmTarget) (string, error) {
	if first.View != "" {
		return first.View, nil
	}
	for _, dir := range []string{".", os.Getenv("FARSNAP_ROOT")} {
		if in, _ := t.mounts.locate(dir); dir != "" && in.view != "" {
			return in.view, nil
		}
	}
	return "", errors.New("neither the list's first line nor the working directory lies in a view; " +
		"run this in a job or below a mount, or see `farsnap warm` for a job that has yet to start")
}
