package store

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
	"farsnap/internal/meta/control"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/source/driver"
	"farsnap/internal/store/disk"
)

// These tests are of what may count as a copy, and as the lack of one.

func (n *node) awaitProblem(words string) {
	n.r.Helper()
	n.r.eventually(words, func() bool { return strings.Contains(fmt.Sprint(n.Report().Problems), words) })
}

// readLater starts a read. Its result is the blocks that were called gone.
func (r *rig) readLater(ids []block.ID) <-chan []block.ID {
	gone := make(chan []block.ID, 1)
	r.Cleanup(r.background(func(ctx context.Context) {
		outcome, _ := r.tryRead(ctx, site.Ask{Class: waited, Job: "job"}, ids)
		gone <- slices.Concat(outcome.Gone, outcome.Failed)
	}))
	return gone
}

// failReads gives the store a disk whose segments give EIO while the flag is set.
func (n *node) failReads() *atomic.Bool {
	var failing atomic.Bool
	n.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") {
			return syscall.EIO
		}
		return nil
	}))
	return &failing
}

func TestAPassingReadErrorCostsNoKeptBlock(t *testing.T) {
	t.Parallel()
	for _, index := range []string{"kept", "lost"} {
		t.Run("the index is "+index, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 1)
			n, ids := r.nodes[0], files(2, 2<<20)
			r.evacuate(ids, r.pin())
			n.kill()
			if index == "lost" {
				require.NoError(t, os.RemoveAll(filepath.Join(n.cfg.Node.Dir, "store", "index")))
			}
			failing := n.failReads()
			failing.Store(true)
			n.start()
			gone := r.readLater(ids)
			n.awaitProblem("can't read from its disk")
			r.eventually("the read to have been searched for", func() bool {
				_, oldest := n.flights.waits()
				return oldest > 20*r.timing.tick || len(gone) > 0
			})
			failing.Store(false)
			assert.Empty(t, <-gone)
			r.eventually("the disk to be well", func() bool { return n.disk.Stats().ReadFailure == nil })
		})
	}
}

func TestAFrameThatNeverReadsIsReplacedFromTheOtherCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	n, ids := r.nodes[0], files(2, 1<<20)
	r.evacuate(ids, r.pin())
	n.kill()
	bad, _ := filepath.Glob(filepath.Join(n.cfg.Node.Dir, "store", "*.seg"))
	n.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && slices.Contains(bad, op.Path) {
			return syscall.EIO
		}
		return nil
	}))
	n.start()
	r.settle()
	r.nodes[1].wipe()
	n.mustServe(t, ids)
}

func TestAStoreThatRestartsWithBadFramesIsRepairedBeforeItSaysSo(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*node){
		"cut short": func(n *node) {
			paths, _ := filepath.Glob(filepath.Join(n.cfg.Node.Dir, "store", "*.seg"))
			for _, path := range paths {
				require.NoError(n.r, os.Truncate(path, 4096))
			}
		},
		"overwritten": func(n *node) { n.spoil("*.seg") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 2, 2)
			n, kept, hydrated := r.nodes[0], mixed(), files(10, 100_000)
			r.evacuate(kept, r.pin())
			r.read("job", hydrated)
			r.awaitTwoCopies(hydrated)
			n.kill()
			harm(n)
			n.start()
			r.settle()
			r.nodes[1].wipe()
			r.wan.Cut()
			if name == "cut short" {
				kept = append(kept, hydrated...)
			}
			assert.Zero(t, len(slices.DeleteFunc(kept, n.reads)), "blocks lost")
		})
	}
}

func TestARetiringStoreReplacesItsHeirsDamagedCopies(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2, acceptingOneCopy)
	heir, kept, hydrated := r.nodes[0], mixed(), mixed()
	r.evacuate(kept, r.pin())
	r.read("job", hydrated)
	r.awaitTwoCopies(hydrated)
	r.settle()
	r.wan.Cut()
	heir.spoil("*.seg")
	r.nodes[1].retire()
	r.nodes[1].wipe()
	assert.Zero(t, len(slices.DeleteFunc(slices.Concat(kept, hydrated), heir.reads)), "blocks lost")
}

func TestAStoreAtADeadOnesAddressIsNotTakenForIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	dead, next := r.nodes[1], r.plan()
	dead.wipe()
	next.cfg.Node.Listen, next.cfg.Node.Advertise, next.rpc = dead.cfg.Node.Listen, dead.cfg.Node.Listen, dead.rpc
	next.start()
	r.eventually("all to know it", func() bool {
		return len(r.worker.Latest().GetStores()) == 3 && len(next.roster.Load().members) == 3 && len(r.nodes[0].roster.Load().members) == 3
	})
	ids := files(100, 1000)
	r.read("job", ids)
	r.evacuate(ids, r.pin())
	assert.Len(t, r.nodes[0].labelled(), len(ids))
	assert.Contains(t, r.worker.Survey(r.ctx).Stores[1].Error, `"store-2" has its address`)
}

func TestNothingIsGoneWhileAStoreThatMayHaveItIsDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	down, replaced, ids, never := r.nodes[0], r.nodes[1], files(5, 100), files(1, 100)
	r.evacuate(ids, r.pin())
	r.doom(never, driver.ErrGone)
	down.kill()
	replaced.wipe()
	replaced.start()
	gone := r.readLater(slices.Concat(ids, never))
	replaced.awaitProblem("their reads wait")
	r.eventually("it to count as lost", func() bool {
		_, oldest := replaced.flights.waits()
		return oldest > 5*r.timing.evacuatedLost || len(gone) > 0
	})
	down.start()
	assert.Equal(t, never, <-gone)
}

func TestRetiringADeadStoreEndsTheWaitForIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	ids := files(1, 100)
	r.doom(ids, driver.ErrGone)
	r.nodes[0].wipe()
	gone := r.readLater(ids)
	r.nodes[1].awaitProblem("retire --dead")
	_, err := r.worker.Control().Retire(r.ctx, &pb.RetireRequest{Name: r.nodes[0].name, Gone: true})
	require.NoError(t, err)
	assert.Equal(t, ids, <-gone)
}

func TestAWipedStoreOnARestoredSiteTakesNothingForGoneAndNoCopyForEnough(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 1, acceptingOneCopy)
	pin, ids := r.pin(), files(1, 100)
	require.NoError(t, r.control.Hear(r.ctx, 9, nil))
	n := r.plan()
	n.start()
	r.doom(ids, driver.ErrGone)
	gone := r.readLater(ids)
	n.awaitProblem("may not list all the others")
	assert.Empty(t, gone)

	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	_, err := Remote{r.worker}.Keep(ctx, Move{Pins: only(pin)}, files(1, 100), func(error) { cancel() })
	require.ErrorIs(t, err, errTooFew)
	assert.NoFileExists(t, filepath.Join(n.cfg.Node.Dir, knownFile), "a restart would take that for a whole list")
}

func TestBlocksStayHydratedWhenTheirPinEnds(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	pin, ids := r.pin(), mixed()
	r.evacuate(ids, pin)
	r.unpin(pin)
	r.eventually("the labels to go", func() bool { return r.keptBytes() == 0 })
	r.assertHydrated(ids)
}

func TestThirdCopiesLoseTheirLabels(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	ids := mixed()
	r.evacuate(ids, r.pin())
	spread := func() bool { return len(r.nodes[2].labelled()) > 0 && r.labels() == 2*len(ids) }
	r.plan().start()
	r.eventually("a new store to take its share", spread)
	r.nodes[2].kill()
	r.eventually("the others to stand in", func() bool { return r.labels() == 2*len(ids) })
	r.nodes[2].start()
	r.eventually("them to stop", spread)
	r.settle()
	r.nodes[0].wipe()
	r.read("job", ids)
}

func TestAnAbandonedMoveFreesOnlyItsOwnLabelsOnStoresThatMissedItToo(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1)
	remote, id, other, ids := Remote{r.worker}, r.pin(), r.pin(), files(20, 1000)
	begin := func(head uint64) []*pb.Pin {
		r.eventually("a new head", func() bool {
			old, next := tree.Snapshot{Number: head - 1, UUID: uuid.UUID{byte(head - 1)}}, tree.Snapshot{Number: head, UUID: uuid.UUID{byte(head)}}
			return r.control.Publish(r.ctx, old, next) == nil
		})
		moving, err := r.control.BeginMove(r.ctx, []*pb.Pin{{Id: id}})
		require.NoError(t, err)
		return moving
	}
	keep := func(moving []*pb.Pin, ids []block.ID, pins ...string) {
		_, err := remote.keep(r.ctx, append(pins, disk.MoveLine(moving[0].Move)), false, ids, func(error) {})
		require.NoError(t, err)
	}
	done := begin(2)
	keep(done, ids[:5], id)
	require.NoError(t, r.control.EndMove(r.ctx, done, true, false))
	interrupted := begin(3)
	keep(interrupted, ids[5:8], id, other)
	keep(interrupted, ids, id)
	r.nodes[0].kill()
	require.NoError(t, r.control.AbandonMove(r.ctx, begin(4)))
	remote.Release(r.ctx)
	r.nodes[0].start()
	r.eventually("its labels to go, but for those that another pin shares", func() bool { return r.labels() == 2*8 })
}

func TestKeepPassesOverWhatTheSourceCannotRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	ids := files(20, 1000)
	r.doom(ids[:1], driver.ErrUnreadable)
	short, err := Remote{r.worker}.Keep(r.ctx, Move{Pins: only(r.pin())}, ids, func(error) {})
	require.NoError(t, err)
	assert.Equal(t, Shortfall{Unreadable: ids[:1]}, short)
	assert.Equal(t, 2*19, r.labels())
}

func TestLabelsCountTowardsTheShare(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(r *rig) { r.capacity = 8 << 20 })
	ids, pin := files(1000, 1), r.pin()
	var err error
	for i := 0; err == nil && i < 200; i++ {
		_, err = Remote{r.worker}.Keep(r.ctx, Move{Number: int64(i), Pins: only(pin)}, ids, func(error) {})
	}
	require.ErrorIs(t, err, ErrUserShare)
	r.read("job", files(4, 1<<20))
}

func TestNoLossIsReportedWhileItsPinsMayHaveEnded(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(r *rig) { r.timing.release = time.Hour })
	n, pin := r.nodes[0], r.pin()
	r.evacuate(files(3, 10_000), pin)
	r.unpin(pin)
	require.NoError(t, r.control.Hear(r.ctx, 9, nil))
	r.eventually("its list of stores", func() bool { _, err := os.Stat(filepath.Join(n.cfg.Node.Dir, knownFile)); return err == nil })
	n.kill()
	n.spoil("*.seg")
	n.start()
	n.awaitProblem("whether their pins have ended")
	assert.NotContains(t, fmt.Sprint(n.Report().Problems), "are lost")
}

func TestAKeptMapAnswersForTheHolesOfItsFile(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 1)
	data := files(1, 1)[0]
	data.Stub.Size = 2 << 40
	unmapped := block.ID{Stub: data.Stub, Index: 1 << 22}
	r.evacuate([]block.ID{data, data.Map()}, r.pin())
	bitmap, err := Remote{r.worker}.Map(r.ctx, data.Map())
	require.NoError(t, err)
	assert.Equal(t, []bool{true, false}, []bool{bitmap.Has(0), bitmap.Has(1)})

	var zeros atomic.Int64
	holes := block.Span(nil, data.Stub, block.Size, 41*block.Size)
	outcome, err := r.worker.Read(r.ctx, site.Ask{Class: waited}, append(holes, unmapped), func(frame block.Frame) {
		assert.Equal(t, block.Zeros(frame.ID()), frame)
		zeros.Add(1)
	})
	require.NoError(t, err)
	assert.EqualValues(t, 40, zeros.Load())
	assert.Equal(t, []block.ID{unmapped}, outcome.Gone)
	r.read("job", []block.ID{data})
}

func TestAKeptMapAnswersWithoutTheSource(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 1)
	data := files(1, 1)[0]
	data.Stub.Size = 2 << 40
	r.evacuate([]block.ID{data, data.Map()}, r.pin())
	r.wan.Cut()
	ctx, cancel := context.WithTimeout(r.ctx, hang)
	defer cancel()
	var zeros atomic.Int64
	_, err := r.worker.Read(ctx, site.Ask{Class: waited}, block.Span(nil, data.Stub, block.Size, 41*block.Size), func(frame block.Frame) {
		assert.Equal(t, block.Zeros(frame.ID()), frame)
		zeros.Add(1)
	})
	require.NoError(t, err)
	assert.EqualValues(t, 40, zeros.Load())
}

func TestASecondStoreUnderOneNameWaitsAndIsReported(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	old, next := r.nodes[0], r.plan()
	next.cfg.Node.Name, next.cfg.TLS = old.name, old.cfg.TLS
	next.start()
	old.awaitProblem(next.address)
	assert.Equal(t, old.address, r.control.Site().Stores[0].Address)
	old.kill()
	r.eventually("it to take over", func() bool { return r.control.Site().Stores[0].Address == next.address })
}

func TestAMoveWithoutRoomFailsThoughAStoreIsDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, func(r *rig) { r.capacity = 8 << 20 })
	pin := r.pin()
	r.nodes[2].kill()
	assert.True(t, LacksRoom(r.keepFor(0, files(1, 12<<20), pin)))
	assert.NoError(t, r.ctx.Err())
}

func TestAStoreThatTheSiteHasForgottenIsWaitedForUntilItIsRetired(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 1)
	n, ids := r.plan(), files(1, 100)
	// An earlier release would have given it up by now.
	forgotten := map[string]any{"name": "old", "address": r.freeAddress(), "epoch": 1, "revision": 1, "until": time.Unix(1, 0)}
	require.NoError(t, durable.Save(filepath.Join(n.cfg.Node.Dir, knownFile), knownFormat, []any{forgotten}))
	n.start()
	r.doom(ids, driver.ErrGone)
	gone := r.readLater(ids)
	n.awaitProblem("retire --dead old")
	n.awaitProblem("their reads wait")
	r.settle()
	assert.Empty(t, gone)
	require.ErrorContains(t, control.Retire(r.ctx, r.worker, []string{"typo"}, true, hang, func(string) {}), "no node named")
	require.NoError(t, control.Retire(r.ctx, r.worker, []string{"old"}, true, hang, func(string) {}))
	assert.Equal(t, ids, <-gone)
}

func TestARetiringStoreRemindsASiteThatHasForgotten(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	n, ids := r.nodes[0], mixed()
	r.read("job", ids)
	r.wan.Cut()
	r.nodes[1].kill()
	forgetful := *n.roster.Load() // as after a restore from before the order
	forgetful.retiring = true
	n.roster.Store(&forgetful)
	_, err := r.worker.Control().Retire(r.ctx, &pb.RetireRequest{Name: "another", Gone: true}) // Any change of the site will do.
	require.NoError(t, err)
	r.eventually("the site to know again", func() bool { return r.control.Site().Stores[0].Retiring })
	r.nodes[1].start()
	r.eventually("it to leave", func() bool { return slices.Contains(r.control.Site().GetRetired(), n.name) })
	n.wipe()
	r.assertHydrated(ids)
}
