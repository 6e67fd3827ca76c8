package prefetch

import (
	"math"
	"slices"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/selection"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// One rule decides when to fetch across files: once readers have waited on a subtree for
// about as long as fetching it would take, fill it. With look-ahead a fill brings cold files
// across the link. Without, it takes only what the stores have.
const (
	// minMisses is how many files of a region must have been waited for.
	minMisses = 3
	// storeWaitWorth is the bytes that a store could send in the time of one call.
	storeWaitWorth = 1 << 20
	// A longer wait shows busy stores, which would be so many times slower than the link.
	busyStores = 4
	// A front's wait counts once for each view that it holds up, up to maxCrowd.
	maxCrowd = 32
	// A program that is being loaded is sure to wait many more times, so it gets a region for a part of the price.
	loadingRebate = 4
	// fileCost is what handling one more file is worth, in bytes.
	fileCost = 2 << 10
	// A region costs unreadPenalty times as much if, since its last fill, fewer than one read
	// in minHitShare found its file prefetched.
	minHitShare   = 8
	unreadPenalty = 16
	// After so many misses in a row that the stores could answer, a region is taken to be hydrated.
	settled = 64
	// maxColdRegion is what the largest budget brings, if the files compress to half.
	maxColdRegion = 2 * maxOpening
	maxRounds     = 20
	maxRegions    = 16384
)

// Miss is a read that had to ask a store.
type Miss struct {
	Dir    tree.Ino
	Waited time.Duration
	First  bool // it was the first of the file's first block
	// Long says that it stands for all reads of a file that is longer than an opening, which the job has
	// read through. That speaks for other such files, and says nothing of the short ones among them.
	Long  bool
	Cold  bool  // the store had to ask the source
	Crowd int64 // views that it held up
	Code  bool  // the file is a program or a shared library
	// Loading says that the job is loading a cold program from the view.
	Loading bool
	// Following says that a list brings the view's files, of which this one wasn't hydrated or has changed.
	Following bool
	// Since, unless zero, is the newest snapshot in the list. The file's contents are newer.
	Since uint64
}

// Counts reports whether a miss says anything about the file's neighbours. One wait is a
// small part of reading a long file, unless that is a library which is being loaded.
func (m Miss) Counts(file tree.Stub, lookAhead bool) bool {
	switch {
	case m.Long:
		return true
	case !m.First || file.Size > opening && (!m.Loading || !m.Code):
		return false
	case m.Cold:
		return lookAhead
	}
	return !m.Following || m.Since > 0
}

// needed returns how many such misses a region must have had. A crowd's wait for the source costs too much for one more.
func (m Miss) needed() int {
	if m.Cold && m.Crowd > 1 {
		return minMisses - 1
	}
	return minMisses
}

// region is the files under one directory: all of them, or the long ones.
type region struct {
	dir    tree.Ino
	size   *pb.MeasureReply // nil until measured
	seen   int              // misses ever
	misses int              // that no fill has answered
	earned int64            // by those
	cold   bool             // some of the last settled of those were
	warm   int              // misses since one was
	// streak counts its latest misses that each came within MaxSets of the one before, by the outermost region's seen, which was then last.
	streak, last int
	// covered is the part of its cost that fills below it have had.
	covered int64
	// rounds counts the fills in a row that brought next to nothing. Each doubles the price of the next.
	rounds   int
	foreseen bool
	filling  bool
	filled   bool  // with more than its changed files
	hits     int64 // the view's, when its last fill began
}

type regionKey struct {
	dir  tree.Ino
	long bool
}

// Regions is a view's memory of where its job has waited.
type Regions struct {
	all *lru.Cache[regionKey, *region]
}

// NewRegions returns the policy of a view that has waited for nothing.
func NewRegions() *Regions { return &Regions{lru.New[regionKey, *region](maxRegions)} }

func (rs *Regions) region(dir tree.Ino, long bool) *region {
	r, found := rs.all.Get(regionKey{dir, long})
	if !found {
		r = &region{dir: dir}
		rs.all.Add(regionKey{dir, long}, r)
	}
	return r
}

// open returns the regions around a miss, or none if a fill of one is under way: that is its answer.
func (rs *Regions) open(m Miss, around []tree.Ino) []*region {
	regions := make([]*region, len(around))
	for i, dir := range around {
		if regions[i] = rs.region(dir, m.Long); regions[i].filling {
			return nil
		}
	}
	return regions
}

// Filling reports whether the short files of one of the directories are being filled.
func (rs *Regions) Filling(dirs []tree.Ino) bool { return rs.open(Miss{}, dirs) == nil }

// credit counts a miss for the regions around it.
func credit(regions []*region, m Miss) {
	gain := max(storeWaitWorth, worth(m.Waited))
	if !m.Cold && m.Since == 0 {
		gain = max(storeWaitWorth, gain/busyStores)
	}
	for _, r := range regions {
		now := regions[len(regions)-1].seen
		if now-r.last > MaxSets {
			r.streak = 0
		}
		r.streak, r.last = r.streak+1, now
		r.seen, r.misses, r.earned = r.seen+1, r.misses+1, r.earned+gain
		r.warm++
		if m.Cold {
			r.warm = 0
		}
		r.cold = m.Cold || r.cold && r.warm < settled
	}
}

// Credit counts a miss for the directories around it, innermost first. It returns those that
// could be filled, and must now be measured.
func (rs *Regions) Credit(m Miss, around []tree.Ino) (unmeasured []tree.Ino) {
	regions := rs.open(m, around)
	credit(regions, m)
	return unmeasuredOf(regions, m)
}

func unmeasuredOf(regions []*region, m Miss) (dirs []tree.Ino) {
	for _, i := range candidates(regions, m) {
		if regions[i].size == nil {
			dirs = append(dirs, regions[i].dir)
		}
	}
	return dirs
}

// Foresee takes a miss that has only just been asked for, and counts nothing. If that or one more
// like it could earn a fill, the region's measure and listing can share those waits. It returns the
// directories to measure first, or else the one to list, which it names only once.
func (rs *Regions) Foresee(m Miss, around []tree.Ino, spare, hits int64) (unmeasured []tree.Ino, list tree.Ino) {
	if spare < selection.FileStart {
		return nil, 0
	}
	regions := rs.open(m, around)
	soon := make([]*region, len(regions))
	for i, r := range regions {
		soon[i] = new(*r)
	}
	credit(soon, m)
	credit(soon, m)
	if unmeasured = unmeasuredOf(soon, m); unmeasured != nil {
		return unmeasured, 0
	}
	for _, i := range slices.Backward(candidates(soon, m)) {
		if price, _ := soon[i].price(m, spare, hits); soon[i].affords(price, m) && !soon[i].foreseen {
			regions[i].foreseen = true
			return nil, soon[i].dir
		}
	}
	return nil, 0
}

// candidates leaves out a directory whose misses all lie under one child, so that a fill is
// never wider than where the job has been.
func candidates(regions []*region, m Miss) (indexes []int) {
	if byChance(regions, m) {
		return nil
	}
	below := 0
	for i, r := range regions {
		if r.size.GetTooLarge() {
			break
		} else if r.misses >= m.needed() && r.seen > below {
			indexes = append(indexes, i)
		}
		below = r.seen
	}
	return indexes
}

// byChance reports whether a job waits all over a cold data set, and so only happens to return to one of its directories.
func byChance(regions []*region, m Miss) bool {
	if m.Long || m.Loading || m.Since > 0 {
		return false
	}
	set := slices.IndexFunc(regions, (*region).isDataSet)
	return set > 0 && regions[set-1].cold && regions[set-1].streak < m.needed()
}

func (r *region) isDataSet() bool {
	if r.size == nil {
		return false
	}
	_, bytes := r.contents(false)
	return r.size.TooLarge || bytes > maxColdRegion
}

// Measured notes a directory's size.
func (rs *Regions) Measured(dir tree.Ino, size *pb.MeasureReply) {
	rs.region(dir, false).size, rs.region(dir, true).size = size, size
}

// Choose returns the widest region around a miss that has earned its price. spare is the budget
// for a fill, and hits is how many of the view's reads have found their file prefetched by one.
func (rs *Regions) Choose(m Miss, around []tree.Ino, spare, hits int64) (fill selection.Fill, chosen bool) {
	if spare < selection.FileStart {
		return fill, false
	}
	regions := rs.open(m, around)
	for _, i := range slices.Backward(candidates(regions, m)) {
		r := regions[i]
		if r.size == nil {
			continue
		}
		price, bytes := r.price(m, spare, hits)
		if !r.affords(price, m) {
			continue
		}
		// A wait buys one fill. Otherwise a single file beside an environment would buy all that lies around it.
		spent := min(price, r.earned)
		for _, above := range regions[i+1:] {
			above.misses, above.earned = max(above.misses-int(spent*int64(r.misses)/max(r.earned, 1)), 0), max(above.earned-spent, 0)
			if !r.filled {
				above.covered += bytes
			}
		}
		r.filling, r.filled, r.hits = true, m.Since == 0, hits
		return selection.Fill{Dir: r.dir, Since: m.Since, Long: m.Long, Followers: min(m.Crowd, maxCrowd) - 1, Loading: m.Loading, Hydrated: !r.cold, HydrateOnly: m.Long || m.Following && m.Since == 0}, true
	}
	return fill, false
}

// price returns that of a measured region's fill, and the bytes that it is for.
func (r *region) price(m Miss, spare, hits int64) (price, bytes int64) {
	files, bytes := r.contents(m.Long)
	if bytes = max(bytes-r.covered, 0); m.Since > 0 {
		bytes = 0 // Changed files are taken to be few, so the price is that of the walk.
	}
	// Part of a cold data set would save few waits. Evidence finds those, and they come whole.
	if r.cold && !m.Long && bytes > min(4*spare, maxColdRegion) {
		return math.MaxInt64, bytes
	}
	price = files*fileCost + min(bytes, 4*spare)
	if m.Loading {
		price /= loadingRebate
	}
	if r.filled && r.rounds == 0 && !m.Long && minHitShare*(hits-r.hits) < int64(r.misses) {
		price *= unreadPenalty
	}
	return price, bytes
}

func (r *region) affords(price int64, m Miss) bool {
	return r.earned*min(m.Crowd, maxCrowd)>>r.rounds >= price
}

// contents returns the number of a region's files, and the length of their starts, or of all of the long ones.
func (r *region) contents(long bool) (files, bytes int64) {
	for bits, n := range r.size.Files[:min(len(r.size.Files), len(r.size.Bytes))] {
		files += n
		if all := r.size.Bytes[bits]; !long {
			bytes += min(all, n*selection.FileStart)
		} else if selection.IsLong(all / max(n, 1)) {
			bytes += all
		}
	}
	return files, bytes
}

// Filled notes the end of a fill, and whether it brought much of what it asked for.
func (rs *Regions) Filled(fill selection.Fill, brought bool) {
	r := rs.region(fill.Dir, fill.Long)
	r.filling, r.misses, r.earned, r.cold = false, 0, 0, false
	r.rounds = min(r.rounds+1, maxRounds)
	if brought {
		r.rounds = 0
	}
}
