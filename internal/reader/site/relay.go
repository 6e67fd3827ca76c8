package site

import (
	"context"
	"time"

	"farsnap/internal/rpc/pb"
)

const (
	// RelayTimeout is how long a store has to pass pages on. A busy catalog node answers it
	// within a second or two, if only with fewer pages.
	RelayTimeout = 2 * catalogTimeout
	// relayPause is how long a store that has failed at that isn't asked again.
	relayPause = time.Minute
)

// askRelay reports whether a store has answered a call for pages. Only one is tried: the catalog
// nodes can always answer, and only their errors count.
func (s *Site) askRelay(ctx context.Context, spread int, request, reply any) bool {
	p := s.layout.Load().relay(spread)
	if p == nil {
		return false
	}
	attempt, cancel := context.WithTimeout(ctx, RelayTimeout)
	defer cancel()
	attempt, done := p.WhileUp(attempt)
	defer done()
	err := p.conn.Invoke(attempt, pb.Relay_List_FullMethodName, request, reply)
	if err != nil && ctx.Err() == nil {
		p.relayFailed.Store(new(time.Now()))
	}
	return err == nil
}

// relay returns the store to ask for pages, or nil if the catalog nodes' networks are as many.
// A key has only two stores, so that a job waits for few of those that are down.
func (l *layout) relay(spread int) *Peer {
	if len(l.stores) <= len(l.listers) {
		return nil
	}
	for _, step := range [...]int{0, len(l.stores) / 2} {
		p := l.stores[(spread+step)%len(l.stores)]
		if failed := p.relayFailed.Load(); p.up() && (failed == nil || time.Since(*failed) > relayPause) {
			return p
		}
	}
	return nil
}
