package view

import (
	"context"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

// A view guides a loader: it says which names and blocks the job will want next, and only those that this machine has.
// It does so along its list (route.go), over a front's region (survey.go) and ahead of a stream from the disk (lead.go).
//
// The kernel then answers the job without asking the view. So a list or a stream leaves some pages out, as marks, whose
// reads tell how far the job has come. A front hears which files the job opens. The view tells its policies as if it had served those reads.

const (
	// loaderIdle ends a loader that has had no errands, and no news of the job.
	loaderIdle = 30 * time.Second
	// loaderRest follows a loader's failure, so that one that keeps dying costs little.
	loaderRest = time.Second
	// roomInterval is how often a fill that lacks room looks whether its loader has made some.
	roomInterval = 250 * time.Millisecond
)

// Loader is what a view needs of a loader.Loader.
type Loader interface {
	// Load runs errands in order, and sets their Pushed. fill gets the start of an errand's part, and may use
	// into's spare capacity. After an error, which the end of the context causes too, the loader is of no more use.
	Load(_ context.Context, _ []list.Errand, fill func(e list.Errand, into []byte) bool) error
	// TakeTurn sets its priority among the loaders of the machine.
	TakeTurn(int)
	// News reports the files that programs have opened since its last call, in the directories that it watches.
	News(opened func(tree.Link))
	// AwaitNews returns once there may be some, and within a fraction of a second.
	AwaitNews()
	Close()
}

// guiding is the view's part in its loaders.
type guiding struct {
	view   *View
	follow *following
	trail  *trail
	fills  *filling
	ahead  *readingAhead
	read   func(tree.Stub, []byte, int64) // is told of bytes that go into the kernel

	// These are nil unless the view has loaders.
	start   func(listens bool) Loader
	hands   chan struct{} // has one for each batch that is under way
	regions chan region

	route   route
	heard   heard
	entered entered
	lead    leading

	mu      sync.Mutex
	current *shift // or nil
	failed  time.Time
}

// shift is the life of one loader.
type shift struct {
	Loader
	listens bool
	ctx     context.Context
	end     context.CancelFunc
	idle    *time.Timer
	batches sync.WaitGroup
}

// Guide has the view start a loader whenever it has errands and none. start returns nil if it can't. Call Guide before any read.
func (v *View) Guide(start func(listens bool) Loader) {
	u := &v.policies.guide
	u.start, u.hands = start, make(chan struct{}, list.Hands)
	u.regions, u.lead.stretches = make(chan region, maxQueuedRegions), make(chan stretch, maxLead/leadStep)
	v.background.Go(u.followLists)
	v.background.Go(u.surveyRegions)
	v.background.Go(u.leadStreams)
}

// Ahead is the context of a loader's calls. They fail if they would wait for another machine,
// since the job may be waiting behind them. No policy takes them for the job's.
var Ahead = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// spawn waits for a free hand, and has it do some work in the background. It reports false once the view has ended.
func (u *guiding) spawn(work func()) bool {
	select {
	case u.hands <- struct{}{}:
	case <-u.view.ctx.Done():
		return false
	}
	u.view.background.Go(func() {
		work()
		<-u.hands
	})
	return true
}

// load has a loader run errands, and reports whether one has.
func (u *guiding) load(errands []list.Errand) bool {
	if len(errands) == 0 {
		return true
	}
	s := u.join(false)
	if s == nil {
		return false
	}
	defer s.batches.Done()
	return u.loadIn(s, errands)
}

// loadIn is load for a caller that has joined a shift.
func (u *guiding) loadIn(s *shift, errands []list.Errand) bool {
	s.idle.Reset(loaderIdle)
	s.TakeTurn(u.view.Turn())
	err := s.Load(s.ctx, errands, u.fill)
	for _, e := range errands {
		u.view.stats.loader.FetchedBytes.Add(e.Pushed)
	}
	if err != nil && s.ctx.Err() == nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.failed = time.Now()
		s.end()
	}
	return err == nil
}

// join returns the shift that has counted one more batch, or nil if there can be none now.
func (u *guiding) join(listens bool) *shift {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.current != nil && listens && !u.current.listens {
		u.current.end()
	}
	if u.current == nil || u.current.ctx.Err() != nil {
		if u.view.ctx.Err() != nil || time.Since(u.failed) < loaderRest {
			return nil
		}
		l := u.start(listens)
		if l == nil {
			u.failed = time.Now()
			return nil
		}
		u.current = u.newShift(l, listens)
	}
	u.current.idle.Reset(loaderIdle)
	u.current.batches.Add(1)
	return u.current
}

func (u *guiding) newShift(l Loader, listens bool) *shift {
	s := &shift{Loader: l, listens: listens}
	s.ctx, s.end = context.WithCancel(u.view.ctx)
	s.idle = time.AfterFunc(loaderIdle, s.end)
	u.view.background.Go(func() {
		if listens {
			u.listen(s)
		}
		<-s.ctx.Done()
		u.mu.Lock()
		if u.current == s { // No batch joins after this.
			u.current = nil
		}
		u.mu.Unlock()
		s.batches.Wait()
		s.idle.Stop()
		s.Close()
	})
	return s
}

// fill names the bytes by the stub that this view has for the errand's file, so it can give no other's.
func (u *guiding) fill(e list.Errand, into []byte) bool {
	v, id := u.view, block.ID{Stub: e.File, Index: e.Part.Start / block.Size}
	skip := int(e.Part.Start - id.Offset())
	if !v.host.memory.Lend(id, skip, into) && !v.copyFromDisk(id, skip, into) {
		return false
	}
	u.read(e.File, into, e.Part.Start)
	return true
}

func wholeOf(id block.ID) tree.Range {
	return tree.Range{Start: id.Offset(), End: id.Offset() + int64(id.Len())}
}

// credit counts bytes that the job has read from a loader's pages.
func (u *guiding) credit(bytes int64) {
	v := u.view
	v.stats.loader.ReadBytes.Add(bytes)
	v.stats.read.Add(bytes)
	v.budget.Earn(bytes)
	v.pool.Read(bytes)
}

// awaitRoom waits a moment, and reports whether a loader has meanwhile taken blocks, which gives up their room in the cache.
func (u *guiding) awaitRoom() bool {
	v := u.view
	before := v.stats.loader.FetchedBytes.Load()
	return u.start != nil && monitor.Sleep(v.ctx, roomInterval) && v.stats.loader.FetchedBytes.Load() > before
}
