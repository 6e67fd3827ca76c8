package view

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	// sweepCalls replies, of 4 MiB at most, are all that a sweep holds.
	sweepCalls = 12
	// sweepBudget is how many entries one call asks for.
	sweepBudget = 32768
	// sweepDirs is the most directories that one call names.
	sweepDirs = 512
)

// cursor is where a page starts.
type cursor struct {
	dir   tree.Ino
	after string
}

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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		left []cursor
		err  error
	}
	// A stack makes the sweep go down before it goes on, which keeps the stack short.
	stack, outcomes := []cursor{{dir: dir}}, make(chan outcome)
	for calls := 0; calls > 0 || len(stack) > 0 && err == nil; calls-- {
		for ; calls < sweepCalls && len(stack) > 0 && err == nil; calls++ {
			asked := popCursors(&stack, min(len(stack)/sweepCalls+1, sweepDirs))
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

// popCursors takes what one call can ask for: any page, and then first pages.
func popCursors(stack *[]cursor, most int) (taken []cursor) {
	for rest := *stack; len(rest) > 0 && len(taken) < most; rest = *stack {
		top := rest[len(rest)-1]
		if len(taken) > 0 && top.after != "" {
			break
		}
		taken, *stack = append(taken, top), rest[:len(rest)-1]
	}
	return taken
}

// sweepFrom makes one call. It visits the pages that were asked for or that those lead
// to, and returns the ones that the reply lacks.
func (v *View) sweepFrom(ctx context.Context, asked []cursor, s Sweeper) (left []cursor, err error) {
	sent, err := v.listFrom(ctx, asked)
	if err != nil {
		return nil, err
	}
	wanted := map[cursor]bool{}
	want := func(c cursor) { left, wanted[c] = append(left, c), true }
	for _, c := range asked {
		want(c)
	}
	var malformed error
	err = s.Visit(func(yield func(*tree.Attr) bool) {
		var file tree.Attr
		for _, message := range sent { // each after the page that leads to it
			at := cursorOf(message)
			if !wanted[at] {
				continue
			}
			delete(wanted, at)
			var p page
			if p, malformed = parsePage(message); malformed != nil {
				return
			} else if p.more {
				want(cursor{at.dir, p.last()})
			}
			for row := range p.Len() {
				if p.Attr(row, &file); file.IsDir() && s.Enter(&file) {
					want(cursor{dir: file.Ino})
				}
				if !yield(&file) {
					return
				}
			}
		}
	})
	return slices.DeleteFunc(left, func(c cursor) bool { return !wanted[c] }), cmp.Or(err, malformed)
}

func (v *View) listFrom(ctx context.Context, asked []cursor) (pages []*pb.Page, err error) {
	request := &pb.ListRequest{Snapshot: pb.FromVersion(v.version), Dir: uint64(asked[0].dir), After: []byte(asked[0].after), Budget: sweepBudget}
	for _, c := range asked[1:] {
		request.Then = append(request.Then, uint64(c.dir))
	}
	err = v.wait(ctx, func(ctx context.Context) error {
		reply, err := v.host.site.Catalog().List(ctx, request)
		pages = reply.GetPages()
		return err
	})
	if err == nil && (len(pages) == 0 || cursorOf(pages[0]) != asked[0]) {
		err = tree.ErrMalformed
	}
	return pages, err
}

func cursorOf(p *pb.Page) cursor { return cursor{tree.Ino(p.Dir), string(p.After)} }
