package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"farsnap/internal/block"
	"farsnap/internal/link"
	"farsnap/internal/store/disk"
	"farsnap/internal/wire/pb"
)

const (
	// diskPatience is how long what has been read waits for a fuller reply.
	diskPatience = 20 * time.Millisecond

	// Frames that have arrived are held for a reader up to these bounds. One that
	// is slower reads the rest back from the disk.
	maxHeldByCall = 16 << 20
	maxHeld       = 256 << 20

	// popularSize is the least at which a reader has time to act on a file's popularity.
	popularSize = 4 << 20
)

// call is one request for blocks. One goroutine runs it, and only that one ever
// waits for the caller.
type call struct {
	s            *Store
	class        pb.Class
	job          string
	jobHash      uint32 // zero for the stores' own calls, which say nothing of use
	withFrames   bool
	hydratedOnly bool
	own          bool                  // the blocks are wanted on this disk
	send         func(*pb.Reply) error // may not keep the reply itself

	out     pb.Reply
	flushed time.Time         // zero until the call has done something slow
	cold    [sizes][]block.ID // not hydrated, and not yet in a flight
	joined  []*flight
	pending int // joined, and not yet arrived
	wake    chan struct{}

	mu      sync.Mutex
	arrived []arrival
	held    int
	left    bool
}

// arrival is the end of a flight, for one of its waiters.
type arrival struct {
	id     block.ID
	frame  block.Frame // nil if it isn't wanted, or isn't held
	pulled int         // the frame's length, if it crossed the link for this call
	err    error
}

func (s *Store) newCall(class pb.Class, job string, send func(*pb.Reply) error) *call {
	c := &call{s: s, class: class, job: job, send: send}
	if job != "" {
		c.jobHash = uint32(xxh3.HashString(job)) | 1
	}
	return c
}

func (c *call) run(ctx context.Context, ids []block.ID) error {
	defer c.leave()
	var hit, missed int
	defer func() {
		if c.jobHash != 0 && !c.hydratedOnly {
			c.s.counts.add(misses, missed)
		}
		if c.jobHash != 0 {
			c.s.counts.add(hits, hit)
		}
	}()
	for i, id := range ids {
		found, slow := c.answer(id, len(ids)-i)
		switch {
		case found:
			hit++
		case c.hydratedOnly:
			c.out.Fields().Missing = id.Append(c.out.Fields().Missing)
		default:
			missed++
			c.miss(id)
			c.out.Fields().ColdBytes += int64(id.Len())
		}
		if c.out.Full() || slow && c.overdue() {
			c.join()
			if err := c.flush(); err != nil {
				return err
			}
		}
	}
	if c.join(); c.unfinished() {
		if err := c.await(ctx); err != nil {
			return err
		}
	}
	if c.out.Empty() {
		return nil
	}
	return c.flush()
}

// answer adds a block to the reply if it is hydrated. Slow says that it took the disk.
func (c *call) answer(id block.ID, expected int) (found, slow bool) {
	e := c.s.hot.peek(id)
	if slow = e == nil; slow && !c.withFrames {
		use, ok := c.s.disk.Has(id)
		if ok {
			c.note(id, use)
			c.out.Fields().DoneBytes += int64(id.Len())
		}
		return ok, slow
	} else if slow {
		frame, use, ok := c.s.disk.Get(id)
		if !ok {
			return false, slow
		}
		e = c.s.hot.add(frame, use)
	}
	if use, changed := c.note(id, e.use()); changed {
		e.setUse(use)
	}
	if !c.withFrames {
		c.out.Fields().DoneBytes += int64(id.Len())
		return true, slow
	}
	if e.hit() && id.Stub.Size >= popularSize && !slices.Contains(c.out.Rest.GetPopular(), uint64(id.Stub.Ino)) {
		c.out.Fields().Popular = append(c.out.Fields().Popular, uint64(id.Stub.Ino))
	}
	c.out.Add(e.buffer, expected)
	return true, slow
}

// note tells the disk of this reader, if that is news to it.
func (c *call) note(id block.ID, use disk.Use) (_ disk.Use, changed bool) {
	if use.Shared || use.Job == c.jobHash || c.jobHash == 0 {
		return use, false
	}
	return c.s.disk.Note(id, c.jobHash), true
}

func (c *call) miss(id block.ID) { c.cold[sizeOf(id)] = append(c.cold[sizeOf(id)], id) }

func (c *call) unfinished() bool { return c.pending+len(c.cold[0])+len(c.cold[1]) > 0 }

func (c *call) overdue() bool {
	if c.flushed.IsZero() {
		c.flushed = time.Now()
	}
	return time.Since(c.flushed) > diskPatience
}

func (c *call) flush() error {
	c.s.counts.add(servedBytes, c.out.Bytes)
	err := c.send(&c.out)
	c.out = pb.Reply{}
	if !c.flushed.IsZero() {
		c.flushed = time.Now()
	}
	return err
}

// await sends blocks as they arrive, until none is left.
func (c *call) await(ctx context.Context) error {
	beat := time.NewTicker(pb.Heartbeat)
	defer beat.Stop()
	for due := c.out.Bytes > 0; c.unfinished(); {
		if due {
			if err := c.flush(); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case <-beat.C:
			due = true
		case <-c.wake:
			if err := c.collect(); err != nil {
				return err
			}
			due = c.out.Bytes > 0 // Progress without frames can wait for the beat.
		}
		c.join()
	}
	return nil
}

func (c *call) collect() error {
	c.mu.Lock()
	arrived := c.arrived
	c.arrived = nil
	c.mu.Unlock()
	held := 0
	for _, a := range arrived {
		held += len(a.frame)
	}
	defer c.hold(-held)
	c.pending -= len(arrived)
	// Cold blocks go out first, so that the link stays full while this sends.
	c.join()
	for i, a := range arrived {
		if a.pulled > 0 {
			c.out.Fields().PulledBytes += int64(a.id.Len())
			c.out.Fields().PulledWireBytes += int64(a.pulled)
		}
		switch {
		case errors.Is(a.err, link.ErrGone):
			c.out.Fields().Gone = a.id.Append(c.out.Fields().Gone)
		case errors.Is(a.err, link.ErrSourceRead):
			c.out.Fields().Failed = a.id.Append(c.out.Fields().Failed)
		case a.err != nil:
			return status.Errorf(codes.Unavailable, "store %q: %v", c.s.name, a.err)
		case !c.withFrames:
			c.out.Fields().DoneBytes += int64(a.id.Len())
		case a.frame != nil:
			c.out.Add(mem.SliceBuffer(a.frame), len(arrived)-i)
		default:
			if found, _ := c.answer(a.id, len(arrived)-i); !found {
				c.miss(a.id)
			}
		}
		if c.out.Full() {
			if err := c.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *call) hold(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held += n
	c.s.flights.held.Add(int64(n))
}

// deliver never waits for the call's goroutine. One frame is always held, so a
// reader gets on however fast the disk evicts.
func (c *call) deliver(a arrival) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left {
		return
	}
	held := &c.s.flights.held
	if !c.withFrames || c.held > 0 && (c.held >= maxHeldByCall || held.Load() >= maxHeld) {
		a.frame = nil
	} else {
		c.held += len(a.frame)
		held.Add(int64(len(a.frame)))
	}
	c.arrived = append(c.arrived, a)
	c.poke()
}

func (c *call) poke() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *call) hasLeft() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.left
}

// join puts as many cold blocks into flights as there is room for.
func (c *call) join() {
	if len(c.cold[0])+len(c.cold[1]) == 0 {
		return
	}
	if c.wake == nil {
		c.wake = make(chan struct{}, 1)
	}
	c.s.join(c)
}

// leave gives up the call's flights.
func (c *call) leave() {
	if c.wake == nil {
		return
	}
	c.mu.Lock()
	c.left = true
	c.s.flights.held.Add(-int64(c.held))
	c.arrived = nil
	c.mu.Unlock()
	if c.unfinished() {
		c.s.leave(c)
	}
}

// obtain hydrates blocks for the store's own purposes, and returns those that
// can't be had. Send, if there is one, gets the replies.
func (s *Store) obtain(ctx context.Context, ids []block.ID, send func(*pb.Reply) error) (lacking []block.ID, err error) {
	var packed []byte
	c := s.newCall(pb.Class_CLASS_BACKGROUND, "", func(r *pb.Reply) error {
		packed = slices.Concat(packed, r.Rest.GetGone(), r.Rest.GetFailed())
		if send == nil {
			return nil
		}
		return send(r)
	})
	c.job, c.own = ownJob, true
	for _, id := range ids {
		s.hot.forget(id) // Only the disk counts here.
	}
	if err := c.run(ctx, ids); err != nil {
		return nil, err
	}
	return block.UnpackIDs(packed)
}

// ownJob is the name under which evacuation and repair share the link.
const ownJob = "(stores)"
