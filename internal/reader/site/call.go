package site

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// debt is some blocks that several calls may race for. Each is settled once.
type debt struct {
	ids []block.ID

	mu   sync.Mutex
	owed map[block.ID]bool
}

func newDebt(ids []block.ID) *debt {
	d := &debt{ids: ids, owed: make(map[block.ID]bool, len(ids))}
	for _, id := range ids {
		d.owed[id] = true
	}
	return d
}

// settle reports whether the block was still owed.
func (d *debt) settle(id block.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	owed := d.owed[id]
	delete(d.owed, id)
	return owed
}

func (d *debt) left() []block.ID { return d.among(d.ids) }

// among returns those of ids that are still owed.
func (d *debt) among(ids []block.ID) []block.ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.owed) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool { return !d.owed[id] })
}

// settled returns those of ids that are no longer owed.
func (d *debt) settled(ids []block.ID) []block.ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool { return d.owed[id] })
}

// call is one request for blocks, within an errand.
type call struct {
	*errand
	to           *peer
	among        []*peer // with which its pace is compared
	withFrames   bool
	hydratedOnly bool
	// framesOnly ignores the rest of the replies: the owner has the last word.
	framesOnly bool
	// late is called once if the peer turns out to be slow, and never after run.
	late func()
}

func (c *call) run(ctx context.Context, owed *debt, ids []block.ID) error {
	if len(ids) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := c.watch(cancel)
	defer w.stop()
	open := pb.StoreClient.Hydrate
	if c.withFrames {
		open = pb.StoreClient.Read
		c.to.reading.Add(1)
		defer c.to.reading.Add(-1)
	}
	request := &pb.BlockRequest{
		Ids: block.PackIDs(ids), Class: c.ask.Class, Job: c.ask.Job, HydratedOnly: c.hydratedOnly,
	}
	stream, err := open(pb.NewStoreClient(c.to.conn), ctx, request)
	reply := &pb.BlockReply{}
	lent := &wire.Lent{Message: reply, Field: pb.FramesField}
	for err == nil {
		if err = stream.RecvMsg(lent); err == nil {
			reply.Frames = lent.Bytes
			w.heard(reply)
			err = c.take(reply, owed)
		}
		lent.Release()
	}
	if errors.Is(err, io.EOF) && (!c.withFrames || c.framesOnly || len(owed.among(ids)) == 0) {
		return nil
	}
	return err
}

// try takes the frames that a peer other than the owner will give, and reports whether
// the call ended well. With impatient, it leaves a peer that turns out to be slow.
func (c *call) try(ctx context.Context, owed *debt, ids []block.ID, impatient bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.framesOnly = true; impatient {
		c.late = cancel
	}
	err := c.run(ctx, owed, ids)
	if err != nil && ctx.Err() == nil {
		c.site.distrust(c.to)
	}
	return err == nil
}

// take handles one reply.
func (c *call) take(reply *pb.BlockReply, owed *debt) error {
	for rest := reply.Frames; len(rest) > 0 && c.withFrames; {
		frame, after, err := block.Parse(rest)
		if err != nil {
			return err
		}
		if owed.settle(frame.ID()) {
			c.deliver(frame)
		}
		rest = after
	}
	if c.framesOnly {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	o := &c.outcome
	o.ColdBytes += reply.ColdBytes
	o.PulledBytes += reply.PulledBytes
	o.PulledWireBytes += reply.PulledWireBytes
	return errors.Join(settle(&o.Missing, reply.Missing, owed), settle(&o.Gone, reply.Gone, owed), settle(&o.Failed, reply.Failed, owed))
}

func settle(list *[]block.ID, packed []byte, owed *debt) error {
	ids, err := block.UnpackIDs(packed)
	for _, id := range ids {
		if owed.settle(id) {
			*list = append(*list, id)
		}
	}
	return err
}
