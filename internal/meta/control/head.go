package control

import (
	"context"
	"fmt"
	"maps"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// State is the destination at one revision.
type State struct {
	Site     []byte // the destination's id at the source; empty until that is settled
	Origin   []byte // the state's own id, which a wipe changes
	Head     tree.Snapshot
	Next     tree.Snapshot // about to be the head, if any is
	Seen     uint64        // the newest snapshot that any witness has shown, if that is above the head
	Pins     []*pb.Pin     // by id
	Catalogs []*pb.Member  // those that vote
	Mirrors  []*pb.Member
	Stores   int
	Revision int64
	// Confirmed is the revision of the last change to a name or the head that most stores have.
	Confirmed int64
	AllStores bool  // see pb.PinsReply
	Epoch     int64 // changes whenever the cluster starts from its nodes' disks
	// Unvouched says that the state may be an old one, and Unanswered that stores are yet to say.
	Unvouched, Unanswered bool
	// Unwitnessed says that too few stores know of the head yet, so a restore could still undo it.
	Unwitnessed bool
	// Replaced says that the site has gone on with other catalog nodes, and these mustn't speak for it.
	Replaced bool
	// CatalogSet lets the source see that too, where these nodes have stores of their own.
	CatalogSet *pb.CatalogSet
	// Complete says whether absence from Pins proves that a pin has ended. Nothing
	// may be released or reclaimed without it.
	Complete bool
}

// State makes one linearizable read.
func (n *Node) State(ctx context.Context) (State, error) {
	var state State
	err := n.member.Do(ctx, func(tx *quorum.Tx) error {
		roster, restore, now, site, doubt := tx.Roster(), getRestore(tx), uptime(tx), n.getSite(tx), unvouched(tx)
		state = State{
			Site: getCustody(tx).KnownAs, Origin: origin(tx), Head: getHead(tx), Catalogs: catalogs(roster), Mirrors: site.Mirrors, Revision: revision(tx),
			Stores: len(site.Stores), Unvouched: namesInDoubt(tx), Unanswered: doubt && !inEpoch(tx, answeredKey) && !newToSource(tx),
			Complete: restore.UntilUptimeNanos == 0 && restore.Shorthanded == roster.Shorthanded && !tx.Fresh() && !doubt && !replaced(tx),
		}
		state.Next = getNext(tx)
		state.Unwitnessed, state.Confirmed, state.AllStores = unwitnessed(tx, headKey), getInt(tx, confirmedKey), inEpoch(tx, allStoresKey)
		state.Replaced, state.CatalogSet, state.Epoch = replaced(tx), getCatalogSet(tx), tx.Founded().UnixMicro()
		if restore.Seen > state.Head.Number {
			state.Seen = restore.Seen
		}
		uses, lost := maps.Collect(quorum.List[wrapperspb.UInt64Value](tx, usePrefix)), n.lostUntil(tx)
		amnesia := getAmnesia(tx)
		for id, pin := range quorum.List[pb.Pin](tx, pinPrefix) {
			applyAmnesia(pin, amnesia)
			pin.IdleSeconds, pin.Use = int64(n.idle(now, max(renewed(tx, id), lost))/time.Second), uses[id].GetValue()
			state.Pins = append(state.Pins, pin)
		}
		return nil
	})
	return state, err
}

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
