package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/mem"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/link"
)

const (
	// This bounds the searches that the source's answer calls for, however many stores and readers there are.
	// It is far laxer than timing.searchRest, since a reader waits for each.
	promptCallsPerTick = 512
	// A block is searched for again after half its age, within these many ticks.
	minSearchTicks, maxWaitedSearchTicks, maxSearchTicks = 2, 16, 240
	// A source that answers pings, but has sent this store nothing for so many ticks, counts as unreachable.
	hungSourceTicks = 60
	// Readers move on from a store that is silent for so many ticks.
	silentTicks = 3
)

// searchTimer says when to search for a flight's block or a call's blocks. Zero is at once.
type searchTimer struct{ first, next time.Time }

// due also sets the next time, if this is one.
func (t *searchTimer) due(now time.Time, tick time.Duration, urgent bool) bool {
	if now.Before(t.next) {
		return false
	} else if t.first.IsZero() {
		t.first = now
	}
	most := maxSearchTicks * tick
	if urgent {
		most = maxWaitedSearchTicks * tick
	}
	t.next = now.Add(min(max(now.Sub(t.first)/2, minSearchTicks*tick), most))
	return true
}

// round is one search, for all that is due.
type round struct {
	flights []*flight
	calls   []*call
	refused bool // some flight is, and waits for nothing but a search, whether or not that is due
	// The blocks to ask every store about, and those to ask only their likely holders about.
	everywhere, likely map[block.ID]bool
}

// search finds the hydrated blocks that seek doesn't:
//
//   - Those that the source refuses, doubts, or can't be asked for, may be on any store: an evacuated
//     block, or one that a stand-in fetched. A link that is only busy starts no such search.
//   - Those that wait for room in a window have no flight yet, and mustn't wait behind cold ones.
//   - Those that a stand-in fetched while this store was paused or cut off. Their jobs have read them,
//     so they come first in the files' order, and each would take a turn from the block that is needed.
func (s *Store) search(ctx context.Context) {
	tick := s.timing.tick
	next := time.NewTimer(tick)
	defer next.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.flights.refused:
		case <-next.C:
		}
		unreachable := s.sourceUnreachable(ctx)
		if unreachable {
			s.blindSpots.Add(1)
		}
		prompt, repeated := s.timing.restsAfterSearch(s.runRound(ctx, s.flights.due(tick, unreachable)))
		next.Reset(repeated)
		monitor.Sleep(ctx, prompt)
	}
}

// restsAfterSearch returns the pauses before a search that is called for, and before one that is only due again.
func (t timing) restsAfterSearch(calls int) (prompt, repeated time.Duration) {
	return time.Duration(calls) * t.tick / promptCallsPerTick, max(t.tick, time.Duration(calls)*t.searchRest)
}

// noteAnswerLocked calls for a search if this ends a silence of the source.
func (fs *flights) noteAnswerLocked(silence time.Duration) {
	now := time.Now()
	if now.Sub(fs.answered) > silence {
		fs.resumed = true
		signal(fs.refused)
	}
	fs.answered = now
}

func (s *Store) sourceUnreachable(ctx context.Context) bool {
	tick := s.timing.tick
	if s.link.DeliveredWithin(tick) {
		return false
	}
	waited := s.flights.oldestFetch()
	return waited > hungSourceTicks*tick && !s.link.DeliveredWithin(hungSourceTicks*tick) || waited > tick && !s.link.Answers(ctx)
}

// oldestFetch returns the age of the oldest flight that waits for the source.
func (fs *flights) oldestFetch() (oldest time.Duration) {
	now := time.Now()
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range fs.byID {
		if f.fetch != nil && f.refusal == nil {
			oldest = max(oldest, now.Sub(f.since))
		}
	}
	return oldest
}

func (fs *flights) due(tick time.Duration, unreachable bool) *round {
	r, now := &round{everywhere: map[block.ID]bool{}, likely: map[block.ID]bool{}}, time.Now()
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range fs.byID {
		refused := f.refusal != nil
		r.refused = r.refused || refused && !f.mapping
		stuck := f.fetch != nil && (unreachable || f.fetch.Doubted())
		if (refused || stuck) && f.search.due(now, tick, refused || f.class == pb.Class_CLASS_WAITED) {
			r.flights, r.everywhere[f.id] = append(r.flights, f), true
		} else if fs.resumed && f.fetch != nil && !refused && f.class == pb.Class_CLASS_AHEAD && now.Sub(f.since) > silentTicks*tick {
			r.flights, r.likely[f.id] = append(r.flights, f), true
		}
	}
	fs.resumed = false
	wanted := r.likely
	if unreachable {
		wanted = r.everywhere
	}
	for c := range fs.windows.waiting() {
		if (unreachable || c.search.first.IsZero()) && c.search.due(now, tick, c.class == pb.Class_CLASS_WAITED) {
			r.calls = append(r.calls, c)
			for _, id := range slices.Concat(c.cold[:elsewhere]...) {
				wanted[id] = true
			}
		}
	}
	return r
}

// runRound returns how many stores it has asked.
func (s *Store) runRound(ctx context.Context, r *round) int {
	if !r.refused {
		s.noteDoubt(ctx, nil)
		s.noteUncheckedRoster(ctx, nil)
	}
	if len(r.everywhere)+len(r.likely) == 0 {
		return 0
	}
	// A refusal that comes during the round is judged by the next.
	refusals := map[*flight]error{}
	var fetching, unmapped []*flight
	s.flights.mu.Lock()
	for _, f := range r.flights {
		if !r.everywhere[f.id] {
			continue // Its likely holders alone prove no absence.
		} else if f.refusal != nil {
			refusals[f] = f.refusal
			continue
		}
		if f.needed {
			fetching = append(fetching, f)
		}
		if mayHaveMap(f.id) && !f.mapped {
			f.mapped, unmapped = true, append(unmapped, f)
		}
	}
	s.flights.mu.Unlock()
	for _, f := range unmapped {
		s.spawn(func() { s.landIfHole(f) })
	}
	if s.unlinked.Load() {
		s.delegate(fetching)
	}

	roster, asks := s.roster.Load(), map[*peer][]block.ID{}
	if ids := slices.Clip(slices.Collect(maps.Keys(r.everywhere))); len(ids) > 0 {
		for _, p := range roster.searched() {
			asks[p] = ids
		}
	}
	for id := range r.likely {
		for _, p := range roster.likely(id) {
			asks[p] = append(asks[p], id)
		}
	}
	var mu sync.Mutex
	var doubt error // why a block that isn't found may exist all the same
	if !roster.known() || !s.knowsAll.Load() {
		doubt = errSiteUnknown
	}
	found, unread := map[block.ID]bool{}, map[block.ID]error{}
	var calls sync.WaitGroup
	for p, ids := range asks {
		calls.Go(func() {
			has, unsure, err := p.has(ctx, ids, false)
			s.takeFound(r, p, has)
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(found, has)
			why := errUnreadDisk(p.name)
			for _, id := range unsure {
				unread[id] = why
			}
			if err != nil {
				doubt = fmt.Errorf("store %q doesn't answer", p.name)
			}
		})
	}
	calls.Wait()

	for _, f := range r.flights {
		if s.disk.Lacks(f.id) {
			continue
		}
		frame, _, ok := s.disk.Get(f.id)
		if _, listed := s.disk.Has(f.id); listed {
			found[f.id] = true // if only in a file that can't be read just now
		} else {
			unread[f.id] = errUnreadDisk(s.name)
		}
		if ok && f.decided.CompareAndSwap(false, true) {
			s.end(f, mem.SliceBuffer(frame), false, nil)
		}
	}
	if doubt != nil || len(unread) > 0 {
		s.blindSpots.Add(1)
	}
	var waits error
	var lost []*flight
	for f, refusal := range refusals {
		gone, doubt := errors.Is(refusal, link.ErrGone), cmp.Or(doubt, unread[f.id])
		if f.undenied.Store(gone && !found[f.id] && doubt != nil); f.undenied.Load() {
			waits = doubt
		}
		absent := !found[f.id] && (doubt == nil || !gone)
		switch {
		case !s.flights.confirm(f, absent, roster):
		case gone:
			lost = append(lost, f)
		case f.decided.CompareAndSwap(false, true):
			s.end(f, nil, false, refusal)
		}
	}
	if len(lost) > 0 { // Other searches mustn't wait for the catalog nodes.
		s.spawn(func() { s.endAsGone(ctx, lost, roster) })
	}
	if len(refusals) > 0 {
		s.noteDoubt(ctx, waits)
	}
	return len(asks)
}

// confirm reports whether two searches in a row, of one roster, have missed the block. One alone may ask its
// new holders just before they get it, and its old ones just after they have let it go.
func (fs *flights) confirm(f *flight, absent bool, searched *roster) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	switch {
	case !absent || f.mapping:
		f.absentFrom = nil
	case f.absentFrom == searched:
		return true
	default:
		f.absentFrom, f.search = searched, searchTimer{}
		signal(fs.refused)
	}
	return false
}

// endAsGone leaves the flights to a later search, unless the stores that were searched are all that the site has.
func (s *Store) endAsGone(ctx context.Context, flights []*flight, searched *roster) {
	err := s.checkRoster(ctx, searched)
	s.noteUncheckedRoster(ctx, err)
	for _, f := range flights {
		if err == nil && f.decided.CompareAndSwap(false, true) {
			s.end(f, nil, false, link.ErrGone)
		}
	}
}

func (s *Store) noteUncheckedRoster(ctx context.Context, why error) {
	s.setTrouble(ctx, "tell whether it knows all the stores, so reads of some blocks that the source no longer has wait",
		"start the catalog nodes that are down, and check that this store reaches them", why)
}

var errUnread = errors.New("can't read all of its disks")

func errUnreadDisk(store string) error { return fmt.Errorf("store %q %w", store, errUnread) }

func (s *Store) noteDoubt(ctx context.Context, why error) {
	remedy := "start the stores that are down, or run `farsnap retire --dead` on those that can't be"
	if errors.Is(why, errSiteUnknown) { // Nobody knows the names to retire.
		remedy = "start any store that still has its disk; if none has, run `farsnap dismiss --stores` on a catalog node, which fails those reads, and restart their jobs on new pins"
	} else if errors.Is(why, errUnread) {
		remedy = "mend or replace that disk, or take it out of node.store.dirs and restart its store"
	}
	s.setTrouble(ctx, "tell whether any store has some blocks that the source no longer has, so their reads wait", remedy, why)
}

// has returns those of the blocks that are on the store's disk, as far as it has answered.
func (p *peer) has(ctx context.Context, ids []block.ID, checked bool) (has map[block.ID]bool, unsure []block.ID, _ error) {
	has = map[block.ID]bool{}
	for chunk := range slices.Chunk(ids, pb.MaxCallBlocks) {
		ctx, cancel := context.WithTimeout(ctx, peerTimeout)
		missing, doubted, err := p.look(ctx, chunk, &pb.BlockRequest{Checked: checked})
		cancel()
		if err != nil {
			return has, unsure, err
		}
		for _, id := range chunk {
			has[id] = true
		}
		unsure = append(unsure, doubted...)
		for _, id := range append(missing, doubted...) {
			delete(has, id)
		}
	}
	return has, unsure, nil
}

// takeFound gets the round's flights what a store has, and tells its calls. It doesn't wait.
func (s *Store) takeFound(r *round, p *peer, has map[block.ID]bool) {
	if len(has) == 0 {
		return
	}
	flights := slices.DeleteFunc(slices.Clone(r.flights), func(f *flight) bool { return !has[f.id] })
	s.spawn(func() { s.pull(p, flights, &pb.BlockRequest{HydratedOnly: true}, peerTimeout) })
	s.flights.mu.Lock()
	defer s.flights.mu.Unlock()
	for _, c := range r.calls {
		c.found = append(c.found, has)
		c.poke()
	}
}

// sortFoundLocked moves the cold blocks that other stores turn out to have to their own window.
func (c *call) sortFoundLocked() {
	for _, has := range c.found {
		for kind := range elsewhere {
			c.cold[kind] = slices.DeleteFunc(c.cold[kind], func(id block.ID) bool {
				if has[id] {
					c.cold[elsewhere] = append(c.cold[elsewhere], id)
				}
				return has[id]
			})
		}
	}
	c.found = nil
}
