package site

import (
	"context"
	"slices"
	"sync"

	"farsnap/internal/rpc/pb"
)

// credits has prefetch wait in this process, where that costs a store nothing. Each reply says how many blocks
// the caller may have out at that store. Until one has come, and whatever it says, one call may be out.
// So whoever prefetches may give Read or Hydrate all that it wants, and goes at the stores' pace.
type credits struct {
	mu       sync.Mutex
	accounts map[debtor]*account // only while they have calls
}

// debtor sets apart the calls that mustn't wait for each other, since a cold one keeps its credit while the link is down.
type debtor struct {
	job          string
	class        pb.Class
	hydratedOnly bool
}

type account struct {
	granted, out int     // blocks
	line         []*loan // oldest first
}

// loan is the credit of one call.
type loan struct {
	credits *credits
	debtor  debtor
	blocks  int
	made    chan struct{}
}

// borrow returns when a call for so many blocks may go, or ctx has ended. Either way repay must follow.
func (c *credits) borrow(ctx context.Context, ask Ask, blocks int) *loan {
	l := &loan{credits: c, debtor: debtor{ask.Job, ask.Class, ask.HydratedOnly}, blocks: blocks, made: make(chan struct{})}
	l.change(func(a *account) { a.line = append(a.line, l) })
	select {
	case <-l.made:
	case <-ctx.Done():
	}
	return l
}

// grant takes the store's word.
func (l *loan) grant(blocks int) { l.change(func(a *account) { a.granted = blocks }) }

func (l *loan) repay() {
	l.change(func(a *account) {
		select {
		case <-l.made:
			a.out -= l.blocks
		default:
			a.line = slices.DeleteFunc(a.line, func(other *loan) bool { return other == l })
		}
	})
}

// change applies fn to the loan's account, and then lets those go that fit.
func (l *loan) change(fn func(*account)) {
	c := l.credits
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.accounts[l.debtor]
	if a == nil {
		a = &account{}
		c.accounts[l.debtor] = a
	}
	fn(a)
	for len(a.line) > 0 && (a.out == 0 || a.out+a.line[0].blocks <= a.granted) {
		a.out += a.line[0].blocks
		close(a.line[0].made)
		a.line = a.line[1:]
	}
	if a.out == 0 {
		delete(c.accounts, l.debtor)
	}
}
