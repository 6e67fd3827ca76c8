package store

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// Readers ask only a block's owner. So that tells the other holder of a second job, and both protect the block.

const maxQueuedShares = 1 << 16

// noteUse is disk.Set.Note, and keeps the hot cache up with it.
func (s *Store) noteUse(id block.ID, job uint32) disk.Use {
	use := s.disk.Note(id, job)
	if e := s.hot.peek(id); e != nil {
		e.setUse(use)
	}
	return use
}

// noteReader records that a job has asked this store for a block.
func (s *Store) noteReader(id block.ID, job uint32) disk.Use {
	use := s.noteUse(id, job)
	if use.Shared {
		select {
		case s.shared <- id:
		default: // That second copy is then evicted like any other.
		}
	}
	return use
}

// spreadShared also makes again the copies that were evicted before the second job came, where there is room.
func (s *Store) spreadShared(ctx context.Context) {
	for monitor.Sleep(ctx, s.timing.tick/4) {
		r, ids := s.roster.Load(), make([]block.ID, len(s.shared))
		for i := range ids {
			ids[i] = <-s.shared
		}
		if r.site.GetCopies() < 2 {
			continue
		}
		var calls errgroup.Group
		calls.SetLimit(tellAtOnce)
		for p, share := range r.byHolder(ids, s.timing.copiesLost) {
			if !p.lost(0) && p.regrouped.Load() && s.disk.Grouped() { // Nothing is evicted for blocks that have yet to move.
				calls.Go(func() error { return s.tellShared(ctx, p, share) })
			}
		}
		_ = calls.Wait() // What a store has missed, it gets from repair.
	}
}

func (s *Store) tellShared(ctx context.Context, p *peer, ids []block.ID) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var lacking []block.ID
	for some := range slices.Chunk(ids, pb.MaxCallBlocks) {
		missing, _, err := p.look(ctx, some, &pb.BlockRequest{Shared: true})
		if err != nil {
			return err
		}
		lacking = append(lacking, missing...)
	}
	if p.lagging.Load() { // Another has its copies, and repair brings them once it keeps up.
		return nil
	}
	return s.copier.give(ctx, p, lacking, noRest, func() *pb.StoreFrames { return &pb.StoreFrames{IfRoom: true} })
}
