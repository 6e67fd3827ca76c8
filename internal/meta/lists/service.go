// Package lists keeps reading lists on a catalog node, and tells workers from whom to take
// feeds. Nothing here is needed for a right answer.
//
// A view finds a list by what it has just read. Where a program leaves a list, its first
// view starts another, and its other views find that one in the same way. A few views, the
// fronts, race to extend a list; the rest follow. Reports go
// to the first catalog node that answers. Followers ask any, so the others have copies when it
// fails. A large file is listed only if a small one soon follows, so a job's own data isn't.
package lists

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	// maxWait is the longest that Follow waits, well within a caller's timeout.
	maxWait = time.Second
	// freshFor is how long after a list grew its blocks may still be crossing the link.
	freshFor = 10 * time.Second
	// maxCopies bounds the lists that are being copied from the home node.
	maxCopies = 1024
)

var errNoList = status.Error(codes.NotFound, "no such reading list")

// Service implements pb.ListsServer.
type Service struct {
	pb.UnimplementedListsServer
	id   uint64 // random
	home pb.ListsClient
	open func(tree.Version) (Tree, error) // nil unless lists are renewed

	mu       sync.Mutex
	lists    library
	copies   int
	races    races
	renewals map[uint64]chan struct{} // by the new list's id; closed at the end

	tracker *tracker
	streams *streams
	pools   *pools
}

// New returns a service without lists. home reaches the home node, which may be this one.
func New(home pb.ListsClient) *Service {
	return &Service{id: rand.Uint64(), home: home, lists: newLibrary(), renewals: map[uint64]chan struct{}{}, tracker: newTracker(), streams: newStreams(), pools: newPools()}
}

// Register serves s.
func (s *Service) Register(server *wire.Server) {
	server.Register(&pb.Lists_ServiceDesc, s, wire.Access{
		"Report": {pki.Worker}, "Join": {pki.Worker}, "JoinPool": {pki.Worker}, "Follow": {pki.Worker, pki.Catalog}, "Blocks": {pki.Store, pki.Worker},
	})
}

// Report implements pb.ListsServer.
func (s *Service) Report(ctx context.Context, r *pb.PathReport) (*pb.ListPlace, error) {
	path, err := unpack(r.Path, r.Names)
	if err != nil || len(path) > list.MaxPath || r.Cursor < 0 {
		return nil, status.Errorf(codes.InvalidArgument, "a path has at most %d blocks, and starts at a position", list.MaxPath)
	}
	s.renewFor(ctx, r, path)
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.lists.trim()
	now := time.Now()
	if own := s.lists.lists[r.List]; own != nil && r.Front && own.lacks(r.Cursor) {
		unplaced := int(r.Cursor) - len(own.marks) + len(path)
		return &pb.ListPlace{List: own.id, Cursor: int64(len(own.marks)), Front: true, Unplaced: int32(unplaced), Crowd: own.crowd, Home: s.id}, nil
	}
	l, t := s.place(r, path, now)
	if l == nil {
		return &pb.ListPlace{Home: s.id}, nil
	}
	if len(t.beyond) > 0 && !l.mayExtend(r, len(t.beyond), now) {
		t.beyond = nil
	}
	if len(t.beyond) > 0 {
		s.lists.extend(l, t.beyond)
		l.grew, l.ragged, t.cursor, t.strays = now, true, len(l.blocks), 0
	}
	l.used = now
	if l.id != r.List {
		l.arrive(r.LookAhead, now)
		if left := s.lists.lists[r.List]; left != nil {
			left.count(r.LookAhead, -1)
		}
	}
	reply := &pb.ListPlace{List: l.id, Cursor: int64(t.cursor), Unplaced: int32(t.strays), Crowd: l.crowd, Home: s.id}
	racers := s.races.racers(l, now)
	reply.Front = l.lead(r, t.cursor, len(t.beyond) > 0, racers, now)
	l.takings.note(r, reply.Front, now)
	reply.Taken = l.takings.leftToOthers(r, racers)
	if r.Front && l.id == r.List && !l.kept && l.retrace(r.View, t.matched) >= list.ProvenHits {
		s.lists.keep(l) // A front doesn't call Follow, where the others say that a list has proved itself.
	}
	if r.LookAhead {
		reply.Crowd = l.aheadCrowd
	}
	return reply, nil
}

// place returns the list on which a path ends: the view's own, another, or a new one.
func (s *Service) place(r *pb.PathReport, path []read, now time.Time) (*readingList, trace) {
	own := s.lists.lists[r.List]
	var onOwn trace
	if own != nil && r.Cursor <= int64(len(own.marks)) && !slices.Contains(r.Avoid, own.id) {
		onOwn = own.trace(path, int(r.Cursor))
		// The followers of a front that has gone over to another list go over too, all at once.
		if len(onOwn.beyond) > 0 && (r.Front || own.liveFor(now) == 0) {
			if l, t := s.lists.repeatedBy(own, onOwn.beyond, r.Avoid, now); l != nil {
				own.leave(r.View)
				return l, t
			}
		}
		if onOwn.strays < list.Strays || r.Front && len(onOwn.beyond) > 0 {
			return own, onOwn
		}
		path = path[len(path)-onOwn.strays:]
		own.leave(r.View)
	}
	if len(path) == 0 {
		return nil, trace{}
	}
	if l, cursor := s.lists.search(path, r.Avoid, now); l != nil {
		return l, l.trace(path[max(len(path)-searchLength, 0):], cursor)
	}
	if len(onOwn.beyond) > 0 {
		return own, onOwn
	}
	return s.lists.add(rand.Uint64()|1, r.User, now), trace{beyond: path}
}

// Follow implements pb.ListsServer.
func (s *Service) Follow(ctx context.Context, r *pb.FollowRequest) (*pb.FollowReply, error) {
	if r.From < 0 || r.From > list.MaxLength+list.MaxPath {
		return nil, status.Error(codes.InvalidArgument, "no list has that position")
	}
	deadline := time.Now().Add(maxWait)
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.Home != s.id && !r.Copy {
		s.startCopy(r.List)
	}
	for {
		l, now := s.lists.lists[r.List], time.Now()
		if l == nil {
			return nil, errNoList
		}
		l.used = now
		if r.Proved && !l.kept {
			s.lists.keep(l)
			s.lists.trim()
		}
		wait := min(l.liveFor(now), deadline.Sub(now))
		if r.Copy && l.copying {
			wait = 0 // Two nodes that each take the other for home must not wait for each other.
		}
		if int(r.From) < len(l.blocks) || r.Reading != l.reading || wait <= 0 || ctx.Err() != nil {
			reply := l.segments(r, now)
			reply.Node, reply.Live = s.id, reply.Live && (!r.Copy || !l.copying)
			return reply, nil
		}
		s.awaitChange(ctx, l, wait)
	}
}

// awaitChange gives up the lock while it waits.
func (s *Service) awaitChange(ctx context.Context, l *readingList, limit time.Duration) {
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	changed := l.changed
	s.mu.Unlock()
	defer s.mu.Lock()
	select {
	case <-changed:
	case <-time.After(limit):
	case <-ctx.Done():
	}
}

// Blocks implements pb.ListsServer.
func (s *Service) Blocks(_ context.Context, m *pb.Segment) (*pb.SegmentBlocks, error) {
	segment, err := m.Checked()
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.lists.lists[segment.List]
	if l == nil || segment.To > int64(len(l.blocks)) {
		return nil, errNoList
	}
	fresh := time.Since(l.grew) < freshFor && int(segment.To) > len(l.blocks)-list.Reach
	return &pb.SegmentBlocks{Blocks: block.PackIDs(l.blocks[segment.From:segment.To]), Fresh: fresh, Crowd: l.crowd}, nil
}
