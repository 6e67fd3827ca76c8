package link

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/config"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

// desk is a server's queue with one store, served by hand.
type desk struct {
	*Server
	t       *testing.T
	session *session
	tickets uint64
}

func newDesk(t *testing.T) *desk {
	d := &desk{Server: NewServer(new(disk).Open, 0, 0), t: t}
	d.linkCap.next = time.Now().Add(time.Hour)
	d.session, _ = d.join(1)
	return d
}

func (d *desk) ask(class pb.Class, job string, ids []block.ID) {
	ask := &pb.LinkAsk{Class: class, Account: job, Ids: block.PackIDs(ids)}
	for range ids {
		d.tickets++
		ask.Tickets = append(ask.Tickets, d.tickets)
	}
	require.NoError(d.t, d.apply(d.session, &pb.LinkAsks{Asks: []*pb.LinkAsk{ask}}))
}

// take returns how many of the next n turns go to each job.
func (d *desk) take(n int) map[string]int {
	turns := map[string]int{}
	for range n {
		r, _ := d.queue.Next()
		r.item.Flow().Charge(r.cost)
		d.dequeueLocked(r)
		if r.job == nil {
			turns["tree"]++
		} else {
			turns[r.job.name]++
		}
	}
	return turns
}

func TestEveryClassKeepsItsFloor(t *testing.T) {
	d := newDesk(t)
	stream := fileBlocks(noise, 1, 1<<30)
	d.ask(background, "background", stream)
	d.ask(ahead, "ahead", stream)
	d.ask(lookAhead, "look-ahead", stream)
	d.ask(waited, "waited", stream)
	d.ask(waited, "small", slices.Repeat(fileBlocks(noise, 2, block.Size), 4096))
	for range 4096 {
		d.enqueueLocked(&request{class: pb.Class_CLASS_TREE, cost: block.MaxFrameSize}, d.flow(shareTree), time.Now())
	}
	d.take(200)
	want := map[string]int{"background": 8, "ahead": 72, "look-ahead": 520, "waited": 2200, "small": 600, "tree": 600}
	assert.InDeltaMapValues(t, want, d.take(4000), 2)
}

func TestEachClassHasNearlyAllTheLinkBesideALowerOne(t *testing.T) {
	for _, c := range []struct {
		high, low pb.Class
		percent   int
	}{{waited, ahead, 95}, {waited, lookAhead, 80}, {lookAhead, ahead, 85}, {ahead, background, 88}} {
		d := newDesk(t)
		d.ask(c.low, "1:low", fileBlocks(noise, 1, 1<<30))
		d.take(100)
		d.ask(c.high, "2:high", fileBlocks(noise, 2, 1<<30))
		turns := d.take(1000)
		assert.GreaterOrEqual(t, turns["high"], 10*c.percent, c)
		assert.Positive(t, turns["low"], c)
	}
}

// Evacuation is what keeps the source from filling, so no load of jobs may starve it.
func TestEvacuationKeepsItsFloorBesideAnyClass(t *testing.T) {
	d := newDesk(t)
	d.ask(background, pb.StoresAccount, fileBlocks(noise, 1, 1<<30))
	for i, class := range []pb.Class{background, ahead, lookAhead, waited} {
		d.ask(class, fmt.Sprint(i, ":job"), fileBlocks(noise, 2+i, 1<<30))
		d.take(100)
		assert.GreaterOrEqual(t, d.take(500)[pb.StoresAccount], 75, class)
	}
}

func TestStartsThatNeverEndDoNotStarveStreams(t *testing.T) {
	d := newDesk(t)
	d.ask(ahead, "1:stream", fileBlocks(noise, 1, 1<<30))
	d.ask(waited, "2:start", fileBlocks(noise, 2, 256<<20))
	after := func(elapsed time.Duration) (streamed int) {
		d.ageStreamsLocked(elapsed, fastLink)
		d.take(100)
		return d.take(200)["stream"]
	}
	assert.Less(t, after(longestStart), 10)
	assert.Greater(t, after(time.Second), 55)

	for d.ledger.classes[waited].queued > 0 {
		d.take(1)
	}
	d.ageStreamsLocked(2*longestStart, fastLink)
	d.ask(waited, "3:start", fileBlocks(noise, 3, 256<<20))
	assert.Less(t, after(time.Second), 10, "the next burst has the link again")
}

func TestASlowLinkLeavesStreamsAndBackgroundWorkMore(t *testing.T) {
	d := newDesk(t)
	for i, class := range []pb.Class{background, ahead, lookAhead} {
		d.ask(class, classNames[class], fileBlocks(noise, 1+i, 2<<30))
	}
	d.ask(background, pb.StoresAccount, fileBlocks(noise, 9, 2<<30))
	at := func(rate int64) map[string]int {
		d.ageStreamsLocked(time.Second, rate)
		d.take(400)
		return d.take(1000)
	}
	assert.Less(t, at(2.5e6)["ahead"], 70, "the link may have been idle for most of that second")
	slow := at(2.5e6)
	assert.Greater(t, slow["ahead"], 280)
	assert.Greater(t, slow["look-ahead"], slow["ahead"])
	assert.Greater(t, slow["background"], 30)
	assert.Less(t, at(1e9)["ahead"], 70)
}

func TestOnASlowLinkNewBackgroundWorkBarelyPassesAWaitedRead(t *testing.T) {
	d := newDesk(t)
	d.ask(waited, "1:waited", fileBlocks(noise, 1, 1<<30))
	d.ageStreamsLocked(time.Second, 2.5e6)
	d.ageStreamsLocked(time.Second, 2.5e6)
	d.take(2000)
	d.ask(background, "2:background", fileBlocks(noise, 2, 1<<30))
	assert.LessOrEqual(t, d.take(16)["background"], 3)
}

func TestStreamsAgeWhileTheirStoreHasNoRoom(t *testing.T) {
	d := newDesk(t)
	d.ask(ahead, "1:stream", fileBlocks(noise, 1, 1<<30))
	d.ask(waited, "2:start", fileBlocks(noise, 2, 256<<20))
	d.linkCap.next = time.Time{}
	d.dispatchLocked() // The store has no lanes, so this sets all flows aside.
	d.ageStreamsLocked(longestStart+time.Second, fastLink)
	assert.InDelta(t, agedStreamWeight, d.shareWeightLocked(shareStream), 0)
}

func (d *desk) weigh(weights map[string]float64) {
	_, err := service{Server: d.Server}.Limit(d.t.Context(), &pb.LinkLimits{Weights: weights})
	require.NoError(d.t, err)
}

func TestJobsShareByWeight(t *testing.T) {
	for _, accounts := range [][2]string{{"1:a", "1:b"}, {"1:a", "2:b"}} {
		d := newDesk(t)
		d.ask(ahead, accounts[0], fileBlocks(noise, 1, 1<<30))
		d.ask(ahead, accounts[1], fileBlocks(noise, 2, 1<<30))
		assert.InDeltaMapValues(t, map[string]int{"a": 500, "b": 500}, d.take(1000), 1)
		d.weigh(map[string]float64{"b": 3})
		assert.InDeltaMapValues(t, map[string]int{"a": 250, "b": 750}, d.take(1000), 2)
		d.weigh(map[string]float64{"b": 0.25})
		assert.InDeltaMapValues(t, map[string]int{"a": 800, "b": 200}, d.take(1000), 3)
	}
}

func TestMorePinsGainAUserNothing(t *testing.T) {
	for _, class := range []pb.Class{background, ahead, lookAhead, waited} {
		d := newDesk(t)
		d.ask(class, "1:modest", fileBlocks(noise, 1, 1<<30))
		turns := 0
		for pin := range 50 {
			d.ask(class, fmt.Sprint("2:", pin), fileBlocks(noise, 2, 32<<20))
			turns += d.take(40)["modest"]
		}
		assert.InDelta(t, 1000, turns, 2, class)
	}
}

func TestStartingJobsFinishInOrderOfArrivalAndPassOlderOnes(t *testing.T) {
	d := newDesk(t)
	d.ask(waited, "1:old", fileBlocks(noise, 1, 1<<30))
	d.take(1000)
	for worker := range 5 {
		for job := range 20 {
			d.ask(waited, fmt.Sprint("1:", job), fileBlocks(noise, 10+5*job+worker, 1<<30)[:16])
		}
	}
	for job := range 20 {
		assert.Equal(t, map[string]int{fmt.Sprint(job): 80}, d.take(80))
	}
	d.ask(waited, "1:old", fileBlocks(noise, 9, 1<<30)[:16])
	d.take(16 + 1)
	assert.Nil(t, d.session.requests[d.tickets], "a first read passes its own job's other reads")
}

func TestWhatIsUrgentForTooLongRanksAsAStream(t *testing.T) {
	for name, pins := range map[string]int{"one job": 1, "ever new pins": 100} {
		d := newDesk(t)
		d.ask(ahead, "1:stream", fileBlocks(noise, 1, 4<<30))
		greedy := func() (streamed int) {
			d.ask(waited, fmt.Sprint("2:", d.tickets/1024%uint64(pins)), fileBlocks(noise, 2, 256<<20))
			for d.ledger.classes[waited].queued > 0 {
				streamed += d.take(1)["stream"]
			}
			return streamed
		}
		assert.Less(t, greedy(), 50, name)
		for range min(pins*jobAllowance, userAllowance) / (256 << 20) {
			greedy()
		}
		assert.InDelta(t, 1024, greedy(), 2, name)
		d.allowances.refill(time.Hour)
		assert.Empty(t, d.allowances.jobs)
		assert.Less(t, greedy(), 50, name)
	}
}

func TestOnlyWhatCrossesUsesUpAUsersLookAhead(t *testing.T) {
	for name, answer := range map[string]reply{"copies": {err: errReferred}, "new": {}} {
		d := newDesk(t)
		askAll := func() (urgent int) {
			for job := range 30 {
				if d.ask(lookAhead, fmt.Sprint("1:", d.tickets, job), fileBlocks(noise, job+1, 512<<20)); d.session.requests[d.tickets].urgent {
					urgent++
				}
			}
			for _, r := range d.session.requests {
				d.dequeueLocked(r)
				d.allowances.settle(r, answer)
			}
			return urgent
		}
		assert.Equal(t, 30, askAll(), name)
		assert.Equal(t, map[string]int{"copies": 30, "new": 0}[name], askAll(), name)
	}
}

func TestWithdrawnRequestsCostNoAllowance(t *testing.T) {
	d := newDesk(t)
	d.ask(lookAhead, "1:job", fileBlocks(noise, 1, 8<<30))
	d.ask(waited, "1:job", fileBlocks(noise, 2, 4<<20))
	assert.True(t, d.session.requests[d.tickets].urgent, "look-ahead leaves some for waited reads")
	_ = d.serve(d.session, func() error { return context.Canceled })
	assert.Equal(t, newAllowances(), d.allowances)
}

func TestAStreamMakesUpForAPauseThatANewcomerDidNotHave(t *testing.T) {
	d := newDesk(t)
	d.ask(ahead, "steady", fileBlocks(noise, 1, 2<<30))
	d.ask(ahead, "paused", fileBlocks(noise, 2, 8<<20)[16:])
	d.take(2000)
	for job, credit := range map[string]int{"paused": jobCredit + streamArrears, "new": jobCredit} {
		blocks := credit / block.Size
		d.ask(ahead, job, fileBlocks(noise, 3, 1<<30)[:blocks+100])
		assert.InDelta(t, 100, d.take(blocks + 200)["steady"], 2, job)
		d.take(10)
	}
}

func TestNoiseIsRecognised(t *testing.T) {
	for _, n := range []int{sampleSize, 4096, block.Size} {
		assert.True(t, looksRandom(corpus()[noise][:n]))
		assert.False(t, looksRandom(corpus()[text][:n]))
		assert.False(t, looksRandom(make([]byte, n)))
	}
	assert.False(t, looksRandom(slices.Concat(corpus()[noise][:200<<10], corpus()[text][:56<<10])))
	assert.False(t, looksRandom(slices.Repeat(slices.Concat(corpus()[noise][:4<<10], make([]byte, 28<<10)), 8)), "each sample lies between two holes")
}

func TestACapAllowsItsRateAndTakesRefunds(t *testing.T) {
	c, start := rateCap{rate: 1000}, time.Now()
	now := start
	for range 100 {
		c.spend(now, 400)
		c.spend(now, -300)
		now = c.next
	}
	assert.InDelta(t, 10, now.Sub(start).Seconds(), 0.1)
}

func TestLimitChangesAllOrNothing(t *testing.T) {
	r := newRig(t, nearby)
	cfg := &config.Config{TLS: r.site.Files("source", pki.Source), Source: &config.Source{Listen: r.address}}
	want := Limits{LinkRate: 5000, Weights: map[string]float64{"a=b": 4}}
	got, err := Limit(t.Context(), cfg, Change{LinkRate: new(int64(5000)), Weights: []string{"a=b=4", "c=1"}})
	require.NoError(t, err)
	assert.Equal(t, want, got)
	for _, bad := range []string{"c", "=2", "c=", "c=0", "c=-1", "c=NaN", "c=Inf"} {
		_, err := Limit(t.Context(), cfg, Change{LinkRate: new(int64(1)), Weights: []string{"d=2", bad}})
		assert.Error(t, err, bad)
	}
	got, err = Limit(t.Context(), cfg, Change{})
	require.NoError(t, err)
	assert.Equal(t, want, got)

	_, err = pb.NewLinkClient(r.site.Dial(r.address, pki.Store, pki.Source)).Limit(t.Context(), &pb.LinkLimits{})
	assert.Equal(t, codes.PermissionDenied, status.Code(err))
	stream, err := pb.NewLinkClient(r.site.Dial(r.address, pki.Worker, pki.Source)).Ask(t.Context())
	require.NoError(t, err)
	_, err = stream.Recv()
	assert.Equal(t, codes.PermissionDenied, status.Code(err))
}

func TestTheQueueIsBounded(t *testing.T) {
	d := newDesk(t)
	d.ask(background, "job", smallFiles(noise, pb.BlockClasses*pb.MaxAsked))
	more := &pb.LinkAsk{Tickets: []uint64{math.MaxUint64}, Ids: block.PackIDs(smallFiles(noise, 1))}
	assert.Equal(t, codes.ResourceExhausted, status.Code(d.apply(d.session, &pb.LinkAsks{Asks: []*pb.LinkAsk{more}})))
}

func FuzzAsks(f *testing.F) {
	ids := block.PackIDs(smallFiles(noise, 2))
	for _, ask := range []*pb.LinkAsk{
		{Tickets: []uint64{1, 1}, Ids: ids}, {Tickets: []uint64{1}, Ids: ids}, {Tickets: []uint64{1}, Ids: ids[:39]},
		{Tickets: []uint64{1, 2}, Ids: ids, Class: pb.Class_CLASS_TREE}, {Tickets: []uint64{1, 2}, Ids: ids, Class: -1},
	} {
		seed, err := proto.Marshal(&pb.LinkAsks{Asks: []*pb.LinkAsk{ask, {Tickets: []uint64{1, 7}, Class: waited}}})
		require.NoError(f, err)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		d, batch := newDesk(t), &pb.LinkAsks{}
		defer d.capTimer.Stop()
		if proto.Unmarshal(data, batch) == nil {
			_ = d.apply(d.session, batch)
		}
		require.Len(t, d.session.requests, queued(d.Report()))
		_ = d.serve(d.session, func() error { return context.Canceled })
		require.Zero(t, queued(d.Report()))
	})
}

func TestNewcomersWithoutEndStarveNoStream(t *testing.T) {
	const streams, turns = 300, 6000
	d := newDesk(t)
	for job := range streams {
		d.ask(ahead, fmt.Sprint("old-", job), fileBlocks(noise, 1+job, 50<<20)[16:])
	}
	d.take(streams * (jobCredit/block.Size + 1))
	served := map[string]int{}
	for newcomer := range turns / 100 {
		d.ask(ahead, fmt.Sprint("new-", newcomer), fileBlocks(noise, 1000+newcomer, 29<<20)[16:])
		for job, n := range d.take(100) {
			served[job] += n
		}
	}
	for job := range streams {
		require.GreaterOrEqual(t, served[fmt.Sprint("old-", job)], turns/streams/2-1)
	}
}

func TestAQueuedStreamGoesInTheFilesOrder(t *testing.T) {
	d := newDesk(t)
	d.session.lanes = []*lane{{}} // so that it has room
	blocks := fileBlocks(noise, 1, 100<<20)
	d.ask(ahead, "job", slices.Concat(blocks[140:150], blocks[100:120], blocks[20:30]))
	d.ask(ahead, "other", blocks[99:101])
	front := d.session.requests[1]
	assert.Same(t, front, d.earliestLocked(front, front.since), "a short queue isn't searched")
	for _, want := range slices.Concat(blocks[100:120], blocks[140:141]) {
		r := d.earliestLocked(front, front.since.Add(sortAfter))
		require.Equal(t, want, r.id)
		d.dequeueLocked(r)
	}
	assert.Len(t, d.streamed, 9+10+2)
}

func TestTheStartOfAStreamGoesInTheFilesOrder(t *testing.T) {
	d := newDesk(t)
	d.session.lanes = []*lane{{}}
	blocks := fileBlocks(noise, 1, 100<<20)
	d.ask(waited, "job", slices.Concat(blocks[1:16], blocks[:1]))
	front := d.session.requests[1]
	require.Equal(t, blocks[0], d.earliestLocked(front, front.since.Add(sortAfter)).id)
}

func TestReadsBeyondTheAllowanceGoInTheFilesOrderToo(t *testing.T) {
	d := newDesk(t)
	d.session.lanes = []*lane{{}}
	d.allowances.users[""] = userAllowance
	blocks := fileBlocks(noise, 1, 100<<20)
	d.ask(ahead, "job", blocks[16:20])
	d.ask(waited, "job", slices.Concat(blocks[8:16], blocks[:8]))
	for _, turn := range []*request{d.session.requests[1], d.session.requests[5]} {
		require.Equal(t, blocks[0], d.earliestLocked(turn, turn.since.Add(sortAfter)).id)
	}
}

// After a store's pause, both it and its stand-in have asked for some blocks.
func TestABlockThatIsAskedForTwiceGoesInTheFilesOrderBothTimes(t *testing.T) {
	d := newDesk(t)
	d.session.lanes = []*lane{{}}
	blocks := fileBlocks(noise, 1, 100<<20)
	d.ask(ahead, "job", slices.Concat(blocks[30:31], blocks[20:22], blocks[20:22]))
	front := d.session.requests[1]
	for _, want := range []int{20, 20, 21, 21, 30} {
		r := d.earliestLocked(front, front.since.Add(sortAfter))
		require.Equal(t, blocks[want], r.id)
		d.dequeueLocked(r)
	}
	assert.Empty(t, d.streamed)
}

func TestAStandInsNewRequestsGoInTheFilesOrderToo(t *testing.T) {
	d := newDesk(t)
	d.session.lanes = []*lane{{}}
	blocks := fileBlocks(noise, 1, 100<<20)
	d.ask(ahead, "job", blocks[28:29])
	old := d.session.requests[1]
	old.since = old.since.Add(-sortAfter)
	d.dequeueLocked(d.earliestLocked(old, time.Now()))
	d.ask(ahead, "job", slices.Concat(blocks[32:34], blocks[25:28]))
	turn := d.session.requests[2]
	turn.since = old.job.sorted
	assert.Equal(t, blocks[25], d.earliestLocked(turn, turn.since).id)
	turn.since = turn.since.Add(2 * sortLasts)
	assert.Same(t, turn, d.earliestLocked(turn, turn.since), "the queue has become short")
}

func TestAStreamRegainsTheTurnThatWentToAStalledStoreIfAnotherHasAskedToo(t *testing.T) {
	d := newDesk(t)
	owner, blocks := d.session, fileBlocks(noise, 1, 100<<20)
	standIn, _ := d.join(2)
	owner.lanes, standIn.lanes = []*lane{{}}, []*lane{{}}
	for _, job := range []string{"a", "b", "c"} {
		d.ask(ahead, job, blocks[22:30])
	}
	d.session = standIn
	d.ask(ahead, "a", blocks[22:23])
	next := func() string {
		r, _ := d.queue.Next()
		if r.session == owner && r.id.Index == 22 && r.job.name == "a" && !standIn.stalled {
			r = standIn.requests[d.tickets] // Either may come first.
		}
		r = d.earliestLocked(r, time.Now().Add(sortAfter))
		r.item.Flow().Charge(r.cost)
		d.dequeueLocked(r)
		return fmt.Sprint(r.job.name, r.id.Index)
	}
	assert.Equal(t, []string{"a22", "b22"}, []string{next(), next()})
	d.setStalledLocked(standIn, true)
	assert.Equal(t, []string{"a22", "c22", "a23", "b23"}, []string{next(), next(), next(), next()})
}

func TestAStreamRegainsTheTurnThatPassedAFailedStoresBlock(t *testing.T) {
	d := newDesk(t)
	d.session.lanes = []*lane{{}}
	blocks, jobs := fileBlocks(noise, 1, 100<<20), []string{"a", "b", "c", "d"}
	for _, job := range jobs {
		d.ask(ahead, job, blocks[22:30])
	}
	next := func() string {
		r, _ := d.queue.Next()
		r = d.earliestLocked(r, time.Now().Add(sortAfter))
		r.item.Flow().Charge(r.cost)
		d.dequeueLocked(r)
		return fmt.Sprint(r.job.name, r.id.Index)
	}
	assert.Equal(t, []string{"a22", "b22"}, []string{next(), next()})
	d.ask(ahead, "a", blocks[20:22])
	d.ask(ahead, "b", blocks[30:32])
	assert.Equal(t, []string{"a20", "c22", "d22"}, []string{next(), next(), next()}, "one turn, and only for an earlier block")
}

func TestQueuedJobsInputsHaveTheirShareBesideAnyClass(t *testing.T) {
	for _, percent := range []int{10, 30, 75} {
		d := newDesk(t)
		d.InputsPercent = percent
		d.ask(background, "9:"+pb.InputsJob, fileBlocks(noise, 9, 4<<30))
		for i, class := range []pb.Class{ahead, lookAhead, waited} {
			d.ask(class, fmt.Sprint(i, ":job"), fileBlocks(noise, 1+i, 1<<30))
			d.take(200)
			assert.InDelta(t, 10*percent, d.take(1000)[pb.InputsJob], 10, class)
		}
	}
}
