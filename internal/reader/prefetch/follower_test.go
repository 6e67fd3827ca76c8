package prefetch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	smallSize = 64 << 10
	perPack   = list.SegmentBytes / smallSize
)

var start = time.Unix(1_800_000_000, 0)

func small(n int) block.ID {
	return block.ID{Stub: tree.Stub{Ino: tree.Ino(100 + n), Version: tree.Version{Number: 1}, Size: smallSize}}
}

func large(ino tree.Ino, index int64) block.ID {
	return block.ID{Stub: tree.Stub{Ino: ino, Size: 1 << 30}, Index: index}
}

// script plays the catalog node and the feed for a follower of the list small(0), small(1)...
type script struct {
	*testing.T
	*Follower
	length int // of the list
	live   bool
	asked  int // blocks, in packs
	out    []PackOrder
	budget *Budget
	packed int // blocks, in the packs that were asked for
}

// join has a view read the list's first file, and learn its place.
func join(t *testing.T, length int, live bool) *script {
	s := &script{T: t, Follower: NewFollower(list.LastTurn, 1<<30), length: length, live: live}
	s.Read(small(0), start)
	require.Equal(t, placeWait, s.WaitLimit(small(0), start))
	s.report(&pb.ListPlace{List: 7, Cursor: 1, Crowd: 100})
	s.answer()
	require.Zero(t, s.asked, "the cache may have it all")
	s.Waits()
	s.Waited(small(0), 0, false)
	s.answer()
	return s
}

func (s *script) report(place *pb.ListPlace) []block.ID {
	_, due := s.NextReport(start)
	require.True(s, due)
	path, err := block.UnpackIDs(s.Report(start).Path)
	require.NoError(s, err)
	s.Placed(place, start)
	return path
}

func (s *script) answer() {
	if s.HasQuestion() {
		q := s.Question()
		reply := &pb.FollowReply{From: q.From, Live: s.live}
		for at := int(q.From); at < s.length; at += perPack {
			n := min(perPack, s.length-at)
			reply.Lengths, reply.Bytes = append(reply.Lengths, int32(n)), append(reply.Bytes, int32(n*smallSize))
			for i := range n {
				reply.Marks = append(reply.Marks, uint32(list.MarkOf(small(at+i))))
			}
		}
		s.Answered(q, reply)
	}
	for order, ok := s.NextPack(s.budget); ok; order, ok = s.NextPack(s.budget) {
		s.asked, s.out = int(order.To), append(s.out, order)
		s.packed += int(order.To - order.From)
	}
}

func (s *script) land(whole bool) {
	for len(s.out) > 0 {
		order := s.out[0]
		var frames []block.Frame
		for at := order.From; at < order.To && whole; at++ {
			frames = append(frames, block.Seal(nil, small(int(at)), nil, block.Plain))
		}
		s.out = s.out[1:]
		s.Landed(order, frames, nil)
		s.answer()
	}
}

func (s *script) readOn(from, to int) {
	for at := from; at < to; at++ {
		_, listed := s.Read(small(at), start)
		require.True(s, listed, at)
		s.answer()
		s.land(true)
	}
}

func (s *script) reportDue() bool {
	_, due := s.NextReport(start)
	return due
}

func TestTheWindowGrowsWithTheHitsUpToItsLimit(t *testing.T) {
	s := join(t, 10_000, false)
	assert.Equal(t, perPack, s.asked, "one file in common is worth one pack")
	assert.Equal(t, packWait, s.WaitLimit(small(0), start))
	s.land(true)
	assert.Zero(t, s.WaitLimit(small(0), start))
	s.readOn(1, 100)
	assert.InDelta(t, 400, s.asked, perPack)
	s.readOn(100, 5000)
	assert.InDelta(t, 5000+usualWindow/smallSize, s.asked, perPack)
	assert.Less(t, len(s.window.positions), knownAhead+2*keptBehind, "what lies behind is forgotten")
	assert.False(t, s.reportDue(), "a follower has nothing to say")
}

func TestWaitsForPacksWidenTheWindow(t *testing.T) {
	s := join(t, 25_000, false)
	at := 1
	ahead := func(waited time.Duration, gaveUp bool) int {
		s.Waits()
		s.Waited(small(at), waited, gaveUp)
		s.readOn(at, at+3000)
		at += 3000
		return (s.asked - at) * smallSize
	}
	assert.InDelta(t, usualWindow, ahead(time.Second, false), list.SegmentBytes, "the first packs are late whatever the window")
	assert.InDelta(t, usualWindow, ahead(time.Second, true), list.SegmentBytes, "a pack that never came says nothing")
	s.crowd = smallCrowd
	assert.InDelta(t, usualWindow, ahead(time.Second, false), list.SegmentBytes, "a few views wait only for their networks")
	s.crowd++
	assert.InDelta(t, usualWindow+readingRate/10, ahead(100*time.Millisecond, false), list.SegmentBytes)
	assert.InDelta(t, maxWindow, ahead(time.Second, false), list.SegmentBytes)
	s.room = usualWindow
	assert.InDelta(t, usualWindow, ahead(time.Second, false), list.SegmentBytes, "it must fit in the cache")
}

func TestPacksStayWithinTheBudgetForUnopenedFiles(t *testing.T) {
	const allowed = 16 << 20
	for _, stride := range []int{1, 3, list.Reach / 2} {
		s := join(t, 5000, false)
		s.budget = &Budget{}
		var read int64
		for at := 1; at < 4000; at += stride {
			s.budget.Earn(smallSize)
			read += smallSize
			s.readOn(at, at+1)
			require.LessOrEqual(t, int64(s.packed*smallSize)-read, read+allowed+list.SegmentBytes, "stride %d; the first pack was free", stride)
			require.Zero(t, s.WaitLimit(small(at), start), "no read waits for a pack that wasn't asked for")
		}
		if stride == 1 {
			assert.InDelta(t, 4000+usualWindow/smallSize, s.asked, 300, "a job that reads what it gets earns the whole window")
		}
	}
}

func TestNoReadWaitsForAHomeNodeThatDoesNotAnswer(t *testing.T) {
	s := join(t, 100, false)
	s.readOn(1, 100)
	s.Read(small(1000), start)
	require.Equal(t, placeWait, s.WaitLimit(small(1000), start))
	s.Report(start)
	require.Zero(t, s.WaitLimit(small(1000), start.Add(placeWait)), "one report is worth one wait")
	s.Placed(nil, start)
	for at := 1001; at < 1100; at++ {
		s.Read(small(at), start)
		require.Zero(t, s.WaitLimit(small(at), start), at)
	}
	s.report(&pb.ListPlace{List: 8, Cursor: 1})
	assert.False(t, s.reports.failed)
}

func TestAFrontIsColdOnlyIfItMostlyWaits(t *testing.T) {
	const wait = 60 * time.Millisecond
	for compute, want := range map[time.Duration]bool{5 * time.Millisecond: true, 500 * time.Millisecond: false} {
		f, now := NewFollower(list.LastTurn, 1<<30), start
		for at := range 100 {
			f.Read(small(at), now)
			f.Missed(small(at), Miss{Cold: true, Waited: wait})
			for _, step := range []time.Duration{wait, compute} {
				now = now.Add(step)
				cold := f.Report(now).Cold
				f.Placed(&pb.ListPlace{List: 7, Front: true}, now)
				if at > 2 && step == wait {
					require.Equal(t, want, cold, "%v at %d", compute, at)
				}
			}
		}
	}
}

func TestTheHomeNodeHearsOnceThatAListHasProvedItself(t *testing.T) {
	s := join(t, 100, false)
	s.readOn(1, list.ProvenHits)
	s.Read(small(list.ProvenHits), start)
	require.True(t, s.HasQuestion())
	q := s.Question()
	assert.True(t, q.Home && q.Proved)
	s.Answered(q, &pb.FollowReply{From: q.From})
	assert.False(t, s.HasQuestion())
}

func TestAViewLeavesAListAfterARunOfStrays(t *testing.T) {
	s := join(t, 10_000, false)
	s.readOn(1, 100)
	for round := range 5 {
		for i := range list.Strays - 1 {
			s.Read(small(20_000+10*round+i), start)
			assert.Zero(t, s.WaitLimit(small(20_000+10*round+i), start), "a stray doesn't wait")
		}
		s.readOn(100+round, 101+round)
	}
	require.False(t, s.reportDue())
	for i := range list.Strays {
		s.Read(small(1000+100*i), start) // On the list, but out of reach.
	}
	assert.Len(t, s.report(&pb.ListPlace{List: 8, Cursor: 8, Front: true}), list.Strays)
	_, ok := s.NextPack(nil)
	assert.False(t, ok)
}

func TestListsThatLeadNowhereAreLookedForLessOften(t *testing.T) {
	s := join(t, 10_000, false)
	var reports int
	for i := range 2000 {
		if s.Read(small(20_000+i), start); s.reportDue() {
			s.report(&pb.ListPlace{List: uint64(100 + i), Cursor: 1})
			s.answer()
			reports++
		}
	}
	assert.LessOrEqual(t, reports, 8)
}

func TestAFollowerWaitsForTheFrontOnlyWhileThatPays(t *testing.T) {
	s := join(t, 50, true)
	s.readOn(1, 50)
	s.Read(small(50), start)
	assert.False(t, s.reportDue())
	assert.Equal(t, frontWait, s.WaitLimit(small(50), start))
	s.Waits()
	s.Waited(small(50), frontWait, false)
	s.report(&pb.ListPlace{List: 7, Cursor: 50, Unplaced: 1, Crowd: 100})
	assert.False(t, s.reportDue(), "another's offer was taken")

	s.live = false
	s.Read(small(51), start)
	s.answer()
	assert.Equal(t, []block.ID{small(50), small(51)}, s.report(&pb.ListPlace{List: 7, Cursor: 52, Front: true, Crowd: 100}), "it takes over from a silent front")
	assert.EqualValues(t, 100, s.Crowd())

	s.Read(small(52), start)
	s.report(&pb.ListPlace{List: 7, Cursor: 51, Front: true, Unplaced: 2})
	assert.Equal(t, []block.ID{small(51), small(52)}, s.report(nil), "a new home node lacked one")
}

func TestAFollowerOffersToOvertakeAColdFront(t *testing.T) {
	s := join(t, 50, true)
	s.readOn(1, 50)
	s.Read(small(50), start)
	s.window.cold = true
	s.Waits()
	s.Waited(small(50), frontWait, false)
	assert.True(t, s.reportDue())
}

func TestAnOfferSaysWhyTheFollowerMayBeFaster(t *testing.T) {
	offer := func(resumeAt, readers int) [2]any {
		s := join(t, 50, true)
		s.readOn(1, 40)
		s.readOn(resumeAt, 50)
		for i := range readers {
			s.Read(small(50+i), start)
			s.Waits()
		}
		s.Waited(small(50), frontWait, false)
		s.report(&pb.ListPlace{List: 7, Cursor: 51, Front: true})
		asFront := s.Report(start)
		return [2]any{int(asFront.Skipped), asFront.Parallel}
	}
	assert.Equal(t, [2]any{0, false}, offer(40, 1))
	assert.Equal(t, [2]any{3, false}, offer(43, 1))
	assert.Equal(t, [2]any{0, true}, offer(40, 2))
}

func TestAFollowerWaitsForTheFrontsLargeFileButNotItsOwn(t *testing.T) {
	s := join(t, 50, true)
	s.readOn(1, 50)
	s.Read(large(5, 0), start)
	assert.Equal(t, largeWait, s.WaitLimit(large(5, 0), start))
	s.window.reading = 5
	assert.Equal(t, frontWait, s.WaitLimit(large(5, 0), start))
	s.window.reading = 6
	assert.Zero(t, s.WaitLimit(large(5, 0), start))
}

func TestAFrontReportsLibrariesButNotItsOwnData(t *testing.T) {
	s := &script{T: t, Follower: NewFollower(list.LastTurn, 1<<30)}
	leading := &pb.ListPlace{List: 7, Front: true, Crowd: 1}
	s.Read(small(0), start)
	s.report(leading)
	s.Read(large(5, 0), start)
	s.Read(large(5, 1), start)
	assert.False(t, s.reportDue())
	s.Read(small(1), start)
	assert.Equal(t, []block.ID{large(5, 0), large(5, 1), small(1)}, s.report(leading))
	for i := range int64(maxHeld + 1) {
		s.Read(large(6, i), start)
	}
	s.Read(small(2), start)
	s.Read(small(1), start)
	assert.Equal(t, []block.ID{small(2)}, s.report(&pb.ListPlace{List: 7, Front: true, Crowd: 2}))
	at, due := s.NextReport(start)
	assert.True(t, due && at.Sub(start) < list.FrontLease, "it sends heartbeats for its follower")
	_, due = s.NextReport(start.Add(frontLinger))
	assert.False(t, due)
}

func TestAListWhoseFilesWereEvictedIsReplaced(t *testing.T) {
	s := join(t, 10_000, false)
	s.land(false)
	s.Read(small(1), start)
	require.True(t, s.reportDue())
	assert.Equal(t, []uint64{7}, s.Report(start).Avoid)
}

func TestAChangedFileIsNewerThanTheList(t *testing.T) {
	s := join(t, 10_000, false)
	s.readOn(1, 100)
	for at := 100; !slices.Contains(s.avoid, 7); at++ {
		changed := small(at)
		changed.Stub.Version.Number = 2
		_, listed := s.Read(changed, start)
		require.True(t, listed, "it keeps its place")
		require.Equal(t, Miss{Cold: true, Crowd: 1, Following: true, Since: 1}, s.Missed(changed, Miss{Cold: true}))
		s.answer()
		s.land(true)
		require.Less(t, at, 100+staleMisses, "a list of such files is replaced")
	}
}

func TestOnlyACrowdThatIsLoadingTakesTurns(t *testing.T) {
	s := join(t, 100, false)
	turns := map[int]bool{}
	for view := range uint64(300) {
		turns[list.TurnOf(view)] = true
	}
	assert.Len(t, turns, list.LastTurn+1)
	s.crowd = turnCrowd
	require.Positive(t, s.Turn(start))
	assert.Zero(t, s.Turn(start.Add(turnLifetime+1)))
	s.crowd = turnCrowd - 1
	assert.Zero(t, s.Turn(start))
	s.crowd = turnCrowd
	s.readOn(1, 100)
	assert.Zero(t, s.Turn(start))
}

func TestThreadsThatWaitForTheFrontHaveNotLeftItsList(t *testing.T) {
	s := join(t, 50, true)
	s.readOn(1, 50)
	for thread := range 32 {
		s.Read(small(50+thread), start)
		require.False(t, s.reportDue())
		s.Waits()
	}
	s.length = 100
	s.answer()
	assert.EqualValues(t, 82, s.window.cursor)
	assert.Empty(t, s.path)
}

func TestAViewThatReadsNoMoreStopsFollowing(t *testing.T) {
	s := join(t, 50, true)
	s.readOn(1, 50)
	for ; s.length < 1000; s.length++ {
		s.answer()
		s.land(true)
	}
	assert.LessOrEqual(t, s.asked, 50+maxIdleQuestions)
}

func TestAFrontThatHasStoppedReadingHoldsNobodyAtItsLastFile(t *testing.T) {
	s := &script{T: t, Follower: NewFollower(list.LastTurn, 1<<30)}
	leading := &pb.ListPlace{List: 7, Cursor: 1, Front: true, Crowd: 20}
	s.Read(small(0), start)
	s.report(leading)
	reports := func(after time.Duration) uint64 {
		_, due := s.NextReport(start.Add(after))
		require.True(t, due)
		defer s.Placed(leading, start.Add(after))
		return s.Report(start.Add(after)).Reading
	}
	s.Read(large(5, 0), start)
	s.Fetching()
	assert.EqualValues(t, 5, reports(time.Second), "it still waits for the source")
	s.Fetched(start.Add(time.Second))
	assert.EqualValues(t, 5, reports(time.Second+largeWait))
	assert.Zero(t, reports(time.Second+largeWait+maxGap))
}

func TestAFollowerLeavesASlowFrontsLargeFileUnlessACrowdWaitsForTheSource(t *testing.T) {
	s := join(t, 50, true)
	s.readOn(1, 50)
	s.Read(large(5, 0), start)
	s.window.reading = 5
	s.Waits()
	s.Waited(large(5, 0), frontWait, false)
	assert.Zero(t, s.WaitLimit(large(5, 0), start))
	s.window.cold = true
	assert.Equal(t, frontWait, s.WaitLimit(large(5, 0), start))
	s.crowd = smallCrowd
	assert.Zero(t, s.WaitLimit(large(5, 0), start))
}

func TestAFrontReportsCodeAtOnceHoweverMuchItIs(t *testing.T) {
	s := &script{T: t, Follower: NewFollower(list.LastTurn, 1<<30)}
	leading := &pb.ListPlace{List: 7, Front: true, Crowd: 1}
	s.Read(large(6, 0), start)
	assert.False(t, s.reportDue())
	s.Code(6, start)
	assert.Len(t, s.report(leading), 1)
	for i := range int64(2 * maxHeld) {
		s.Read(large(6, 1+i), start)
	}
	assert.EqualValues(t, 6, s.reading(start))
	assert.Len(t, s.report(leading), 2*maxHeld)
}

func TestOtherPartsOfALibraryMakeNoFollowerLeaveItsList(t *testing.T) {
	s := join(t, 10_000, false)
	s.Code(6, start)
	for i := range int64(2 * list.Strays) {
		s.Read(large(6, i), start)
	}
	assert.False(t, s.reportDue())
}

func TestAFollowerThatSkipsAListsLastBlockStillOffersToLead(t *testing.T) {
	const length = 100
	s := join(t, length, true)
	for i := 2; i <= length; i += 2 {
		s.Read(small(i), start)
	}
	s.Waits()
	s.Waited(small(length), maxCredit+time.Second, false)
	require.True(t, s.reportDue())
	assert.EqualValues(t, length, s.Report(start).Cursor)
}
