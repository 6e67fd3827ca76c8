package site

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// call asks one store for some blocks of a batch.
type call struct {
	*batch
	to  *Peer
	ids []block.ID
	way way
	// second takes only the frames that the store has, and doesn't name the job.
	second bool
	// The detector calls hedge, if there is one, at most once, and move until the call ends.
	// A second holder calls standsIn if it has taken the owner's place.
	hedge, move, standsIn func()

	delivered []block.ID   // by a second holder
	idle      atomic.Int64 // ticks since the last progress
	cold      atomic.Bool  // the store has said that it waits for the link
}

func (c *call) request() *pb.BlockRequest {
	ask := c.ask
	request := &pb.BlockRequest{
		Ids: block.PackIDs(c.ids), Class: ask.Class, Job: ask.Job, Awaited: ask.Awaited,
		HydratedOnly: ask.HydratedOnly, Arriving: ask.Arriving, Signed: ask.Signed != nil, Digests: ask.Digests,
		PartSkip: int32(ask.Part.Skip), PartLength: int32(ask.Part.Length),
	}
	if c.second {
		request.Job, request.HydratedOnly = "", true
	} else if c.awaited() && !ask.HydratedOnly {
		request.PassedOver = c.way.moves > 0 || c.site.layout.Load().ownerIsDown(c.ids)
	}
	return request
}

func (c *call) run(ctx context.Context) error {
	defer c.endIfSettled()
	defer c.to.watch(c.onTick).stop()
	var credit *loan
	if c.onCredit() {
		credit = c.to.credits.borrow(ctx, c.ask, len(c.ids))
		defer credit.repay()
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	c.site.repeats.note(c.way.attempt)
	open := pb.StoreClient.Hydrate
	if c.deliver != nil {
		open = pb.StoreClient.Read
		c.to.reading.Add(1)
		defer c.to.reading.Add(-1)
	}
	lane, give := c.to.takeLane()
	defer give()
	conn, direct := grpc.ClientConnInterface(lane), c.deliver != nil && c.to.streams.take(c.ask, c.ids)
	if direct {
		defer c.to.streams.give()
		conn = c.to.streams.direct
	}
	last := time.Now()
	stream, err := open(pb.NewStoreClient(conn), ctx, c.request())
	reply := &pb.BlockReply{}
	frames := &wire.Frames{Message: reply, Field: pb.FramesField}
	for err == nil {
		if err = stream.RecvMsg(frames); err == nil {
			if direct {
				c.to.streams.received.Add(1 + uint64(frames.Buffers.Len()))
			}
			if credit != nil && reply.Credit > 0 {
				credit.grant(int(reply.Credit))
			}
			last = c.noteProgress(reply, len(frames.Buffers), last)
			err = c.take(reply, frames.Buffers)
		}
		frames.Release()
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

// noteProgress returns the time of the latest reply that was timed. Only those for which a job waits say
// how loaded a store is, and only until it waits for the link.
func (c *call) noteProgress(reply *pb.BlockReply, frames int, last time.Time) time.Time {
	if c.cold.Load() || !c.awaited() || frames+len(reply.Missing) == 0 && reply.ColdBytes == 0 {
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

// onTick decides on all repeats but those after a failure. Prefetch stays until its store is lost.
func (c *call) onTick() {
	s, idle := c.site, time.Duration(c.idle.Add(1))*tick
	lost := !c.to.up() && c.to.DownFor(s.Stretch(lostAfter))
	if (lost || c.to.Stuck()) && c.mayMove(idle) {
		c.move()
		return
	} else if !c.awaited() {
		return
	}
	delay := s.hedgeDelay()
	late := idle > delay && !c.cold.Load()
	if late { // A call that loses to its hedge would give no sample.
		c.to.latency.nanos.Store(int64(max(c.to.latency.get(), idle)))
	}
	stuck := late && idle > s.Stretch(stuckSlack)+hedgeFactor*delay
	quiet := idle >= hedgeSlack && c.to.silentFor(quietTimeout)
	switch {
	case (!c.to.up() || stuck) && c.mayMove(idle) && s.repeats.take(silentBurst):
		c.move()
	case c.hedge == nil || s.detector.crowded:
	case quiet && s.repeats.take(silentBurst), late && !s.lags() && s.repeats.take(lateBurst):
		c.hedge()
		c.hedge = nil
	}
}

// mayMove reports whether the call has had its time, and some other store might do better.
func (c *call) mayMove(idle time.Duration) bool {
	l := c.site.layout.Load()
	better := func(p *Peer) bool { return p != c.to && p.up() && !p.Stuck() }
	return idle >= c.way.patience() && (slices.ContainsFunc(l.stores, better) || slices.ContainsFunc(l.retiring, better))
}

// take handles one reply.
func (c *call) take(reply *pb.BlockReply, frames mem.BufferSlice) error {
	for i, buffer := range frames {
		frame, err := block.ParseWhole(buffer.ReadOnlyData())
		if err != nil {
			return err
		}
		if c.deliver != nil && c.settle(frame.ID()) {
			if c.ask.Buffered != nil {
				c.ask.Buffered(buffer)
			} else {
				c.deliver(frame)
			}
			if c.ask.Signed != nil && i < len(reply.Proofs) {
				c.ask.Signed(frame, reply.Proofs[i])
			}
			if c.second {
				c.delivered = append(c.delivered, frame.ID())
			}
		}
	}
	if c.second {
		if reply.StandsIn {
			c.standsIn()
		}
		return nil
	}
	var done []block.ID
	err := c.settleInto(&done, reply.Done)
	if c.ask.Landed != nil && len(done) > 0 {
		c.ask.Landed(done)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	o := &c.outcome
	o.ColdBytes += reply.ColdBytes
	o.Marked = o.Marked || reply.Marked
	o.PulledBytes += reply.PulledBytes
	o.PulledWireBytes += reply.PulledWireBytes
	return errors.Join(err, c.settleInto(&o.Missing, reply.Missing), c.settleInto(&o.Gone, reply.Gone), c.settleInto(&o.Failed, reply.Failed))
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
