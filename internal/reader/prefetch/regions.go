package prefetch

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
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
	// fileCost is what handling one more file is worth, in bytes.
	fileCost = 2 << 10
	// A fill takes the start of every file, which sets its price, and then the rest of
	// those that aren't large.
	fileStart  = 1 << 20
	wholeBelow = 64 << 20
	// A region costs unreadPenalty times as much if, since its last fill, fewer than one read
	// in minHitShare found its file prefetched.
	minHitShare   = 8
	unreadPenalty = 16
	maxRounds     = 20
	maxRegions    = 16384
)

// Miss is a file's first read, which had to ask a store.
type Miss struct {
	Dir    tree.Ino
	Waited time.Duration
	Cold   bool  // the store had to ask the source
	Crowd  int64 // views that it held up
	// Following says that a list brings the view's files, of which this one wasn't hydrated or has changed.
	Following bool
	// Since, unless zero, is the newest snapshot in the list. The file's contents are newer.
	Since uint64
}

// Counts reports whether a miss says anything about the file's neighbours. One wait is a
// small part of reading a long file.
func (m Miss) Counts(file tree.Stub, lookAhead bool) bool {
	if m.Cold {
		return lookAhead && file.Size <= opening
	}
	return file.Size <= opening && (!m.Following || m.Since > 0)
}

// Fill is an order to fetch the files of a subtree.
type Fill struct {
	Dir   tree.Ino
	Since uint64 // only contents that appeared after this snapshot
	// HydrateOnly leaves the files in the stores, since a list will bring them from there.
	HydrateOnly bool
}

// region is the subtree under one directory.
type region struct {
	size   *pb.MeasureReply // nil until measured
	seen   int              // misses ever
	misses int              // since its last fill
	earned int64
	// rounds counts the fills in a row that brought next to nothing. Each doubles the price of the next.
	rounds  int
	filling bool
	filled  bool  // with more than its changed files
	hits    int64 // the view's, when its last fill began
}

// Regions is a view's memory of where its job has waited.
type Regions struct {
	all *lru.Cache[tree.Ino, *region]
}

// NewRegions returns the policy of a view that has waited for nothing.
func NewRegions() *Regions { return &Regions{lru.New[tree.Ino, *region](maxRegions)} }

func (rs *Regions) region(dir tree.Ino) *region {
	r, found := rs.all.Get(dir)
	if !found {
		r = &region{}
		rs.all.Add(dir, r)
	}
	return r
}

// Credit counts a miss for the directories around it, innermost first. It returns those that
// could be filled, and must now be measured. A miss within a fill that is under way counts for
// nothing: that fill is its answer.
func (rs *Regions) Credit(m Miss, around []tree.Ino) (unmeasured []tree.Ino) {
	if rs.anyFilling(around) {
		return nil
	}
	gain := max(storeWaitWorth, worth(m.Waited))
	if !m.Cold && m.Since == 0 {
		gain = max(storeWaitWorth, gain/busyStores)
	}
	for _, dir := range around {
		r := rs.region(dir)
		r.seen, r.misses, r.earned = r.seen+1, r.misses+1, r.earned+gain
	}
	return slices.DeleteFunc(rs.candidates(around), func(dir tree.Ino) bool { return rs.region(dir).size != nil })
}

func (rs *Regions) anyFilling(around []tree.Ino) bool {
	return slices.ContainsFunc(around, func(dir tree.Ino) bool { return rs.region(dir).filling })
}

// candidates leaves out a directory whose misses all lie under one child, so that a fill is
// never wider than where the job has been.
func (rs *Regions) candidates(around []tree.Ino) (dirs []tree.Ino) {
	below := 0
	for _, dir := range around {
		r := rs.region(dir)
		if r.size.GetTooLarge() {
			break
		} else if r.misses >= minMisses && r.seen > below {
			dirs = append(dirs, dir)
		}
		below = r.seen
	}
	return dirs
}

// Measured notes a directory's size.
func (rs *Regions) Measured(dir tree.Ino, size *pb.MeasureReply) { rs.region(dir).size = size }

// Choose returns the widest region around a miss that has earned its price. spare is the budget
// for a fill, and hits is how many of the view's reads have found their file prefetched by one.
func (rs *Regions) Choose(m Miss, around []tree.Ino, spare, hits int64) (fill Fill, chosen bool) {
	if rs.anyFilling(around) || spare < fileStart {
		return fill, false
	}
	for _, dir := range slices.Backward(rs.candidates(around)) {
		r := rs.region(dir)
		if r.size == nil {
			continue
		}
		files, bytes := r.contents()
		if m.Since > 0 {
			bytes = 0 // Changed files are taken to be few, so the price is that of the walk.
		}
		price := files*fileCost + min(bytes, 4*spare)
		if r.filled && r.rounds == 0 && minHitShare*(hits-r.hits) < int64(r.misses) {
			price *= unreadPenalty
		}
		if r.earned*min(m.Crowd, maxCrowd)>>r.rounds >= price {
			r.filling, r.filled, r.hits = true, m.Since == 0, hits
			return Fill{Dir: dir, Since: m.Since, HydrateOnly: m.Following && m.Since == 0}, true
		}
	}
	return fill, false
}

// contents returns the number of a region's files, and the length of their starts.
func (r *region) contents() (files, bytes int64) {
	for bits, n := range r.size.Files[:min(len(r.size.Files), len(r.size.Bytes))] {
		files, bytes = files+n, bytes+min(r.size.Bytes[bits], n*fileStart)
	}
	return files, bytes
}

// Filled notes the end of a fill, and whether it brought much of what it asked for into memory.
func (rs *Regions) Filled(dir tree.Ino, brought bool) {
	r := rs.region(dir)
	r.filling, r.misses, r.earned = false, 0, 0
	r.rounds = min(r.rounds+1, maxRounds)
	if brought {
		r.rounds = 0
	}
}

// Order yields the blocks of a fill, which may be millions, without the holes. Small files come
// first: each saves a round trip, so those give the most for their bytes.
func Order(files []File) iter.Seq[block.ID] {
	slices.SortFunc(files, func(a, b File) int { return cmp.Or(cmp.Compare(a.Size, b.Size), cmp.Compare(a.Ino, b.Ino)) })
	files = slices.Compact(files)
	return func(yield func(block.ID) bool) {
		span := func(file File, from, to int64) bool {
			for id := range block.Data(file.Stub, file.Holes) {
				if id.Offset() >= to {
					break
				} else if id.Offset() >= from && !yield(id) {
					return false
				}
			}
			return true
		}
		for _, file := range files {
			if !span(file, 0, fileStart) {
				return
			}
		}
		for _, file := range files {
			if file.Size <= wholeBelow && !span(file, fileStart, wholeBelow) {
				return
			}
		}
	}
}
