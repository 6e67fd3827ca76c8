package feed

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/status"
)

// beats shows waiting children that their parent is alive. A child counts signs of life on any of its calls, so
// one at a time beats, and a late pack adds no work for each call behind it. It is safe for concurrent use.
type beats struct {
	site Site

	mu       sync.Mutex
	children map[uint64]*child // those that have waited for a while
}

type child struct {
	beating chan struct{} // is full while a call is
	calls   int
}

func newBeats(s Site) *beats { return &beats{site: s, children: map[uint64]*child{}} }

// await returns nil once landed is closed. Each call beats once, which tells the child that this pack is late.
func (b *beats) await(ctx context.Context, landed <-chan struct{}, caller uint64, beat func() error) error {
	if done, err := b.pause(ctx, landed, beat); done {
		return err
	}
	c := b.enter(caller)
	defer b.leave(caller)
	select {
	case c.beating <- struct{}{}:
		defer func() { <-c.beating }()
	case <-landed:
	case <-ctx.Done():
	}
	for {
		if done, err := b.pause(ctx, landed, beat); done {
			return err
		}
	}
}

// pause waits for one interval, and beats unless the call is done by then.
func (b *beats) pause(ctx context.Context, landed <-chan struct{}, beat func() error) (done bool, _ error) {
	select {
	case <-landed:
		return true, nil
	case <-ctx.Done():
		return true, status.FromContextError(ctx.Err()).Err()
	case <-time.After(b.site.Stretch(heartbeatInterval)):
		err := beat()
		return err != nil, err
	}
}

func (b *beats) enter(caller uint64) *child {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.children[caller]
	if c == nil {
		c = &child{beating: make(chan struct{}, 1)}
		b.children[caller] = c
	}
	c.calls++
	return c
}

func (b *beats) leave(caller uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.children[caller]
	c.calls--
	if c.calls == 0 {
		delete(b.children, caller)
	}
}
