package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// maxQueuedCopies bounds the second copies that wait. Past it, a repair pass finds them.
const maxQueuedCopies = 1 << 18

// freshBlock has just come from the source, or been copied from its original, and is on this store's disk.
type freshBlock struct {
	s         *Store
	id        block.ID
	holders   []*peer
	unoffered atomic.Int32 // of those
	late      *time.Timer

	released sync.Once
	answer   func()
	exposed  int64 // 1 if it was answered early
}

// queueCopy calls answer once the block has been offered to its other holders. It can be fetched again, so its readers
// go on when that is late, and at once while another copy is late, or a holder's last was. The store then reports a repair.
//
// Unless a reader is blocked on it, a second store isn't late while it keeps up with this one's own
// write. Or fetches that saturate all disks would outrun their copies for good.
func (s *Store) queueCopy(f *flight, ownWrite time.Duration, answer func()) {
	r := s.roster.Load()
	b := &freshBlock{s: s, id: f.id, holders: r.freshHolders(f.id, s.timing.copiesLost), answer: answer}
	if len(b.holders) == 0 || s.uncopied.Load() >= maxQueuedCopies {
		r.owe([]block.ID{f.id}, s.timing.copiesLost)
		answer()
		return
	}
	if s.late.Load() > 0 || slices.ContainsFunc(b.holders, func(p *peer) bool { return p.slow.Load() }) {
		b.release(1)
	}
	s.uncopied.Add(1)
	b.unoffered.Store(int32(len(b.holders)))

	s.flights.mu.Lock()
	defer s.flights.mu.Unlock()
	linger := s.lingerLocked(f.boundLocked(nil))
	patience := linger + s.timing.copyLate
	if f.class != pb.Class_CLASS_WAITED {
		patience += ownWrite
	}
	b.late = time.AfterFunc(patience, b.overdue)
	for _, p := range b.holders {
		f.hurry = append(f.hurry, s.seconds.Add(f.boundLocked(p), b, sizeInBatch(f.id), linger))
	}
}

func (b *freshBlock) release(early int64) {
	b.released.Do(func() {
		b.exposed = early
		b.s.exposed.Add(early)
		b.answer()
		b.answer = nil // It holds the frame, which a long queue mustn't.
	})
}

func (b *freshBlock) markSlow(slow bool) {
	for _, p := range b.holders {
		p.slow.Store(slow)
	}
}

func (b *freshBlock) overdue() {
	b.s.late.Add(1)
	b.markSlow(true)
	b.s.work(func() { b.release(1) })
}

// offered is called for each holder, whether or not it took the block.
func (b *freshBlock) offered() {
	if b.unoffered.Add(-1) > 0 {
		return
	}
	if b.late.Stop() {
		b.markSlow(false)
	} else {
		b.s.late.Add(-1)
	}
	b.release(0)
	b.s.exposed.Add(-b.exposed)
	b.s.uncopied.Add(-1)
}

// owe leaves the blocks' copies to a repair pass, which takes them to their usual holders.
func (r *roster) owe(ids []block.ID, lostAfter time.Duration) {
	for p := range r.byHolder(ids, lostAfter) {
		p.owed.Store(true)
	}
}

// putSeconds gives fresh blocks to another holder. It doesn't ask what that lacks, since pullCopies did so before the fetch.
func (s *Store) putSeconds(p *peer, batch []*freshBlock) {
	r, ids := s.roster.Load(), make([]block.ID, len(batch))
	for i, b := range batch {
		ids[i] = b.id
	}
	// In an outage, what a full store would evict for them can't be fetched again.
	terms := func() *pb.StoreFrames {
		return &pb.StoreFrames{IfRoom: !s.link.Answers(s.ctx), Thin: r.retiring, Fresh: true}
	}
	if err := s.copier.give(s.ctx, p, ids, noRest, terms); err != nil && status.Code(err) != codes.ResourceExhausted {
		r.owe(ids, s.timing.copiesLost)
	}
	for _, b := range batch {
		b.offered()
	}
}
