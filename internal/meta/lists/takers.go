package lists

import (
	"slices"
	"time"

	"farsnap/internal/model/list"
	"farsnap/internal/rpc/pb"
)

// To become a front costs little, and on a busy site many do. What costs is to take a region into memory. So of one user's
// fronts, only as many as would race take each region. The others ask the stores file by file, until a taker passes
// them and they follow again, or they leave it so far behind that it is no front. journal/one-front-takes.md has the figures.

const (
	// A taker keeps its regions through so many of its leases, since a busy one is often late.
	takerLeases = 5
	maxTakings  = 256
	// Racing spares a crowd a slow front, and costs the stores a region for each racer. So all lists share siteRacers, but have one at least.
	siteRacers = 2 * racingFronts
	// raceLength is how long a list counts for that, after its last report.
	raceLength = 5 * time.Second
)

// races has the lists that have lately had a report and a crowd to race for, the latest last.
type races []race

type race struct {
	list     uint64
	reported time.Time
}

// racers notes a report, and returns how many fronts may race along its list.
func (rs *races) racers(l *readingList, now time.Time) int {
	wanted := min(racingFronts, 1+int(l.crowd)/viewsPerFront)
	if wanted == 1 {
		return 1
	}
	others := slices.DeleteFunc(*rs, func(r race) bool { return r.list == l.id || now.Sub(r.reported) > raceLength })
	*rs = append(others[max(len(others)+1-siteRacers, 0):], race{l.id, now})
	return min(wanted, siteRacers/len(*rs))
}

// taking is a front's word that it has a region, or is bringing it.
type taking struct {
	view      uint64
	user      uint32
	lookAhead bool // without which it takes far less
	dir       uint64
	expires   time.Time
}

// takings are those of one list, the earliest first.
type takings []taking

func (ts *takings) drop(view uint64) {
	*ts = slices.DeleteFunc(*ts, func(t taking) bool { return t.view == view })
}

// note takes the regions in a report. Only a front's count.
func (ts *takings) note(r *pb.PathReport, front bool, now time.Time) {
	var dirs []uint64
	if front {
		dirs = r.Regions[:min(len(r.Regions), list.MaxRegions)]
	}
	*ts = slices.DeleteFunc(*ts, func(t taking) bool {
		if t.view == r.View {
			return !slices.Contains(dirs, t.dir)
		}
		return now.After(t.expires)
	})
	for _, dir := range dirs {
		fresh := taking{r.View, r.User, r.LookAhead, dir, now.Add(takerLeases * leaseOf(r))}
		if at := slices.IndexFunc(*ts, func(t taking) bool { return t.view == r.View && t.dir == dir }); at >= 0 {
			(*ts)[at] = fresh
		} else if len(*ts) < maxTakings {
			*ts = append(*ts, fresh)
		}
	}
}

// leftToOthers returns the regions that so many views like the reporting one have taken before it.
func (ts takings) leftToOthers(r *pb.PathReport, takers int) (dirs []uint64) {
	earlier, own := map[uint64]int{}, map[uint64]bool{}
	for _, t := range ts {
		if t.view == r.View {
			own[t.dir] = true
		} else if t.user == r.User && t.lookAhead == r.LookAhead && !own[t.dir] {
			if earlier[t.dir]++; earlier[t.dir] == takers {
				dirs = append(dirs, t.dir)
			}
		}
	}
	return dirs
}
