package store

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

const (
	// borrowPatience is how long a silent store can keep a call from sending its own
	// heartbeat, which is less than its reader's patience.
	borrowPatience = 2 * pb.Heartbeat
	// A call that stays stalled borrows ever more seldom, down to once in this many stalls.
	maxBorrowRest = 8
)

// borrow passes on what other stores have of the blocks that wait for room in a window.
// With the link down the window never drains, and only a flight would ask them. It takes
// no room itself, since it holds one reply at a time and writes nothing. A call that has
// stalled before asks everywhere; brief stalls are too common on a busy link for that.
func (c *call) borrow(ctx context.Context, everywhere bool) error {
	if len(c.cold[0])+len(c.cold[1]) == 0 {
		return nil
	}
	r, asks, wanted := c.s.roster.Load(), map[*peer][]block.ID{}, map[block.ID]bool{}
	choose := r.likely
	if everywhere {
		choose = r.anywhere()
	}
	for _, id := range slices.Concat(c.cold[:]...) {
		wanted[id] = true
		for _, p := range choose(id) {
			asks[p] = append(asks[p], id)
		}
	}
	had := func(id block.ID) bool { return !wanted[id] }
	for p, ids := range asks {
		if ids = slices.DeleteFunc(ids, had); len(ids) == 0 || p.slow.Load() {
			continue
		}
		if err := c.borrowFrom(ctx, p, ids, wanted); err != nil {
			return err
		}
	}
	for size := range c.cold {
		c.cold[size] = slices.DeleteFunc(c.cold[size], had)
	}
	c.s.join(c) // which also gives up its place at a window that it no longer needs
	return nil
}

// borrowFrom takes the blocks that it sends out of wanted. It fails only if the caller has gone.
func (c *call) borrowFrom(ctx context.Context, p *peer, ids []block.ID, wanted map[block.ID]bool) (err error) {
	if err := c.flush(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(borrowPatience, cancel)
	defer silence.Stop()
	stream, refused := p.client.Read(ctx, &pb.BlockRequest{Ids: block.PackIDs(ids), HydratedOnly: true})
	if refused == nil {
		_ = receive(stream, func(reply *pb.BlockReply) error {
			silence.Stop()
			defer silence.Reset(borrowPatience)
			c.s.counts.add(peerBytes, len(reply.Frames))
			frames, _ := parseFrames(reply.Frames)
			for _, frame := range frames {
				if wanted[frame.ID()] {
					delete(wanted, frame.ID())
					c.out.Add(mem.SliceBuffer(frame), len(frames))
				}
			}
			err = c.flush()
			return err
		})
	}
	return err
}
