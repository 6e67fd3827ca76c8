package store

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/source/driver"
	"farsnap/internal/store/disk"
)

// pin has a subtree of its own, so no other falls within its labels.
func (r *rig) pin() string { return r.pinOf(0) }

// pinOf is for labels of a user, which only that user's pins keep.
func (r *rig) pinOf(uid uint32) string {
	id := uuid.NewString()
	_, err := r.worker.Control().Pin(r.ctx, &pb.PinRequest{Id: id, Owner: &pb.Owner{Uid: uid}, Subtree: []byte(id)})
	require.NoError(r, err)
	return id
}

func only(pin string) disk.Range { return disk.Range{Subtree: tree.HashSubtree(pin), Last: 1} }

func (r *rig) unpin(id string) {
	_, err := r.worker.Control().Unpin(r.ctx, &pb.UnpinRequest{Id: id, Caller: &pb.Owner{}})
	require.NoError(r, err)
}

func (r *rig) keepFor(uid uint32, ids []block.ID, pins ...string) error {
	ctx, cancel := context.WithTimeout(r.ctx, 2*hang)
	defer cancel()
	for _, pin := range pins {
		if _, err := (Remote{r.worker}).Keep(ctx, Move{UID: uid, Pins: only(pin)}, ids, func(error) {}); err != nil {
			return err
		}
	}
	return nil
}

// keepByName makes labels that name their pins, as an earlier release did.
func (r *rig) keepByName(ids []block.ID, pins ...string) error {
	ctx, cancel := context.WithTimeout(r.ctx, 2*hang)
	defer cancel()
	_, err := Remote{r.worker}.keep(ctx, append(slices.Clip(pins), disk.UserLine(0), disk.MoveLine(0)), false, ids, func(error) {})
	return err
}

// evacuate keeps the blocks, and then the source loses them.
func (r *rig) evacuate(ids []block.ID, pins ...string) {
	require.NoError(r, r.keepFor(0, ids, pins...))
	assert.GreaterOrEqual(r, r.copiesOf(ids), min(2, len(r.nodes)))
	r.doom(ids, driver.ErrGone)
}

func (r *rig) keptBytes() int64 { return r.total((*pb.StoreReport).GetKeptBytes) }

// labelled returns the blocks that have a label on this store.
func (n *node) labelled() (ids []block.ID) {
	assert.NoError(n.r, n.disk.WalkLabelled(func(page []block.ID) error { ids = append(ids, page...); return nil }))
	return ids
}

// labels counts the kept copies on all live stores.
func (r *rig) labels() (count int) {
	for _, n := range r.live() {
		count += len(n.labelled())
	}
	return count
}

func TestKeptBlocksLastAsLongAsTheLastPin(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, func(r *rig) { r.capacity = 16 << 20 })
	a, b, c, ids, marker := r.pin(), r.pin(), r.pin(), mixed(), files(1, 10)
	require.NoError(t, r.keepByName(ids, a, b))
	r.evacuate(ids, c)
	assert.EqualValues(t, len(ids), r.reads.Load())
	r.evacuate(marker, a)

	r.unpin(a)
	r.unpin(c)
	r.eventually("the marker to be freed", func() bool { return r.labels() == 2*len(ids) })
	for _, id := range ids {
		r.catalog.dead.Store(id.Stub, true)
	}
	_, err := r.nodes[0].rpc.Evict(r.ctx, &pb.BlockRequest{Ids: block.PackIDs(ids)})
	require.NoError(t, err)
	for range 12 {
		r.read("scan", files(1, 4<<20))
	}
	assert.Equal(t, 2, r.copiesOf(ids))
	r.read("job", ids)

	r.unpin(b)
	r.eventually("all to be freed", func() bool { return r.keptBytes() == 0 && r.copiesOf(ids[:1]) == 0 })
}

func TestNothingIsFreedOnAnIncompleteListOfPins(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	require.NoError(t, r.control.Hear(r.ctx, 9, nil))
	const forgotten = "a pin that the restored site has forgotten"
	r.evacuate(files(3, 10), forgotten)
	require.NoError(t, r.keepByName(files(3, 10), forgotten))
	assert.Never(t, func() bool { return r.labels() < 6 }, 20*r.timing.release, r.timing.release)
}

func TestKeptBlocksOutliveStoresAndDamage(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 1)
	ids := mixed()
	r.evacuate(ids, r.pin())
	labelled := func() bool {
		copies := map[block.ID]int{}
		for _, n := range r.live() {
			here := map[block.ID]bool{}
			for claim := range n.disk.Claims() {
				_ = n.disk.Labelled(claim, 0, func(ids []block.ID) error {
					for _, id := range ids {
						_, _, here[id] = n.disk.Get(id)
					}
					return nil
				})
			}
			for id, ok := range here {
				if ok {
					copies[id]++
				}
			}
		}
		return !slices.ContainsFunc(ids, func(id block.ID) bool { return copies[id] < 2 })
	}
	r.nodes[0].wipe()
	r.eventually("repair of a lost store", labelled)
	r.nodes[1].wipe()
	r.nodes[1].start()
	r.eventually("repair of a wiped store", labelled)
	r.nodes[2].spoil("*.seg")
	r.eventually("repair of damaged frames", labelled)
	for _, n := range r.live() {
		n.kill()
		require.NoError(t, os.RemoveAll(filepath.Join(n.cfg.Node.Dir, "store", "index")))
	}
	for _, n := range r.nodes[1:] {
		n.start()
	}
	assert.True(t, labelled())
	r.read("job", ids)
}

func TestKeptBlockIsNotGoneWhileItsStoresAreDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1)
	ids := files(1, 100)
	r.evacuate(ids, r.pin())
	r.settle()
	holders := slices.DeleteFunc(r.live(), func(n *node) bool { _, has := n.disk.Has(ids[0]); return !has })
	require.Len(t, holders, 2)
	for _, n := range holders {
		n.kill()
	}
	ctx, cancel := context.WithTimeout(r.ctx, 5*testTiming.evacuatedLost)
	defer cancel()
	outcome, _ := r.tryRead(ctx, site.Ask{Class: waited}, ids)
	assert.Empty(t, outcome.Gone)
	r.wan.Cut()
	holders[1].start()
	r.read("job", ids)
}

func TestKeepRefusesPastItsShare(t *testing.T) {
	t.Parallel()
	// A slow fetch would otherwise be labelled in parts, of which one meets the user's share first.
	r := newRig(t, 2, 1, func(r *rig) { r.capacity, r.timing.evacuatedLost = 8<<20, time.Hour })
	pin, first := r.pin(), files(1, 2<<20)
	r.evacuate(first, pin)
	require.ErrorIs(t, r.keepFor(0, files(1, 12<<20), pin), ErrNoRoom)
	for _, n := range r.nodes {
		assert.LessOrEqual(t, n.Report().KeptBytes, n.Report().KeptLimitBytes)
	}
	r.read("job", slices.Concat(first, files(1, 10<<20)))
}

func TestKeptCopyThatWasLostEarlyIsRepaired(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	claim, err := disk.NewClaim([]string{r.pin()})
	require.NoError(t, err)
	for range 3 { // The claim grows after it has been checked.
		require.NoError(t, r.nodes[0].evacuation.keep(r.ctx, claim, disk.Terms{}, "", mixed(), func(*pb.Reply) error { return nil }))
		r.eventually("the other copy", func() bool { return slices.Equal(r.nodes[0].labelled(), r.nodes[1].labelled()) })
	}
}

func TestKeepWaitsForASecondStore(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	pins, ids, gone := []string{r.pin()}, files(5, 100), files(1, 100)
	r.doom(gone, driver.ErrGone)
	r.nodes[1].kill()
	done := make(chan error, 1)
	go func() { done <- r.keepFor(0, slices.Concat(ids, gone), pins...) }()
	r.eventually("the first copy", func() bool { return r.keptBytes() > 0 })
	assert.Empty(t, done)
	r.nodes[1].start()
	require.NoError(t, <-done)
	assert.Equal(t, 2, r.copiesOf(ids))
}

func TestOneUserLeavesRoomForTheNext(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, func(r *rig) { r.capacity = 16 << 20 })
	hog, other, first := r.pinOf(1001), r.pinOf(1002), files(1, 3<<20)
	for range 3 {
		require.NoError(t, r.keepFor(1001, first, r.pinOf(1001), hog), "blocks that a user's pins share count once")
	}
	var err error
	for err == nil {
		err = r.keepFor(1001, files(1, 100_000), hog)
	}
	require.ErrorIs(t, err, ErrUserShare)
	require.NoError(t, r.keepFor(1002, files(1, 1<<20), other))

	// The first user is now over what the second has left, and still gets both copies back.
	r.nodes[0].wipe()
	r.nodes[0].start()
	r.eventually("the repair", func() bool { return slices.Equal(r.nodes[0].labelled(), r.nodes[1].labelled()) })

	next := r.pinOf(1001)
	r.unpin(hog)
	r.eventually("the user's share to be freed", func() bool { return r.keepFor(1001, files(1, 100_000), next) == nil })
}

// One store has freed an ended pin's blocks, and another finds its own copies damaged before it has.
func TestBlocksOfAnEndedPinAreNotReportedLost(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, func(r *rig) { r.timing.release = time.Hour })
	ended, live := r.pin(), r.pin()
	r.evacuate(files(20, 10_000), ended)
	r.evacuate(files(3, 10_000), live)
	r.unpin(ended)
	r.nodes[0].wipe()
	r.nodes[1].kill()
	r.nodes[1].spoil("*.seg")
	r.nodes[0].start()
	r.nodes[1].start()
	r.eventually("the true loss", func() bool {
		problems := fmt.Sprint(r.nodes[1].Report().Problems)
		assert.NotContains(t, problems, ended)
		return strings.Contains(problems, live)
	})
}

func TestALossIsReportedThoughTheSourceIsSlowToConfirmIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, func(r *rig) { r.timing.tick = time.Second / 4 }) // Or a slow source would count as hung.
	ids, pin := files(2, 10_000), r.pin()
	r.evacuate(ids, pin)
	r.nodes[0].wipe()
	r.nodes[1].kill()
	r.nodes[1].spoil("*.seg")
	r.doom(ids, slowly{driver.ErrGone})
	r.nodes[0].start()
	r.nodes[1].start()
	r.nodes[1].awaitProblem("both copies of 2 blocks are lost")
}

func TestBlocksOnAStoreThatIsDownAreNotReportedLost(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	ids, down, damaged := files(1, 10_000), r.nodes[0], r.nodes[1]
	r.evacuate(ids, r.pin())
	down.kill()
	damaged.kill()
	damaged.spoil("*.seg")
	damaged.start()
	r.eventually("the repair to fail", func() bool {
		problems := fmt.Sprint(damaged.Report().Problems)
		assert.NotContains(t, problems, "are lost")
		return strings.Contains(problems, "only on a store")
	})
	down.start()
	r.awaitTwoCopies(ids)
	r.read("job", ids)
}

func TestAnHeirKeepsNoMoveThatItsModelHasAbandoned(t *testing.T) {
	set := pinSetOf(&pb.PinsReply{Inherited: []string{"model"}, Pins: []*pb.Pin{{Id: "model", Snapshot: &pb.Snapshot{Number: 1}, Hold: 2, Abandoned: &pb.Moves{After: 5, Last: 9}}}})
	assert.Equal(t, needed, set.need("model\nmove:4"))
	assert.Equal(t, unneeded, set.need("model\nmove:7"))
	set.byID["model"].Abandoned.After = 0
	assert.Equal(t, needed, set.need("model\nmove:4"))
	set.byID["model"].Hold = 1
	assert.Equal(t, unneeded, set.need("model\nmove:4"), "it has never been evacuated")
	assert.Equal(t, needed, set.need("model\nmove:10"))
}

func TestAWholeFirstCopyStaysWhenItsSecondIsAbandoned(t *testing.T) {
	set := pinSetOf(&pb.PinsReply{Pins: []*pb.Pin{{Id: "job", Abandoned: &pb.Moves{Last: 9}, FirstCopies: &pb.Moves{After: 6, Last: 8}}}})
	assert.Equal(t, needed, set.need("copies:1\njob\nmove:7"))
	assert.Equal(t, unneeded, set.need("copies:1\njob\nmove:4"))
	assert.Equal(t, unneeded, set.need("job\nmove:7"))
}

func TestThirdCopiesGoThoughTheShareIsFull(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 2, func(r *rig) { r.capacity = 8 << 20 })
	ids := r.ordered(files(600, 100_000), r.nodes...)[:40]
	claim, err := disk.NewClaim([]string{r.pin()})
	require.NoError(t, err)
	for i, share := range [][]block.ID{ids[:32], ids[:32], ids[20:]} {
		r.nodes[i].plant(share)
		_, err := r.nodes[i].disk.Label(claim, share, disk.Terms{PastUserShare: true})
		require.NoError(t, err)
	}
	r.eventually("the third store to keep only what the others lack", func() bool { return len(r.nodes[2].labelled()) == 8 })
}

// A store that already has a few of the blocks meets the user's share first.
func TestTheUserIsBlamedOnlyIfEnoughStoresHaveRoom(t *testing.T) {
	for stores, want := range map[int]error{2: ErrNoRoom, 3: ErrUserShare} {
		k := &placer{wanted: evacuatedCopies, stores: make([]*pb.Member, stores), overShare: true, full: map[int]bool{0: true}}
		assert.ErrorIs(t, k.shortage(), want)
	}
}
