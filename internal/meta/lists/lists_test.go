package lists

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// files returns one block of each of n files, from an inode number on.
func files(first, n int) (ids []block.ID) {
	for i := range n {
		ids = append(ids, block.ID{Stub: tree.Stub{Ino: tree.Ino(first + i), Version: tree.Version{Number: 1}, Size: 50_000}})
	}
	return ids
}

func shuffled(ids []block.ID, seed uint64) []block.ID {
	ids = slices.Clone(ids)
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

// reader is a view that reports.
type reader struct {
	t *testing.T
	s *Service
	*pb.PathReport
}

func newReader(t *testing.T, s *Service, job string, user uint32) *reader {
	return &reader{t, s, &pb.PathReport{View: rand.Uint64(), Job: job, User: user}}
}

func (r *reader) read(ids []block.ID) (place *pb.ListPlace) {
	for len(ids) > 0 || place == nil {
		n := min(len(ids), list.MaxPath)
		r.Path, ids = block.PackIDs(ids[:n]), ids[n:]
		var err error
		place, err = r.s.Report(r.t.Context(), r.PathReport)
		require.NoError(r.t, err)
		r.List, r.Cursor, r.Front = place.List, place.Cursor, place.Front
	}
	return place
}

func follow(t *testing.T, s *Service, request *pb.FollowRequest) *pb.FollowReply {
	if request.Home == 0 {
		request.Home = s.id
	}
	reply, err := s.Follow(t.Context(), request)
	require.NoError(t, err)
	return reply
}

// learn records a list, has a second view prove it, and returns its id.
func learn(t *testing.T, s *Service, ids []block.ID, user uint32) uint64 {
	id := newReader(t, s, "first", user).read(ids).List
	follow(t, s, &pb.FollowRequest{List: id, Proved: true})
	return id
}

func TestAViewFindsAListByAnyRunOfItsFiles(t *testing.T) {
	s, order := New(nil), files(100, 3000)
	id := learn(t, s, order, 0)
	for _, at := range []int{0, 1, 777, 2990} {
		place := newReader(t, s, "second", 0).read(shuffled(order[at:at+list.Strays], 1))
		assert.Equal(t, id, place.List)
		assert.EqualValues(t, at+list.Strays, place.Cursor)
	}
	assert.NotEqual(t, id, newReader(t, s, "loader", 0).read(shuffled(order, 2)[:list.Strays]).List, "the same files in another order")

	avoiding := newReader(t, s, "second", 0)
	avoiding.Avoid = []uint64{id}
	assert.NotEqual(t, id, avoiding.read(order[:1]).List)
}

// A lone front reports seldom, so the next view can reach the list's end and lead, though the first has read all of it.
func TestAListThatTwoFrontsHaveReadIsKept(t *testing.T) {
	for _, secondGot := range []int{11, 1000} {
		s, order := New(nil), files(100, 1000)
		first, second := newReader(t, s, "first", 0), newReader(t, s, "second", 0)
		first.read(order[:10])
		second.read(order[:1])
		second.Cursor = 10
		require.True(t, second.read(order[10:secondGot]).Front)
		assert.False(t, s.lists.lists[first.List].kept)

		first.read(order[10:])
		for at := secondGot; at < len(order); at++ {
			require.True(t, second.read(order[at:at+1]).Front)
		}
		assert.True(t, s.lists.lists[first.List].kept, "the second had got to %d", secondGot)
	}
}

func TestProgramsWithOnePrefixEachGetAList(t *testing.T) {
	s, prefix, rest := New(nil), files(100, 400), files(1000, 20_000)
	var fronts []*reader
	for program := range 3 {
		fronts = append(fronts, newReader(t, s, fmt.Sprint(program), 0))
		fronts[program].read(prefix)
	}
	lists := map[uint64]bool{}
	for at := 0; at < 2000; at += 50 {
		for program, front := range fronts {
			require.True(t, front.read(shuffled(rest, uint64(program))[at:at+50]).Front)
		}
	}
	for program, front := range fronts {
		own := shuffled(rest, uint64(program))[:2000]
		blocks := s.lists.lists[front.List].blocks
		assert.Equal(t, own[50:], blocks[len(blocks)-1950:], "no other program's files are among them")
		second := newReader(t, s, "second", 0)
		second.read(prefix)
		assert.Equal(t, front.List, second.read(own[:list.Strays]).List)
		lists[front.List] = true
	}
	assert.Len(t, lists, 3)
}

func TestFrontsRaceAndTheRestFollow(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		s, order := New(nil), files(100, 5000)
		var fronts []*reader
		for job := range 30 {
			for range 2 {
				if r := newReader(t, s, fmt.Sprint(job), 0); r.read(order[:1]).Front {
					fronts = append(fronts, r)
				}
			}
		}
		require.Len(t, fronts, racingFronts)
		assert.True(t, newReader(t, s, "other user's", 1).read(order[:1]).Front)
		ahead := newReader(t, s, "with look-ahead", 0)
		ahead.LookAhead = true
		assert.Equal(t, &pb.ListPlace{List: fronts[0].List, Cursor: 1, Front: true, Crowd: 1, Home: s.id}, ahead.read(order[:1]))

		fronts[0].read(order[1:100])
		fronts[1].read(order[1:300])
		assert.True(t, fronts[0].read(order[100:200]).Front)
		fronts[1].read(order[300:])
		assert.Equal(t, order, s.lists.lists[fronts[0].List].blocks)
		assert.False(t, fronts[2].read(order[1:10]).Front, "it has fallen far behind")

		started := time.Now()
		assert.False(t, follow(t, s, &pb.FollowRequest{List: fronts[0].List, From: 5000}).Live)
		assert.Equal(t, list.FrontLease, time.Since(started), "silent fronts are waited for only so long")

		for further, leases := range map[uint32]time.Duration{3: 4, 1 << 31: 1 + maxFurtherLeases} {
			fronts[1].FurtherLeases = further
			fronts[1].read(nil)
			assert.Equal(t, leases*list.FrontLease, s.lists.lists[fronts[1].List].liveFor(time.Now()))
		}
	})
}

func TestFollowersHearOfAReportAtOnce(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		s, order := New(nil), files(100, 200)
		front := newReader(t, s, "first", 0)
		id := front.read(order[:1]).List
		time.AfterFunc(time.Millisecond, func() {
			front.read(order[1:])
			time.Sleep(time.Millisecond)
			front.Reading = 7
			front.read(nil)
		})
		started := time.Now()
		reply := follow(t, s, &pb.FollowRequest{List: id, From: 1})
		assert.Equal(t, []int32{84, 84, 31}, reply.Lengths)
		assert.EqualValues(t, list.MarkOf(order[1]), reply.Marks[0])
		assert.EqualValues(t, 7, follow(t, s, &pb.FollowRequest{List: id, From: 200}).Reading)
		assert.Equal(t, 2*time.Millisecond, time.Since(started))
	})
}

func TestNeitherLoadersNorOneUserFlushOthersLists(t *testing.T) {
	s := New(nil)
	s.lists.kept.limit, s.lists.trial.limit = 20_000, 20_000
	kept, onTrial := learn(t, s, files(100, 3000), 1), newReader(t, s, "first run", 2).read(files(5000, 3000)).List
	for i := range 50 {
		newReader(t, s, "loader", 1).read(files(10_000*(i+1), 2000))
		learn(t, s, files(10_000*(i+100), 2000), 3)
	}
	assert.Contains(t, s.lists.lists, kept)
	assert.Contains(t, s.lists.lists, onTrial)
	assert.LessOrEqual(t, s.lists.kept.used, 20_000)
	assert.LessOrEqual(t, s.lists.trial.used, 20_000)
	for _, l := range s.lists.lists {
		s.lists.drop(l)
	}
	assert.Empty(t, s.lists.index)
	assert.Empty(t, s.lists.kept.byUser)
}

func TestOnlyFollowedListsOutliveARestart(t *testing.T) {
	dir, before, order := t.TempDir(), New(nil), files(100, 1000)
	front := newReader(t, before, "first", 5)
	for piece := range slices.Chunk(order, 3) {
		front.read(piece)
	}
	follow(t, before, &pb.FollowRequest{List: front.List, Proved: true})
	damaged := learn(t, before, files(5000, 100), 5)
	newReader(t, before, "loader", 5).read(files(9000, 100))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	before.Run(ended, dir)
	require.NoError(t, os.WriteFile(filepath.Join(dir, fmt.Sprintf(fileName, damaged)), []byte("{"), 0o600))

	after := New(nil)
	after.Run(ended, dir)
	require.Len(t, after.lists.lists, 1)
	assert.Equal(t, front.List, newReader(t, after, "second", 6).read(order[:1]).List)
	assert.Len(t, follow(t, after, &pb.FollowRequest{List: front.List}).Lengths, 12, "in full segments")
	names, err := os.ReadDir(dir)
	require.NoError(t, err)
	assert.Len(t, names, 1)
}

// Long paths that differ little pack into almost nothing, so the room for lists doesn't bound what they take unpacked.
func TestAListOfLongLookupsIsBoundedAndOutlivesARestart(t *testing.T) {
	dir, before, deep := t.TempDir(), New(nil), strings.Repeat("d/", 500)
	front, order := newReader(t, before, "first", 5), files(100, 3000)
	for piece := range slices.Chunk(order, 100) {
		var steps []list.Step
		for _, id := range piece {
			steps = append(steps, list.Step{Path: fmt.Sprint(deep, id.Stub.Ino), Looks: slices.Repeat([]list.Look{{Path: deep + "x"}}, list.MaxLooks)})
		}
		front.Names = list.PackSteps(steps)
		front.read(piece)
	}
	follow(t, before, &pb.FollowRequest{List: front.List, Proved: true})
	require.NoError(t, before.save(dir, time.Now(), true))

	after := New(nil)
	require.NoError(t, after.load(dir))
	reads, bytes := after.lists.lists[front.List].reads(), 0
	require.Len(t, reads, len(order))
	for _, r := range reads {
		require.Equal(t, fmt.Sprint(deep, r.Stub.Ino), r.Path)
		bytes += len(r.Looks) * len(deep)
	}
	assert.InDelta(t, 30<<20, bytes, 2<<20)
}

// home is a client of one service, which can be replaced.
type home struct {
	pb.ListsClient
	s atomic.Pointer[Service]
}

func (h *home) Follow(ctx context.Context, r *pb.FollowRequest, _ ...grpc.CallOption) (*pb.FollowReply, error) {
	return h.s.Load().Follow(ctx, r)
}

func TestAnotherNodeServesAListAndCarriesOnWithIt(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		first, order := New(nil), files(100, 9000)
		link := &home{}
		link.s.Store(first)
		second, front := New(link), newReader(t, first, "first", 4)
		id := front.read(order[:6000]).List
		request := &pb.FollowRequest{List: id, Home: first.id}
		assert.Equal(t, follow(t, first, request).Marks, follow(t, second, request).Marks)
		synctest.Wait()
		time.AfterFunc(time.Millisecond, func() { front.read(order[6000:7000]) })
		assert.Len(t, follow(t, second, &pb.FollowRequest{List: id, From: 6000, Home: first.id}).Marks, 1000)
		time.Sleep(2 * maxWait)
		synctest.Wait()

		link.s.Store(second)
		front.s = second
		assert.Equal(t, id, front.read(order[7000:]).List)
		assert.Len(t, follow(t, second, &pb.FollowRequest{List: id, From: 7000, Home: first.id}).Marks, 2000)
		synctest.Wait()
		assert.Equal(t, order, second.lists.lists[id].blocks)
		assert.EqualValues(t, 4, second.lists.lists[id].user)

		_, err := second.Follow(t.Context(), &pb.FollowRequest{List: 12345, Home: first.id})
		assert.Equal(t, codes.NotFound, status.Code(err))
		assert.Len(t, second.lists.lists, 1)
	})
}

func TestParentsComeEarlierAndShareTheChildren(t *testing.T) {
	for _, size := range []struct{ workers, stores, depth int }{
		{60, 3, 4}, {375, 56, 7}, {2500, 256, 8}, {10_000, 56, 15},
		{375, 56 * storesPerSeat, 3}, {2500, 256 * storesPerSeat, 3}, {10_000, 56 * storesPerSeat, 10}, // More seats make a flatter tree.
	} {
		tracker, now := newTracker(), time.Now()
		depth, rank, children := map[string]int{}, map[string]int64{}, map[string]int{}
		roots := 0
		for i := range size.workers {
			address := fmt.Sprint(i)
			reply := tracker.join(list.Feed{List: 1}, 0, address, size.stores, now)
			if rank[address] = reply.Rank; len(reply.Parents) == 0 {
				roots++
			}
			for _, parent := range reply.Parents {
				require.Less(t, rank[parent], reply.Rank)
				depth[address] += 1000/len(reply.Parents) + depth[parent]/len(reply.Parents)
				children[parent]++
			}
			require.LessOrEqual(t, depth[address]/1000, size.depth, "the mean number of workers above it")
		}
		assert.Equal(t, max(size.stores/storesPerSeat, minRoots), roots)
		for parent, n := range children {
			require.LessOrEqual(t, n, 4*parents, "%s of %v", parent, size)
		}
	}
}

func TestAFileIsPopularOnlyWhileManyStreamTheSamePartAtOnce(t *testing.T) {
	s, now, file := newStreams(), time.Now(), files(1, 1)[0].Stub
	popular := func(reader uint64, from int64) bool {
		return s.isPopular(file, &pb.JoinRequest{Feed: &pb.Segment{From: from}, Reader: reader, ReadingMillis: 1000}, now)
	}
	for i := range uint64(3 * fileCrowd) {
		now = now.Add(300 * time.Millisecond)
		require.False(t, popular(i, 0), "in turn")
	}
	now = now.Add(time.Minute)
	for i := range uint64(3 * fileCrowd) {
		require.False(t, popular(i, int64(i+1)*startBlocks), "each has its own part")
		require.False(t, popular(0, 0), "one asks again")
	}
	for i := range uint64(fileCrowd) {
		require.Equal(t, i == fileCrowd-1, popular(i, 16))
	}
	assert.True(t, popular(0, 0))
	now = now.Add(seatLifetime / 2)
	assert.True(t, popular(100, 0))
	now = now.Add(seatLifetime / 2)
	assert.False(t, popular(101, 0), "latecomers don't keep it so")
}

func TestAWorkerOnAllInterfacesIsListedWhereItCallsFrom(t *testing.T) {
	s, feed := New(nil), list.Feed{List: 1}
	ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9), Port: 50000}})
	join := func(address string) (*pb.JoinReply, error) {
		return s.Join(ctx, &pb.JoinRequest{Feed: pb.FromSegment(list.Segment{Feed: feed}), Address: address, Stores: 1})
	}
	for range minRoots {
		_, err := join("[::]:7410")
		require.NoError(t, err)
	}
	reply, err := join("")
	require.NoError(t, err)
	assert.Equal(t, []string{"127.0.0.9:7410"}, reply.Parents)
	_, err = join("no port")
	assert.ErrorContains(t, err, "agent.peer_listen")
}

func TestFeedsShareTheSeatsAtTheStores(t *testing.T) {
	tracker, now, roots := newTracker(), time.Now(), 0
	for feed := range uint64(30) {
		for i := range 300 {
			if reply := tracker.join(list.Feed{List: 1 + feed}, 0, fmt.Sprint(i), 56, now); len(reply.Parents) == 0 {
				roots++
			}
		}
	}
	assert.LessOrEqual(t, roots, 2*56/storesPerSeat+30*minRoots)
}

func TestAFrontMayHaveReadTheLastBlockLongBefore(t *testing.T) {
	s, order := New(nil), files(100, 1000)
	first, second := newReader(t, s, "first", 0), newReader(t, s, "second", 0)
	second.List = first.read(order[:1]).List
	first.read(slices.Concat(order[1:100], order[101:400], order[100:101]))
	assert.Equal(t, first.List, second.read(order).List)
	assert.Len(t, s.lists.lists[first.List].blocks, 1000)
}

func TestAColdFrontWithoutLookAheadIsNoExcuseToThoseWithIt(t *testing.T) {
	now := time.Now()
	for _, c := range []struct{ front, follower, cold bool }{{false, false, true}, {true, true, true}, {false, true, false}} {
		l := &readingList{fronts: map[uint64]front{}}
		l.arrive(c.follower, now)
		require.True(t, l.lead(&pb.PathReport{Cold: true, LookAhead: c.front}, 0, true, 1, now))
		assert.Equal(t, c.cold, l.segments(&pb.FollowRequest{}, now).Cold, "%+v", c)
	}
}

func TestOneFollowerAtATimeChallengesSlowFronts(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		s, order := New(nil), files(100, 10)
		front, first, second := newReader(t, s, "job", 0), newReader(t, s, "job", 0), newReader(t, s, "job", 0)
		for _, r := range []*reader{front, first, second} {
			r.read(order[:1])
		}
		assert.True(t, first.read(order[1:2]).Front)
		assert.Equal(t, &pb.ListPlace{List: front.List, Cursor: 2, Unplaced: 1, Crowd: 3, Home: s.id}, second.read(order[1:3]))
	})
}

func TestOneJobsOffersToOvertakeColdFrontsAreBounded(t *testing.T) {
	l, now := &readingList{fronts: map[uint64]front{}}, time.Now()
	for view := range uint64(maxFronts) {
		l.challenged = time.Time{}
		require.True(t, l.mayExtend(&pb.PathReport{}, 1, now))
		require.True(t, l.lead(&pb.PathReport{View: view, Cold: true}, 0, true, 1, now))
	}
	l.challenged = time.Time{}
	assert.False(t, l.mayExtend(&pb.PathReport{}, 1, now))
	assert.True(t, l.mayExtend(&pb.PathReport{User: 5}, 1, now))
	l.challenged = time.Time{}
	assert.True(t, l.mayExtend(&pb.PathReport{Job: "another"}, 1, now))
	for _, unlike := range []*pb.PathReport{{View: 19, Skipped: 2}, {View: 20, Skipped: 32}, {View: 21, Parallel: true}} {
		l.challenged = time.Time{}
		require.True(t, l.mayExtend(unlike, 1, now))
		l.lead(unlike, 0, true, 1, now)
		l.challenged = time.Time{}
		assert.False(t, l.mayExtend(unlike, 1, now))
	}
}

func TestAFrontRepeatsWhatANewHomeNodeLacks(t *testing.T) {
	s, order := New(nil), files(100, 1000)
	front := newReader(t, s, "job", 0)
	id := front.read(order[:700]).List
	front.Cursor = 900
	assert.Equal(t, &pb.ListPlace{List: id, Cursor: 700, Front: true, Unplaced: 300, Crowd: 1, Home: s.id}, front.read(order[900:]))
}

func TestAWorkersParentsAreOfItsOwnWave(t *testing.T) {
	tracker, now := newTracker(), time.Now()
	var roots [list.Waves]int
	for i := range 1500 {
		reply := tracker.join(list.Feed{List: 1}, i%list.Waves, fmt.Sprint(i%list.Waves, ":", i), 56, now)
		if len(reply.Parents) == 0 {
			roots[i%list.Waves]++
		}
		for _, parent := range reply.Parents {
			require.Equal(t, fmt.Sprint(i%list.Waves), parent[:1])
		}
	}
	assert.Equal(t, [...]int{56 / storesPerSeat, minRoots, minRoots, minRoots}, roots)
}

func TestAFrontThatOnlyRepeatsAListJoinsIt(t *testing.T) {
	s, order := New(nil), files(100, 3000)
	id := learn(t, s, order, 0)
	alone := newReader(t, s, "second", 0)
	require.True(t, alone.read(files(9000, 1)).Front)
	for at := 500; at < 500+repeatedFiles-list.Strays; at++ {
		require.NotEqual(t, id, alone.read(order[at:at+1]).List, "many programs read one directory alike")
	}
	place := alone.read(order[500+repeatedFiles-list.Strays : 600])
	assert.Equal(t, id, place.List)
	assert.EqualValues(t, 600, place.Cursor)
	assert.False(t, place.Front)

	level := newReader(t, s, "third", 0)
	level.read(files(9001, 1))
	assert.NotEqual(t, id, level.read(order[2900:2990]).List, "the list has little more to bring")
}

func TestAFrontThatIsBehindOnAnotherListFollowsThat(t *testing.T) {
	s, order := New(nil), files(100, 3000)
	stray := newReader(t, s, "second", 0)
	require.True(t, stray.read(order[500:501]).Front)
	crowd := newReader(t, s, "first", 0)
	crowd.Avoid = []uint64{stray.List}
	crowd.read(order)
	for at := 501; stray.Front; at++ {
		require.Less(t, at, 501+repeatedFiles)
		stray.read(order[at : at+1])
	}
	assert.Equal(t, []any{crowd.List, int64(500 + repeatedFiles)}, []any{stray.List, stray.Cursor})
}

func TestWavesDoNotMultiplyTheSeatsOfManyFeeds(t *testing.T) {
	tracker, now, roots := newTracker(), time.Now(), 0
	for feed := range uint64(30) {
		for i := range 300 {
			if reply := tracker.join(list.Feed{List: 1 + feed}, i%list.Waves, fmt.Sprint(i), 56, now); len(reply.Parents) == 0 {
				roots++
			}
		}
	}
	assert.LessOrEqual(t, roots, 3*56/storesPerSeat+30*minRoots)
}

func TestOnlyTheFrontThatNamedALargeFileTakesItBack(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		s, order := New(nil), files(100, 20)
		first, second := newReader(t, s, "first", 0), newReader(t, s, "second", 1)
		id := first.read(order).List
		require.True(t, second.read(order[:1]).List == id && second.read(order[1:]).Front)
		reading := func() uint64 { return follow(t, s, &pb.FollowRequest{List: id}).Reading }
		first.Reading = 7
		first.read(nil)
		second.read(nil)
		assert.EqualValues(t, 7, reading())
		first.Reading = 0
		first.read(nil)
		assert.Zero(t, reading())
	})
}

func TestFollowersGoOverToAnotherListWithTheirFront(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		s, order := New(nil), files(100, 3000)
		id := learn(t, s, order, 0)
		start := append(files(9000, 20), order[500:500+repeatedFiles-1]...)
		front, follower := newReader(t, s, "job", 0), newReader(t, s, "job", 0)
		repeat := front.read(start[:20]).List
		require.Equal(t, repeat, follower.read(start[:20]).List)
		require.Equal(t, repeat, front.read(start[20:40]).List)
		follower.Cursor = 40
		time.AfterFunc(time.Millisecond, func() { assert.Equal(t, id, front.read(order[520:600]).List) })
		started := time.Now()
		assert.False(t, follow(t, s, &pb.FollowRequest{List: repeat, From: 40}).Live)
		assert.Equal(t, time.Millisecond, time.Since(started))
		synctest.Wait()
		place := follower.read(order[520 : 500+repeatedFiles])
		assert.Equal(t, id, place.List)
		assert.False(t, place.Front)
	})
}

func TestAJobGetsNoSecondFrontWhileItsFirstFillsARegion(t *testing.T) {
	now := time.Now()
	l, offer := &readingList{fronts: map[uint64]front{}, created: now}, &pb.PathReport{View: 1, LookAhead: true}
	require.True(t, l.lead(&pb.PathReport{Cold: true, LookAhead: true}, 0, true, 1, now))
	assert.False(t, l.mayExtend(offer, 1, now))
	require.True(t, l.lead(&pb.PathReport{Cold: true, LookAhead: true}, 0, true, 1, now.Add(firstFill)))
	assert.True(t, l.mayExtend(offer, 1, now.Add(firstFill)))
}

func TestAUserGetsNoFurtherFrontWhileTheirsWaitsForAPlan(t *testing.T) {
	now := time.Now()
	l := &readingList{fronts: map[uint64]front{}}
	require.True(t, l.lead(&pb.PathReport{Planning: true}, 0, true, 1, now))
	assert.False(t, l.mayExtend(&pb.PathReport{View: 1, Job: "another"}, 1, now))
	assert.True(t, l.mayExtend(&pb.PathReport{View: 1, User: 1}, 1, now))
	now = now.Add(challengeInterval)
	require.True(t, l.lead(&pb.PathReport{}, 0, true, 1, now))
	assert.True(t, l.mayExtend(&pb.PathReport{View: 1}, 1, now))
}

func TestTheSitesOwnFilesAmongTheListsStay(t *testing.T) {
	theirs := filepath.Join(t.TempDir(), "train.txt")
	require.NoError(t, os.WriteFile(theirs, nil, 0o644))
	require.NoError(t, New(nil).load(filepath.Dir(theirs)))
	assert.FileExists(t, theirs)
}
