package prefetch

import (
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

const (
	// maxSeen bounds the blocks that are remembered as read. They are forgotten all at once.
	maxSeen = 1 << 19
	// A block of a file over smallFile goes on a list only if a small file follows within maxHeld
	// blocks, or else it is taken for the job's own data. Those of code don't count: importing
	// PyTorch touches 500 in a row.
	smallFile = 1 << 20
	maxHeld   = 256
	// maxCode bounds the files that are known to be code.
	maxCode = 4096
	// A list that led nowhere doubles the strays after which the view looks for another.
	maxBackOff = 8

	// A read that the list may be about to bring waits for it: up to packWait after the last
	// pack if its own is on its way, and up to frontWait if a front has yet to report it. For a large file that no
	// front is known to be reading, which may be the job's own, it waits largeWait.
	packWait  = 3 * time.Second
	frontWait = 1500 * time.Millisecond
	largeWait = 250 * time.Millisecond
	// placeWait is for the answer to a report.
	placeWait = 500 * time.Millisecond
	// nearEnd is how close to the end of what it knows a view must be to wait for more.
	nearEnd = 2 * list.Strays
	// Waits for a front use up a credit, which each hit tops up by about what a read takes. When
	// it runs out, the view offers to be a front. So a slow front sets nobody's pace for long.
	// Nor does a cold one: this view may skip its cold files, or read several at once.
	maxCredit    = time.Second
	creditPerHit = 200 * time.Microsecond
	// Large files alone make no offer, so a view that has no credit asks the stores for them. A crowd
	// of more than smallCrowd waits on for a cold front, or all would ask at once.
	smallCrowd = 8
)

// Follower is a view's place among the reading lists. The view is a front, which reports what
// it reads; or it follows a list, whose packs it fetches a window ahead; or it is between lists.
type Follower struct {
	turn int
	room int64 // of the cache, for the window
	seen map[list.Mark]struct{}
	path []block.ID // read since the last hit, and not yet placed on a list
	held []block.ID // of large files, since the last small one
	// heldSince is when the first of those was read. They are dropped if they become too many.
	heldSince time.Time
	tooMany   bool
	heldData  int // those that aren't code
	code      map[tree.Ino]bool
	lastCode  tree.Ino // the file of the latest block that was released, if it is code
	lastSmall time.Time
	// The job is busy with its files while a read is under way, and for a moment after lastRead.
	fetching  int
	lastRead  time.Time
	lastFetch time.Time

	list, home uint64
	crowd      int64
	joined     time.Time // when it first found a list
	backOff    int
	avoid      []uint64 // stale lists
	waiting    int      // reads that wait for the list, and so are no strays yet
	credit     time.Duration
	slowness   time.Duration // see Lags
	lastPack   time.Time
	reports    reports
	window     window
}

// NewFollower returns the place of a view that has read nothing, and has that turn and a cache of that size.
func NewFollower(turn int, cacheBytes int64) *Follower {
	return &Follower{turn: turn, room: cacheBytes / 2, seen: map[list.Mark]struct{}{}, code: map[tree.Ino]bool{}, credit: maxCredit, slowness: 1, window: window{limit: min(usualWindow, cacheBytes/2)}}
}

// Code notes that a file is a program or a shared library, and so not the job's own data.
func (f *Follower) Code(file tree.Ino, now time.Time) {
	if len(f.code) >= maxCode {
		clear(f.code)
	}
	if f.code[file] = true; len(f.held) > 0 && f.held[len(f.held)-1].Stub.Ino == file {
		f.releaseCode(file, now)
	}
}

// releaseCode has a block of code reported at once. A follower holds it like any other: no two runs
// touch just the same parts of a library, and that is no reason to leave a list.
func (f *Follower) releaseCode(file tree.Ino, now time.Time) {
	if (f.reports.front || f.list == 0) && !f.tooMany {
		f.release(now)
		f.lastCode = file
	}
}

// release puts the held blocks on the path.
func (f *Follower) release(now time.Time) {
	if len(f.path) >= 4*list.MaxPath {
		f.path = f.path[:0] // The home node is away.
	}
	if !f.tooMany {
		f.path = append(f.path, f.held...)
	}
	f.held, f.heldSince, f.tooMany = f.held[:0], time.Time{}, false
	f.lastSmall, f.lastCode, f.reports.offered = now, 0, false
}

// Read notes that the job reads a block. It reports whether that is the first time, and
// whether the block is next on the list.
func (f *Follower) Read(id block.ID, now time.Time) (first, listed bool) {
	f.lastRead = now
	mark := list.MarkOf(id)
	if _, seen := f.seen[mark]; seen {
		return false, f.window.has(mark)
	} else if len(f.seen) >= maxSeen {
		clear(f.seen)
	}
	f.seen[mark] = struct{}{}
	switch {
	case f.hit(id):
		f.path, f.held, f.heldSince, f.tooMany = f.path[:0], f.held[:0], time.Time{}, false
		f.lastCode = 0
		return true, true
	case id.Stub.Size > smallFile:
		if f.heldSince.IsZero() {
			f.heldSince, f.heldData = now, 0
		}
		if !f.code[id.Stub.Ino] {
			f.heldData++
		}
		if f.tooMany = f.tooMany || f.heldData > maxHeld || len(f.held) == list.MaxPath; !f.tooMany {
			f.held = append(f.held, id)
		}
		if f.code[id.Stub.Ino] {
			f.releaseCode(id.Stub.Ino, now)
		}
	default:
		f.release(now)
		f.path = append(f.path, id)
		f.skipToEnd()
	}
	return true, false
}

// reading returns the inode of the large file that the job is reading, if that may go on a list.
// A job that has stopped to compute, or has ended, reads none: followers would wait for it in vain.
func (f *Follower) reading(now time.Time) uint64 {
	if f.tooMany || f.fetching == 0 && now.Sub(f.lastRead) > largeWait {
		return 0
	} else if len(f.held) == 0 {
		return uint64(f.lastCode)
	}
	return uint64(f.held[len(f.held)-1].Stub.Ino)
}

// Fetching notes that a read lacks a block. Fetched must follow.
func (f *Follower) Fetching() { f.fetching++ }

// Fetched notes the end of such a read.
func (f *Follower) Fetched(now time.Time) {
	f.fetching, f.lastRead, f.lastFetch = f.fetching-1, now, now
}

func (f *Follower) hit(id block.ID) bool {
	if !f.window.advance(id) {
		return false
	}
	f.credit = min(f.credit+creditPerHit, maxCredit)
	return true
}

// Seen reports whether the job has read a block.
func (f *Follower) Seen(id block.ID) bool {
	_, seen := f.seen[list.MarkOf(id)]
	return seen
}

// Listed reports whether a block is on the list, near the view's place.
func (f *Follower) Listed(id block.ID) bool { return f.window.has(list.MarkOf(id)) }

// WaitLimit returns how long in all a read that began at `began` should wait for the list to
// bring a block that isn't in the cache. Zero means that it should ask a store.
func (f *Follower) WaitLimit(id block.ID, began time.Time) time.Duration {
	w := &f.window
	if s := w.segmentOf(list.MarkOf(id)); s != nil && s.landed {
		return 0
	} else if s != nil {
		return packWait + max(f.lastPack.Sub(began), 0)
	}
	var limit time.Duration
	switch {
	case f.reports.front || f.backOff > 0 && w.hits < list.Strays:
	case f.list != 0 && w.end-w.cursor < nearEnd && (w.live || !w.complete):
		limit = frontWait
	case f.reports.failed:
	case f.reports.sent != nil:
		limit = min(placeWait, f.reports.sentAt.Add(placeWait).Sub(began))
	case f.lost():
		limit = placeWait
	}
	switch {
	case id.Stub.Size <= smallFile:
	case f.credit < 0 && (!w.cold || f.crowd <= smallCrowd):
		limit = 0
	case w.reading == uint64(id.Stub.Ino):
	case w.reading != 0 && w.cursor == w.end:
		limit = 0 // Each has gone on to its own data.
	default:
		limit = min(limit, f.heldSince.Add(largeWait).Sub(began))
	}
	return max(limit, 0)
}

// Waits notes that a read begins to wait for the list. Until one does, the cache may have all of
// it from an earlier job, and no pack is fetched. Waited must follow.
func (f *Follower) Waits() {
	f.waiting, f.window.wanted, f.reports.parallel = f.waiting+1, true, f.waiting > 0
}

// Lags says how many times longer than usual the site takes. A front then reports as much less often, so
// that a slow start has no more segments than a quick one, and its followers are as much more patient.
func (f *Follower) Lags(times int) { f.slowness = time.Duration(max(times, 1)) }

// Advanced notes that a pack has come. A feed that advances is only busy, and the stores would be no quicker.
func (f *Follower) Advanced(now time.Time) { f.lastPack = now }

// HadPack notes that the worker's disk had a pack from an earlier job. No more are fetched until a read waits.
func (f *Follower) HadPack() { f.window.wanted = false }

// Waited notes a wait for the list, and whether the read then gave up.
func (f *Follower) Waited(id block.ID, waited time.Duration, gaveUp bool) {
	f.waiting--
	s := f.window.segmentOf(list.MarkOf(id))
	if s != nil && !gaveUp && f.crowd > smallCrowd {
		f.window.widen(waited, f.room)
	}
	if s != nil && gaveUp {
		s.landed = true // Its other blocks aren't waited for.
	} else if f.window.live && f.window.end-f.window.cursor < nearEnd {
		f.credit = max(f.credit-waited/f.slowness, -maxCredit)
		f.skipToEnd()
	}
}

// Cold reports whether the list's fronts are waiting for the source.
func (f *Follower) Cold() bool { return f.window.live && f.window.cold }

// Missed completes the miss of a read that had to ask a store.
func (f *Follower) Missed(id block.ID, m Miss) Miss {
	w := &f.window
	if m.Cold {
		f.reports.cold.add(m.Waited)
	}
	switch m.Crowd = 1; {
	case f.reports.front:
		m.Crowd = f.crowd
	case f.list != 0 && (w.live || w.hits >= list.Strays) && len(f.path) < list.Strays:
		m.Following = true
		if w.newest > 0 && id.Stub.Version.Number > w.newest {
			m.Since = w.newest
		}
		// While fronts are at work, filling is theirs.
		m.Cold = m.Cold && (m.Since > 0 || !w.live || w.hits >= maxHeld)
	}
	if w.has(list.MarkOf(id)) {
		if w.missed++; w.missed >= staleMisses && staleShare*w.missed > w.hits {
			f.leaveStale()
		}
	}
	return m
}
