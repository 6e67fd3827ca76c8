package lists

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/rpc/pb"
)

const (
	// One job for each viewsPerFront, up to racingFronts, race along a list. Each takes the whole
	// region from the stores. Others join them, up to maxFronts, if no front is their user's, so
	// that no user sets another's pace.
	racingFronts  = 3
	viewsPerFront = 16
	maxFronts     = 8
	// A front that falls this far behind does better as a follower.
	maxFrontLag = 2048
	// challengeInterval is about what a new front needs to take a region.
	challengeInterval = 2 * time.Second
	// firstFill is about what the first front needs to bring a cold one.
	firstFill = 2 * challengeInterval
	// crowdLifetime is the pause in arrivals after which a crowd is counted afresh.
	crowdLifetime    = 30 * time.Second
	maxFurtherLeases = 15
	// replyBlocks ends a reply of Follow, after the segment that reaches it.
	replyBlocks = 4096
)

// front is a view that extends a list.
type front struct {
	job       string
	user      uint32
	lookAhead bool
	planning  bool // as in pb.PathReport
	manner    manner
	expires   time.Time // unless it reports again
	retraced  int       // blocks that it has reported after another front
}

// manner is how a view reads. Those of one pin and manner would wait for the same cold files.
type manner struct {
	skipping int // the order of magnitude, since parallel readers too seem to skip a little
	parallel bool
}

func leaseOf(r *pb.PathReport) time.Duration {
	return list.FrontLease * time.Duration(1+min(r.FurtherLeases, maxFurtherLeases))
}

func mannerOf(r *pb.PathReport) manner { return manner{bits.Len32(r.Skipped), r.Parallel} }

// readingList is guarded by Service.mu.
type readingList struct {
	id   uint64
	user uint32
	contents
	marks   []list.Mark
	aliases []list.Mark // as in list.Step
	size    int         // what it counts in its room
	created time.Time
	used    time.Time
	kept    bool // a second view has followed it
	saved   int  // its length on disk
	ragged  bool // reports have cut some segments short

	fronts     map[uint64]front // by view
	takings    takings
	coldUntil  time.Time // its fronts count as waiting for the source
	challenged time.Time // when a follower last became a front beside live ones
	grew       time.Time
	reading    uint64        // as in pb.PathReport
	readingBy  uint64        // the view that said so
	copying    bool          // from the home node
	changed    chan struct{} // nil while nobody waits
	arrival    time.Time     // the latest
	crowd      int32
	aheadCrowd int32 // the part with look-ahead
}

func (l *readingList) notify() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

// leave ends a view's lead, if it has one. Its followers needn't wait for its lease to end.
func (l *readingList) leave(view uint64) {
	l.takings.drop(view)
	if _, leads := l.fronts[view]; leads {
		delete(l.fronts, view)
		l.notify()
	}
}

func (l *readingList) setReading(file uint64) {
	if l.reading != file {
		l.reading = file
		l.notify()
	}
}

// liveFor returns how long the list stays live if no front reports again.
func (l *readingList) liveFor(now time.Time) (left time.Duration) {
	if l.copying {
		return maxWait
	}
	for _, f := range l.fronts {
		left = max(left, f.expires.Sub(now))
	}
	return left
}

// find returns the position of a mark within reach of the cursor, or -1.
func find(marks []list.Mark, mark list.Mark, cursor int) int {
	from := max(cursor-list.Reach, 0)
	if i := slices.Index(marks[from:min(cursor+list.Reach, len(marks))], mark); i >= 0 {
		return from + i
	}
	return -1
}

// trace is how a path lies along a list.
type trace struct {
	cursor  int    // after the furthest block that it shares with the list
	matched int    // blocks
	current int    // those of them whose contents haven't changed
	strays  int    // blocks at its end that the list lacks there
	beyond  []read // what it read around and after the list's last block, if it got there
}

func (l *readingList) trace(path []read, cursor int) trace {
	t := trace{cursor: cursor}
	var unmatched []read
	for _, r := range path {
		at := find(l.marks, list.MarkOf(r.ID), t.cursor)
		if at < 0 {
			t.strays, unmatched = t.strays+1, append(unmatched, r)
			continue
		} else if l.blocks[at] == r.ID {
			t.current++
		}
		t.cursor, t.matched, t.strays = max(t.cursor, at+1), t.matched+1, 0
		if len(l.marks)-at > list.Reach {
			unmatched = unmatched[:0]
		}
	}
	// Parallel readers may have taken the last blocks much earlier, or not yet. Without matches
	// to show that it is the same program, two that had parted would go on sharing one list.
	if len(l.marks)-t.cursor <= min(t.matched/2, 2*list.Strays) && len(l.marks) < list.MaxLength {
		t.beyond = unmatched
	}
	return t
}

// arrive counts a view into the crowd.
func (l *readingList) arrive(lookAhead bool, now time.Time) {
	if now.Sub(l.arrival) > crowdLifetime && l.liveFor(now) == 0 {
		l.crowd, l.aheadCrowd = 0, 0
	}
	l.arrival = now
	l.count(lookAhead, 1)
}

func (l *readingList) count(lookAhead bool, views int32) {
	l.crowd = max(l.crowd+views, 0)
	if lookAhead {
		l.aheadCrowd = max(l.aheadCrowd+views, 0)
	}
}

// lacks reports whether a front's cursor lies a little past the end, as it does when this node
// has taken over from a home node that it hadn't caught up with.
func (l *readingList) lacks(cursor int64) bool {
	return cursor > int64(len(l.marks)) && cursor <= int64(len(l.marks)+list.MaxPath)
}

// mayExtend decides whether a view may add blocks, which makes it a front. Followers that find
// the fronts slow all offer at once, and one is enough. Cold fronts are slow for a whole crowd that
// would do no better, so there a job that has one of maxFronts gets no more of its manner.
// Nor does one whose front has yet to earn its first region, nor a user whose front waits for a plan.
func (l *readingList) mayExtend(r *pb.PathReport, blocks int, now time.Time) bool {
	if r.Front || blocks >= list.Strays || l.liveFor(now) == 0 {
		return true
	} else if now.Sub(l.challenged) < challengeInterval {
		return false
	}
	for _, f := range l.fronts {
		if f.planning && f.user == r.User && f.manner == mannerOf(r) && now.Before(f.expires) {
			return false
		}
		filling := f.lookAhead && now.Sub(l.created) < firstFill
		if f.job == r.Job && f.user == r.User && f.manner == mannerOf(r) && (filling || len(l.fronts) >= maxFronts) && l.isCold(now) {
			return false
		}
	}
	l.challenged = now
	return true
}

func (l *readingList) isCold(now time.Time) bool { return now.Before(l.coldUntil) }

// lead decides whether a view that has just reported is a front. One that extended the
// list always is: the one furthest ahead counts.
func (l *readingList) lead(r *pb.PathReport, cursor int, extended bool, racers int, now time.Time) bool {
	retraced := l.fronts[r.View].retraced
	maps.DeleteFunc(l.fronts, func(view uint64, f front) bool { return view == r.View || now.After(f.expires) })
	var sameJob, sameUser, lookingAhead bool
	for _, f := range l.fronts {
		sameJob, sameUser, lookingAhead = sameJob || f.job == r.Job, sameUser || f.user == r.User, lookingAhead || f.lookAhead
	}
	wanted := len(l.fronts) < racers && !sameJob || len(l.fronts) < maxFronts && !sameUser || r.LookAhead && !lookingAhead
	// On a list that nobody is extending, a view near the end needs the last segments.
	lag := len(l.marks) - cursor
	near := lag == 0 || lag < list.Reach && len(l.fronts) > 0
	// A front without the region asks the stores for each file. Once it is passed, packs bring those for far less.
	passed := lag >= maxFrontLag || r.GivesWay && lag >= list.Strays
	if stays := r.Front && r.List == l.id && !passed; !extended && !stays && (!wanted || !near) {
		return false
	}
	l.fronts[r.View] = front{job: r.Job, user: r.User, lookAhead: r.LookAhead, planning: r.Planning, manner: mannerOf(r), expires: now.Add(leaseOf(r)), retraced: retraced}
	if r.Cold && (r.LookAhead || l.aheadCrowd == 0) { // Followers with look-ahead would wait less than this front.
		l.coldUntil = now.Add(leaseOf(r))
	}
	if lag == 0 && (extended || l.reading == 0 || len(l.fronts) == 1 || r.Reading == 0 && r.View == l.readingBy) {
		l.setReading(r.Reading)
		l.readingBy = r.View
	}
	return true
}

// retrace notes that a front has reported blocks which the list had, and returns how many it has in all.
func (l *readingList) retrace(view uint64, blocks int) int {
	f, leads := l.fronts[view]
	if f.retraced += blocks; leads {
		l.fronts[view] = f
	}
	return f.retraced
}

// segments returns those from the one that has the request's position on.
func (l *readingList) segments(r *pb.FollowRequest, now time.Time) *pb.FollowReply {
	first, _ := slices.BinarySearch(l.ends, int(r.From)+1)
	start := 0
	if first > 0 {
		start = l.ends[first-1]
	}
	reply := &pb.FollowReply{From: int64(start), Live: l.liveFor(now) > 0, Cold: l.isCold(now), User: l.user, Reading: l.reading, Crowd: l.crowd, Newest: l.newest}
	at := start
	for _, end := range l.ends[first:] {
		if reply.More = at-start >= replyBlocks; reply.More {
			break
		}
		bytes := 0
		for _, id := range l.blocks[at:end] {
			bytes += id.Len()
		}
		reply.Lengths, reply.Bytes, at = append(reply.Lengths, int32(end-at)), append(reply.Bytes, int32(bytes)), end
	}
	if r.Copy {
		reply.Blocks = block.PackIDs(l.blocks[start:at])
	}
	if r.Copy || r.Names {
		reply.Names = l.names[first : first+len(reply.Lengths)]
		return reply
	}
	reply.Marks = make([]uint32, at-start)
	for i, mark := range l.marks[start:at] {
		reply.Marks[i] = uint32(mark)
	}
	return reply
}
