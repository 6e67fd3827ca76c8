package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/meta/control"
	"farsnap/internal/meta/evacuate"
	"farsnap/internal/meta/pinset"
	"farsnap/internal/model/tree"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// leader returns node a of voters a, b and c, which are all up and have those snapshots.
func leader(head, a, b, c string, pins ...*pb.Pin) *Replica {
	r := &Replica{
		cfg:     &config.Config{Node: &config.Node{Name: "a"}, Destination: &config.Destination{}},
		history: treetest.History(a), neighbours: map[string]*neighbour{}, lastSync: &syncResult{reply: &pb.SyncReply{}},
		state: &control.State{
			Head: treetest.Snapshot(head), Pins: pinset.Of(pins...), Complete: true, Catalogs: []*pb.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}},
		},
	}
	r.addNeighbour("b", b)
	r.addNeighbour("c", c)
	return r
}

func (r *Replica) addNeighbour(name, snapshots string) {
	r.neighbours[name] = &neighbour{holdings: holdings{name: name, snapshots: treetest.History(snapshots)}, asked: true, up: true, heard: true}
}

func pinOn(snapshot string, hold, nextHold uint64) *pb.Pin {
	return &pb.Pin{Id: snapshot, Snapshot: pb.FromSnapshot(treetest.Snapshot(snapshot)), Hold: hold, NextHold: nextHold}
}

func TestOnlyLiveVotersWithTheSameSnapshotMakeAMajority(t *testing.T) {
	offer := treetest.Snapshot("2")
	assert.True(t, leader("1", "1 2", "1 2", "1").majorityHasLocked(offer))
	assert.True(t, leader("1", "1", "1 2", "1 2").majorityHasLocked(offer), "the leader needn't be among them")
	assert.False(t, leader("1", "1 2", "1 2'", "1").majorityHasLocked(offer), "another snapshot of that number")

	r := leader("1", "1 2", "1 2", "1")
	r.neighbours["b"].up = false
	assert.False(t, r.majorityHasLocked(offer), "a node that is down may have lost its disk")
	r.addNeighbour("mirror", "1 2")
	assert.False(t, r.majorityHasLocked(offer), "a mirror has no vote")
}

func TestTheSourceIsToldBothHoldsOfAMovingPin(t *testing.T) {
	r := leader("9", "", "", "", pinOn("3", 3, 0), pinOn("2", 3, 9), pinOn("5", 5, 0))
	needs := map[uint64][]uint64{}
	for _, need := range r.syncRequest(r.state, r.history).Needs {
		for _, claim := range need.Pins {
			needs[need.Hold] = append(needs[need.Hold], claim.Snapshot)
		}
	}
	assert.Equal(t, map[uint64][]uint64{3: {3, 2}, 5: {5}, 9: {2}}, needs)
}

func TestTheSourceIsToldEveryHoldButFewOfManyPins(t *testing.T) {
	pins := []*pb.Pin{pinOn("2", 3, 0), pinOn("4", 4, 9)}
	for i := range 50 * namedPins {
		pins = append(pins, pinOn("3", 3, 0))
		pins[len(pins)-1].Id = fmt.Sprint("job-", i)
	}
	counts, claims := map[[2]uint64]uint32{}, 0
	for _, need := range needsOf(pinset.Of(pins...), nil) {
		for _, claim := range need.Pins {
			counts[[2]uint64{need.Hold, claim.Snapshot}] += max(claim.Unnamed, 1)
			claims++
		}
	}
	assert.Equal(t, map[[2]uint64]uint32{{3, 2}: 1, {3, 3}: 50 * namedPins, {4, 4}: 1, {9, 4}: 1}, counts)
	assert.Less(t, claims, namedPins)
}

func TestOnlyANodeWithEveryLiveTreeIsSettled(t *testing.T) {
	build := func(trees string) *Replica { return leader("8", trees, "2 8", "2 8", pinOn("2", 2, 0)) }
	head, err := build("2 8 9").Settled()
	require.NoError(t, err)
	assert.EqualValues(t, 8, head)

	stateless, restoring := build("2 8"), build("2 8")
	stateless.state, restoring.state.Complete = nil, false
	for why, r := range map[string]*Replica{
		"lacks a pinned tree": build("8"), "has another set-up's": build("2 8' 9'"), "has no state": stateless, "may lack pins": restoring,
	} {
		_, err := r.Settled()
		assert.Error(t, err, why)
	}
}

func TestWhichTreesAreKept(t *testing.T) {
	build := func() *Replica { return leader("8", "1 2 3 4 5 6 7 8 9", "8", "5", pinOn("2", 4, 7)) }
	kept := func(r *Replica) (numbers []uint64) {
		keep := r.keepLocked()
		require.NotNil(t, keep)
		for _, s := range r.history {
			if keep(s) {
				numbers = append(numbers, s.Number)
			}
		}
		return numbers
	}
	r := build()
	assert.Equal(t, []uint64{2, 4, 5, 7, 8, 9}, kept(r), "a pin's tree and holds, a lagging node's newest, the head and the offer")
	r.moving = []*pb.Pin{pinOn("1", 3, 0)}
	assert.Equal(t, []uint64{1, 2, 3, 4, 5, 7, 8, 9}, kept(r), "and those of a pin that ended during its evacuation")

	r = build()
	r.neighbours["c"].hear(&pb.NodeHoldings{Fetching: pb.FromSnapshot(treetest.Snapshot("6"))})
	assert.Equal(t, []uint64{2, 4, 6, 7, 8, 9}, kept(r), "what a new node is fetching")
	r = build()
	r.inherited, r.neighbours["mirror"] = treetest.History("1 2 4"), &neighbour{asked: true}
	assert.Equal(t, []uint64{1, 2, 4, 5, 7, 8, 9}, kept(r), "what may have been spared for a node that has been down since the start")
	r.neighbours["mirror"].heard = true
	assert.Equal(t, []uint64{2, 4, 5, 7, 8, 9}, kept(r))

	for why, change := range map[string]func(*Replica){
		"pins may be missing":          func(r *Replica) { r.state.Complete = false },
		"the source is copying":        func(r *Replica) { r.lastSync.reply.Lend = true },
		"a voter is yet to be asked":   func(r *Replica) { r.neighbours["c"].asked = false },
		"a mirror is yet to be asked":  func(r *Replica) { r.neighbours["mirror"] = &neighbour{} },
		"the state is yet to be known": func(r *Replica) { r.state = nil },
	} {
		r := build()
		change(r)
		assert.Nil(t, r.keepLocked(), "nothing may go while %s", why)
	}
}

func TestWhichPinsAreEvacuated(t *testing.T) {
	// Neither ends during the test, since it begins in an hour.
	briefly, long := rest{time.Now().Add(time.Hour), time.Second}, rest{time.Now().Add(time.Hour), stubbornRest}
	oldest := &pb.SyncReply{Evacuate: []uint64{2, 3}, EvacuateCount: 1}
	for _, c := range []struct {
		name   string
		reply  *pb.SyncReply
		failed map[uint64]rest
		extra  *pb.Pin
		want   []string
	}{
		{name: "none unasked", reply: &pb.SyncReply{}},
		{name: "as many holds as the source wants back", reply: oldest, want: []string{"2"}},
		{name: "one that the source has lost", reply: &pb.SyncReply{Rescue: []uint64{3}}, want: []string{"3"}},
		{name: "never the head's", reply: &pb.SyncReply{Rescue: []uint64{9}}},
		{name: "none for having moved before", reply: &pb.SyncReply{}, extra: pinOn("1", 5, 0)},
		{name: "one that has, if its hold is wanted", reply: &pb.SyncReply{Evacuate: []uint64{5}, EvacuateCount: 1}, extra: pinOn("1", 5, 0), want: []string{"1"}},
		{name: "or broken", reply: &pb.SyncReply{Broken: []uint64{5}}, extra: pinOn("1", 5, 0), want: []string{"1"}},
		{name: "a next hold stops no other", reply: &pb.SyncReply{Evacuate: []uint64{2, 3, 4, 8}, EvacuateCount: 4}, extra: pinOn("4", 4, 8), want: []string{"2", "3", "4"}},
		{name: "one whose move was interrupted", reply: &pb.SyncReply{}, extra: pinOn("4", 4, 8), want: []string{"4"}},
		{name: "later holds wait out a brief failure", reply: oldest, failed: map[uint64]rest{2: briefly}},
		{name: "but not a lasting one", reply: oldest, failed: map[uint64]rest{2: long}, want: []string{"3"}},
		{name: "none by an outdated choice", reply: &pb.SyncReply{Evacuate: []uint64{1, 2}, EvacuateCount: 2}},
		{name: "none onto a broken head", reply: &pb.SyncReply{Rescue: []uint64{3}, Broken: []uint64{9}}},
		{name: "none for another source", reply: &pb.SyncReply{Rescue: []uint64{2}, Conflict: &pb.Problem{}}, extra: pinOn("1", 5, 0)},
	} {
		r := leader("9", "9", "9", "9", pinOn("2", 2, 0), pinOn("3", 3, 0), pinOn("9", 9, 0))
		r.lastSync.reply = c.reply
		if c.extra != nil {
			r.state.Pins = r.state.Pins.With(map[string]*pb.Pin{c.extra.Id: c.extra})
		}
		var got []string
		for _, pin := range r.toEvacuateLocked(c.failed, nil) {
			got = append(got, pin.Id)
		}
		assert.Equal(t, c.want, got, c.name)
	}
}

func TestAnotherSetUpsPinHidesNothing(t *testing.T) {
	r := leader("2", "1 2", "1 2", "1 2", pinOn("1'", 1, 0), pinOn("3'", 3, 0), pinOn("1", 1, 0))
	r.lastSync.snapshots = treetest.History("2 3")
	assert.True(t, slices.EqualFunc(treetest.History("1 2 3"), r.ownWantsLocked(), tree.Snapshot.Same))
}

func TestAPinEndsOnlyOnProofThatNobodyHasItsTree(t *testing.T) {
	r := leader("5", "5", "2 5", "5", pinOn("1'", 1, 0), pinOn("2", 2, 0), pinOn("3", 3, 0), pinOn("4", 4, 0), pinOn("6", 6, 0))
	r.state.Site = []byte("id")
	r.lastSync.state, r.lastSync.snapshots = r.state, treetest.History("1 3 5")
	assert.Equal(t, []*pb.Pin{r.state.Pins.Get("1'"), r.state.Pins.Get("4")}, r.treelessLocked())
	r.neighbours["c"].up = false
	assert.Empty(t, r.treelessLocked(), "a voter that is down may have them")
	r.neighbours["c"].up, r.lastSync.snapshots = true, nil
	assert.Empty(t, r.treelessLocked(), "the source is recovering")
}

func TestHoldsThatLackedRoomTryAgainOneAtATime(t *testing.T) {
	first, second, other := pinOn("2", 2, 0), pinOn("3", 3, 0), pinOn("4", 4, 0)
	v := &evacuation{
		Replica: leader("9", "9", "9", "9"), crowded: map[uint64]bool{2: true, 3: true},
		rests: map[uint64]rest{2: {since: time.Unix(20, 0)}, 3: {since: time.Unix(10, 0)}},
	}
	assert.Equal(t, []*pb.Pin{second, other}, v.oneCrowdedLocked([]*pb.Pin{first, second, other}))
	v.moving = []*pb.Pin{second}
	assert.Equal(t, []*pb.Pin{other}, v.oneCrowdedLocked([]*pb.Pin{first, other}))
}

func TestAFailedWholeMovePutsOffNoOtherPin(t *testing.T) {
	large, small := pinOn("9", 9, 0), pinOn("9", 9, 0)
	small.Id = "small"
	v := &evacuation{
		Replica: leader("9", "9", "9", "9", large, small), ctx: t.Context(), head: 9, rests: map[uint64]rest{}, failed: map[uint64]map[string]bool{},
		crowded: map[uint64]bool{}, whole: map[string]rest{large.Id: {}}, began: map[string]time.Time{large.Id: time.Now().Add(-time.Hour)},
	}
	v.lastSync.reply.Expiring, v.lastSync.reply.Offer = []uint64{9}, nil
	v.Ended([]*pb.Pin{large}, evacuate.ErrUnreadable)
	assert.Equal(t, []*pb.Pin{small}, v.onExpiringHeadLocked())
}

func TestATransferIsResumedThoughTheHeadHasMoved(t *testing.T) {
	dir := t.TempDir()
	saveTarget(dir, treetest.Snapshot("6"))
	r := leader("8", "", "6 8", "6 8")
	r.target = loadTarget(dir)
	assert.True(t, treetest.Snapshot("6").Same(r.nextStepLocked().fetch))
	r.history = treetest.History("6")
	assert.Equal(t, step{fetch: treetest.Snapshot("8"), sender: "b"}, r.nextStepLocked())
	assert.Zero(t, r.unfinishedLocked())

	r = leader("8", "", "8", "8")
	r.target = loadTarget(dir)
	assert.Equal(t, step{fetch: treetest.Snapshot("8"), sender: "b"}, r.nextStepLocked(), "unless nobody has it any more")
}

func TestAMirrorKeepsItsNewerTreesWhileTheVotersAreBeingRestored(t *testing.T) {
	r := leader("3", "4 5", "3", "3")
	r.mirrored, r.lastSync, r.state.Head = &site.Site{}, nil, tree.Snapshot{}
	r.neighbours["b"].wanted, r.neighbours["b"].restoring = treetest.History("3"), true
	assert.Zero(t, r.nextStepLocked())
	assert.Nil(t, r.keepLocked())
	r.neighbours["b"].restoring = false
	assert.True(t, r.nextStepLocked().rewind)
}

func TestALeaderGivesWayOnlyToANodeWithoutItsFault(t *testing.T) {
	r := leader("1", "1", "1", "1")
	r.leading, r.reachesStores, r.askedAt = true, true, time.Now().Add(time.Hour)
	assert.Empty(t, r.successorsLocked(), "no node reaches the source")
	r.neighbours["c"].canLead = true
	assert.Equal(t, []string{"c"}, r.successorsLocked())
	r.reachesSource = true
	assert.Empty(t, r.successorsLocked())
	for fault, set := range map[string]func(*Replica){
		"it is cut from the stores": func(r *Replica) { r.reachesStores = false },
		"its port is closed":        func(r *Replica) { r.askedAt = time.Time{} },
	} {
		set(r)
		assert.Equal(t, []string{"c"}, r.successorsLocked(), fault)
		r.reachesStores, r.askedAt = true, time.Now().Add(time.Hour)
	}
	r.diskFailures, r.diskFailed = triesInTurn, time.Now()
	assert.Equal(t, []string{"c"}, r.successorsLocked())
	r.neighbours["c"].up = false
	assert.Empty(t, r.successorsLocked())
}

func TestAFailedEvacuationIsAProblemOnlyWhileItIsWanted(t *testing.T) {
	r := leader("3", "3", "3", "3", pinOn("1", 1, 0))
	r.stuck.Note(evacuationTask(1), "", assert.AnError)
	assert.Nil(t, r.syncRequestLocked().Stuck)
	r.lastSync.reply.Evacuate = []uint64{1}
	assert.NotNil(t, r.syncRequestLocked().Stuck)
}
