package link

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// seekingRead is the usual time of a read above which the disk is taken to be the limit.
const seekingRead = 30 * time.Millisecond

// apply takes a store's batch.
func (s *Server) apply(se *session, batch *pb.LinkAsks) error {
	fresh := make([][]*request, len(batch.Asks))
	for i, ask := range batch.Asks {
		var ok bool
		if fresh[i], ok = requestsOf(se, ask); !ok {
			return status.Error(codes.InvalidArgument, "malformed request for blocks; run the same release at both sites")
		}
		// Look-ahead comes in the order of need, which is worth more unless the disk has to seek.
		if ask.Class == pb.Class_CLASS_BACKGROUND || ask.Class == pb.Class_CLASS_LOOK_AHEAD && s.usualRead.get() > seekingRead {
			sortForDisk(fresh[i])
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if se.ctx.Err() != nil {
		return errSessionEnded
	}
	defer s.dispatchLocked()
	now := time.Now()
	if se.destination == "" && batch.Destination != "" {
		se.destination = batch.Destination
	}
	se.backlog = batch.Backlog
	se.unpark()
	for _, ticket := range batch.Cancelled {
		if r := se.requests[ticket]; r != nil {
			s.withdrawLocked(r)
		}
	}
	for i, ask := range batch.Asks {
		if len(se.requests)+len(fresh[i]) > pb.BlockClasses*pb.MaxAsked || s.queued+len(fresh[i]) > maxQueued {
			return status.Error(codes.ResourceExhausted, "the source's queue of blocks is full; ask again later")
		}
		var o owner
		if o.user, o.job = pb.SplitAccount(pb.LinkName(ask.Account)); len(fresh[i]) > 0 {
			s.enqueueBlocksLocked(fresh[i], ask.Class, o, now)
			continue
		}
		for _, ticket := range ask.Tickets {
			if r := se.requests[ticket]; r != nil && ask.Also {
				s.alsoLocked(r, ask.Class, o, now)
			} else if r != nil {
				s.withdrawLocked(r)
				s.enqueueBlockLocked(r, ask.Class, o, now)
			}
		}
	}
	return nil
}

// requestsOf returns an ask's new requests, if it is well formed.
func requestsOf(se *session, ask *pb.LinkAsk) (_ []*request, ok bool) {
	ids, err := block.UnpackIDs(ask.Ids)
	missed, missedErr := block.UnpackIDs(ask.Missed)
	termsFit := (len(ask.Digests) == 0 || len(ask.Digests) == len(ids)*block.DigestSize) && (len(missed) == 0 || len(missed) == len(ids))
	if err != nil || missedErr != nil || !termsFit || len(ids) > 0 && len(ids) != len(ask.Tickets) || ask.Class != pb.BlockClass(ask.Class) {
		return nil, false
	}
	requests := make([]*request, len(ids))
	for i, id := range ids {
		requests[i] = &request{session: se, ticket: ask.Tickets[i], id: id, cost: int64(block.HeaderSize + id.Len()), terms: termsOf(ask, missed, i)}
	}
	return requests, true
}

// sortForDisk goes by inode number. File systems give those out, and the room for small files, in the order of writing.
func sortForDisk(requests []*request) {
	slices.SortFunc(requests, func(a, b *request) int {
		return cmp.Or(cmp.Compare(a.id.Stub.Ino, b.id.Stub.Ino), cmp.Compare(a.id.Index, b.id.Index))
	})
}

// enqueueBlocksLocked queues requests, each of which replaces any other with its ticket.
// Neighbours nearly always share a flow, so it looks that up only when they don't.
func (s *Server) enqueueBlocksLocked(requests []*request, class pb.Class, o owner, now time.Time) {
	var cost int64
	for _, r := range requests {
		cost += r.cost
	}
	job, allUrgent := s.ledger.job(o), s.isUrgentLocked(o, class, cost)
	var last *request
	for _, r := range requests {
		if earlier := r.session.requests[r.ticket]; earlier != nil {
			s.withdrawLocked(earlier)
		}
		r.class, r.owner, r.job, r.urgent = class, o, job, allUrgent || s.isUrgentLocked(o, class, r.cost)
		if last != nil && last.share() == r.share() && last.part() == r.part() {
			s.joinFlowLocked(r, last.item.Flow(), now)
		} else {
			s.joinFlowLocked(r, s.partFlowLocked(r), now)
		}
		r.session.requests[r.ticket], last = r, r
		r.regainTurn(now)
	}
}
