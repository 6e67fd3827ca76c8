package view

import (
	"bytes"
	"context"
	"debug/elf"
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
	monitor.Monitor // guards all of it, and wakes the reads that wait for the list
	*prefetch.Follower
	reportDue *time.Timer
	reportAt  time.Time // zero unless that is running
}

// noteRead tells the policy of a read's blocks. It reports whether that is the first read of the
// first block, and whether the last is on the view's list.
func (v *View) noteRead(ids []block.ID, file tree.Link, now time.Time) (first, listed bool) {
	f := &v.follow
	f.Lock()
	defer f.Unlock()
	changed := false
	for i, id := range ids {
		var fresh bool
		if fresh, listed = f.Read(id, now); fresh {
			v.trail.read(id, file, listed)
		}
		first, changed = first || fresh && i == 0, changed || fresh
	}
	if changed {
		v.actOnListLocked(now)
	}
	return first, listed
}

// beginsCode reports whether bytes of a file are the start of a program or a shared library.
func beginsCode(read []byte, offset int64) bool {
	return offset == 0 && bytes.HasPrefix(read, []byte(elf.ELFMAG))
}

// noteStart tells the policies if bytes that have been read begin code.
func (v *View) noteStart(file *tree.Entry, read []byte, offset int64) {
	if file.Size > block.Size && beginsCode(read, offset) {
		v.updateList(func(now time.Time) { v.follow.Code(file.Ino, now) })
		v.fills.code.renew(time.Now())
		v.files.Lock()
		defer v.files.Unlock()
		v.files.Code(file.Ino)
	}
}

// noteFetch tells the policy that a read lacks a block, until done is called.
func (v *View) noteFetch() (done func()) {
	f := &v.follow
	f.Lock()
	defer f.Unlock()
	f.Fetching()
	return func() {
		f.Lock()
		defer f.Unlock()
		f.Fetched(time.Now())
	}
}

func (v *View) onList(id block.ID) bool {
	v.follow.Lock()
	defer v.follow.Unlock()
	return v.follow.Listed(id)
}

// Turn returns the view's priority on its machine, from 0 down to list.LastTurn.
func (v *View) Turn() int {
	v.follow.Lock()
	defer v.follow.Unlock()
	return v.follow.Turn(time.Now())
}

// actOnListLocked starts the calls that are due.
func (v *View) actOnListLocked(now time.Time) {
	f := &v.follow
	if v.ctx.Err() != nil {
		return
	}
	budget := &v.budget
	if v.looksAhead() {
		budget = nil
	}
	for order, ok := f.NextPack(budget); ok; order, ok = f.NextPack(budget) {
		go v.fetchPack(order)
	}
	if f.HasQuestion() {
		go v.askList(f.Question())
	}
	if at, due := f.NextReport(now); due && (f.reportAt.IsZero() || f.reportAt.After(at) && f.reportAt.After(now)) {
		if f.reportDue != nil {
			f.reportDue.Stop()
		}
		f.reportAt, f.reportDue = now.Add(max(at.Sub(now), 0)), time.AfterFunc(at.Sub(now), v.report)
	}
}

// updateList applies the result of a call.
func (v *View) updateList(change func(now time.Time)) {
	v.follow.Update(func() {
		now := time.Now()
		v.follow.Lags(int(v.host.site.Stretch(1)))
		change(now)
		v.actOnListLocked(now)
	})
}

func (v *View) report() {
	f := &v.follow
	var report *pb.PathReport
	v.updateList(func(now time.Time) {
		f.reportAt = time.Time{}
		if at, due := f.NextReport(now); due && !at.After(now) {
			report = f.Report(now)
		}
	})
	if report == nil {
		return
	}
	report.View, report.Job, report.User, report.LookAhead = v.id, v.job, v.options.User, v.looksAhead()
	report.Snapshot, report.Names = pb.FromVersion(v.version), v.namesOf(report.Path)
	ctx, cancel := site.WithTimeout(v.ctx, listTimeout, v.host.site.Stretch)
	defer cancel()
	place, _ := v.host.site.HomeLists().Report(ctx, report)
	v.updateList(func(now time.Time) {
		f.Placed(place, now)
		v.budget.Lead(f.Crowd())
	})
}

func (v *View) askList(q prefetch.Question) {
	lists := v.host.site.Lists()
	if q.Home {
		lists = v.host.site.HomeLists()
	}
	ctx, cancel := site.WithTimeout(v.ctx, listTimeout, v.host.site.Stretch)
	defer cancel()
	reply, _ := lists.Follow(ctx, q.FollowRequest)
	v.updateList(func(time.Time) { v.follow.Answered(q, reply) })
}

func (v *View) fetchPack(order prefetch.PackOrder) {
	frames, err := v.bringPack(want{tally: &v.stats.list}, order.Segment)
	v.updateList(func(now time.Time) {
		if v.follow.Landed(order, frames, err); err == nil {
			v.follow.Advanced(now)
		}
	})
}

// awaitList waits while the view's list may be about to bring a block, for a read that first did so at `first`.
func (v *View) awaitList(ctx context.Context, id block.ID, first time.Time) {
	f, began := &v.follow, time.Now()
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
	v.actOnListLocked(began)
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
