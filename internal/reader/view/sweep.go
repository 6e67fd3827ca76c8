package view

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
)

const (
	// sweepCalls replies, of 4 MiB at most, are all that a sweep holds.
	sweepCalls = 12
	// sweepBudget is how many entries one call asks for.
	sweepBudget = 32768
	// sweepDirs is the most directories that one call names.
	sweepDirs = 512
)

// Sweeper says what to do with the files of a sweep. Both functions are called from
// several goroutines at once.
type Sweeper struct {
	// Enter says whether to go into a directory.
	Enter func(dir *tree.Attr) bool
	// Visit must go through all the files that it is given, and copy any that it keeps.
	Visit func(files iter.Seq[*tree.Attr]) error
}

// Sweep visits every file below a directory, in no order. Unlike Walk it keeps several
// calls under way, and caches nothing.
func (v *View) Sweep(ctx context.Context, dir tree.Ino, s Sweeper) (err error) {
	if ways, err := v.waysIn(ctx, dir); err != nil {
		return err
	} else if ways != nil {
		return v.sweepWays(ctx, ways, s)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		left []tree.PageStart
		err  error
	}
	// A stack makes the sweep go down before it goes on, which keeps the stack short.
	stack, outcomes := []tree.PageStart{{Dir: dir}}, make(chan outcome)
	for calls := 0; calls > 0 || len(stack) > 0 && err == nil; calls-- {
		for ; calls < sweepCalls && len(stack) > 0 && err == nil; calls++ {
			rest := len(stack) - min(len(stack)/sweepCalls+1, sweepDirs)
			asked := slices.Clone(stack[rest:])
			stack = stack[:rest]
			go func() {
				left, err := v.sweepFrom(ctx, asked, s)
				outcomes <- outcome{left, err}
			}()
		}
		o := <-outcomes
		if stack, err = append(stack, o.left...), cmp.Or(err, o.err); err != nil {
			cancel()
		}
	}
	return err
}

func (v *View) sweepWays(ctx context.Context, ways []tree.Entry, s Sweeper) error {
	for _, way := range ways {
		err := s.Visit(slices.Values([]*tree.Attr{&way.Attr}))
		if err == nil && s.Enter(&way.Attr) {
			err = v.Sweep(ctx, way.Ino, s)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sweepFrom makes one call. It visits the pages that were asked for or that those lead
// to, and returns the ones that the reply lacks.
func (v *View) sweepFrom(ctx context.Context, asked []tree.PageStart, s Sweeper) (left []tree.PageStart, err error) {
	sent := map[tree.PageStart]*tree.Page{}
	if err := v.wait(ctx, lease.ForSweep, func(ctx context.Context) error {
		pages, err := v.fetchPages(ctx, asked, tree.WithAttrs, listPlan{budget: sweepBudget})
		for _, p := range pages {
			sent[p.PageStart] = p
		}
		return err
	}); err != nil {
		return nil, err
	}
	err = s.Visit(func(yield func(*tree.Attr) bool) {
		var file tree.Attr
		for todo := asked; len(todo) > 0; todo = todo[1:] {
			p := sent[todo[0]]
			if p == nil {
				left = append(left, todo[0])
				continue
			}
			if p.More {
				todo = append(todo, p.Next())
			}
			for row := range p.Len() {
				p.Attr(row, &file)
				if file.IsDir() && s.Enter(&file) {
					todo = append(todo, tree.PageStart{Dir: file.Ino})
				}
				if !yield(&file) {
					return
				}
			}
		}
	})
	return left, err
}
