package view

import (
	"context"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/trail"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
)

// A view shares the order in which it reads small files through package trail. It
// either leads, and reports what it reads, or follows, and fetches in bulk the
// hydrated files that it is told come next. A follower that has caught up waits
// for the leader's next report: in step with it, every file would be a call.
const (
	// The window of files fetched ahead grows with the hints that proved right.
	firstWindow    = 16
	maxWindow      = trail.MaxFiles / 2
	maxWindowBytes = 64 << 20
	keptBehind     = 1024 // hints, for parallel readers
	// maxLarge is the most large files in a row that go on a trail.
	maxLarge = 3

	// So many unexpected files in a row mean that the job has left the trail. Each
	// trail that led nowhere doubles it.
	strayLimit = 8
	maxBackoff = 8

	// A leader reports after a tenth of the time that it has led, so that batches grow
	// while its followers lose little. A crowd makes it wait longer from the start.
	minReportGap = 20 * time.Millisecond
	// fullReport is a batch that is worth reporting at once.
	fullReport = 512
	// leadSlack covers a leader's wait for one cold file.
	leadSlack = 150 * time.Millisecond

	hitAfterglow = time.Second
)

type hint struct {
	file  tree.Stub
	total int64 // the length of all hints up to and including this one
}

// trailState is guarded by its monitor.
type trailState struct {
	monitor.Monitor

	path      []tree.Stub   // the last file that was hinted or reported, and those read since
	large     []tree.Stub   // read since the last small file
	coldWaits int32         // along path
	leading   time.Time     // since when; zero for a follower
	followers int32         // that waited for its last report
	crowdGap  time.Duration // the least between reports, as the service last said
	strays    int
	backoff   int

	hints           []hint
	index           map[tree.Ino]int // into hints
	cursor, fetched int              // into hints: the next to be read, and to be fetched
	hits            int
	newest          uint64 // of the hints' content versions
	lastHit         time.Time
	ended           bool      // nothing is known to follow the hints
	leaderWaits     int32     // cold waits that the leader had on this view's behalf
	expected        time.Time // until when a reader may wait for the answer to a call
}

func (t *trailState) window() int { return min(firstWindow+4*t.hits, maxWindow) }

func (t *trailState) lost() bool {
	if t.cursor == len(t.hints) && t.backoff == 0 {
		return t.strays > 0
	}
	return t.strays >= strayLimit<<t.backoff
}

// due reports whether there is a call to make.
func (t *trailState) due() bool {
	if !t.leading.IsZero() {
		return len(t.path) > 1
	}
	return t.lost() || len(t.hints) > 0 && !t.ended && len(t.hints)-t.cursor < t.window()
}

// wake has followTrail make a call that is due, and lets readers wait for it: the
// longer, the more the trail has proved itself.
func (t *trailState) wake() {
	if filling := !t.leading.IsZero() && len(t.path) > 2+maxLarge && len(t.path) < fullReport; t.due() && !filling {
		if t.leading.IsZero() && t.expected.IsZero() {
			t.expected = time.Now().Add(min(leadSlack+2*t.crowdGap+time.Duration(t.hits)*10*time.Millisecond, trail.MaxLead+leadSlack))
		}
		t.NotifyLocked()
	}
}

func (t *trailState) undecided(file tree.Ino) bool {
	_, hinted := t.index[file]
	return !hinted && t.cursor == len(t.hints) && !t.expected.IsZero()
}

// following reports whether the trail is serving this view's small files, and if so
// the newest snapshot in which the contents of one of its hints appeared.
func (t *trailState) following() (newest uint64, following bool) {
	t.Lock()
	defer t.Unlock()
	return t.newest, t.leading.IsZero() && t.hits >= strayLimit && t.strays < strayLimit
}

// alone reports that the view leads, and that nobody waits for its reports.
func (t *trailState) alone() bool {
	t.Lock()
	defer t.Unlock()
	return !t.leading.IsZero() && t.followers == 0
}

// amidHints reports whether a hint has just proved right. What the view reads then,
// large files too, others have most likely read before it.
func (t *trailState) amidHints() bool {
	t.Lock()
	defer t.Unlock()
	return time.Since(t.lastHit) < hitAfterglow
}

// noteWait returns how many readers a wait for a store has held up.
func (t *trailState) noteWait(cold bool) (crowd int64) {
	t.Lock()
	defer t.Unlock()
	if cold {
		t.coldWaits++
	}
	return 1 + int64(t.followers)
}

// step notes the first read of a file, before that read looks in the cache.
func (v *View) step(ctx context.Context, e *tree.Entry) {
	t, file := &v.trail, e.Stub()
	t.Lock()
	defer t.Unlock()
	if file.Size > smallFile {
		// Only a small file after it tells a library from the start of a job's own data.
		t.large = append(t.large[:min(len(t.large), maxLarge)], file)
		return
	}
	large := t.large
	if t.large = nil; len(large) > maxLarge {
		large = nil
	}
	patience := time.Until(t.expected)
	if timeout := v.options.ReadTimeout; timeout > 0 {
		patience = min(patience, timeout/4)
	}
	if patience > 0 && t.undecided(file.Ino) && !v.host.blocks.has(block.ID{Stub: file}) {
		started := time.Now()
		t.Unlock()
		t.AwaitFor(ctx, patience, func() bool { return !t.undecided(file.Ino) })
		if t.Lock(); t.leaderWaits > 0 {
			v.stats.waitedCold(time.Since(started))
		}
	}
	if at, hinted := t.index[file.Ino]; hinted {
		t.hits, t.strays, t.path = t.hits+1, 0, append(t.path[:0], file)
		t.cursor, t.fetched, t.lastHit = max(t.cursor, at+1), max(t.fetched, at), time.Now()
		v.fetchHints()
		if t.leaderWaits > 0 {
			// Followers wait for the source too, through the leader, and have budgets of
			// their own to look ahead with.
			t.leaderWaits--
			v.regions.noteMiss(miss{dir: e.Parent, file: file, waited: maxWorthwhile, crowd: 2, cold: true})
		}
	} else {
		if t.strays++; len(t.path)+len(large) >= trail.MaxFiles {
			t.path = t.path[:0]
		}
		t.path = append(append(t.path, large...), file)
	}
	t.wake()
}

// hintLength is the most that is fetched of one file. Read-ahead goes on from there.
func (v *View) hintLength() int64 { return max(v.nearLimit(), smallFile) }

// fetchHints fills the window once half of it is free. The caller has the lock.
func (v *View) fetchHints() {
	t := &v.trail
	within := func(end, files int, bytes int64) bool {
		return end <= t.cursor || end-t.cursor <= files && t.hints[end-1].total-t.hints[t.cursor].total <= bytes
	}
	files, bytes := t.window(), min(maxWindowBytes, v.host.blocks.capacity/4*3)
	if t.fetched == len(t.hints) || !within(t.fetched, files/2, bytes/2) || !v.host.guesses.TryAcquire(1) {
		return
	}
	var ids []block.ID
	for ; t.fetched < len(t.hints) && within(t.fetched+1, files, bytes); t.fetched++ {
		ids = block.Span(ids, t.hints[t.fetched].file, 0, v.hintLength())
	}
	finish := v.bring(site.Ask{HydratedOnly: true, Popular: true})(ids)
	go func() {
		defer v.host.guesses.Release(1)
		finish()
	}()
}

// followTrail makes the calls that fall due, until the view closes.
func (v *View) followTrail() {
	t := &v.trail
	for {
		var request *pb.StepRequest
		var gap time.Duration
		if !t.Await(v.ctx, func() bool {
			if t.due() {
				request, gap = t.request(v.id)
			}
			return request != nil
		}) {
			return
		}
		reply, err := v.host.site.Trail().Step(v.ctx, request)
		t.Update(func() { v.takeHints(reply) })
		if err != nil {
			gap = trail.MaxGap
		} else if !reply.Lead {
			continue
		}
		t.AwaitFor(v.ctx, gap, func() bool { return err == nil && len(t.path) >= fullReport })
	}
}

// request asks what follows the hints, or reports the path if they are no use. It
// also returns when the next report would be due.
func (t *trailState) request(view uint64) (*pb.StepRequest, time.Duration) {
	request, gap := &pb.StepRequest{View: view, Want: int32(2 * t.window())}, max(minReportGap, t.crowdGap)
	switch {
	case !t.leading.IsZero():
		gap = min(max(gap, time.Since(t.leading)/10), trail.MaxGap)
	case !t.lost():
		request.Path = pb.FromStubs([]tree.Stub{t.hints[len(t.hints)-1].file})
		return request, 0
	case t.hits >= strayLimit:
		t.backoff = 0
	case t.cursor < len(t.hints):
		t.backoff = min(t.backoff+1, maxBackoff)
	}
	request.Path, request.ColdWaits, request.LeadMillis = pb.FromStubs(t.path), t.coldWaits, int32((2*gap + leadSlack).Milliseconds())
	t.path, t.coldWaits, t.strays = append(t.path[:0], t.path[len(t.path)-1]), 0, 0
	if t.cursor < len(t.hints) {
		t.hits = 0
	}
	t.hints, t.index, t.cursor, t.fetched, t.newest = nil, nil, 0, 0, 0
	return request, gap
}

// takeHints acts on a reply, which is nil after an error. The caller has the lock.
func (v *View) takeHints(reply *pb.StepReply) {
	t := &v.trail
	if !reply.GetLead() {
		t.leading = time.Time{}
	} else if t.leading.IsZero() {
		t.leading = time.Now()
	}
	if drop := t.cursor - keptBehind; drop > 0 {
		t.hints, t.cursor, t.fetched = t.hints[drop:], keptBehind, max(t.fetched-drop, 0)
	}
	t.index = make(map[tree.Ino]int, len(t.hints)+len(reply.GetAhead().GetInos()))
	var total int64
	for i, h := range t.hints {
		t.index[h.file.Ino], total = i, h.total
	}
	before := len(t.hints)
	for _, file := range reply.GetAhead().Tree() {
		if _, repeated := t.index[file.Ino]; !repeated && !v.regions.get(file.Ino).read {
			total += min(file.Size, v.hintLength())
			t.newest = max(t.newest, file.Version.Number)
			t.index[file.Ino], t.hints = len(t.hints), append(t.hints, hint{file, total})
		}
	}
	t.ended, t.expected, t.leaderWaits = len(t.hints) == before, time.Time{}, reply.GetColdWaits()
	t.followers, t.crowdGap = reply.GetFollowers(), min(time.Duration(reply.GetGapMillis())*time.Millisecond, trail.MaxGap)
	if !t.ended {
		t.strays = 0
	}
	v.fetchHints()
	t.wake()
}
