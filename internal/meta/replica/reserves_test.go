package replica

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/config"
	"farsnap/internal/catalog/transfer"
	"farsnap/internal/model/tree"
	"farsnap/internal/model/tree/treetest"
	"farsnap/internal/rpc/pb"
)

// withReserve returns a leader whose voters have only the head, 3. Store x is a reserve, and y isn't.
func withReserve(trees string) *Replica {
	r := leader("3", "3", "3", "3", pinOn("1", 1, 0))
	r.leading, r.state.Site = true, []byte("site")
	r.state.Reserves, r.state.Eligible = []string{"x"}, []*pb.Member{{Name: "x"}, {Name: "y"}}
	r.reserves = map[string]*neighbour{"x": {holdings: holdings{name: "x", snapshots: treetest.History(trees)}, up: true, lastUp: time.Now(), lastWell: time.Now(), lastAbreast: time.Now()}}
	r.lastSync.state, r.lastSync.snapshots = r.state, treetest.History("3")
	return r
}

func TestALeaderBorrowsOnlyTreesThatTheSourceOwns(t *testing.T) {
	r := withReserve("1 2")
	assert.Zero(t, r.nextStepLocked(), "the source is yet to be asked")
	assert.Empty(t, r.treelessLocked())
	assert.True(t, r.syncRequestLocked().Unvouched)

	r.lastSync.reserved = pb.History(r.syncRequestLocked().Reserved)
	assert.Zero(t, r.nextStepLocked(), "they are another set-up's")
	assert.Len(t, r.treelessLocked(), 1)

	r.lastSync.reply.OwnsReserved = true
	assert.Equal(t, step{fetch: r.state.Pins[0].Snapshot.Tree(), sender: "x"}, r.nextStepLocked())

	r.senderFailures, r.lastSync.snapshots = map[string]int{"x": triesInTurn}, treetest.History("3 4")
	assert.Equal(t, step{fetch: treetest.Snapshot("4")}, r.nextStepLocked(), "a failing reserve holds up no snapshot")
	assert.False(t, r.syncRequestLocked().Unvouched)
}

func TestAPinWaitsForASilentReserve(t *testing.T) {
	r := withReserve("2")
	assert.Len(t, r.treelessLocked(), 1)
	r.reserves["x"].up = false
	assert.Empty(t, r.treelessLocked())
}

func TestNoReserveIsDismissedWhileAPinLacksItsTree(t *testing.T) {
	all := func(string) bool { return true }
	r := withReserve("1")
	r.lastSync.reply.CatalogCopy, r.reserves["x"] = pb.CatalogCopy_CATALOG_COPY_LACKING, &neighbour{holdings: r.reserves["x"].holdings}
	assert.Equal(t, []string{"x"}, r.nextReservesLocked(func(string) bool { return false }))
	assert.ElementsMatch(t, []string{"x", "y"}, r.nextReservesLocked(all))
	r.history = treetest.History("1 3")
	assert.Equal(t, []string{"y"}, r.nextReservesLocked(all), "x has long been silent")
	r.lastSync.reply.CatalogCopy = pb.CatalogCopy_CATALOG_COPY_SUFFICES
	assert.Empty(t, r.nextReservesLocked(all))
	r.state.Complete = false
	assert.Equal(t, []string{"x"}, r.nextReservesLocked(all))
}

func TestAReserveTakesAtMostAQuarterOfItsStoreAndIsChargedForIt(t *testing.T) {
	var charged int64
	v := &Reserve{cfg: &config.Config{Node: &config.Node{Dir: "testdata", Store: &config.Store{Capacity: 1 << 30}}}, charge: func(bytes int64) { charged = bytes }}
	v.measure()
	assert.Positive(t, charged)
	assert.NoError(t, v.checkRoom(tree.Snapshot{Entries: 4_000_000}))
	assert.Error(t, v.checkRoom(tree.Snapshot{Entries: 5_000_000}))
	v.trees.Store(300 << 20)
	assert.Error(t, v.checkRoom(tree.Snapshot{Entries: 1}))

	assert.NoError(t, v.fits())
	v.cfg.Node.Store.Capacity = config.Size(charged)
	assert.ErrorIs(t, v.fits(), transfer.ErrTooLarge)
}

func anyStore(string) bool { return true }

// withHeir is withReserve once the catalog node has all trees, and y is a second reserve that has none yet.
func withHeir() *Replica {
	r := withReserve("1")
	r.history, r.lastSync.reply.CatalogCopy = treetest.History("1 3"), pb.CatalogCopy_CATALOG_COPY_LACKING
	r.state.Reserves = []string{"x", "y"}
	r.reserves["y"] = &neighbour{up: true, lastUp: time.Now(), lastWell: time.Now(), lastAbreast: time.Now()}
	return r
}

func TestAReserveThatKeepsFailingIsReplacedOnceAnotherHasItsTrees(t *testing.T) {
	r := withHeir()
	r.state.Eligible = append(r.state.Eligible, &pb.Member{Name: "z"})
	x := r.reserves["x"]
	x.lastWell = time.Time{}
	x.noteProgress(&pb.NodeHoldings{Snapshots: pb.FromHistory(x.snapshots), Failing: true}, r.state.Head)
	assert.Equal(t, []string{"y", "z", "x"}, r.nextReservesLocked(anyStore))
	r.reserves["y"].snapshots = x.snapshots
	assert.Equal(t, []string{"y", "z"}, r.nextReservesLocked(anyStore))
}

func TestARetiringReserveStaysUntilItsHeirHasThePinnedTrees(t *testing.T) {
	r := withHeir()
	r.state.Eligible[0].Retiring = true
	assert.Contains(t, r.nextReservesLocked(anyStore), "x")
	r.reserves["y"].lastWell = time.Now().Add(-reservePatience)
	assert.NotContains(t, r.nextReservesLocked(anyStore), "x", "no store can take over, and the catalog node has them")
	r.history = treetest.History("3")
	assert.Contains(t, r.nextReservesLocked(anyStore), "x", "it has the last copy")
	r.reserves["y"].snapshots = treetest.History("1")
	assert.NotContains(t, r.nextReservesLocked(anyStore), "x")
}

func TestReleasesWaitOnlyForAReserveThatIsAtWork(t *testing.T) {
	r := withHeir()
	keeping := func() bool { _, so := r.keptLocked(anyStore); return so }
	kept, _ := r.keptLocked(anyStore)
	assert.Equal(t, treetest.History("1"), kept)
	r.reserves["x"].lastWell = time.Time{}
	assert.True(t, keeping())
	r.reserves["y"].lastAbreast = time.Time{}
	assert.False(t, keeping(), "one fails, and the other hangs")
	r.state.Reserves = nil
	assert.True(t, keeping(), "they are yet to be appointed")
	r.state.Eligible = nil
	assert.False(t, keeping())
}

func TestAFailedEvacuationIsAProblemOnlyWhileItIsWanted(t *testing.T) {
	r := withHeir()
	r.stuck.Note(evacuationTask(1), "", assert.AnError)
	assert.Nil(t, r.syncRequestLocked().Stuck)
	r.lastSync.reply.Evacuate = []uint64{1}
	assert.NotNil(t, r.syncRequestLocked().Stuck)
}

func TestATransfersSegmentsHaveRoomOfTheirOwn(t *testing.T) {
	v := &Reserve{cfg: &config.Config{Node: &config.Node{Dir: t.TempDir(), Store: &config.Store{Capacity: 400}}}, charge: func(int64) {}}
	fitsWith := func(name string, size int) error {
		assert.NoError(t, os.WriteFile(filepath.Join(v.cfg.Node.Dir, name), make([]byte, size), 0o600))
		v.measure()
		return v.fits()
	}
	assert.NoError(t, fitsWith("catalog", 90))
	assert.NoError(t, fitsWith(incomingDir, 90))
	assert.ErrorIs(t, fitsWith(incomingDir, 120), transfer.ErrTooLarge)
}

func TestTheRemedyForAMissingTreeNamesTheStoresIfTheyAreReserves(t *testing.T) {
	r := withReserve("1")
	r.reserves["x"].up = false
	advises := func(remedy string) {
		if problems := r.missingLocked(); assert.Len(t, problems, 1) {
			assert.Contains(t, problems[0].Remedy, remedy)
		}
	}
	advises("start the catalog nodes and stores that are down")
	r.state.Reserves = nil
	advises("start the catalog nodes that are down")
}

func TestAReserveIsNotTakenForTheCatalogNodeBesideIt(t *testing.T) {
	r := withReserve("1")
	r.addNeighbour("x", "3")
	assert.Equal(t, lenderPrefix+"x", r.loanLocked().name)

	r = leader("3", "", "3", "3")
	r.reserve = &Reserve{}
	r.addNeighbour("a", "3")
	live, _ := r.liveLocked()
	assert.Len(t, live, 3, "it can fetch from the one beside it too")
}

func TestABorrowedTreeReplacesNoneThatMayBecomeTheHead(t *testing.T) {
	rival := treetest.Snapshot("1'")
	for name, stage := range map[string]func(*Replica){
		"offered":   func(r *Replica) { r.lastSync.reply.Offer = pb.FromSnapshot(rival) },
		"chosen":    func(r *Replica) { r.publishing = rival },
		"proposed":  func(r *Replica) { r.state.Next = rival },
		"withdrawn": func(*Replica) {},
	} {
		r := withReserve("1")
		r.state.Head, r.history, r.lastSync.snapshots = tree.Snapshot{}, tree.History{rival}, tree.History{rival}
		r.lastSync.reserved, r.lastSync.reply.OwnsReserved = treetest.History("1"), true
		stage(r)
		assert.Equal(t, name == "withdrawn", r.nextStepLocked().rewind, name)
	}
}

func TestNoLoanHoldsUpAHeadThatMustMoveOnFirst(t *testing.T) {
	r := withReserve("1 3'")
	r.state.Pins = append(r.state.Pins, pinOn("3'", 3, 0))
	r.lastSync.reserved, r.lastSync.reply.OwnsReserved = treetest.History("1 3'"), true
	assert.Zero(t, r.nextStepLocked())
	assert.False(t, r.syncRequestLocked().Unvouched)
}

func TestAnUnpinnedTreeWithTheHeadsNumberHoldsUpNothing(t *testing.T) {
	r := withReserve("1 3'")
	r.state.Complete, r.lastSync.reserved, r.lastSync.reply.OwnsReserved = false, treetest.History("1 3'"), true
	assert.Equal(t, step{fetch: r.state.Pins[0].Snapshot.Tree(), sender: "x"}, r.nextStepLocked())
	r.history = treetest.History("1 3")
	assert.False(t, r.syncRequestLocked().Unvouched)
}

func TestAnOlderTreeIsNotBorrowedAboveTheHead(t *testing.T) {
	for _, age := range []time.Duration{time.Hour, -time.Hour} {
		r := withReserve("1 4")
		r.reserves["x"].snapshots[1].Taken = r.state.Head.Taken.Add(-age)
		r.state.Complete, r.state.Seen = false, 4
		r.lastSync.reserved, r.lastSync.reply.OwnsReserved = treetest.History("1"), true
		assert.Equal(t, age > 0, r.nextStepLocked() == step{})
	}
}
