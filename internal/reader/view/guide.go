package view

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

// A view guides a runner: it says which names and blocks the job will want next, along its list
// (route.go) or over a front's region (survey.go), and only those that this machine has. The kernel then
// answers the job without asking the view. So the view hears which files the job reads from the
// runner, and tells its policies as if it had served those reads itself (given.go).

const (
	// runnerIdle ends a runner whose files the job has stopped opening.
	runnerIdle = 30 * time.Second
	// runnerRest follows a runner's end, so that one that keeps dying costs little.
	runnerRest = time.Second
	// spareInterval is how often a view with errands asks for a runner, while no core is spare.
	spareInterval = 50 * time.Millisecond
	// roomInterval is how often a fill that lacks room looks whether its runner has made some.
	roomInterval = 250 * time.Millisecond
	// newsInterval lets news of the job's reads gather. Each round wakes several threads.
	newsInterval = 10 * time.Millisecond
)

// Runner is what a view needs of a runner.Runner.
type Runner interface {
	// Send waits while the runner is busy, or no core is spare. An error means that it has ended.
	Send(context.Context, []list.Errand) error
	// News reports the files that programs have read since its last call, in the directories of Read errands.
	News(read func(tree.Link))
	// AwaitNews returns once there may be some, and within a fraction of a second.
	AwaitNews() (alive bool)
	Close()
}

// guiding is the view's part in its runners.
type guiding struct {
	view   *View
	follow *following
	trail  *trail
	fills  *filling
	ahead  *readingAhead

	regions  chan region // nil unless the view has runners
	given    atomic.Pointer[given]
	lead     leading
	guest    atomic.Bool // another user than the view's can watch the runner
	preluded uint64      // the last list that has had a prelude, under the lock of follow
}

// Duty is what a runner is started for, which decides how it shares the machine's cores.
type Duty int

// The duties.
const (
	// Help saves one job's time, and so is for spare cores.
	Help Duty = iota
	// Lead is for the front of a large crowd, none of whom can finish before it.
	Lead
	// Prelude is for cores that would otherwise idle.
	Prelude
)

// Guide has the view start a runner whenever it has errands. start returns nil while that isn't
// worth it. Call Guide before any read.
func (v *View) Guide(start func(Duty) Runner) { v.policies.guide.begin(start) }

func (u *guiding) begin(start func(Duty) Runner) {
	v := u.view
	u.regions = make(chan region, maxQueuedRegions)
	u.lead.stretches = make(chan stretch, maxLead/leadStep)
	var duty Duty
	hasErrands := func() bool {
		_, follows := u.follow.Place()
		if duty = Help; u.follow.LeadsCrowd() {
			duty = Lead
		} else if u.preludeDue() {
			duty = Prelude
		}
		return follows || duty == Prelude || len(u.lead.stretches) > 0 || len(u.regions) > 0 && u.follow.Front()
	}
	v.background.Go(func() {
		for read := int64(-1); u.follow.Await(v.ctx, func() bool { return hasErrands() && v.stats.read.Load() != read }); {
			read = v.stats.read.Load() // A job that has stopped needs no runner.
			switch r := start(duty); {
			case r == nil:
				monitor.Sleep(v.ctx, spareInterval)
			case duty == Prelude:
				u.playPrelude(v.ctx, r)
				r.Close()
			default:
				u.guideOne(r)
				read = v.stats.read.Load()
				monitor.Sleep(v.ctx, runnerRest)
			}
		}
	})
}

// RunAs says for which user the next runner works, and whether others can watch it.
func (v *View) RunAs(uid uint32, watched bool) {
	v.policies.guide.guest.Store(watched || uid != v.options.User)
}

// runnersAuthor returns the author of the names that the runner may have, as in pb.FollowReply, or 0.
func (u *guiding) runnersAuthor() uint64 {
	v := u.view
	if u.guest.Load() {
		return 0
	}
	return uint64(v.options.User) + 1
}

// awaitRunner waits a moment, and reports whether a runner has meanwhile taken blocks, which gives up their room in the cache.
func (u *guiding) awaitRunner() bool {
	v := u.view
	before := v.stats.runner.FetchedBytes.Load()
	return u.given.Load() != nil && monitor.Sleep(v.ctx, roomInterval) && v.stats.runner.FetchedBytes.Load() > before
}

// guideOne returns when the runner has ended.
func (u *guiding) guideOne(r Runner) {
	v := u.view
	ctx, end := context.WithCancel(v.ctx)
	g := &given{guiding: u, runner: r, byName: map[tree.Link]*givenFile{}, byIno: map[tree.Ino]*givenFile{}}
	u.given.Store(g)
	var sending sync.WaitGroup
	sending.Go(func() { defer end(); g.followLists(ctx) })
	sending.Go(func() { defer end(); g.surveyRegions(ctx) })
	sending.Go(func() { defer end(); g.leadStreams(ctx) })
	sending.Go(func() {
		for u.follow.Await(ctx, u.preludeDue) {
			u.playPrelude(ctx, r)
		}
	})
	for last, opened := time.Now(), int64(0); time.Since(last) < runnerIdle && monitor.Sleep(ctx, newsInterval) && r.AwaitNews(); {
		u.hearRunner()
		if now := v.stats.runnerOpened.Load(); now != opened {
			last, opened = time.Now(), now
			u.follow.Update(func() {}) // The window has moved.
		}
	}
	end()
	sending.Wait()
	u.given.Store(nil)
	g.close()
}

// Ahead is a view as its runner sees it. A call fails if it would wait for another machine,
// since the job may be waiting behind it. No policy takes it for the job's.
type Ahead struct{ *View }

var noWait = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// Lookup is View.Lookup for a runner.
func (a Ahead) Lookup(_ context.Context, dir tree.Ino, name string) (tree.Entry, error) {
	return a.child(noWait, dir, name)
}

// ReadDir is View.ReadDir for a runner.
func (a Ahead) ReadDir(_ context.Context, dir tree.Ino, offset int64, yield func(*tree.Entry) bool) error {
	return a.readDir(noWait, dir, offset, tree.WithAttrs, yield)
}

// ReadAt is View.ReadAt for a runner, which is sent to no file with holes.
func (a Ahead) ReadAt(_ context.Context, file *tree.Entry, p []byte, offset int64) (int, error) {
	r := demand{view: a.View, readEvent: readEvent{part: tree.Range{Start: offset, End: min(offset+int64(len(p)), file.Size)}}}
	g := a.policies.guide.given.Load()
	if g == nil || file.Holes != "" || r.part.Len() <= 0 {
		return 0, noWait.Err()
	}
	r.into = p[:r.part.Len():len(p)]
	for _, id := range block.Span(make([]block.ID, 0, maxDemandBlocks), file.Stub(), r.part.Start, r.part.End) {
		if skip, into := r.partOf(id); !a.host.memory.Lend(id, skip, into) && !a.copyFromDisk(id, skip, into) {
			return 0, noWait.Err()
		}
	}
	a.policies.read(file, r.into, offset)
	g.served(file.Ino, r.part.Len())
	return len(r.into), nil
}
