package view

import (
	"context"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
)

// policies fetch what a job hasn't asked for yet. The view tells them what the job does, by the
// events in this file, and they use the view to list and to bring. None of them can change an answer.
type policies struct {
	orders ordering     // the lists that the job has given
	ahead  readingAhead // within a file
	nearby guessing     // the files beside one that the job waits for
	fills  filling      // whole regions
	sets   covering     // data sets
	follow following    // a reading list, which the view leads or follows
	trail  trail        // the names for that list
	guide  guiding      // loaders

	loading  loading
	starting starting
	forecast forecast

	// onRead are told of each read, in order.
	onRead []func(context.Context, readEvent) readEvent
}

// readEvent is a read of the job's, before it looks for its blocks. It is passed by value, so that it costs no allocation.
type readEvent struct {
	file prefetch.File
	dir  tree.Ino
	part tree.Range
	at   time.Time

	// The policies fill in the rest, for those after them and for the view.
	first  bool // no read has touched its first block before
	listed bool // its end is on the view's list
	class  pb.Class
}

// blocks appends those that the read touches.
func (e *readEvent) blocks(to []block.ID) []block.ID {
	return block.Span(to, e.file.Stub, e.part.Start, e.part.End)
}

func (e *readEvent) streaming() bool { return e.class == pb.Class_CLASS_AHEAD }

// opensFile reports whether this is the first read of its file's start.
func (e *readEvent) opensFile() bool { return e.first && e.part.Start == 0 }

// start runs the policies until the view closes.
func (p *policies) start(v *View) {
	capacity := v.host.memory.Capacity()
	p.loading.view, p.trail.view, p.orders.view = v, v, v
	p.starting.view, p.starting.loading = v, &p.loading
	p.ahead = readingAhead{view: v, loading: &p.loading, readThrough: p.missedInRegion, Files: prefetch.NewFiles(capacity)}
	p.ahead.fetch = p.ahead.fetchLocked
	p.follow = following{view: v, trail: &p.trail, opened: p.opened, Follower: prefetch.NewFollower(list.TurnOf(v.id), capacity)}
	p.nearby = guessing{view: v, fills: &p.fills, forecast: &p.forecast, hasOpened: p.follow.hasOpened, latest: make(chan missedFile, 1)}
	p.fills = filling{
		view: v, forecast: &p.forecast, hasOpened: p.follow.hasOpened, guide: &p.guide, crowd: p.follow.crowd, starting: &p.starting,
		Regions: prefetch.NewRegions(), misses: make(chan miss, maxQueuedMisses),
	}
	p.sets = covering{view: v, forecast: &p.forecast, filling: p.fills.underWay, events: make(chan setEvent, maxQueuedMisses)}
	p.forecast.read = &v.stats.read
	p.guide = guiding{view: v, follow: &p.follow, trail: &p.trail, fills: &p.fills, ahead: &p.ahead, read: p.read}
	p.onRead = append(p.onRead, p.starting.reading, p.guide.hearing, p.guide.passing, p.follow.reading, p.sets.reading, p.guide.moved, p.guide.catchUp, p.ahead.reading, p.guide.askForLead)

	v.background.Go(p.fills.run)
	v.background.Go(p.sets.run)
	for range guessesOut {
		v.background.Go(p.nearby.run)
	}
}

// looked is the event of a lookup, or with an empty name of a listing.
func (p *policies) looked(dir tree.Ino, name string) {
	p.guide.hear()
	p.trail.look(dir, name)
}

// entered is the event of a directory's lookup.
func (p *policies) entered(dir tree.Ino) {
	if p.guide.start != nil {
		p.guide.entered.add(dir)
	}
}

// reading is the event of a read. It may wait for the view's list. One that the job has announced
// says nothing of other files, so the policies that guess at those hear nothing of it.
func (p *policies) reading(ctx context.Context, e readEvent) readEvent {
	if e = p.orders.reading(e); e.file.Ordered {
		return p.guide.askForLead(ctx, p.ahead.reading(ctx, e))
	}
	for _, tell := range p.onRead {
		e = tell(ctx, e)
	}
	return e
}

// opened is the event of a file's first read.
func (p *policies) opened(file tree.Ino) {
	p.nearby.opened(file)
	p.forecast.opened(file)
	p.fills.opened.add(file)
}

// lacking is the event of a read whose blocks aren't all here, until done is called. The read calls
// await before it asks for them, which returns once no policy is about to bring them.
func (p *policies) lacking() (done func()) { return p.follow.fetching() }

func (p *policies) await(ctx context.Context, e *readEvent, ids []block.ID) {
	if e.file.Ordered || !e.listed && e.file.Size > block.Size { // A long file has waited for the list already.
		return
	}
	first := time.Now()
	for _, id := range ids {
		p.follow.await(ctx, id, first)
	}
}

// asking is the event of a read that is about to ask a store.
func (p *policies) asking(e *readEvent, now time.Time) {
	cold := prefetch.Miss{First: e.opensFile(), Cold: true}
	if !e.file.Ordered && p.loading.cold.lasts(now) && cold.Counts(e.file.Stub, p.loading.view.looksAhead()) {
		p.nearby.expect(missedFile{e.file.Ino, e.dir})
		p.fills.expect(e.dir)
	}
}

// missed is the event of a read that a store has answered.
func (p *policies) missed(file prefetch.File, id block.ID, m prefetch.Miss) {
	now := time.Now()
	defer p.ahead.missed(file, m, now)
	if file.Ordered {
		return
	}
	p.orders.missed(file.Ino, m.Dir)
	whole := p.follow.missed(id, m)
	if whole.Cold {
		p.loading.cold.renew(now)
		whole.Loading = p.loading.lasts(now)
	}
	p.missedInRegion(file.Stub, whole)
}

func (p *policies) missedInRegion(file tree.Stub, m prefetch.Miss) {
	p.fills.missed(file, m)
	p.sets.missed(file, m)
}

// answering is the event of a read that has its bytes. It may wait a moment for the view's loader.
func (p *policies) answering(ctx context.Context, e *readEvent) { p.guide.gate(ctx, e) }

// read is the event of bytes that have been read, by the job or its loader.
func (p *policies) read(file tree.Stub, bytes []byte, offset int64) {
	if file.Size > block.Size && beginsCode(bytes, offset) {
		p.follow.code(file.Ino)
		p.loading.code.renew(time.Now())
		p.ahead.code(file.Ino)
	}
}

// isCold reports whether some of a file that is being read has had to cross the link.
func (p *policies) isCold(file tree.Ino) bool { return p.orders.isCold(file) || p.ahead.isCold(file) }

// count brings the view's counters up to date, and returns the bytes of look-ahead.
func (p *policies) count() (lookAhead, unread int64) {
	p.guide.hear()
	return p.forecast.bytes()
}

// Turn returns the view's priority on its machine, from 0 down to list.LastTurn.
func (v *View) Turn() int { return v.policies.follow.turn() }
