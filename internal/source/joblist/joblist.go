// Package joblist keeps the names of the destinations' pins, in memory. A destination's word on its
// holds names only a few pins, so that it stays small. The operator is shown the rest from here.
package joblist

import (
	"cmp"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

const (
	maxJobs       = 1 << 19 // of one destination; several times the pins that it may have
	maxNamedBytes = wire.MaxMessageSize * 3 / 4
)

// Lists is safe for concurrent use. The zero value is empty.
type Lists struct {
	mu sync.Mutex
	of map[string]*list // by destination
}

type list struct {
	version uint64
	jobs    map[string]*pb.HeldJob
}

// Change applies one change, or fails with ABORTED if that is of another version.
func (l *Lists) Change(change *pb.JobNames) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.of == nil {
		l.of = map[string]*list{}
	}
	if change.Replaces == 0 {
		l.of[change.Name] = &list{jobs: map[string]*pb.HeldJob{}}
	}
	theirs := l.of[change.Name]
	if theirs == nil || theirs.version != change.Replaces {
		return status.Error(codes.Aborted, "the source has another list of the jobs; send all of them")
	}
	theirs.version = change.Version
	for id, job := range change.Jobs {
		if theirs.jobs[id] = job; job.GetClaim() == nil {
			delete(theirs.jobs, id)
		}
	}
	if len(theirs.jobs) > maxJobs {
		delete(l.of, change.Name)
		return status.Errorf(codes.ResourceExhausted, "a destination may name %d jobs", maxJobs)
	}
	return nil
}

// Name gives the holds' unnamed pins their names, as far as those are known and fit in a message.
// The number of pins stays as it was, however old the lists are.
func (l *Lists) Name(holds []*pb.Hold) []*pb.Hold {
	type group struct{ hold, snapshot uint64 }
	type job struct {
		group
		name string
		uid  uint32
	}
	byNumber, unnamed, named := map[uint64]*pb.Hold{}, map[group]uint32{}, map[job]bool{}
	for _, h := range holds {
		if h.Number == 0 {
			continue
		}
		byNumber[h.Number] = h
		h.Pins = slices.DeleteFunc(slices.Clone(h.Pins), func(pin *pb.Claim) bool {
			g := group{h.Number, pin.Snapshot}
			unnamed[g] += pin.Unnamed
			named[job{g, pin.Job, pin.Uid}] = true
			return pin.Unnamed > 0
		})
	}
	found, room := map[uint64][]*pb.Claim{}, maxNamedBytes
	l.each(func(destination string, hold uint64, pin *pb.Claim) {
		g := group{hold, pin.Snapshot}
		if unnamed[g] > 0 && room > 0 && !named[job{g, pin.Job, pin.Uid}] && slices.Contains(byNumber[hold].Destinations, destination) {
			found[hold], room = append(found[hold], pin), room-proto.Size(pin)
			unnamed[g]--
		}
	})
	for g, count := range unnamed {
		if count > 0 {
			found[g.hold] = append(found[g.hold], &pb.Claim{Snapshot: g.snapshot, Unnamed: count})
		}
	}
	for hold, pins := range found {
		slices.SortFunc(pins, func(a, b *pb.Claim) int {
			return cmp.Or(cmp.Compare(a.Snapshot, b.Snapshot), cmp.Compare(a.Job, b.Job))
		})
		byNumber[hold].Pins = append(byNumber[hold].Pins, pins...)
	}
	return holds
}

func (l *Lists) each(visit func(destination string, hold uint64, pin *pb.Claim)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for destination, theirs := range l.of {
		for _, job := range theirs.jobs {
			for _, hold := range job.Holds {
				visit(destination, hold, job.Claim)
			}
		}
	}
}
