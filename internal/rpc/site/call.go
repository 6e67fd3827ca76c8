package site

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// call asks one store for some blocks of a batch.
type call struct {
	*batch
	to  *Peer
	ids []block.ID
	// second takes only the frames that the store has, and doesn't name the job.
	second bool
	// The detector calls hedge, if there is one, at most once, and failOver on every tick while the owner
	// is down or stuck. Neither ends the call. A second holder that stands in fails over too.
	hedge, failOver func()

	delivered []block.ID   // by a second holder
	idle      atomic.Int64 // ticks since the last progress
	cold      atomic.Bool  // the store has said that it waits for the link
	ended     atomic.Bool
}

func (c *call) hasEnded() bool { return c.ended.Load() }

func (c *call) run() error {
	defer c.endIfSettled()
	defer c.ended.Store(true)
	defer c.to.watch(c.onTick).stop()
	open := pb.StoreClient.Hydrate
	if c.deliver != nil {
		open = pb.StoreClient.Read
		c.site.hedges.earn()
		c.to.reading.Add(1)
		defer c.to.reading.Add(-1)
	}
	request := &pb.BlockRequest{Ids: block.PackIDs(c.ids), Class: c.ask.Class, Job: c.ask.Job, HydratedOnly: c.ask.HydratedOnly}
	request.Signed, request.Arriving = c.ask.Signed != nil, c.ask.Arriving
	request.PartSkip, request.PartLength = int32(c.ask.Part.Skip), int32(c.ask.Part.Length)
	if c.second {
		request.Job, request.HydratedOnly = "", true
	} else {
		request.Down = c.site.storesDown()
	}
	lane, give := c.to.takeLane()
	defer give()
	conn, direct := grpc.ClientConnInterface(lane), c.deliver != nil && c.to.streams.take(c.ask, c.ids)
	if direct {
		defer c.to.streams.give()
		conn = c.to.streams.direct
	}
	last := time.Now()
	stream, err := open(pb.NewStoreClient(conn), c.ctx, request)
	reply := &pb.BlockReply{}
	lent := &wire.Lent{Message: reply, Field: pb.FramesField}
	for err == nil {
		if err = stream.RecvMsg(lent); err == nil {
			reply.Frames = lent.Bytes
			if direct {
				c.to.streams.received.Add(1 + uint64(len(reply.Frames)))
			}
			last = c.noteProgress(reply, last)
			err = c.take(reply)
		}
		lent.Release()
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if c.deliver == nil {
		for _, id := range c.ids {
			c.settle(id)
		}
	}
	return nil
}

// noteProgress returns the time of the latest reply that was timed. Once a store waits for the
// link, its heartbeats are progress, and its replies say nothing of its load.
func (c *call) noteProgress(reply *pb.BlockReply, last time.Time) time.Time {
	if c.cold.Load() || c.deliver == nil {
		c.idle.Store(0)
		return last
	} else if len(reply.Frames)+len(reply.Missing) == 0 && reply.ColdBytes == 0 {
		return last
	}
	c.idle.Store(0)
	c.cold.Store(reply.ColdBytes > 0)
	latency := time.Since(last)
	c.to.took(latency)
	c.to.latency.add(latency, 4)
	c.site.latency.add(latency, 16)
	return last.Add(latency)
}

func (c *call) onTick() {
	idle, delay := time.Duration(c.idle.Add(1))*tick, c.site.hedgeDelay()
	failed := !c.to.up() || idle > c.site.Stretch(stuckSlack)+hedgeFactor*delay
	if failed && !c.second {
		c.failOver()
		return
	}
	late := idle > delay && !c.cold.Load()
	if late && c.deliver != nil { // A call that loses to its hedge would give no sample.
		c.to.latency.nanos.Store(int64(max(c.to.latency.get(), idle)))
	}
	// The budget is for stores that are busy. One that has fallen silent is doing no work to repeat.
	silent := c.to.silence >= c.site.stretchSilence(hedgeSilence) && idle >= hedgeSlack
	if c.hedge != nil && (failed || silent || late && c.site.hedges.take()) {
		hedgesSent.Inc()
		c.hedge()
		c.hedge = nil
	}
}

// take handles one reply.
func (c *call) take(reply *pb.BlockReply) error {
	for i, rest := 0, reply.Frames; len(rest) > 0 && c.deliver != nil; i++ {
		frame, after, err := block.Parse(rest)
		if err != nil {
			return err
		}
		if c.settle(frame.ID()) {
			c.deliver(frame)
			if c.ask.Signed != nil && i < len(reply.Proofs) {
				c.ask.Signed(frame, reply.Proofs[i])
			}
			if c.second {
				c.delivered = append(c.delivered, frame.ID())
			}
		}
		rest = after
	}
	if c.second {
		if reply.StandsIn {
			c.failOver()
		}
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	o := &c.outcome
	o.ColdBytes += reply.ColdBytes
	o.Marked = o.Marked || reply.Marked
	o.PulledBytes += reply.PulledBytes
	o.PulledWireBytes += reply.PulledWireBytes
	return errors.Join(c.settleInto(&o.Missing, reply.Missing), c.settleInto(&o.Gone, reply.Gone), c.settleInto(&o.Failed, reply.Failed),
		c.settleInto(new([]block.ID), reply.Done))
}

func (c *call) settleInto(list *[]block.ID, packed []byte) error {
	ids, err := block.UnpackIDs(packed)
	for _, id := range ids {
		if c.settle(id) {
			*list = append(*list, id)
		}
	}
	return err
}
