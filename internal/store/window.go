package store

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

const (
	// windowBytes is a window's usual size. A lone job gets 160 MiB of it, which is
	// twice what 10 Gb/s carries in 60 ms, or 40,000 small files.
	windowBytes = 260 << 20
	// It is windowFactor times what the link brings this store in a round trip, if that is more, up to maxWindowBytes.
	windowFactor, maxWindowBytes = 3, 4 * windowBytes
	// smallBlock is the most that counts as a small read.
	smallBlock = 64 << 10
	leastCost  = 4 << 10
)

// window bounds the flights of one class and kind, and so the memory that they
// can fill if the disk is slower than the link. Nothing else waits behind it. A
// user may have twice what is still free, and a job four times what its user may still
// take. So there is always room for another of each, and the real queue forms at the source.
//
// These hold under flights.mu: bytes is the sum of the shares, and of the users; a share exists only
// while it has bytes or a waiting call; and whoever frees room calls wakeNext, as does the call that
// it wakes, so no call sleeps while its job has room.
type window struct {
	bytes   int64
	carried int64 // see link.Client.Carried
	shares  map[holder]*share
	users   map[holder]int64 // by holder.user
	waiting int              // calls
}

// holder is a job, whose requests that other stores forward count apart. Such a request holds
// room at its sender while it waits for room here, so in one share two stores could
// each fill up with blocks that wait for the other.
type holder struct {
	job       string
	forwarded bool
}

func (c *call) holder() holder { return holder{c.job, c.forwarded} }

func (h holder) user() holder {
	user, _ := pb.SplitAccount(h.job)
	return holder{user, h.forwarded}
}

// share is one holder's part of a window.
type share struct {
	user    holder
	bytes   int64
	waiting []*call // sorted byNeed
}

// A class has a window for each kind of block.
const (
	small = iota
	large
	// elsewhere is for blocks that waited for room, and turned out to be on another store. It drains without the link.
	elsewhere
	kinds
)

type windows [pb.Class_CLASS_WAITED + 1][kinds]window

func kindOf(id block.ID) int {
	if id.Len() <= smallBlock {
		return small
	}
	return large
}

// waiting yields the calls that wait for room, once for each window.
func (ws *windows) waiting() iter.Seq[*call] {
	return func(yield func(*call) bool) {
		for class := range ws {
			for kind := range elsewhere {
				for _, sh := range ws[class][kind].shares {
					for _, c := range sh.waiting {
						if !yield(c) {
							return
						}
					}
				}
			}
		}
	}
}

func cost(id block.ID) int64 { return max(int64(id.Len()), leastCost) }

func (w *window) size() int64 { return min(max(windowFactor*w.carried, windowBytes), maxWindowBytes) }

// fit takes what the link carries. The size doesn't fall while much is in flight,
// which would leave no room for a new job.
func (w *window) fit(carried int64) {
	if w.bytes < windowBytes/2 || carried > w.carried {
		w.carried = carried
	}
}

// room is positive while the job may take more.
func (w *window) room(sh *share) int64 {
	return 4*(2*(w.size()-w.bytes)-w.users[sh.user]) - sh.bytes
}

func (w *window) charge(sh *share, bytes int64) {
	sh.bytes += bytes
	w.bytes += bytes
	if w.users[sh.user] += bytes; w.users[sh.user] == 0 {
		delete(w.users, sh.user)
	}
}

// take charges a block to the call's job, or has the call wait its turn.
func (w *window) take(c *call, id block.ID) bool {
	sh := w.shares[c.holder()]
	if sh == nil {
		if w.shares == nil {
			w.shares, w.users = map[holder]*share{}, map[holder]int64{}
		}
		sh = &share{user: c.holder().user()}
		w.shares[c.holder()] = sh
	}
	// Even a full window takes one forwarded block for each job, or it might be waiting for itself.
	first := c.forwarded && sh.bytes == 0
	if c.ticket == 0 {
		c.ticket, c.start = tickets.Add(1), id
		c.place = sh.placeFor(c)
	}
	at, waits := slices.BinarySearchFunc(sh.waiting, c, byNeed)
	if first || at == 0 && w.room(sh) > 0 {
		w.charge(sh, cost(id))
		return true
	}
	if !waits {
		sh.waiting = slices.Insert(sh.waiting, at, c)
		w.waiting++
	}
	return false
}

// squeeze follows a take that has failed. It lets a job's first waiting call go over its share,
// as long as that leaves an eighth of the window for others.
func (w *window) squeeze(c *call, id block.ID) bool {
	sh := w.shares[c.holder()]
	fits := sh.waiting[0] == c && w.bytes < w.size()/8*7
	if fits {
		w.charge(sh, cost(id))
	}
	return fits
}

var tickets atomic.Uint64

// maxPassed is how far ahead in a file, in blocks, a call may be and still be taken for the same reader's.
const maxPassed = 64

// placeFor puts a stream's call ahead of those for later blocks. A stand-in gets them all at once, in no order.
func (sh *share) placeFor(c *call) uint64 {
	for _, other := range sh.waiting {
		if c.class != pb.Class_CLASS_AHEAD || !other.withFrames {
			break
		} else if gap := other.start.Index - c.start.Index; c.withFrames && other.start.Stub == c.start.Stub && gap > 0 && gap <= maxPassed {
			return other.place
		}
	}
	return c.ticket
}

// byNeed orders a job's calls as its reader will need their blocks: those for frames before those
// that only hydrate, and then the oldest first. If they took turns, the block that the reader
// waits for would share the job's part of a full link with all of its read-ahead.
func byNeed(a, b *call) int {
	switch {
	case a.withFrames == b.withFrames:
		return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.start.Index, b.start.Index), cmp.Compare(a.ticket, b.ticket))
	case a.withFrames:
		return -1
	}
	return 1
}

func (w *window) give(h holder, id block.ID) {
	sh := w.shares[h]
	w.charge(sh, -cost(id))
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

// wakeNext wakes the first call of the waiting job that has most room, if it has any.
func (w *window) wakeNext() {
	if w.waiting == 0 {
		return
	}
	var next *share
	var most int64
	for _, sh := range w.shares {
		if len(sh.waiting) > 0 && w.room(sh) > most {
			next, most = sh, w.room(sh)
		}
	}
	if next != nil {
		c := next.waiting[0]
		w.forget(c)
		c.poke()
	}
}
