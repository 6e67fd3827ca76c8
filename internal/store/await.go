package store

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/store/link"
)

// Frames that have arrived are held for a reader up to these bounds. One that
// is slower reads the rest back from the disk.
const (
	maxHeldByCall = 16 << 20
	maxHeld       = 256 << 20
)

// progressLinger is how long progress without frames waits for more.
const progressLinger = 500 * time.Millisecond

// arrival is the end of a flight, for one of its waiters.
type arrival struct {
	id     block.ID
	frame  mem.Buffer // nil if it isn't wanted, or isn't held
	pulled int        // its bytes on the link, if it crossed for this call
	err    error
}

// await sends blocks as they arrive, until none is left. While nothing does, a call costs only its memory.
func (c *call) await(ctx context.Context) error {
	var later <-chan time.Time
	// The first reply says at once that blocks are cold, so that the reader doesn't hedge.
	for due := true; c.unfinished(); {
		if due {
			if err := c.flush(); err != nil {
				return err
			}
		}
		if later == nil && c.looksAgain() {
			later = time.After(progressLinger)
		}
		select {
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case <-later:
			later, c.waited = nil, true
			due = c.own || !c.out.Empty()
		case <-c.wake:
			if err := c.collect(); err != nil {
				return err
			}
			due = c.out.Bytes > 0
		}
		c.join()
		if c.unfinished() && c.out.Bytes == 0 {
			if err := c.unfit(); err != nil {
				return err
			}
		}
	}
	return nil
}

// looksAgain reports whether the call has something to do even if nothing wakes it: progress to report, or a job's
// blocks that wait for room, which another call may fetch first. Those who ask for Keep judge the store by its replies.
func (c *call) looksAgain() bool {
	return !c.out.Empty() || c.unjoined() && c.awaited() || c.own
}

func (c *call) collect() error {
	c.mu.Lock()
	arrived := c.arrived
	c.arrived = nil
	c.mu.Unlock()
	held := 0
	for _, a := range arrived {
		if a.frame != nil {
			held += a.frame.Len()
		}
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
		case c.arriving && a.err != nil:
			c.lack(a.id)
		case errors.Is(a.err, link.ErrGone):
			c.out.Fields().Gone = a.id.Append(c.out.Fields().Gone)
			if c.withFrames && !a.id.IsMap() { // Most files need none kept.
				c.s.lossWatch.losses.note(c.job, a.id)
			}
		case errors.Is(a.err, link.ErrSourceRead):
			c.out.Fields().Failed = a.id.Append(c.out.Fields().Failed)
		case a.err != nil:
			return status.Errorf(codes.Unavailable, "store %q: %v", c.s.name, a.err)
		case !c.withFrames:
			c.done(a.id)
		case a.frame != nil:
			c.out.Add(a.frame, len(arrived)-i)
		default:
			if found, _ := c.answer(a.id, len(arrived)-i); !found && c.arriving {
				c.lack(a.id)
			} else if !found {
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

// deliver is lent the frame, and never waits for the call's goroutine. One frame is always held, so a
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
	} else if a.frame != nil {
		a.frame.Ref()
		c.held += a.frame.Len()
		held.Add(int64(a.frame.Len()))
	}
	c.arrived = append(c.arrived, a)
	c.poke()
}

func (c *call) poke() { signal(c.wake) }

func (c *call) hasLeft() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.left
}

// join puts as many cold blocks into flights as there is room for.
func (c *call) join() {
	if !c.unjoined() {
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
