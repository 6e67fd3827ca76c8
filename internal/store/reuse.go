package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// A block that an append or a patch left alone needn't cross the link again. The store reads
// the block at the same place in another version of the file, and asks the source for its own
// block with that one's digest. The source answers "the same", or sends the block. Either way
// it takes one round trip, and the frame then lands like any other, under its own stub.
//
// The inode number only says where to look, so a reused one can cost time but no wrong byte.

const (
	// reusedFile is the size above which a file's other versions are looked for.
	reusedFile = 1 << 20
	// maxVersionsTried bounds the round trips within the site that come before a fetch.
	maxVersionsTried = 8
	// versionsCached is how many files' versions are remembered, for versionsTicks each.
	versionsCached, versionsTicks = 4096, 4
)

// versionCache spares a stream a search of the index for each of its calls.
type versionCache struct {
	mu     sync.Mutex
	byStub *lru.Cache[tree.Stub, cachedVersions]
}

type cachedVersions struct {
	others  []tree.Stub
	expires time.Time
}

// otherVersions returns the file's other versions that this store has some of, nearest first.
// The versions of a block have the same stores, so none has to ask another.
func (s *Store) otherVersions(file tree.Stub) []tree.Stub {
	if file.Size <= reusedFile {
		return nil
	}
	c, now := &s.versions, time.Now()
	c.mu.Lock()
	cached, _ := c.byStub.Get(file)
	c.mu.Unlock()
	if now.Before(cached.expires) {
		return cached.others
	}
	others := slices.DeleteFunc(s.disk.Versions(file.Ino), func(other tree.Stub) bool { return other == file })
	distance := func(other tree.Stub) uint64 {
		return max(other.Version.Number, file.Version.Number) - min(other.Version.Number, file.Version.Number)
	}
	slices.SortFunc(others, func(a, b tree.Stub) int { return cmp.Compare(distance(a), distance(b)) })
	others = slices.Clone(others[:min(len(others), maxVersionsTried)])
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byStub.Add(file, cachedVersions{others, now.Add(versionsTicks * s.timing.tick)})
	return others
}

// counterpart returns the block at the same place in another version, if that is as long.
func counterpart(id block.ID, version tree.Stub) (_ block.ID, ok bool) {
	other := block.ID{Stub: version, Index: id.Index}
	return other, !id.IsMap() && other.Len() == id.Len()
}

// fetchOrReuse asks the source for the flights' blocks: at once, unless the file has other versions here.
func (s *Store) fetchOrReuse(flights []*flight, class pb.Class) {
	var plain []*flight
	byFile := map[tree.Stub][]*flight{}
	for _, f := range undecided(flights) {
		if byFile[f.id.Stub] != nil || len(s.otherVersions(f.id.Stub)) > 0 {
			byFile[f.id.Stub] = append(byFile[f.id.Stub], f)
		} else {
			plain = append(plain, f)
		}
	}
	s.fetch(nil, plain...)
	for file, flights := range byFile {
		s.spawn(func() { s.reuse(flights, s.otherVersions(file), class) })
	}
}

// reuse fetches each flight of one file as soon as it has a candidate, and then the rest without.
func (s *Store) reuse(flights []*flight, versions []tree.Stub, class pb.Class) {
	defer s.fetch(nil, flights...)
	for _, version := range versions {
		var ids []block.ID
		byID := map[block.ID]*flight{}
		for _, f := range s.unfetched(flights) {
			if id, ok := counterpart(f.id, version); ok {
				ids, byID[id] = append(ids, id), f
			}
		}
		inTime := s.readAtSite(site.Ask{HydratedOnly: true, Awaited: class.Awaited()}, ids, class == pb.Class_CLASS_WAITED, func(frame block.Frame) {
			f := byID[frame.ID()]
			if candidate := candidateFor(f.id, frame); candidate != nil {
				s.fetch(candidate, f)
			}
		})
		if !inTime {
			return
		}
	}
}

// unfetched returns the flights that the source has yet to be asked for.
func (s *Store) unfetched(flights []*flight) []*flight {
	s.flights.mu.Lock()
	defer s.flights.mu.Unlock()
	return slices.DeleteFunc(undecided(flights), func(f *flight) bool { return f.fetch != nil })
}

// outdone returns those of a dead version's blocks that are of no more use as candidates: the
// file's newest version has no such block, or the site has it in a newer version than this.
// The others stay, unread, until eviction comes to them.
func (rec *reclaimer) outdone(ctx context.Context, file tree.Stub, ids []block.ID, newest tree.Stub) (useless []block.ID, err error) {
	if min(file.Size, newest.Size) <= reusedFile {
		return ids, nil
	}
	var useful []block.ID
	for _, id := range ids {
		if _, ok := counterpart(id, newest); ok {
			useful = append(useful, id)
		} else {
			useless = append(useless, id)
		}
	}
	newer := slices.DeleteFunc(rec.disk.Versions(file.Ino), func(v tree.Stub) bool { return v.Version.Number <= file.Version.Number })
	for _, version := range newer[max(len(newer)-maxVersionsTried, 0):] {
		var asked, left []block.ID
		for _, id := range useful {
			if other, ok := counterpart(id, version); ok {
				asked = append(asked, other)
			}
		}
		outcome, err := rec.site.Hydrate(ctx, site.Ask{HydratedOnly: true}, asked)
		if err != nil {
			return nil, err
		}
		missing := map[block.ID]bool{}
		for _, id := range outcome.Missing {
			missing[id] = true
		}
		for _, id := range useful {
			if other, ok := counterpart(id, version); ok && !missing[other] {
				useless = append(useless, id)
			} else {
				left = append(left, id)
			}
		}
		useful = left
	}
	return useless, nil
}
