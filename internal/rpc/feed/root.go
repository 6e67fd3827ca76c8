package feed

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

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
	// coldWait is how long a pack waits for blocks that are crossing the link.
	coldWait = time.Second
)

// root is a store's part in feeds.
type root struct {
	site      Site
	network   Network
	address   string
	parents   *parents
	resealing *semaphore.Weighted // half of the cores
	packs     *Packs
}

// NewRoot returns the packs of the store that serves at address, which works until ctx
// ends. It calls sent with the length of each pack that it sends.
func NewRoot(ctx context.Context, s Site, network Network, address string, capacity int64, sent func(bytes int)) *Packs {
	r := &root{site: s, network: network, address: address, parents: newParents(network, s), resealing: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) / 2)}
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
	var mu sync.Mutex
	var frames []block.Frame
	add := func(frame block.Frame) {
		mu.Lock()
		defer mu.Unlock()
		frames = append(frames, slices.Clone(frame))
	}
	if segment.List == 0 {
		if err := r.readFile(ctx, segment, job, add); err != nil {
			return nil, err
		}
		return r.pack(ctx, segment, frames, 0) // Its readers are short of network, if of anything.
	}
	reply, err := r.site.HomeLists().Blocks(ctx, pb.FromSegment(segment))
	if err != nil {
		return nil, err
	}
	ids, err := block.UnpackIDs(reply.Blocks)
	if err != nil {
		return nil, err
	}
	ids, _ = block.Cut(ids, list.SegmentBytes)
	outcome, err := r.site.Read(ctx, site.Ask{Class: pb.Class_CLASS_WAITED, Job: job, HydratedOnly: true}, ids, add)
	if err != nil {
		return nil, err
	}
	if reply.Fresh && len(outcome.Missing) > 0 {
		ctx, cancel := site.WithTimeout(ctx, coldWait, r.site.Stretch)
		defer cancel()
		_, _ = r.site.Read(ctx, site.Ask{Class: pb.Class_CLASS_WAITED, Job: job}, outcome.Missing, add) // What is late is left out.
	}
	sortAs(frames, ids)
	return r.pack(ctx, segment, frames, int(reply.Crowd))
}

// sortAs puts frames in the order of their list, where a file's blocks, and files that are alike, lie together.
func sortAs(frames []block.Frame, ids []block.ID) {
	places := make(map[block.ID]int, len(ids))
	for at, id := range ids {
		places[id] = at
	}
	slices.SortFunc(frames, func(a, b block.Frame) int { return places[a.ID()] - places[b.ID()] })
}

// readFile reads the blocks of a file's segment, which its readers need next. It waits for the first for as long
// as that takes. It then leaves out those that are still cold after coldWait, so that they don't hold up the rest.
func (r *root) readFile(ctx context.Context, segment list.Segment, job string, add func(block.Frame)) error {
	ids := segment.FileBlocks()
	outcome, err := r.site.Read(ctx, site.Ask{Class: pb.Class_CLASS_AHEAD, Job: job, HydratedOnly: true}, ids, add)
	if err != nil || len(outcome.Missing) == 0 {
		return err
	}
	cold, cancel := context.WithCancel(ctx)
	defer cancel()
	hurry := sync.OnceFunc(func() { time.AfterFunc(r.site.Stretch(coldWait), cancel) })
	if len(outcome.Missing) < len(ids) {
		hurry()
	}
	_, err = r.site.Read(cold, site.Ask{Class: pb.Class_CLASS_AHEAD, Job: job}, outcome.Missing, func(frame block.Frame) { add(frame); hurry() })
	if cold.Err() != nil {
		return ctx.Err()
	}
	return err
}
