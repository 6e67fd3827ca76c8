package control

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"farsnap/internal/meta/quorum"
)

// await runs a transaction after each change until it is done. It also runs it
// each second, to tell the caller if the majority is lost.
func (n *Node) await(ctx context.Context, fn func(*quorum.Tx) (done bool, err error)) error {
	return n.awaitWithin(ctx, semaphore.NewWeighted(1), fn)
}

// awaitWithin is await that holds one of slots during each transaction, but not between them.
func (n *Node) awaitWithin(ctx context.Context, slots *semaphore.Weighted, fn func(*quorum.Tx) (done bool, err error)) error {
	for {
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		changed, done := n.Changed(), false
		err := n.member.Do(ctx, func(tx *quorum.Tx) (err error) {
			done, err = fn(tx)
			return err
		})
		slots.Release(1)
		if done || err != nil {
			return err
		}
		if !pause(ctx, changed, time.Second) {
			return ctx.Err()
		}
	}
}

// awaitWitnessed returns once the changes that those keys have had so far are confirmed. It looks
// again each second, to tell the caller if the majority is lost.
func (n *Node) awaitWitnessed(ctx context.Context, keys ...string) error {
	for len(keys) > 0 {
		if err := n.granting.Acquire(ctx, 1); err != nil {
			return err
		}
		var first int
		var read quorum.Cursor
		err := n.member.Do(ctx, func(tx *quorum.Tx) error {
			first, read = slices.IndexFunc(keys, func(key string) bool { return unwitnessed(tx, key) }), tx.Cursor()
			return nil
		})
		if n.granting.Release(1); err != nil || first < 0 {
			return err
		}
		keys = keys[first:]
		n.member.AwaitChange(ctx, read, unwitnessedPrefix+keys[0], time.Second)
	}
	return nil
}

// pause waits for wake, but at most limit, and reports whether ctx outlasted it.
func pause(ctx context.Context, wake <-chan struct{}, limit time.Duration) bool {
	select {
	case <-wake:
	case <-time.After(limit):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
