package store

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/lab/wan"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/store/disk"
)

// rigAt has a store at each place, which is "MACHINE" or "MACHINE/RACK".
func rigAt(t *testing.T, places ...string) *rig {
	r := newRig(t, 0, 2)
	for _, where := range places {
		r.plan().startAt(where)
	}
	r.settle()
	return r
}

func (n *node) startAt(where string) {
	n.kill()
	n.cfg.Node.Machine, n.cfg.Node.Rack, _ = strings.Cut(where, "/")
	n.start()
}

// keptOn reports whether each of the blocks has a label on one of the stores.
func keptOn(ids []block.ID, stores ...*node) bool {
	var labelled []block.ID
	for _, n := range stores {
		labelled = append(labelled, n.labelled()...)
	}
	return !slices.ContainsFunc(ids, func(id block.ID) bool { return !slices.Contains(labelled, id) })
}

// hydratedOn reports whether each of the blocks reads from one of the stores.
func hydratedOn(ids []block.ID, stores ...*node) bool {
	return !slices.ContainsFunc(ids, func(id block.ID) bool {
		return !slices.ContainsFunc(stores, func(n *node) bool { return n.reads(id) })
	})
}

// keepOnce gives up where Keep would wait.
func (r *rig) keepOnce(move Move, ids []block.ID) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	_, err := Remote{r.worker}.Keep(ctx, move, ids, func(error) { cancel() })
	return err
}

func TestCopiesMoveApartWithoutTheLink(t *testing.T) {
	t.Parallel()
	for name, places := range map[string][]string{"machines": {"a", "a", "b", "b"}, "racks": {"a/1", "b/1", "c/2", "d/2"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rigAt(t, "a", "b", "c", "d")
			hydrated, kept, halves := files(100, 100), files(100, 100), [][]*node{r.nodes[:2], r.nodes[2:]}
			r.read("job", hydrated)
			require.NoError(t, r.keepFor(0, kept, r.pin()))
			r.settle()
			require.False(t, hydratedOn(hydrated, halves[0]...) || keptOn(kept, halves[0]...))

			for i, where := range places {
				r.nodes[i].startAt(where)
			}
			r.settle()
			r.eventually("the third labels to go", func() bool { return r.labels() == 2*len(kept) })
			r.read("job", hydrated)
			assert.EqualValues(t, len(hydrated)+len(kept), r.reads.Load())
			fresh := files(100, 100)
			r.read("job", fresh)
			r.settle()
			for _, half := range halves {
				assert.True(t, hydratedOn(slices.Concat(hydrated, fresh, kept), half...))
				assert.True(t, keptOn(kept, half...))
			}
		})
	}
}

func TestARepairTakesItsBlocksFromTheStoreThatAsks(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 1)
	ids := r.ordered(files(200, 100), r.nodes[0], r.nodes[1])
	r.awaitNoHandOver(r.nodes[0], r.nodes[1])
	claim, err := disk.NewClaim([]string{r.pin()})
	require.NoError(t, err)
	r.nodes[3].plant(ids)
	_, err = r.nodes[3].disk.Label(claim, ids, disk.Terms{})
	require.NoError(t, err)
	r.eventually("the repair", func() bool { return keptOn(ids, r.nodes[0]) && keptOn(ids, r.nodes[1]) })
	assert.Zero(t, r.reads.Load())
}

// awaitNoHandOver waits until the stores ask only a block's regular holders for it.
func (r *rig) awaitNoHandOver(stores ...*node) {
	for _, n := range stores {
		r.eventually("the others to have offered all", func() bool {
			return !slices.ContainsFunc(n.roster.Load().others(), func(p *peer) bool { return !p.settled.Load() })
		})
	}
}

func TestAStandInOnTheOwnersMachineFindsTheSecondCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 2, func(r *rig) { r.timing.copiesLost = 10 * hang })
	for _, where := range []string{"a", "a", "a", "a", "b"} {
		r.plan().startAt(where)
	}
	r.settle()
	ids := r.ordered(files(1000, 100), r.nodes[0], r.nodes[1], r.nodes[2])
	r.read("job", ids)
	r.awaitNoHandOver(r.nodes[1])
	r.settle()
	r.nodes[0].kill()
	r.settle()
	_, err := r.nodes[1].readFrom(r.ctx, background, "job", ids)
	require.NoError(t, err)
	assert.EqualValues(t, len(ids), r.reads.Load())
}

func TestEvacuationWaitsForASecondMachine(t *testing.T) {
	t.Parallel()
	r := rigAt(t, "a", "a", "b")
	pin := r.pin()
	move, before, during := Move{Pins: only(pin)}, files(50, 100), files(50, 100)
	r.evacuate(before, pin)
	require.True(t, keptOn(before, r.nodes[2]))

	r.nodes[2].wipe()
	require.ErrorIs(t, r.keepOnce(move, during), errTooFew)
	r.eventually("second copies on the machine that is left", func() bool { return keptOn(before, r.nodes[0]) && keptOn(before, r.nodes[1]) })
	r.nodes[0].awaitProblem("restore the second copy of evacuated data")
	assert.True(t, r.nodes[0].Report().KeptUnchecked)

	r.nodes[2].start()
	r.evacuate(during, pin)
	r.eventually("the stopgaps to go", func() bool { return keptOn(slices.Concat(before, during), r.nodes[2]) && r.labels() == 200 })
	r.settle()
	assert.False(t, r.nodes[0].Report().KeptUnchecked)
}

func TestEvacuationFailsIfOnlyOneMachineHasRoom(t *testing.T) {
	t.Parallel()
	r := rigAt(t, "a", "a")
	r.capacity = disk.MinCapacity
	r.plan().startAt("b")
	r.settle()
	assert.True(t, LacksRoom(r.keepFor(0, files(20, block.Size), r.pin())))
}

func TestEvacuationGoesOnInOneRackAndSaysSo(t *testing.T) {
	t.Parallel()
	r := rigAt(t, "a/1", "b/1", "c/2")
	pin, ids := r.pin(), files(50, 100)
	r.nodes[2].kill()
	r.evacuate(ids, pin)
	r.nodes[0].awaitProblem(errOneRack.Error())
	r.nodes[2].start()
	r.eventually("one copy to move", func() bool { return keptOn(ids, r.nodes[2]) && r.labels() == 2*len(ids) })
}

func TestAStoreRefusesACallerThatKnowsTooFewMachines(t *testing.T) {
	t.Parallel()
	r := rigAt(t, "a", "a", "b")
	partial := &pb.Site{Stores: r.worker.Latest().Stores[:2]}
	_, err := newPlacer(r.worker, partial, []string{r.pin()}).keep(r.ctx, files(1, 100), false)
	assert.ErrorContains(t, err, `store "store-2" has yet to take the second copy`)
}

func TestRetirementWaitsForASecondMachine(t *testing.T) {
	t.Parallel()
	r := rigAt(t, "a", "a", "b", "c")
	ids := files(50, 100)
	r.evacuate(ids, r.pin())
	r.nodes[2].kill()
	r.nodes[3].beginRetiring()
	r.nodes[3].awaitProblem("can't retire")
	require.False(t, r.nodes[3].hasLeft())
	r.nodes[2].start()
	r.eventually("it to leave", r.nodes[3].hasLeft)
	assert.True(t, keptOn(ids, r.nodes[2]) && keptOn(ids, r.nodes[:2]...))
}

func TestOneStoreKeepsOnlyWhatIsRescued(t *testing.T) {
	t.Parallel()
	r := rigAt(t, "a")
	pins, ids := only(r.pin()), files(5, 100)
	require.ErrorIs(t, r.keepOnce(Move{Pins: pins}, ids), ErrOneStore)
	assert.Zero(t, r.reads.Load())
	require.NoError(t, r.keepOnce(Move{Pins: pins, Rescue: true}, ids))
	r.nodes[0].awaitProblem("has the only copy")
}

func TestTheLastStoreButOneStaysWhileItHasEvacuatedData(t *testing.T) {
	t.Parallel()
	r := rigAt(t, "a", "b")
	pin := r.pin()
	r.evacuate(files(5, 100), pin)
	r.nodes[1].beginRetiring()
	r.nodes[1].awaitProblem(ErrOneStore.Error())
	require.False(t, r.nodes[1].hasLeft())
	r.unpin(pin)
	r.eventually("it to leave", r.nodes[1].hasLeft)
}

func TestAStoreWithAnOldListOfTheMachinesGivesUpNoCopy(t *testing.T) {
	t.Parallel()
	r := rigAt(t, "a", "b", "c")
	pin := r.pin()
	n, move, old := r.nodes[2], Move{Pins: only(pin)}, r.nodes[2].roster.Load()
	r.nodes[1].startAt("a")
	r.settle()
	ids := r.ordered(files(100, 100), r.nodes[0], r.nodes[1])
	r.evacuate(ids, pin)
	claim, err := disk.NewClaim(move.lines())
	require.NoError(t, err)
	_, _ = n.evacuation.keepAgain(r.ctx, old.layout(hang), claim, checkedClaim{}, false)
	assert.True(t, keptOn(ids, n))
}

func TestAStoreVouchesForNoCopyThatItIsGivingUp(t *testing.T) {
	t.Parallel()
	r := rigAt(t, "a", "b")
	move, going := Move{Pins: only(r.pin())}, files(1, 100)
	claim, err := disk.NewClaim(move.lines())
	require.NoError(t, err)
	r.nodes[0].evacuation.shedding.Store(newSurplus(claim, going))
	require.ErrorContains(t, r.keepOnce(move, going), "giving up its copies")
	assert.NoError(t, r.keepOnce(move, files(1, 100)))
}

func TestAFirstCopyNeedsNoSecondMachine(t *testing.T) {
	t.Parallel()
	r := rigAt(t, "a", "b")
	pins, ids := only(r.pin()), files(20, 100)
	r.nodes[1].kill()
	require.NoError(t, r.keepOnce(Move{Pins: pins, FirstCopy: true}, ids))
	require.True(t, keptOn(ids, r.nodes[0]))
	r.wan.Cut()
	r.nodes[1].start()
	r.settle()
	require.Empty(t, r.nodes[1].disk.Claims(), "part of a second copy could take another pin's room")
	r.eventually("the second copies", func() bool { return r.keepOnce(Move{Pins: pins}, ids) == nil })
	require.True(t, keptOn(ids, r.nodes[1]))
}

func TestAFirstCopyPassesOverWhatOnlyADownStoreMayHave(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 2)
	ids, gone := files(5, 100), files(1, 100)
	r.doom(gone, driver.ErrGone)
	move := Move{Pins: only(r.pin()), FirstCopy: true}
	r.nodes[2].kill()
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	short, err := Remote{r.worker}.Keep(ctx, move, append(ids, gone...), func(error) {})
	require.NoError(t, err)
	require.Equal(t, Shortfall{Unreadable: gone}, short)
	require.Len(t, append(r.nodes[0].labelled(), r.nodes[1].labelled()...), len(ids))
}

func TestAFirstCopyDoesNotWaitForASilentStore(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	silent := r.plan()
	cable, err := wan.Listen("127.0.0.1:0", silent.cfg.Node.Listen, wan.Options{})
	require.NoError(t, err)
	defer cable.Close()
	silent.cfg.Node.Advertise = cable.Addr()
	silent.start()
	r.settle()
	pins, ids := []string{r.pin()}, r.ordered(files(40, 100), silent)[:1]
	r.read("job", ids)
	cable.Cut()
	up, done := r.worker.StorePeer(cable.Addr()).WhileUp(r.ctx)
	defer done()
	<-up.Done()

	k := newPlacer(r.worker, r.control.Site(), pins)
	k.wanted = 1
	ctx, cancel := context.WithTimeout(r.ctx, keepTimeout*9/10) // Only a call that waits for the store meets this.
	defer cancel()
	Remote{r.worker}.Release(ctx)
	require.Positive(t, Remote{r.worker}.Capacity(ctx))
	require.NoError(t, ctx.Err())
	_, took, err := k.call(ctx, target{store: k.ring.Order(ids[0])[0]}, ids, false)
	require.NoError(t, err)
	assert.False(t, took)
}
