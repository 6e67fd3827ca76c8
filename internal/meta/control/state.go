package control

import (
	"context"
	"maps"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/pinset"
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
	SeenUUID []byte        // its, if a store has said
	Pins     pinset.Set    // as stored, so without what only a list of pins shows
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
func (n *Node) State(ctx context.Context) (state State, err error) {
	err = n.withPins(ctx, func(tx *quorum.Tx, pins pinset.Set) {
		state = n.getState(tx)
		state.Pins = pins
	})
	return state, err
}

// getState leaves out the pins.
func (n *Node) getState(tx *quorum.Tx) State {
	roster, restore, site, doubt := tx.Roster(), getRestore(tx), n.getSite(tx), unvouched(tx)
	state := State{
		Site: getCustody(tx).KnownAs, Origin: origin(tx), Head: getHead(tx), Catalogs: catalogs(roster), Mirrors: site.Mirrors, Revision: revision(tx),
		Stores: len(site.Stores), Unvouched: namesInDoubt(tx), Unanswered: doubt && !inEpoch(tx, answeredKey) && !newToSource(tx),
		Complete: restore.UntilUptimeNanos == 0 && restore.Shorthanded == roster.Shorthanded && !tx.Fresh() && !doubt && !replaced(tx),
	}
	state.Next = getNext(tx)
	state.Unwitnessed, state.Confirmed, state.AllStores = unwitnessed(tx, headKey), getInt(tx, confirmedKey), inEpoch(tx, allStoresKey)
	state.Replaced, state.CatalogSet, state.Epoch = replaced(tx), getCatalogSet(tx), tx.Founded().UnixMicro()
	if restore.Seen > state.Head.Number {
		state.Seen, state.SeenUUID = restore.Seen, seenUUID(tx)
	}
	return state
}

// livePins is the pins at one place in the state's history.
type livePins struct {
	pinset.Set
	at quorum.Cursor
}

// upTo returns the pins that a later transaction sees.
func (last *livePins) upTo(tx *quorum.Tx) *livePins {
	set := last.Set
	changed, all := changedPins(tx, last.at)
	if all {
		set = pinset.Set{}
	}
	return &livePins{set.With(changed), tx.Cursor()}
}

// changedPins returns the pins that have changed, by id, with nil for those that have ended. If
// that isn't known, it returns all live ones instead.
func changedPins(tx *quorum.Tx, since quorum.Cursor) (pins map[string]*pb.Pin, all bool) {
	keys, known := tx.ChangedSince(since)
	if !known {
		return maps.Collect(quorum.List[pb.Pin](tx, pinPrefix)), true
	}
	pins = map[string]*pb.Pin{}
	for key := range keys {
		if id, isPin := strings.CutPrefix(key, pinPrefix); isPin {
			pins[id] = getPin(tx, id)
		}
	}
	return pins, false
}

// withPins is a transaction that is given the pins of its own revision, at the cost of those that have changed.
func (n *Node) withPins(ctx context.Context, fn func(*quorum.Tx, pinset.Set)) error {
	last := n.live.Load() // before the transaction, which is then the later
	var now *livePins
	err := n.member.Do(ctx, func(tx *quorum.Tx) error {
		now = last.upTo(tx)
		fn(tx, now.Set)
		return nil
	})
	if err == nil {
		n.live.Store(now)
	}
	return err
}

// PinChanges is what has become of the pins since some place in the state's history.
type PinChanges struct {
	Pins map[string]*pb.Pin // by id; nil for one that has ended
	All  bool               // no other pin is live
	At   quorum.Cursor
}

// PinChanges takes the At of the last result, or the zero value.
func (n *Node) PinChanges(ctx context.Context, since quorum.Cursor) (changes PinChanges, err error) {
	err = n.member.Do(ctx, func(tx *quorum.Tx) error {
		changes.Pins, changes.All = changedPins(tx, since)
		changes.At = tx.Cursor()
		return nil
	})
	return changes, err
}

func (s service) Pins(ctx context.Context, request *pb.PinsRequest) (reply *pb.PinsReply, err error) {
	err = s.n.member.Do(ctx, func(tx *quorum.Tx) error {
		state := s.n.getState(tx)
		reply = &pb.PinsReply{
			Revision: state.Revision, Head: pb.FromSnapshot(state.Head), Complete: state.Complete, Unvouched: state.Unvouched, AllStores: state.AllStores,
		}
		if request.OnlyIds {
			for _, id := range request.Ids {
				if pin := getPin(tx, id); pin != nil {
					reply.Pins = append(reply.Pins, pin)
				}
				if hasHeir(tx, id) {
					reply.Inherited = append(reply.Inherited, id)
				}
			}
		} else {
			for _, pin := range quorum.ListFrom[pb.Pin](tx, pinPrefix, request.After+"\x00", int(request.Limit)) {
				reply.Pins = append(reply.Pins, pin)
			}
		}
		amnesia, now, lost, lifetime := getAmnesia(tx), uptime(tx), s.n.lostUntil(tx), s.n.lifetime(tx)
		for _, pin := range reply.Pins {
			applyAmnesia(pin, amnesia)
			pin.IdleSeconds, pin.Use = int64(idle(now, max(renewed(tx, pin.Id), lost), lifetime)/time.Second), useOf(tx, pin.Id)
			pin.LapsesInSeconds = max(int64(s.n.allowance(pin)/time.Second)-pin.IdleSeconds, 0)
		}
		return nil
	})
	return reply, err
}

func useOf(tx *quorum.Tx, id string) uint64 {
	use := &wrapperspb.UInt64Value{}
	tx.Get(usePrefix+id, use)
	return use.Value
}
