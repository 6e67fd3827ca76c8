package control

import (
	"bytes"
	"context"
	"fmt"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// Publish makes next the head if old still is, and otherwise fails with
// ErrConflict. It succeeds if next is the head already. It only proposes the
// snapshot and waits: the leader moves the head once most stores know of it.
func (n *Node) Publish(ctx context.Context, old, next tree.Snapshot) error {
	proposed := false
	return n.await(ctx, func(tx *quorum.Tx) (bool, error) {
		switch head, waiting := getHead(tx), getNext(tx); {
		case head.Same(next) || proposed && head.Number > next.Number:
			return true, nil
		case !head.Same(old) || next.Number <= head.Number:
			return false, fmt.Errorf("publish snapshot %d after %d: the head is %d: %w", next.Number, old.Number, head.Number, ErrConflict)
		case waiting.Number == 0:
			tx.Put(nextKey, pb.FromSnapshot(next))
		case !waiting.Same(next):
			return false, fmt.Errorf("publish snapshot %d: %d is about to be the head: %w", next.Number, waiting.Number, ErrConflict)
		default:
			proposed = true
		}
		return false, nil
	})
}

// advanceHead publishes the proposed snapshot, if it has that number. After a long
// stop the old head must be pinned first.
func advanceHead(tx *quorum.Tx, number uint64) bool {
	next := getNext(tx)
	if next.Number != number || stoppedLong(tx) {
		return false
	}
	tx.Put(headKey, pb.FromSnapshot(next))
	tx.Delete(nextKey)
	pinNextInDoubt(tx, next)
	return true
}

// headInDoubt reports that the head may not be shown yet.
func headInDoubt(tx *quorum.Tx) bool {
	return unvouched(tx) || unwitnessed(tx, headKey)
}

func getNext(tx *quorum.Tx) tree.Snapshot {
	next := &pb.Snapshot{}
	tx.Get(nextKey, next)
	return next.Tree()
}

func getHead(tx *quorum.Tx) tree.Snapshot {
	head := &pb.Snapshot{}
	tx.Get(headKey, head)
	return head.Tree()
}

func (s service) Head(ctx context.Context, request *pb.HeadRequest) (*pb.HeadReply, error) {
	reply := &pb.HeadReply{}
	return reply, s.n.await(ctx, func(tx *quorum.Tx) (bool, error) {
		reply.Head = pb.FromSnapshot(getHead(tx))
		return reply.Head.GetNumber() >= request.AtLeast, nil
	})
}

// KeepWays takes the ways to a snapshot's top, if that is the head. See pb.PinReply.
// After a restore, those of a later head stay until the site has caught up.
func (n *Node) KeepWays(ctx context.Context, head tree.Snapshot, ways tree.Ways) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		kept, encoded := getWays(tx), []byte(ways.Encode())
		outdated := head.Number < min(kept.GetSince(), getRestore(tx).Seen)
		if getHead(tx).Same(head) && !outdated && !bytes.Equal(kept.GetEncoded(), encoded) {
			tx.Put(waysKey, &pb.HeadsWays{Encoded: encoded, Since: head.Number})
			markUnwitnessed(tx, waysKey)
		}
		return nil
	})
}

// takeInWays takes a store's, if they are of a later head than the state's.
func takeInWays(tx *quorum.Tx, theirs *pb.HeadsWays) {
	if theirs.GetSince() > getWays(tx).GetSince() {
		tx.Put(waysKey, theirs)
	}
}

func getWays(tx *quorum.Tx) *pb.HeadsWays { return getIfAny[pb.HeadsWays](tx, waysKey) }
