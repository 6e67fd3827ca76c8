package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

const (
	// maxQueuedCopies bounds the second copies that wait. Past it, a repair pass
	// finds them.
	maxQueuedCopies = 1 << 18
	copiers         = 16
	// A batch has up to copyBatch blocks, and waits for no more once their contents have copyBytes.
	copyBatch, copyBytes = 1024, 4 * putBytes
	// copyLinger is how long blocks wait for their neighbours. A copy costs two calls and a sync, whatever its size.
	copyLinger = 3 * time.Millisecond
)

// freshBlock has just crossed the link.
type freshBlock struct {
	id      block.ID
	offered func() // to its other holders, whether or not they took it
}

// queueCopy calls answer once the block has been offered to its other holders. It can be fetched
// again, so its readers go on after that much patience, and at once while another copy is late,
// or a holder's last was. The store then reports a repair.
func (s *Store) queueCopy(id block.ID, linger, patience time.Duration, answer func()) {
	r := s.roster.Load()
	holders := r.freshHolders(id, s.timing.copiesLost)
	if r.site.GetCopies() <= 1 && len(holders) == 0 {
		answer()
		return
	}
	var once sync.Once
	var exposed int64
	release := func(early int64) {
		once.Do(func() {
			exposed = early
			s.exposed.Add(early)
			answer()
			answer = nil // It holds the frame, which a long queue mustn't.
		})
	}
	markSlow := func(slow bool) {
		for _, p := range holders {
			p.slow.Store(slow)
		}
	}
	late := time.AfterFunc(linger+patience, func() {
		s.late.Add(1)
		markSlow(true)
		s.spawn(func() { release(1) })
	})
	if s.late.Load() > 0 || slices.ContainsFunc(holders, func(p *peer) bool { return p.slow.Load() }) {
		release(1)
	}
	s.uncopied.Add(1)
	fresh := freshBlock{id, func() {
		if late.Stop() {
			markSlow(false)
		} else {
			s.late.Add(-1)
		}
		release(0)
		s.exposed.Add(-exposed)
		s.uncopied.Add(-1)
	}}
	queue := func() {
		select {
		case s.copies <- fresh:
		default:
			r.owe([]block.ID{id}, s.timing.copiesLost)
			fresh.offered()
		}
	}
	if linger > 0 {
		s.copyLater.Add(linger, queue)
	} else {
		queue()
	}
}

// owe leaves the blocks' copies to a repair pass, which takes them to their usual holders.
func (r *roster) owe(ids []block.ID, lostAfter time.Duration) {
	for p := range r.byHolder(ids, lostAfter) {
		p.owed.Store(true)
	}
}

// nextCopies waits for a batch, and returns none once ctx has ended. One copier gathers at a time,
// or each would take one block of those that were synced together.
func (s *Store) nextCopies(ctx context.Context) (batch []freshBlock) {
	s.gathering.Lock()
	defer s.gathering.Unlock()
	var linger <-chan time.Time
	for bytes := 0; len(batch) < copyBatch; {
		if len(batch) > 0 && len(s.copies) == 0 && (bytes >= copyBytes || s.flights.count() <= int(s.uncopied.Load())) {
			break
		}
		select {
		case <-ctx.Done():
			return nil
		case <-linger:
			return batch
		case fresh := <-s.copies:
			if batch, bytes = append(batch, fresh), bytes+fresh.id.Len(); linger == nil {
				linger = time.After(copyLinger)
			}
		}
	}
	return batch
}

// copyFresh gives fresh blocks to their other holders. It doesn't ask what they lack, since
// pullCopies did so before the fetch.
func (s *Store) copyFresh(ctx context.Context) {
	for batch := s.nextCopies(ctx); batch != nil; batch = s.nextCopies(ctx) {
		r, shares := s.roster.Load(), map[*peer][]block.ID{}
		for _, fresh := range batch {
			for _, p := range r.freshHolders(fresh.id, s.timing.copiesLost) {
				shares[p] = append(shares[p], fresh.id)
			}
		}
		// In an outage, what a full store would evict for them can't be fetched again.
		terms := func() *pb.StoreFrames {
			return &pb.StoreFrames{IfRoom: !s.link.Answers(ctx), Thin: r.retiring, Fresh: true}
		}
		var offers sync.WaitGroup
		for p, share := range shares {
			offers.Go(func() {
				if err := s.copier.give(ctx, p, share, noRest, terms); err != nil && status.Code(err) != codes.ResourceExhausted {
					r.owe(share, s.timing.copiesLost)
				}
			})
		}
		offers.Wait()
		for _, fresh := range batch {
			fresh.offered()
		}
	}
}
