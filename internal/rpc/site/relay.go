package site

import (
	"context"
	"time"

	"farsnap/internal/rpc/pb"
)

const (
	// relayTimeout is how long a store has to pass pages on. A busy catalog node answers it
	// within a second or two, if only with fewer pages.
	relayTimeout = 2 * catalogTimeout
	// relayPause is how long a store that has failed at that isn't asked again.
	relayPause = time.Minute
)

// relayed asks one store for pages, and then the catalog nodes, whose errors alone count.
func (s *Site) relayed(ctx context.Context, p *Peer, request, reply any, direct func() error) error {
	timeout := s.Stretch(relayTimeout)
	attempt, cancel := context.WithTimeout(ctx, timeout)
	attempt, done := p.WhileUp(attempt)
	started := time.Now()
	failure := p.conn.Invoke(attempt, pb.Relay_List_FullMethodName, request, reply)
	done()
	cancel()
	if failure == nil {
		return nil
	}
	failed := time.Now()
	err := direct()
	// If the catalog nodes are slow too, or fail, the store isn't to blame, and a crowd mustn't turn to them.
	if err == nil && (failed.Sub(started) < timeout/2 || time.Since(failed) < relayTimeout/4) {
		p.relayFailed.Store(&failed)
	}
	return err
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
