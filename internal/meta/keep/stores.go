package keep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const (
	pollEvery, pollTimeout = time.Second, 2 * time.Second
	// A store that has been silent for lostAfter has its part taken by the others.
	lostAfter = 10 * time.Second
	// All is checked after checkEvery, or after shedRest if a store has had to evict some.
	checkEvery, shedRest = 24 * time.Hour, 10 * time.Minute
	// A store that has evicted no more of it for shedCalm probably has room again.
	shedCalm = 65 * time.Second
)

// fleet is what the leader knows of the stores.
type fleet struct {
	known    bool
	room     int64 // for one copy of all rules' files
	absent   int64 // of that, on disks that are out of use, or that others have filled
	slack    int64 // beyond that, in which rules may keep what they have
	byName   map[string]*standing
	revision int64
	checked  time.Time
}

type standing struct {
	*pb.MarkState
	heard, lastShed time.Time
	lost            bool
	shed            int64 // when all was last checked
}

// watchStores has all rules checked again whenever a marked block may have been lost, or has other holders.
func (t *term) watchStores(ctx context.Context) {
	for t.mu.Await(ctx, func() bool { return len(t.ordered) > 0 || time.Since(t.asked) < pollEvery }) {
		site := t.Control.Site()
		members := site.Staying()
		states := make([]*pb.MarkState, len(members))
		call, cancel := context.WithTimeout(ctx, pollTimeout)
		var calls sync.WaitGroup
		for i, m := range members {
			calls.Go(func() { states[i], _ = t.Stores.MarkState(call, m.Address) }) // `status` names a silent store.
		}
		calls.Wait()
		cancel()
		t.mu.Update(func() {
			if t.stores.note(site, states) {
				for _, r := range t.ordered {
					r.lastRest = 0
					r.wantAll()
				}
			}
			t.noteSheddingLocked()
		})
		monitor.Signal(t.wake)
		monitor.Sleep(ctx, pollEvery)
		t.mu.Update(func() {
			if len(t.ordered) == 0 && time.Since(t.asked) >= pollEvery {
				t.stores = fleet{}
			}
		})
	}
}

var errShed = errors.New("a store has had to drop some kept files, which may be its own")

// noteSheddingLocked lets no rule pass for kept until all have been checked again.
func (t *term) noteSheddingLocked() {
	if len(t.stores.problems()) > 0 {
		for _, r := range t.ordered {
			r.failure = cmp.Or(r.failure, errShed)
		}
	}
}

// note takes the answers of the stores that are staying, and reports whether a check is due.
func (f *fleet) note(site *pb.Site, states []*pb.MarkState) (due bool) {
	due = site.GetRevision() != f.revision || time.Since(f.checked) > checkEvery
	byName := map[string]*standing{}
	for i, m := range site.Staying() {
		s := cmp.Or(f.byName[m.Name], &standing{heard: time.Now()})
		if state := states[i]; state != nil {
			if state.ShedBytes != s.GetShedBytes() {
				s.lastShed = time.Now()
			}
			rested := time.Since(f.checked) > shedRest || time.Since(s.lastShed) > shedCalm
			due = due || state.Run != s.GetRun() || state.ShedBytes != s.shed && rested
			s.MarkState, s.heard = state, time.Now()
		}
		lost := time.Since(s.heard) > lostAfter
		due, s.lost, byName[m.Name] = due || lost != s.lost, lost, s
	}
	for _, s := range byName {
		if due {
			s.shed, f.checked = s.GetShedBytes(), time.Now()
		}
	}
	f.byName, f.revision = byName, site.GetRevision()
	f.measure(int64(site.GetCopies()))
	return due
}

// measure counts a silent store too, as it last was or else like the others. Otherwise
// each reboot would take all protection from the newest rules.
func (f *fleet) measure(copies int64) {
	var room, slack, absent, heard, lost int64
	var short []int64
	for _, s := range f.byName {
		if s.MarkState != nil {
			slack, short = slack+s.SlackBytes, append(short, s.ShortBytes)
			room, absent, heard = room+s.RoomBytes, absent+s.AbsentBytes, heard+1
		} else if s.lost {
			lost++
		}
	}
	// A file system that has filled on one store is that store's fault, like a failed disk. What several lack, the site lacks.
	if slices.Sort(short); len(short) > 1 {
		alone := short[len(short)-1] - short[len(short)-2]
		room, absent = room+alone, absent+alone
	}
	all := int64(len(f.byName))
	f.absent = absent / max(heard, 1) * all / max(min(copies, all), 1)
	f.slack = slack / 8 * 7 / max(min(copies, all), 1) // The rest is still for stores that fill unevenly.
	if len(f.problems()) > 0 {
		f.slack = 0
	}
	f.known, f.room = heard > 0 || lost == all, room/max(heard, 1)*all/max(min(copies, all), 1)
}

// present is the room that new rules can have.
func (f *fleet) present() int64 { return f.room - f.absent }

// measured reports whether the room is known well enough to end a promise. It isn't while a store or a
// disk is away: its evacuated data then counts where it was, and again where it has been copied.
func (f *fleet) measured() bool {
	for _, s := range f.byName {
		if s.MarkState == nil || s.lost || s.AbsentBytes > 0 {
			return false
		}
	}
	return f.room > 0
}

// problems names the stores that have evicted what a rule covers.
func (f *fleet) problems() (problems []*pb.Problem) {
	for _, name := range slices.Sorted(maps.Keys(f.byName)) {
		if s := f.byName[name]; s.GetShedBytes() != s.shed {
			problems = append(problems, &pb.Problem{
				What:   fmt.Sprintf("store %s has had no room for all of its part of what `farsnap keep` keeps", name),
				Remedy: "give it the capacity of the others, or remove rules; the rest is fetched again within ten minutes",
			})
		}
	}
	return problems
}
