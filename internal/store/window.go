package store

import (
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

const (
	// windowBytes bounds one window. A lone job gets two thirds of it, which is
	// twice what 10 Gb/s carries in 60 ms, or 40,000 small files.
	windowBytes = 240 << 20
	// smallBlock is the most that counts as a small read.
	smallBlock = 64 << 10
	leastCost  = 4 << 10
)

// window bounds the flights of one class and size, and so the memory that they
// can fill if the disk is slower than the link. Nothing else waits behind it. A
// job may have twice what is still free, so there is always room for another job,
// and the real queue forms at the source.
type window struct {
	bytes   int64
	shares  map[holder]*share
	waiting int // calls
}

// holder is a job, whose referrals from other stores count apart. A referral holds
// room at its sender while it waits for room here, so in one share two stores could
// each fill up with blocks that wait for the other.
type holder struct {
	job      string
	referred bool
}

func (c *call) holder() holder { return holder{c.job, c.referred} }

// share is one holder's part of a window.
type share struct {
	bytes   int64
	waiting []*call
}

// sizes is how many windows a class has: one for small reads, one for the rest.
const sizes = 2

type windows [pb.Class_CLASS_WAITED + 1][sizes]window

func sizeOf(id block.ID) int {
	if id.Len() <= smallBlock {
		return 0
	}
	return 1
}

func cost(id block.ID) int64 { return max(int64(id.Len()), leastCost) }

func (w *window) admits(sh *share) bool { return sh.bytes < 2*(windowBytes-w.bytes) }

// take charges a block to the call's job, or has the call wait its turn.
func (w *window) take(c *call, id block.ID) bool {
	sh := w.shares[c.holder()]
	if sh == nil {
		if w.shares == nil {
			w.shares = map[holder]*share{}
		}
		sh = &share{}
		w.shares[c.holder()] = sh
	}
	// Even a full window takes one referral for each job, or it might be waiting for itself.
	if first := c.referred && sh.bytes == 0; !first && !w.admits(sh) {
		if !slices.Contains(sh.waiting, c) {
			sh.waiting = append(sh.waiting, c)
			w.waiting++
		}
		return false
	}
	sh.bytes += cost(id)
	w.bytes += cost(id)
	return true
}

func (w *window) give(h holder, id block.ID) {
	sh := w.shares[h]
	sh.bytes -= cost(id)
	w.bytes -= cost(id)
	w.tidy(h, sh)
}

func (w *window) forget(c *call) {
	if sh := w.shares[c.holder()]; sh != nil {
		if i := slices.Index(sh.waiting, c); i >= 0 {
			sh.waiting = slices.Delete(sh.waiting, i, i+1)
			w.waiting--
		}
		w.tidy(c.holder(), sh)
	}
}

func (w *window) tidy(h holder, sh *share) {
	if sh.bytes == 0 && len(sh.waiting) == 0 {
		delete(w.shares, h)
	}
}

// wakeNext wakes the first call of the waiting job that has least, if it fits.
func (w *window) wakeNext() {
	if w.waiting == 0 {
		return
	}
	var least *share
	for _, sh := range w.shares {
		if len(sh.waiting) > 0 && (least == nil || sh.bytes < least.bytes) {
			least = sh
		}
	}
	if least != nil && w.admits(least) {
		c := least.waiting[0]
		w.forget(c)
		c.poke()
	}
}
