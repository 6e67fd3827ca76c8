package feed

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// The stores form a tree for each segment, in the order in which it ranks them. The first
	// gathers the frames from their owners, so each owner sends a frame once.
	storeChildren = 4
)

// root is a store's part in feeds.
type root struct {
	site    Site
	network Network
	address string
	parents *parents
	packs   *Packs

	resealing, otherCores *semaphore.Weighted // half of the cores each
}

// NewRoot returns the packs of the store that serves at address, which works until ctx
// ends. It calls sent with the length of each pack that it sends.
func NewRoot(ctx context.Context, s Site, network Network, address string, capacity int64, sent func(bytes int)) *Packs {
	r := &root{site: s, network: network, address: address, parents: newParents(network, s)}
	half := int64(runtime.GOMAXPROCS(0)+1) / 2
	r.resealing, r.otherCores = semaphore.NewWeighted(half), semaphore.NewWeighted(half)
	r.packs = newPacks(ctx, s, capacity, r.fetch)
	r.packs.sent, r.packs.gauge = sent, &gauge{}
	return r.packs
}

// storeOrder returns the stores in the order of a segment's tree. Each segment has another, that of a made-up file.
func storeOrder(s Site, segment list.Segment) []string {
	ino := rand.NewPCG(uint64(segment.File.Ino)+segment.List, uint64(segment.From)).Uint64()
	return s.Stores(block.ID{Stub: tree.Stub{Ino: tree.Ino(ino)}})
}

// depth returns the number of stores above a position in a tree.
func depth(at int) (stores int) {
	for ; at > 0; at = (at - 1) / storeChildren {
		stores++
	}
	return stores
}

// above returns the stores on the way from one position in a tree to its top, and then
// the second store, which stands in for the top.
func above(order []string, at int) (stores []string) {
	for up := at; up > 0; {
		up = (up - 1) / storeChildren
		stores = append(stores, order[up])
	}
	if at > 1 && !slices.Contains(stores, order[1]) {
		stores = append(stores, order[1])
	}
	return stores
}

// fetch asks the stores above this one, from the nearest, and gathers the pack itself if none will do.
func (r *root) fetch(ctx context.Context, segment list.Segment, job string) (*Pack, error) {
	order := storeOrder(r.site, segment)
	at := slices.Index(order, r.address)
	pack, err := r.parents.fetch(ctx, route{level: depth(at) - 1, stores: above(order, at)}, segment, job)
	if err == nil || status.Code(err) == codes.NotFound {
		return pack, err
	}
	return r.gather(ctx, segment, job)
}

// gather reads a segment's frames from their owners. It brings a cold block across the link
// only if a job has just opened its file.
func (r *root) gather(ctx context.Context, segment list.Segment, job string) (*Pack, error) {
	g := &gathering{site: r.site, ask: site.Ask{Class: pb.Class_CLASS_WAITED, Job: job}, got: map[block.ID]block.Frame{}}
	fresh, crowd := true, 0 // A file's readers are short of network, if of anything, and need no more than the small codec.
	if segment.List == 0 {
		g.ids = segment.FileBlocks()
		if segment.From > 0 {
			g.ask.Class = pb.Class_CLASS_AHEAD
		}
	} else {
		reply, err := r.site.HomeLists().Blocks(ctx, pb.FromSegment(segment))
		if err != nil {
			return nil, err
		}
		ids, err := block.UnpackIDs(reply.Blocks)
		if err != nil {
			return nil, err
		}
		g.ids, _ = block.Cut(ids, list.SegmentBytes)
		fresh, crowd = reply.Fresh, int(reply.Crowd)
	}
	err := g.readHydrated(ctx)
	if err == nil && fresh {
		err = g.readCold(ctx, segment.List == 0)
	}
	if err != nil {
		return nil, err
	}
	return r.pack(ctx, segment, g.frames(), crowd)
}
