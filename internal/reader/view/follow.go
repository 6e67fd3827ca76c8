package view

import (
	"context"
	"math"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// listTimeout bounds a call about a list. It lets one reach the next catalog node when the first is silent.
const listTimeout = 5 * time.Second

// following carries out what a prefetch.Follower decides.
type following struct {
	view   *View
	trail  *trail
	opened func(tree.Ino) // is told of the first read of a block, if a read begins there

	monitor.Monitor // guards the rest, and wakes the reads that wait for the list
	*prefetch.Follower
	reportDue *time.Timer
	reportAt  time.Time // zero unless that is running
}

// reading notes a read. One in a long file first waits for the list, if that may be about to have it.
func (f *following) reading(ctx context.Context, e readEvent) readEvent {
	ids := e.blocks(make([]block.ID, 0, maxDemandBlocks))
	e.first, e.listed = f.noteRead(ids, tree.Link{Parent: e.dir}, e.at)
	if !e.listed && e.file.Size > block.Size {
		last := ids[len(ids)-1]
		f.await(ctx, last, e.at)
		e.listed = f.onList(last)
	}
	return e
}

// noteRead takes a read's blocks. It reports whether that is the first read of the
// first block, and whether the last is on the view's list.
func (f *following) noteRead(ids []block.ID, file tree.Link, now time.Time) (first, listed bool) {
	f.Lock()
	changed := false
	for i, id := range ids {
		var fresh bool
		if fresh, listed = f.Read(id, now); fresh {
			f.trail.read(id, file, listed)
		}
		first, changed = first || fresh && i == 0, changed || fresh
	}
	if changed {
		f.actLocked(now)
	}
	f.Unlock()
	if first {
		f.opened(ids[0].Stub.Ino)
	}
	return first, listed
}

// missed completes the miss of a read that had to ask a store.
func (f *following) missed(id block.ID, m prefetch.Miss) prefetch.Miss {
	f.update(func(time.Time) { m = f.Missed(id, m) })
	return m
}

func (f *following) code(file tree.Ino) { f.update(func(now time.Time) { f.Code(file, now) }) }

func (f *following) crowd() int64 {
	f.Lock()
	defer f.Unlock()
	return f.Crowd()
}

func (f *following) turn() int {
	f.Lock()
	defer f.Unlock()
	return f.Turn(time.Now())
}

// fetching tells the policy that a read lacks a block, until done is called.
func (f *following) fetching() (done func()) {
	f.Lock()
	defer f.Unlock()
	f.Fetching()
	return func() {
		f.Lock()
		defer f.Unlock()
		f.Fetched(time.Now())
	}
}

func (f *following) onList(id block.ID) bool {
	f.Lock()
	defer f.Unlock()
	return f.Listed(id)
}

// actLocked starts the calls that are due.
func (f *following) actLocked(now time.Time) {
	v := f.view
	if v.ctx.Err() != nil {
		return
	}
	budget := &v.budget
	if v.looksAhead() {
		budget = nil
	}
	for order, ok := f.NextPack(budget); ok; order, ok = f.NextPack(budget) {
		go f.fetchPack(order)
	}
	if f.HasQuestion() {
		go f.ask(f.Question())
	}
	if at, due := f.NextReport(now); due && (f.reportAt.IsZero() || f.reportAt.After(at) && f.reportAt.After(now)) {
		if f.reportDue != nil {
			f.reportDue.Stop()
		}
		f.reportAt, f.reportDue = now.Add(max(at.Sub(now), 0)), time.AfterFunc(at.Sub(now), f.report)
	}
}

// update applies the result of a call.
func (f *following) update(change func(now time.Time)) {
	f.Update(func() {
		now := time.Now()
		f.Lags(int(f.view.host.site.Stretch(1)))
		change(now)
		f.actLocked(now)
	})
}

func (f *following) report() {
	v := f.view
	var report *pb.PathReport
	f.update(func(now time.Time) {
		f.reportAt = time.Time{}
		if at, due := f.NextReport(now); due && !at.After(now) {
			report = f.Report(now)
		}
	})
	if report == nil {
		return
	}
	report.View, report.Job, report.User, report.LookAhead = v.id, v.job, v.options.User, v.looksAhead()
	report.Snapshot, report.Names = pb.FromVersion(v.version), f.trail.namesOf(report.Path)
	ctx, cancel := site.WithTimeout(v.ctx, listTimeout, v.host.site.Stretch)
	defer cancel()
	place, _ := v.host.site.HomeLists().Report(ctx, report)
	f.update(func(now time.Time) {
		f.Placed(place, now)
		v.budget.Lead(f.Crowd())
	})
}

func (f *following) ask(q prefetch.Question) {
	v := f.view
	lists := v.host.site.Lists()
	if q.Home {
		lists = v.host.site.HomeLists()
	}
	ctx, cancel := site.WithTimeout(v.ctx, listTimeout, v.host.site.Stretch)
	defer cancel()
	reply, _ := lists.Follow(ctx, q.FollowRequest)
	f.update(func(time.Time) { f.Answered(q, reply) })
}

func (f *following) fetchPack(order prefetch.PackOrder) {
	frames, err := f.view.bringPack(want{tally: &f.view.stats.list, sawPack: f.notePack}, order.Segment)
	f.update(func(now time.Time) {
		if f.Landed(order, frames, err); err == nil {
			f.Advanced(now)
		}
	})
}

// await waits while the view's list may be about to bring a block, for a read that first did so at `first`.
func (f *following) await(ctx context.Context, id block.ID, first time.Time) {
	v := f.view
	began := time.Now()
	left := max(v.hintWait(math.MaxInt64)-began.Sub(first), 0)
	waitLimit := func() time.Duration {
		if v.host.hasLocal(id) || v.ctx.Err() != nil { // A view whose pin has ended asks for no list.
			return 0
		}
		return min(v.host.site.Stretch(f.WaitLimit(id, began)), left)
	}
	f.Lock()
	defer f.Unlock()
	limit := waitLimit()
	if limit == 0 || v.returning.missed() {
		return
	}
	f.Waits()
	f.actLocked(began)
	for ; time.Since(began) < limit && ctx.Err() == nil; limit = waitLimit() {
		f.Unlock()
		f.AwaitFor(ctx, limit-time.Since(began), func() bool { return waitLimit() != limit })
		f.Lock()
	}
	waited := time.Since(began)
	f.Waited(id, waited, limit > 0 && ctx.Err() == nil)
	v.stats.listNanos.Add(int64(waited))
	if f.Cold() {
		v.stats.waitedCold(waited)
	}
}

func (f *following) hasOpened(file tree.Stub) bool {
	f.Lock()
	defer f.Unlock()
	return f.Seen(block.ID{Stub: file})
}

func (f *following) isFront() bool {
	f.Lock()
	defer f.Unlock()
	return f.Front()
}

func (f *following) takes(dir tree.Ino) { f.update(func(time.Time) { f.Takes(dir) }) }

func (f *following) givesWay() { f.update(func(time.Time) { f.GivesWay() }) }

func (f *following) taken(dirs []tree.Ino) bool {
	f.Lock()
	defer f.Unlock()
	return f.Taken(dirs)
}

// notePack stops a list's packs if the disk had nearly all of this one.
func (f *following) notePack(frames []block.Frame) {
	var all, had int
	for _, frame := range frames {
		id := frame.ID()
		if all += id.Len(); f.view.host.disk.Has(id) {
			had += id.Len()
		}
	}
	if had > all/8*7 {
		f.view.returning.note(maxReturning)
		f.Update(f.HadPack)
	}
}
