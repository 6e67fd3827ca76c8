package view

import (
	"context"
	"slices"

	"farsnap/internal/tree"
	"farsnap/internal/wire/pb"
)

const (
	// sweepCalls replies, of 4 MiB at most, are all that a sweep holds.
	sweepCalls = 12
	// sweepBudget is how many entries one call asks for.
	sweepBudget = 8192
	// sweepDirs is the most directories that one call names.
	sweepDirs = 512
)

// cursor is where a page starts.
type cursor struct {
	dir   tree.Ino
	after string
}

// swept is the outcome of one call.
type swept struct {
	asked   []cursor
	cursors []cursor // of pages, each after the page that leads to it
	pages   []page
	err     error
}

// Sweep calls visit with every file below a directory, one at a time and in no order.
// visit returns whether to go into a directory. Unlike Walk it keeps several calls
// under way, and caches nothing.
func (v *View) Sweep(ctx context.Context, dir tree.Ino, visit func(*tree.Attr) (descend bool, err error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A stack makes the sweep go down before it goes on, which keeps the stack short.
	stack, replies := []cursor{{dir: dir}}, make(chan swept, sweepCalls)
	for calls := 0; calls > 0 || len(stack) > 0; calls-- {
		for ; calls < sweepCalls && len(stack) > 0; calls++ {
			asked := popCursors(&stack, min(len(stack)/sweepCalls+1, sweepDirs))
			go func() { replies <- v.sweepFrom(ctx, asked) }()
		}
		reply := <-replies
		left, err := reply.visit(visit)
		if err != nil {
			return err
		}
		stack = append(stack, left...)
	}
	return nil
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

func (v *View) sweepFrom(ctx context.Context, asked []cursor) swept {
	request := &pb.ListRequest{Snapshot: pb.FromVersion(v.version), Dir: uint64(asked[0].dir), After: []byte(asked[0].after), Budget: sweepBudget}
	for _, c := range asked[1:] {
		request.Then = append(request.Then, uint64(c.dir))
	}
	var reply *pb.ListReply
	s := swept{asked: asked}
	s.err = v.wait(ctx, func(ctx context.Context) (err error) {
		reply, err = v.host.site.Catalog().List(ctx, request)
		return err
	})
	for _, sent := range reply.GetPages() {
		p, err := parsePage(sent)
		if err != nil {
			return swept{err: err}
		}
		s.cursors, s.pages = append(s.cursors, cursor{tree.Ino(sent.Dir), string(sent.After)}), append(s.pages, p)
	}
	if s.err == nil && (len(s.cursors) == 0 || s.cursors[0] != asked[0]) {
		s.err = tree.ErrMalformed
	}
	return s
}

// visit goes through the pages that were asked for or that those lead to, and returns
// the ones that the reply lacks.
func (s *swept) visit(visit func(*tree.Attr) (bool, error)) (left []cursor, err error) {
	if s.err != nil {
		return nil, s.err
	}
	var order []cursor
	wanted := map[cursor]bool{}
	want := func(c cursor) { order, wanted[c] = append(order, c), true }
	for _, c := range s.asked {
		want(c)
	}
	var file tree.Attr
	for i, p := range s.pages {
		if !wanted[s.cursors[i]] {
			continue
		}
		delete(wanted, s.cursors[i])
		if p.more {
			want(cursor{s.cursors[i].dir, p.last()})
		}
		for row := range p.Len() {
			p.Attr(row, &file)
			if descend, err := visit(&file); err != nil {
				return nil, err
			} else if descend && file.IsDir() {
				want(cursor{dir: file.Ino})
			}
		}
	}
	return slices.DeleteFunc(order, func(c cursor) bool { return !wanted[c] }), nil
}
