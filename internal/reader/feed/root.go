package feed

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

const (
	// The stores form a tree for each segment, in the order in which it ranks them. The first
	// gathers the frames from their owners, so each owner sends a frame once.
	storeChildren = 4
	// coldWait is how long a pack waits for blocks that are crossing the link. It is shorter
	// than minStall, so that children stay.
	coldWait = time.Second
	// Sealing a frame anew costs a store what 15 readers then save, and stores are fewer.
	resealCrowd = 48
)

// root is a store's part in feeds.
type root struct {
	site    Site
	network Network
	address string
	parents *parents
}

// NewRoot returns the packs of the store that serves at address, which works until ctx
// ends. It calls sent with the length of each pack that it sends.
func NewRoot(ctx context.Context, s Site, network Network, address string, capacity int64, sent func(bytes int)) *Packs {
	p := newPacks(ctx, capacity, (&root{s, network, address, newParents(network)}).fetch)
	p.sent = sent
	return p
}

// storeOrder returns the stores in the order of a segment's tree.
func storeOrder(s Site, segment list.Segment) []string {
	return s.Stores(block.ID{Stub: tree.Stub{Ino: segment.File.Ino + tree.Ino(segment.List)}, Index: segment.From})
}

// above returns the stores on the way from one position in a tree to its top.
func above(order []string, at int) (stores []string) {
	for at > 0 {
		at = (at - 1) / storeChildren
		stores = append(stores, order[at])
	}
	return stores
}

// fetch asks the stores above this one, from the nearest, and gathers the pack itself if none will do.
func (r *root) fetch(ctx context.Context, segment list.Segment, job string) (*Pack, error) {
	order := storeOrder(r.site, segment)
	stores := above(order, slices.Index(order, r.address))
	pack, err := r.parents.fetch(ctx, route{level: len(stores) - 1, stores: stores}, segment, job)
	if err == nil || status.Code(err) == codes.NotFound {
		return pack, err
	}
	return r.gather(ctx, segment, job)
}

// gather reads a segment's frames from their owners. It brings a cold block across the link
// only if a job has just opened its file.
func (r *root) gather(ctx context.Context, segment list.Segment, job string) (*Pack, error) {
	var ids []block.ID
	var crowd int32
	ask := site.Ask{Class: pb.Class_CLASS_AHEAD, Job: job}
	if segment.List == 0 {
		ids = segment.FileBlocks()
	} else {
		reply, err := r.site.HomeLists().Blocks(ctx, pb.FromSegment(segment))
		if err != nil {
			return nil, err
		}
		if ids, err = block.UnpackIDs(reply.Blocks); err != nil {
			return nil, err
		}
		ids, _ = block.Cut(ids, list.SegmentBytes)
		ask.Class, ask.HydratedOnly, crowd = pb.Class_CLASS_WAITED, !reply.Fresh, reply.Crowd
	}
	// A file's pack waits for all its blocks, which its readers need next. A list's leaves
	// out the cold ones, so that nothing waits long behind them.
	if segment.List != 0 && !ask.HydratedOnly {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, coldWait)
		defer cancel()
	}
	var mu sync.Mutex
	var frames []byte
	_, err := r.site.Read(ctx, ask, ids, func(frame block.Frame) {
		if crowd >= resealCrowd {
			frame = forMany(frame)
		}
		mu.Lock()
		defer mu.Unlock()
		frames = append(frames, frame...)
	})
	if err != nil && (segment.List == 0 || !errors.Is(ctx.Err(), context.DeadlineExceeded)) {
		return nil, err
	}
	return seal(r.network, segment, frames)
}

// forMany seals a frame anew, so that a crowd of loading jobs spends less on unpacking it. A
// large file's readers are short of network, not of cores, so its frames stay as they are.
func forMany(frame block.Frame) block.Frame {
	if !frame.Compressed() {
		return frame
	}
	scratch := wire.Buffers().Get(block.ScratchSize)
	defer wire.Buffers().Put(scratch)
	contents, err := frame.Contents(*scratch)
	if err != nil {
		return frame // Its reader will meet the error.
	}
	return block.Seal(nil, frame.ID(), contents, block.ForMany)
}
