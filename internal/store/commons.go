package store

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/trouble"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/sources"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/store/disk"
	"farsnap/internal/store/link"
)

// commons is what all parts of a store share: who it is, its disks, its connections, and what it knows of the site.
type commons struct {
	id            *wire.Identity
	name, address string
	machine, rack string // as configured
	timing        timing

	finder *sources.Finder
	site   *site.Site
	link   *link.Client
	disk   *disk.Set
	hot    *hotCache

	roster   atomic.Pointer[roster]
	known    *knownStores
	coverage coverage
	recheck  *recheck
	staying  context.Context // ends when this store begins to retire

	// The path of a read keeps these up to date, and the other parts only look.
	unlinked   atomic.Bool  // the source hasn't answered for timing.linkLost
	blindSpots atomic.Int64 // rises whenever a search can't ask the source, or some store or disk
	reading    atomic.Int64 // Read calls under way
	uncopied   atomic.Int64 // fresh blocks that are queued for a second store, or being sent to it
	exposed    atomic.Int64 // those that readers have had

	counts   counts
	troubles trouble.Log
}

// hydrator is all that the other parts may ask of the path of a read.
type hydrator interface {
	obtain(ctx context.Context, ids []block.ID, send func(*pb.Reply) error) (lacking []block.ID, err error)
	put(request *pb.StoreFrames, priority disk.Priority) error
	undenied(ids []block.ID) []block.ID
}

func (s *Store) undenied(ids []block.ID) []block.ID { return s.flights.undenied(ids) }

func (s *commons) errRetiring() error {
	return status.Errorf(codes.Unavailable, "store %q is retiring", s.name)
}
