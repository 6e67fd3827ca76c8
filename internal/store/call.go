package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/admit"
	"farsnap/internal/store/disk"
)

// replyLinger is how long what has been read waits for a fuller reply.
const replyLinger = 20 * time.Millisecond

// call is one request for blocks. One goroutine runs it, and only that one ever
// waits for the caller.
type call struct {
	s            *Store
	class        pb.Class
	job          string
	jobHash      uint32 // zero for the stores' own calls, which say nothing of use
	lane         admit.Lane
	passedOver   bool // the caller has found a store before this one silent
	withFrames   bool
	part         block.Part // that will do of a hydrated block
	hydratedOnly bool
	arriving     bool                  // it waits for fetches that are under way all the same
	checked      bool                  // only a frame that reads from the disk counts
	forwarded    bool                  // another store is asking
	shared       bool                  // several jobs have read the blocks on that one
	own          bool                  // the blocks are wanted on this disk
	ifRoom       bool                  // but those that another store has are worth no eviction
	send         func(*pb.Reply) error // may not keep the reply itself

	out     pb.Reply
	flushed time.Time // zero until the call has done something slow
	joined  []*flight
	pending int   // joined, and not yet arrived
	asked   int   // blocks
	room    int64 // that it has of Store.waiting
	wake    chan struct{}
	hasTurn bool // at the gate
	waited  bool // for a while, so the calls that came with it are in line too

	// These are guarded by flights.mu. Only the call's goroutine changes cold, so it reads that freely.
	cold   [kinds][]block.ID   // not on this disk, and not yet in a flight
	found  []map[block.ID]bool // what search has found on other stores
	search searchTimer
	ticket uint64 // rises with the time at which it first wanted room
	// Its place among its job's waiting calls: its ticket or that of a call that it has passed, and its first block.
	place uint64
	start block.ID

	mu      sync.Mutex
	arrived []arrival
	held    int
	left    bool
}

func (s *Store) newCall(class pb.Class, job string, send func(*pb.Reply) error) *call {
	c := &call{s: s, class: class, job: job, send: send}
	if job != "" {
		c.jobHash = jobHash(job)
	}
	return c
}

func (c *call) run(ctx context.Context, ids []block.ID) error {
	c.asked = len(ids)
	defer c.s.waiting.leave(c)
	defer c.leave()
	defer c.endTurn()
	var hit, missed int
	defer func() {
		if c.jobHash != 0 && !c.hydratedOnly {
			c.s.counts.add(misses, missed)
		}
		if c.jobHash != 0 {
			c.s.counts.add(hits, hit)
		}
	}()
	unfit, refused := c.unfit(), false
	for i, id := range ids {
		if !c.hasTurn {
			if err := c.takeTurn(ctx); err != nil {
				return err
			}
		}
		if c.arriving && c.joinArriving(id) {
			c.out.Fields().ColdBytes += int64(id.Len())
			continue
		}
		var found, slow bool
		if c.hydratedOnly || unfit != nil || !c.s.flights.landing(id) {
			found, slow = c.answer(id, len(ids)-i)
		}
		switch {
		case found:
			hit++
		case c.hydratedOnly:
			c.lack(id)
		case unfit != nil:
			refused = true
		case !c.s.waiting.enter(c):
			unfit, refused = errCrowded, true
		default:
			if missed++; missed == 1 {
				c.s.fetchers.note(c.job, c.withFrames)
			}
			c.miss(id)
			c.out.Fields().ColdBytes += int64(id.Len())
		}
		if c.out.Full() || slow && c.overdue() {
			c.join()
			c.endTurn()
			if err := c.flush(); err != nil {
				return err
			}
		}
	}
	c.join()
	c.endTurn()
	if c.unfinished() {
		if err := c.await(ctx); err != nil {
			return err
		}
	}
	if !c.out.Empty() {
		if err := c.flush(); err != nil {
			return err
		}
	}
	if refused {
		return unfit
	}
	return nil
}

// answer adds a block to the reply if it is hydrated. Slow says that it took the disk.
func (c *call) answer(id block.ID, expected int) (found, slow bool) {
	if c.checked {
		if found = c.s.reads(id); found {
			c.done(id)
		}
		return found, true
	}
	if !c.withFrames {
		return c.answerWithoutFrame(id)
	} else if c.passes() && c.s.hot.peek(id) == nil {
		return c.answerInPassing(id, expected), true
	}
	frame, e, slow := c.s.lend(id)
	if frame != nil {
		c.noteHot(e)
		e.hit()
		c.add(frame, expected)
	}
	return frame != nil, slow
}

func (c *call) answerWithoutFrame(id block.ID) (found, slow bool) {
	// Another store asks what is on the disk. The cache may have the frames of one that has failed.
	if e := c.s.hot.peek(id); e != nil && !c.forwarded {
		c.noteHot(e)
		c.done(id)
		return true, false
	}
	use, found := c.s.disk.Has(id)
	if found {
		c.note(id, use)
		c.done(id)
	}
	return found, true
}

func (c *call) noteHot(e *hotEntry) {
	if use, changed := c.note(e.id, e.use()); changed {
		e.setUse(use)
	}
}

// done reports a block that is wanted without its frame. Read-ahead's are named: if this store
// fails, a stand-in would otherwise fetch what the job has since read, ahead of what it waits for.
// So are a plan's, which its askers take as they land.
func (c *call) done(id block.ID) {
	reply := c.out.Fields()
	reply.DoneBytes += int64(id.Len())
	if c.class == pb.Class_CLASS_AHEAD || c.class == pb.Class_CLASS_LOOK_AHEAD {
		reply.Done = id.Append(reply.Done)
	}
}

// reads reports whether the block's frame on this disk is sound.
func (s *commons) reads(id block.ID) bool {
	frame, _ := s.disk.Lend(id, disk.Cached)
	if frame != nil {
		frame.Free()
	}
	return frame != nil
}

// note tells the disk of this reader, if that is news to it, and the reader of a mark.
func (c *call) note(id block.ID, use disk.Use) (_ disk.Use, changed bool) {
	if use.Marked() && c.withFrames {
		c.out.Fields().Marked = true
	}
	if c.shared && !use.Shared {
		return c.s.noteUse(id, disk.Several), true
	}
	if use.Shared || use.Job == c.jobHash || c.jobHash == 0 {
		return use, false
	}
	return c.s.noteReader(id, c.jobHash), true
}

func (c *call) lack(id block.ID) {
	reply := c.out.Fields()
	if c.forwarded && !c.withFrames && !c.checked && !c.s.disk.Lacks(id) {
		reply.Unsure = id.Append(reply.Unsure) // A store that searches mustn't take it for gone.
		return
	}
	if len(reply.Missing) == 0 && c.withFrames {
		reply.StandsIn = c.s.roster.Load().above(id) == nil
	}
	reply.Missing = id.Append(reply.Missing)
}

func (c *call) miss(id block.ID) {
	c.s.flights.mu.Lock()
	defer c.s.flights.mu.Unlock()
	c.cold[kindOf(id)], c.search = append(c.cold[kindOf(id)], id), searchTimer{}
}

// unjoined reports whether some blocks have yet to join a flight.
func (c *call) unjoined() bool {
	return len(c.cold[small])+len(c.cold[large])+len(c.cold[elsewhere]) > 0
}

func (c *call) unfinished() bool { return c.pending > 0 || c.unjoined() }

func (c *call) overdue() bool {
	if c.flushed.IsZero() {
		c.flushed = time.Now()
	}
	return time.Since(c.flushed) > replyLinger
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

// obtain hydrates blocks for the store's own purposes, and returns those that
// can't be had. Send, if there is one, gets the replies.
func (s *Store) obtain(ctx context.Context, ids []block.ID, send func(*pb.Reply) error) (lacking []block.ID, err error) {
	return s.obtainFor(ctx, pb.StoresAccount, false, ids, send)
}

// obtainFor is obtain at another account's cost.
func (s *Store) obtainFor(ctx context.Context, account string, ifRoom bool, ids []block.ID, send func(*pb.Reply) error) (lacking []block.ID, err error) {
	var packed []byte
	c := s.newCall(pb.Class_CLASS_BACKGROUND, "", func(r *pb.Reply) error {
		packed = slices.Concat(packed, r.Rest.GetGone(), r.Rest.GetFailed())
		if send == nil {
			return nil
		}
		return send(r)
	})
	c.job, c.own, c.ifRoom, c.checked = account, true, ifRoom, true
	if err := c.run(ctx, ids); err != nil {
		return nil, err
	}
	return block.UnpackIDs(packed)
}
