package evacuate

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"

	"farsnap/internal/base/lru"
	"farsnap/internal/store"
)

const (
	// So many parts are shipped at once, beside those that have had their turn and are still going.
	partsAtOnce, turn = 32, 5 * time.Second
	// attemptsKept is how many failed parts are remembered.
	attemptsKept = 4096
)

// part is the files that the same slices of one user would lose. They are kept once
// for all of those pins, since a label for each could outweigh the files.
type part struct {
	members []*slice
	among   []*slice // a search of these finds the part's files, as those that only its members lose
	// listed has the files, unless they are too many to hold.
	listed  []file
	size    int
	tooMany bool

	move   store.Move
	key    string // in Evacuator.attempts
	cancel context.CancelFunc
	ended  chan struct{} // lost and err are set before this is closed
	lost   int           // blocks
	err    error

	// Guarded by Evacuator.mu.
	left int // members
	use  use
}

// use is what a slice's move makes of a part's labels. The greatest counts.
type use int

const (
	useless use = iota
	retried     // the next try will find them
	relied      // a hold may go because of them
)

// start ships a part in the background, until its last member leaves.
func (e *Evacuator) start(ctx context.Context, p *part, turns chan struct{}) {
	hash := xxh3.New()
	for _, s := range p.members {
		p.move.UID, p.move.Pins = s.uid, append(p.move.Pins, s.pinIDs()...)
		_, _ = fmt.Fprintln(hash, s.from, s.pinIDs())
	}
	p.key = string(hash.Sum(nil))
	p.move.ID = cmp.Or(e.swapAttempt(p.key, ""), uuid.NewString())
	p.ended = make(chan struct{})
	ctx, p.cancel = context.WithCancel(ctx)
	go func() {
		select {
		case <-ctx.Done():
			p.err = ctx.Err()
		case turns <- struct{}{}:
			giveWay := sync.OnceFunc(func() { <-turns })
			timer := time.AfterFunc(turn, giveWay)
			p.lost, p.err = e.ship(ctx, p)
			timer.Stop()
			giveWay()
		}
		for _, s := range p.members {
			s.shipped <- p
		}
		close(p.ended)
	}()
}

// leave is called once for each member, before its move ends.
func (e *Evacuator) leave(ctx context.Context, p *part, u use) {
	e.mu.Lock()
	p.left, p.use = p.left+1, max(p.use, u)
	last := p.left == len(p.members)
	e.mu.Unlock()
	if !last {
		return
	}
	p.cancel()
	<-p.ended
	switch p.use {
	case useless:
		e.Stores.Abandon(ctx, p.move)
	case retried:
		e.swapAttempt(p.key, p.move.ID)
	case relied:
	}
}

func (e *Evacuator) swapAttempt(key, id string) (was string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.attempts == nil {
		e.attempts = lru.New[string, string](attemptsKept)
	}
	if was, _ = e.attempts.Get(key); was != id {
		e.attempts.Add(key, id)
	}
	return was
}
