package store

import (
	"context"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// reclaimRest is how many times as long as a search took the next is put off, so
// that a large store doesn't keep the catalog nodes busy.
const reclaimRest = 50

// reclaim drops the contents that no live snapshot has, and that no live file could reuse.
func (s *Store) reclaim(ctx context.Context) {
	for worked := time.Duration(0); monitor.Sleep(ctx, reclaimRest*worked); {
		select {
		case <-ctx.Done():
			return
		case <-s.released:
		case <-time.After(s.timing.reclaim - reclaimRest*worked):
		}
		worked = 0
		err := s.disk.Walk(func(ids []block.ID) error {
			started := time.Now()
			// A wait for a catalog node to come back is no work.
			defer func() { worked += min(time.Since(started), 2*s.timing.tick) }()
			return s.dropDead(ctx, ids)
		})
		s.setTrouble(ctx, "reclaim dead contents", "check that all nodes run the same release", err)
	}
}

// dropDead takes blocks in order. It waits for a catalog node that has the head and
// each pinned tree. That calls no newer version dead, so one that lags only finds fewer.
func (s *Store) dropDead(ctx context.Context, ids []block.ID) error {
	files := slices.CompactFunc(slices.Clone(ids), func(a, b block.ID) bool { return a.Stub == b.Stub })
	reply, err := s.site.Catalog().Dead(ctx, &pb.DeadRequest{Stubs: block.PackIDs(files)})
	if err != nil {
		return err
	}
	if files, err = block.UnpackIDs(reply.Stubs); err != nil {
		return err
	}
	successors, err := block.UnpackIDs(reply.Successors)
	if err != nil {
		return err
	}
	newest, dead := map[tree.Ino]tree.Stub{}, map[tree.Stub][]block.ID{}
	for _, id := range successors {
		newest[id.Stub.Ino] = id.Stub
	}
	for _, id := range files {
		dead[id.Stub] = []block.ID{}
	}
	for _, id := range ids {
		if dead[id.Stub] != nil {
			dead[id.Stub] = append(dead[id.Stub], id)
		}
	}
	for file, blocks := range dead {
		useless, err := s.outdone(ctx, file, blocks, newest[file.Ino])
		if err != nil {
			return err
		}
		for _, id := range s.disk.Remove(useless) {
			s.counts.add(reclaimedBytes, id.Len())
		}
	}
	return nil
}
