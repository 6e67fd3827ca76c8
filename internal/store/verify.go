package store

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

const (
	verifyReaders = 8
	verifyRun     = 16 // neighbouring blocks for one reader
)

// verify reads the blocks that walk gives from the disk, and replaces the damaged.
// It reports its totals after each page and at the end.
func (s *Store) verify(ctx context.Context, walk func(func([]block.ID) error) error, report func(*pb.StoreAudit) error) error {
	defer s.disk.PauseTidying()()
	audit := &pb.StoreAudit{}
	repairing := true
	err := walk(func(ids []block.ID) error {
		damaged := s.check(ids, audit)
		if audit.DamagedBlocks += int64(len(damaged)); len(damaged) > 0 && repairing {
			attempt, cancel := context.WithTimeout(ctx, repairTimeout)
			_, err := s.obtain(attempt, damaged, nil)
			cancel()
			repairing = err == nil // The link is down: wait for it once, not on each page.
			for _, id := range damaged {
				if _, ok := s.disk.Has(id); ok {
					audit.RepairedBlocks++
				}
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		return report(proto.CloneOf(audit))
	})
	if err != nil {
		return err
	}
	return report(audit)
}

func (s *Store) check(ids []block.ID, audit *pb.StoreAudit) (damaged []block.ID) {
	var mu sync.Mutex
	var readers errgroup.Group
	readers.SetLimit(verifyReaders)
	for run := range slices.Chunk(ids, verifyRun) {
		readers.Go(func() error {
			for _, id := range run {
				if _, ok := s.disk.Has(id); !ok {
					continue // evicted since it was listed
				}
				frame, _, ok := s.disk.Get(id)
				mu.Lock()
				audit.Blocks++
				if audit.Bytes += int64(len(frame)); !ok {
					damaged = append(damaged, id)
				}
				mu.Unlock()
			}
			return nil
		})
	}
	_ = readers.Wait()
	return damaged
}
