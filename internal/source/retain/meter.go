package retain

import (
	"cmp"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/trend"
	"farsnap/internal/source/driver"
)

const (
	// MeasureInterval is the time between looks at the holds and their space.
	MeasureInterval = 2 * time.Second
	// longestFreeing ends the wait for a release whose space something else keeps in use.
	longestFreeing = 10 * time.Minute
)

// Meter sums up the measurements of the file system's space, and the releases between them.
type Meter struct {
	Last      driver.Space
	accounted time.Time // when the file system last said what the holds cost
	Accounts  bool      // it has said so since the start
	// Stale says that Last comes from before a release, or is in doubt. No hold is broken on
	// such figures.
	Stale    bool
	Releases int // so far
	// While free space is below the floor: since when the source has been waiting for
	// earlier releases to show, and the most that the later ones can free.
	lowSince time.Time
	coming   int64
	// When a hold was last broken for the floor.
	broke time.Time
	// When the last hold went, and when free space was last seen above the floor.
	lastRelease, lastAbove time.Time

	trend               []trend.Sample // one for each MeasureInterval of the trend.Window at most
	SecondsLeft         int64          // until the file system is full, or -1
	LeastRate, MostRate float64        // see link.Server.EvacuationRate
	probeBegan          time.Time      // zero unless the budget depends on a rate that the link has yet to show
	// MostFree is the most free space that has been seen while each snapshot was held. It is
	// replaced, never changed.
	MostFree map[uuid.UUID]int64
	// released has the releases that Last.Free doesn't show yet, and pending is the most
	// that they can free.
	released []release
	pending  int64
}

type release struct {
	at    time.Time
	bytes int64
}

// LoadMeter returns the one with which the source starts. It changes nothing in dir.
func LoadMeter(dir string) (Meter, error) {
	mostFree, err := loadMostFree(dir)
	return Meter{Last: driver.Space{Held: -1}, Stale: true, accounted: time.Now(), lastAbove: time.Now(), SecondsLeft: -1, MostFree: mostFree}, err
}

// Releasing comes before holds go that can free that much at most.
func (st *Meter) Releasing(bytes int64) {
	st.coming, st.Stale = st.coming+bytes, true
	st.Releases++
}

// Released follows, if they have gone.
func (st *Meter) Released(bytes int64) {
	st.lastRelease = time.Now()
	st.released = append(st.released, release{st.lastRelease, bytes})
}

// Probing follows each measurement, and says whether the link is being probed.
func (st *Meter) Probing(probing bool) {
	if !probing {
		st.probeBegan = time.Time{}
	} else if st.probeBegan.IsZero() {
		st.probeBegan = time.Now()
	}
}

// Note takes in a measurement that began at that time.
func (st *Meter) Note(space driver.Space, held []driver.Snapshot, began time.Time) {
	now := time.Now()
	st.Last, st.Stale = space, st.Stale || space.Doubt != nil
	if space.Held >= 0 {
		st.accounted, st.Accounts = now, true
	}
	st.trend = slices.DeleteFunc(st.trend, func(old trend.Sample) bool { return now.Sub(old.At) > trend.Window })
	if n := len(st.trend); space.Doubt == nil && (n == 0 || now.Sub(st.trend[n-1].At) >= MeasureInterval) {
		st.trend = append(st.trend, trend.Sample{At: now, Free: space.Free})
	}
	st.SecondsLeft = trend.SecondsUntilFull(st.trend)

	mostFree := make(map[uuid.UUID]int64, len(held))
	for _, h := range held {
		if mostFree[h.UUID] = st.MostFree[h.UUID]; st.Measures(h) {
			mostFree[h.UUID] = max(st.MostFree[h.UUID], space.Free)
		}
	}
	st.MostFree, st.pending = mostFree, 0
	st.released = slices.DeleteFunc(st.released, func(r release) bool { return r.at.Before(cmp.Or(space.Freeing, began)) })
	for _, r := range st.released {
		st.pending += r.bytes
	}
}

// Measures reports whether the last figures are known to be of the file system that has a hold.
func (st *Meter) Measures(h driver.Snapshot) bool {
	return h.Doubt == nil && st.Last.Doubt == nil && !st.Last.Apart[h.UUID]
}

// MustBreak reports whether free space is below the floor, and will stay so when
// the file system has freed all that was released. It waits only for the releases
// from before it began to, since a busy source always has later ones under way.
func (st *Meter) MustBreak(floor int64) bool {
	space := st.Last
	switch {
	case space.Free >= floor:
		st.lowSince, st.lastAbove = time.Time{}, time.Now()
		return false
	case space.Held == 0 || st.Stale:
		return false
	case !st.Accounts && st.awaitsPruning():
		return false // The space comes back only when the site's tool has pruned, and no rise shows that it has finished.
	case space.Freeing.IsZero() || time.Since(space.Freeing) > longestFreeing:
		return true
	case space.Freeing.Before(st.lowSince):
		return false
	case !st.lowSince.IsZero() && space.Free+st.coming < floor:
		return true
	}
	st.lowSince, st.coming = time.Now(), 0
	return false
}

// awaitsPruning gives each release its time, but not for ever, since a busy source always has a fresh one.
func (st *Meter) awaitsPruning() bool {
	waited := min(time.Since(st.broke), time.Since(st.lastAbove))
	return time.Since(st.broke) < freeingTime || time.Since(st.lastRelease) < freeingTime && waited < 2*freeingTime
}

// Breaking comes before a hold is broken for the floor. The next wait takes in that release.
func (st *Meter) Breaking() {
	st.lowSince, st.broke = time.Time{}, time.Now()
}
