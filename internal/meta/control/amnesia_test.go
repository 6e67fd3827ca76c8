package control

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

func (n *testNode) awaitVouched() {
	n.sourceAgrees()
	n.c.eventually(func(t *assert.CollectT) { assert.False(t, n.state().Unvouched) })
}

// backUpWith backs up a node and its only store. restore starts both on that.
func (n *testNode) backUpWith(store *testStore) (restore func()) {
	n.stop()
	putBack, putStoreBack := n.backUp(), store.backUp()
	n.c.start(n)
	n.awaitVouched()
	return func() { putBack(); putStoreBack(); n.c.start(n) }
}

func (n *testNode) requireRefused(request *pb.PinRequest, words string) {
	n.c.t.Helper()
	_, err := n.tryPin(request)
	require.ErrorContains(n.c.t, err, words)
}

func (n *testNode) granted(request *pb.PinRequest) *pb.Pin {
	n.c.t.Helper()
	reply, err := n.tryPin(request)
	require.NoError(n.c.t, err)
	return reply.Pin
}

func (n *testNode) unclaimed() (names []string) {
	for _, pin := range n.pins().Pins {
		if pin.Unclaimed {
			names = append(names, pin.Name)
		}
	}
	return names
}

func (n *testNode) tell(request *pb.DismissRequest) {
	_, err := retry(n.c.ctx, n.as(pki.Catalog).Dismiss, request)
	require.NoError(n.c.t, err)
}

// age does what the leader would have done in that time.
func (n *testNode) age(by time.Duration) {
	n.do(func(tx *quorum.Tx) { putInt(tx, uptimeKey, int64(uptime(tx)+by)) })
	n.do(n.tendAmnesia)
	require.NoError(n.c.t, settle(func() error { return n.lapse(n.c.ctx, time.Hour) }))
}

func TestAfterARestoreOfEverythingAPinMustBeClaimed(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	const job = "slurm/1001/kestrel/7"
	pins := map[string]*pb.Pin{job: n.granted(&pb.PinRequest{Name: job, Job: job})}
	for _, name := range []string{"ended", "viewed", "claimed", "swept"} {
		pins[name] = n.granted(&pb.PinRequest{Name: name, Sharing: pb.Sharing_SHARING_SHARED})
	}
	restore := n.backUpWith(stores[0])
	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "ended", Caller: alice}))
	n.publish(1, 2)
	restore()
	require.Empty(t, n.renew(pins["viewed"]))
	n.publish(1, 2)
	n.awaitVouched()
	_, err := retry(n.c.ctx, n.rpc.Renew, &pb.RenewRequest{Pins: []*pb.Pin{pins["swept"]}, Listed: true})
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"ended", "viewed", "claimed", "swept", job}, n.unclaimed())
	n.awaitProblem("5 pins from before a restore are unclaimed")

	n.requireRefused(&pb.PinRequest{Name: "ended"}, "is unclaimed")
	n.requireRefused(&pb.PinRequest{Name: "ended", Afresh: true}, "is unclaimed")
	n.requireRefused(&pb.PinRequest{Name: "@1001/claimed", Owner: bob, Claim: "1"}, "is unclaimed")
	n.requireRefused(&pb.PinRequest{Name: "@1001/claimed", Owner: bob, DespiteRestore: true}, "is unclaimed")
	n.requireRefused(&pb.PinRequest{Name: "never", Claim: "1"}, "left to claim")
	n.requireRefused(&pb.PinRequest{Name: "ended", Afresh: true, DespiteRestore: true}, "farsnap unpin")
	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "ended", Caller: alice}))
	require.EqualValues(t, 2, n.granted(&pb.PinRequest{Name: "ended", Afresh: true, DespiteRestore: true}).Snapshot.Number)
	require.Equal(t, pins[job].Id, n.granted(&pb.PinRequest{Name: job, Job: job}).Id)
	for _, name := range []string{"viewed", "claimed"} {
		n.granted(&pb.PinRequest{Name: name, Claim: "1"})
		require.Equal(t, pins[name].Id, n.granted(&pb.PinRequest{Name: name, Afresh: true, DespiteRestore: true}).Id)
		n.requireRefused(&pb.PinRequest{Name: "@1001/" + name, Owner: bob}, "isn't shared")
	}
	n.granted(&pb.PinRequest{Name: "viewed", Sharing: pb.Sharing_SHARING_SHARED})

	// The store vouches for all of that, and no more, after the next loss.
	n.wipe()
	n.c.start(n)
	n.hear(true, 2, 1)
	n.enrolAll(stores...)
	n.publish(0, 2)
	n.awaitVouched()
	require.Equal(t, []string{"swept"}, n.unclaimed())
	n.granted(&pb.PinRequest{Name: "@1001/viewed", Owner: bob})
	n.requireRefused(&pb.PinRequest{Name: "@1001/claimed", Owner: bob}, "isn't shared")
	n.requireRefused(&pb.PinRequest{Name: "new"}, pb.NamesUnknown)
	n.tell(&pb.DismissRequest{Names: true})
	n.pin("new")
	n.requireRefused(&pb.PinRequest{Name: "swept"}, "is unclaimed")
}

func TestForALifetimeOnlyNamesThatAreKnownToBeNewAreMade(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	n.pin("idle")
	n.age(50 * time.Minute)
	restore := n.backUpWith(stores[0])
	lost := n.pin("lost")
	restore()
	n.publish(1, 2)
	n.awaitVouched()
	const job = "slurm/1001/kestrel/7"
	later := time.Now().Unix() + 1
	for _, request := range []*pb.PinRequest{
		{Name: "lost"}, {Name: "lost", Afresh: true}, {Name: "shell-0123456789ab", Shell: true},
		{Name: job, Job: pb.JobOf(job, 100), Afresh: true, FirstUseUnix: 200}, {Name: "lost", Job: pb.JobOf(job, uint64(later))},
		{Name: job, Job: pb.JobOf(job, uint64(later))}, // That time is from the submitter's clock.
	} {
		n.requireRefused(request, pb.NamesUnknown)
	}
	for _, request := range []*pb.PinRequest{
		{}, {Name: "shell-0123456789ab", Shell: true, FirstUseUnix: pb.JustNow},
		{Name: job, Job: pb.JobOf(job, uint64(later)), FirstUseUnix: later}, {Name: "lost", Afresh: true, DespiteRestore: true},
	} {
		n.granted(request)
	}
	require.Equal(t, ids(lost), n.renew(lost), "its owner has given the name a new tree")

	n.age(50 * time.Minute)
	require.Equal(t, []string{"idle"}, n.unclaimed())
	n.requireRefused(&pb.PinRequest{Name: "new"}, pb.NamesUnknown)
	n.age(15 * time.Minute)
	require.Empty(t, n.unclaimed())
	n.requireRefused(&pb.PinRequest{Name: "idle"}, "lapsed")
	n.pin("new")
}

func TestABlackoutThatCostsOneOfTwoStoresNeedsNoClaim(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 2)
	pin := n.pin("job")
	n.stop()
	require.NoError(t, os.Remove(filepath.Join(stores[0].dir, "witness.json")))
	stores[0].start()
	n.c.start(n)
	n.awaitVouched()
	require.Equal(t, pin.Id, n.pin("job").Id)
	n.pin("new")
}

func TestAStoreThatWasDownSinceTheBackupDoesNotVouchForRestoredOnes(t *testing.T) {
	t.Parallel()
	for name, count := range map[string]int{"one of two": 2, "one of three": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, stores := witnessed(t, count)
			stores[0].stop()
			n.pin("ended")
			if count == 2 {
				n.awaitVoters(stores[1])
			}
			n.stop()
			restores := []func(){n.backUp(), stores[0].start}
			for _, s := range stores[1:] {
				restores = append(restores, s.backUp())
			}
			n.c.start(n)
			n.pin("lost")
			require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "ended", Caller: alice}))
			for _, restore := range restores {
				restore()
			}
			n.c.start(n)
			n.awaitVouched()
			n.requireRefused(&pb.PinRequest{Name: "ended"}, pb.IsUnclaimed)
			n.requireRefused(&pb.PinRequest{Name: "lost"}, pb.NamesUnknown)
		})
	}
}

func TestASignOfARestoreKeepsTheHoldsThoughHalfOfTheStoresVouch(t *testing.T) {
	t.Parallel()
	for _, sign := range []string{"a restored store", "a source that had got further"} {
		t.Run(sign, func(t *testing.T) {
			t.Parallel()
			n, stores := witnessed(t, 2)
			n.stop()
			given := uint64(1)
			if sign == "a restored store" {
				stores[0].backUp()()
			} else {
				stores[0].dir, given = t.TempDir(), 3
				stores[0].start()
			}
			n.c.start(n)
			require.NoError(t, settle(func() error { return n.HearGiven(n.c.ctx, given) }))
			n.awaitVouched()
			n.pin("new")
			n.awaitProblem("keeps every held snapshot")
		})
	}
}

func TestRetiringTheOnlyWitnessVouchesForNothing(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	n.pin("job")
	restore := n.backUpRunning()
	stores[0].stop()
	restore()
	require.NoError(t, n.retire(stores[0].name, true))
	n.awaitVouched()
	require.Equal(t, []string{"job"}, n.unclaimed())
}

// Images of whole disks leave the stores' copies looking intact.
func TestCopiesThatLackWhatWasConfirmedVouchForNothing(t *testing.T) {
	t.Parallel()
	n, _ := witnessed(t, 1)
	n.pin("job")
	n.backUpRunning()
	state := n.state()
	require.NotZero(t, state.Confirmed)
	hear := func(site []byte, confirmed int64) []string {
		require.NoError(t, settle(func() error { return n.Hear(n.c.ctx, 1, &pb.PinMark{Site: site, Confirmed: confirmed}) }))
		n.awaitVouched()
		return n.unclaimed()
	}
	require.Empty(t, hear(state.Site, state.Confirmed))
	require.Empty(t, hear([]byte("another site"), state.Confirmed+1e6))
	require.Equal(t, []string{"job"}, hear(state.Site, state.Confirmed+1e6))
}

// The source and the agents go on telling of what a restore has lost.
func TestALossBeginsOnlyOneAmnesia(t *testing.T) {
	t.Parallel()
	for _, trouble := range []string{"a blackout", "a restore that the store vouches for"} {
		t.Run(trouble, func(t *testing.T) {
			t.Parallel()
			n, stores := witnessed(t, 1)
			n.pin("nightly")
			n.stop()
			putBack, putBackAgain, putStoreBack := n.backUp(), n.backUp(), stores[0].backUp()
			n.c.start(n)
			n.awaitVouched()
			require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "nightly", Caller: alice}))
			lost := n.granted(&pb.PinRequest{Name: "nightly", Afresh: true})
			remind := func(confirmed int64) []string {
				_, err := retry(n.c.ctx, n.rpc.Renew, &pb.RenewRequest{Shown: []*pb.Pin{lost}})
				require.NoError(t, err)
				mark := &pb.PinMark{Site: n.state().Site, Confirmed: confirmed}
				require.NoError(t, settle(func() error { return n.Hear(n.c.ctx, 1, mark) }))
				stores[0].start()
				n.awaitVouched()
				return n.unclaimed()
			}
			putBack()
			putStoreBack()
			n.c.start(n)
			require.Equal(t, []string{"nightly"}, remind(lost.Revision))
			n.granted(&pb.PinRequest{Name: "nightly", Claim: "1"})
			n.tell(&pb.DismissRequest{Names: true})
			fresh := n.pin("fresh")

			n.stop()
			stores[0].stop()
			if trouble != "a blackout" {
				putBackAgain() // It hears of the loss before the store tells it of the amnesia.
			}
			n.c.start(n)
			require.Empty(t, remind(lost.Revision))
			n.pin("new")

			n.stop()
			n.c.start(n)
			later := fresh.Revision + time.Hour.Microseconds()
			require.ElementsMatch(t, []string{"nightly", "fresh", "new"}, remind(later), "a later loss is another restore")
		})
	}
}

func TestALapseThatNoWorkerHasSeenEndsNothingUntilRoomIsNeeded(t *testing.T) {
	t.Parallel()
	n, _ := witnessed(t, 1)
	renewed, costly := n.pin("renewed"), n.pin("costly")
	n.pin("dead")
	n.publish(1, 2)
	n.stop()
	n.c.start(n)
	n.awaitVouched()
	n.age(2 * time.Hour)
	require.Len(t, n.pins().Pins, 3)
	for _, pin := range n.pins().Pins {
		if require.True(t, pin.Overdue); pin.Id == costly.Id {
			moving, err := n.BeginMove(n.c.ctx, []*pb.Pin{pin})
			require.NoError(t, err)
			require.Empty(t, moving)
		}
	}
	require.Equal(t, ids(costly), n.renew(renewed, costly))
	n.age(time.Minute)
	require.Equal(t, ids(renewed), ids(n.pins().Pins...))
	require.False(t, n.pins().Pins[0].Overdue)
}

func TestEveryAgentIsToldOfEachHeadAndOfWhatNamesWaitFor(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	stream, err := n.rpc.WatchNews(n.c.ctx, &pb.Empty{})
	require.NoError(t, err)
	for head := uint64(1); head <= 3; head++ {
		news, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, head, news.Head)
		n.publish(head, head+1)
	}
	stores[0].stop()
	pinned := n.c.begin(func() error { _, err := n.tryPin(&pb.PinRequest{Name: "job"}); return err })
	var news *pb.News
	for news.GetWaiting() == nil {
		news, err = stream.Recv()
		require.NoError(t, err)
	}
	require.Contains(t, news.Waiting.What, stores[0].name)
	stores[0].start()
	<-pinned
}

func TestStatusPromisesNoCatchingUpWithASourceThatIsBehindToo(t *testing.T) {
	t.Parallel()
	n, _ := witnessed(t, 1)
	_, err := retry(n.c.ctx, n.rpc.Renew, &pb.RenewRequest{HighWater: 5})
	require.NoError(t, err)
	for newest, remedy := range map[uint64]string{1: "publishing a new copy", 5: "catches up by itself"} {
		n.NoteSource(&pb.SourceNews{Newest: pb.FromSnapshot(snapshot(newest))})
		n.c.eventually(func(t *assert.CollectT) { assert.Contains(t, n.Report(n.c.ctx).String(), remedy) })
	}
}

func TestAStaleWitnessOfTwoDoesNotVouchForRestoredFiles(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 2)
	restore := n.backUpRunning()
	stores[0].stop()
	n.pin("train")
	n.stop()
	stores[1].dir = t.TempDir()
	each(stores, (*testStore).start)
	restore()
	n.sourceAgrees()
	n.requireRefused(&pb.PinRequest{Name: "train"}, pb.NamesUnknown)
}

// The clock is put back with the disks, so the lost revision lies in the future.
func TestALossFromTheFutureBeginsOnlyOneAmnesia(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	mark := &pb.PinMark{Site: n.state().Site, Confirmed: n.pin("nightly").Revision + (24 * time.Hour).Microseconds()}
	restart := func() []string {
		n.stop()
		stores[0].stop()
		n.c.start(n)
		require.NoError(t, settle(func() error { return n.Hear(n.c.ctx, 1, mark) }))
		stores[0].start()
		n.awaitVouched()
		return n.unclaimed()
	}
	require.Equal(t, []string{"nightly"}, restart())
	n.granted(&pb.PinRequest{Name: "nightly", Claim: "1"})
	require.Empty(t, restart())
}
