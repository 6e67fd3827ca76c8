package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// reclaimRest is how many times as long as a search took the next is put off, so
// that a large store doesn't keep the catalog nodes busy.
const reclaimRest = 50

// maxSuspects bounds the suspects. Others wait for the daily search of everything.
const maxSuspects = 1 << 20

// suspects are the files that may be dead though no catalog node will say so again: they have just
// arrived or lost a label, or stay for a newer version's sake.
type suspects struct {
	mu     sync.Mutex
	inodes []tree.Ino
}

func (s *suspects) note(ids ...block.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		if n := len(s.inodes); n == 0 || n < maxSuspects && s.inodes[n-1] != id.Stub.Ino {
			s.inodes = append(s.inodes, id.Stub.Ino)
		}
	}
}

func (s *suspects) take() (inodes []tree.Ino) {
	s.mu.Lock()
	defer s.mu.Unlock()
	inodes, s.inodes = s.inodes, nil
	return inodes
}

// sweep is how far reclaiming has come.
type sweep struct {
	mark   *pb.DeathMark // nil if it must ask about every file
	whole  time.Time     // when it last did
	doubts int64         // the disk's count then, since a rebuilt index brings dead blocks back
	worked time.Duration // in the last search
}

// reclaimer drops the contents that no live snapshot has.
type reclaimer struct {
	*commons
	suspects suspects
	released chan struct{} // says that some blocks are no longer labelled
}

// reclaim drops the contents that no live snapshot has, and that no live file could reuse.
func (rec *reclaimer) reclaim(ctx context.Context) {
	for last := (sweep{}); monitor.Sleep(ctx, reclaimRest*last.worked); {
		select {
		case <-ctx.Done():
			return
		case <-rec.released:
		case <-time.After(rec.timing.reclaim - reclaimRest*last.worked):
		}
		if err := rec.reclaimOnce(ctx, &last); !errors.Is(err, disk.ErrIndexing) {
			rec.setTrouble(ctx, "reclaim dead contents", "check that all nodes run the same release", err)
		}
	}
}

// reclaimOnce asks about the suspects, and the files that a catalog node has dropped versions of since the last
// time. It asks about all files at first, daily, and when that node has restarted or another answers.
func (rec *reclaimer) reclaimOnce(ctx context.Context, last *sweep) error {
	last.worked = 0
	if doubts := rec.disk.Stats().Doubts; doubts != last.doubts || time.Since(last.whole) > rec.timing.scrub {
		last.mark, last.doubts = nil, doubts
	}
	drop := func(ids []block.ID) error {
		started := time.Now()
		// A wait for a catalog node to come back is no work.
		defer func() { last.worked += min(time.Since(started), 2*rec.timing.tick) }()
		return rec.dropDead(ctx, ids, last)
	}
	for {
		reply, err := rec.site.Catalog().Dead(ctx, &pb.DeadRequest{Since: last.mark})
		if err != nil {
			return err
		}
		inodes, err := inodesOf(reply.InodeSteps)
		inodes, last.mark = append(inodes, rec.suspects.take()...), reply.Next
		if slices.Sort(inodes); reply.Reaches && err == nil {
			err = rec.disk.Holdings(slices.Compact(inodes), drop)
		} else {
			last.whole, err = time.Now(), rec.disk.Walk(drop)
		}
		if errors.Is(err, disk.ErrUnseen) { // The doubts rise when the rest is back.
			err = nil
		} else if err != nil {
			last.mark = nil
		}
		if len(reply.InodeSteps) == 0 || last.mark == nil {
			return err
		}
	}
}

// dropDead takes blocks in order. It waits for a catalog node that has the head and
// each pinned tree. That calls no newer version dead, so one that lags only finds fewer.
func (rec *reclaimer) dropDead(ctx context.Context, ids []block.ID, last *sweep) error {
	files := slices.CompactFunc(slices.Clone(ids), func(a, b block.ID) bool { return a.Stub == b.Stub })
	reply, err := rec.site.Catalog().Dead(ctx, &pb.DeadRequest{Stubs: block.PackIDs(files)})
	if err != nil {
		return err
	}
	if reply.Next.GetList() != last.mark.GetList() { // This node may still have what the other had dropped.
		last.mark = nil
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
		useless, err := rec.outdone(ctx, file, blocks, newest[file.Ino])
		if err != nil {
			return err
		}
		if len(useless) < len(blocks) {
			rec.suspects.note(blocks[0])
		}
		for _, id := range rec.disk.Remove(useless) {
			rec.counts.add(reclaimedBytes, id.Len())
		}
	}
	return nil
}
