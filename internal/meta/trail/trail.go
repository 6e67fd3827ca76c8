// Package trail learns the order in which jobs read small files, and tells it to
// those who come behind. One view leads from the end of a trail; the others wait
// for its reports, and then fetch exactly those files in bulk.
//
// Nothing here is needed for a right answer, so nothing is kept on disk.
package trail

import (
	"context"
	"maps"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	// MaxFiles is the most files in a request or a reply.
	MaxFiles = 8192
	// MaxLead is the longest that a view may lead without reporting.
	MaxLead = 1200 * time.Millisecond

	// generationLinks bounds each of two generations of links, about 40 MB each.
	generationLinks = 1 << 19
	maxLeads        = 1 << 16
	// settled is how long a link stands against another order. Views that race along
	// one order would otherwise keep cutting each other's trail.
	settled = time.Minute
)

// link says which file followed another.
type link struct {
	next tree.Stub
	made time.Duration // since Service.started
}

// lead is a view's promise to say what follows a file.
type lead struct {
	view      uint64
	until     time.Time
	reported  chan struct{}
	followers int32
	coldWaits int32 // set before reported is closed
}

// Service implements pb.TrailServer.
type Service struct {
	pb.UnimplementedTrailServer
	started time.Time

	mu           sync.RWMutex
	links, older map[tree.Ino]link
	leads        map[tree.Ino]*lead

	turns turns
	crowd crowd
}

// New returns a service that knows no trail.
func New() *Service {
	return &Service{started: time.Now(), links: map[tree.Ino]link{}, leads: map[tree.Ino]*lead{}, turns: newTurns()}
}

// Register serves s to workers.
func (s *Service) Register(server *wire.Server) {
	server.Register(&pb.Trail_ServiceDesc, s, wire.Access{"Step": {pki.Worker}, "Turn": {pki.Worker}})
}

// Step implements pb.TrailServer.
func (s *Service) Step(ctx context.Context, request *pb.StepRequest) (*pb.StepReply, error) {
	if n := len(request.Path.GetInos()); n > MaxFiles {
		return nil, status.Errorf(codes.InvalidArgument, "a path of %d files is over the limit of %d", n, MaxFiles)
	}
	path := request.Path.Tree()
	if len(path) == 0 {
		return nil, status.Error(codes.InvalidArgument, "a path needs a file")
	}
	reply := &pb.StepReply{Followers: s.record(path, request.ColdWaits)}
	reply.GapMillis = int32(s.crowd.join(request.View, time.Now()).Milliseconds())
	end, want := path[len(path)-1].Ino, int(min(request.Want, MaxFiles))
	ahead := s.follow(end, want)
	if len(ahead) == 0 {
		var leader *lead
		if leader, reply.Lead = s.offer(end, request); leader != nil {
			select {
			case <-leader.reported:
				reply.ColdWaits = leader.coldWaits
			case <-time.After(time.Until(leader.until)):
				_, reply.Lead = s.offer(end, request)
			case <-ctx.Done():
			}
		}
		ahead = s.follow(end, want)
	}
	reply.Ahead = pb.FromStubs(ahead)
	return reply, nil
}

// record returns how many views were waiting to hear of the path.
func (s *Service) record(path []tree.Stub, coldWaits int32) (followers int32) {
	if len(path) < 2 {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.started)
	for i, next := range path[1:] {
		from := path[i].Ino
		if old, known := s.links[from]; !known || now-old.made > settled {
			s.links[from] = link{next: next, made: now}
		}
		if l := s.leads[from]; l != nil {
			l.coldWaits, followers = coldWaits, followers+l.followers
			close(l.reported)
			delete(s.leads, from)
		}
	}
	if len(s.links) > generationLinks {
		s.links, s.older = map[tree.Ino]link{}, s.links
	}
	return followers
}

func (s *Service) linkLocked(from tree.Ino) (link, bool) {
	l, known := s.links[from]
	if !known {
		l, known = s.older[from]
	}
	return l, known
}

// follow returns up to want files that came after from. A trail may run in a
// circle, so they can repeat.
func (s *Service) follow(from tree.Ino, want int) (ahead []tree.Stub) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for len(ahead) < want {
		l, known := s.linkLocked(from)
		if !known {
			break
		}
		ahead, from = append(ahead, l.next), l.next.Ino
	}
	return ahead
}

// offer returns another view's lead from a trail's end, or else takes up the
// caller's offer to lead.
func (s *Service) offer(end tree.Ino, request *pb.StepRequest) (other *lead, taken bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if _, known := s.linkLocked(end); known {
		return nil, false
	} else if l := s.leads[end]; l != nil && l.view != request.View && l.until.After(now) {
		l.followers++
		return l, false
	} else if request.LeadMillis <= 0 {
		return nil, false
	}
	if len(s.leads) >= maxLeads {
		maps.DeleteFunc(s.leads, func(_ tree.Ino, l *lead) bool { return l.until.Before(now) || len(s.leads) > maxLeads/2 })
	}
	until := now.Add(min(time.Duration(request.LeadMillis)*time.Millisecond, MaxLead))
	s.leads[end] = &lead{view: request.View, until: until, reported: make(chan struct{})}
	return nil, true
}
