package store

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// These tests are of disks that can't be seen for a while, which mustn't pass for empty or full ones.

// startWithout restarts the store without one of its disks.
func (n *node) startWithout(i int) (mount func()) {
	dir := n.cfg.Node.Store.Dirs[i]
	n.kill()
	require.NoError(n.r, errors.Join(os.Rename(dir, dir+".away"), os.WriteFile(dir, nil, 0o600)))
	n.start()
	return func() {
		require.NoError(n.r, errors.Join(os.Symlink(dir+".away", dir+".link"), os.Rename(dir+".link", dir)))
		n.r.eventually("the disk", func() bool { return n.Report().Disks[i].State == "serving" })
	}
}

// gated restarts the store with a disk on which those operations wait between shut and open.
func (n *node) gated(waits func(errorfs.Op) bool) (shut, open func()) {
	var closed atomic.Bool
	gate := make(chan struct{})
	n.kill()
	n.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if closed.Load() && waits(op) {
			<-gate
		}
		return nil
	}))
	n.start()
	n.r.settle()
	open = sync.OnceFunc(func() { close(gate) })
	n.r.Cleanup(open)
	return func() { closed.Store(true) }, open
}

func TestAReturnedDiskIsCopiedAndOnlyThenVerified(t *testing.T) {
	t.Parallel()
	r, ids := newRig(t, 2, 2), files(40, 2000)
	n := r.nodes[0]
	n.giveDisks(2)
	r.settle()
	r.read("job", ids)
	r.awaitTwoCopies(ids)
	r.nodes[1].wipe()
	mount := n.startWithout(0)
	r.nodes[1].start()
	r.settle()
	verify := func() error {
		return n.auditor.verifyAll(r.ctx, &pb.StoreAuditRequest{}, func(*pb.StoreAudit) error { return nil })
	}
	assert.Equal(t, codes.Aborted, status.Code(verify()))
	stream, err := n.rpc.Holdings(r.ctx, &pb.HoldingsRequest{Whole: true})
	require.NoError(t, err)
	_, err = stream.Recv()
	assert.Equal(t, codes.Aborted, status.Code(err))
	assert.Error(t, n.disk.Walk(func([]block.ID) error { mount(); return nil }), "a walk during which it returns has missed it")
	r.awaitTwoCopies(ids)
	assert.NoError(t, verify())
}

func TestMemoryDoesNotPassForALostDisk(t *testing.T) {
	t.Parallel()
	r, ids := newRig(t, 1, 1), files(40, 2000)
	r.nodes[0].giveDisks(2)
	r.read("job", ids)
	r.nodes[0].loseDisk(0)
	r.read("job", ids)
	assert.Equal(t, 1, r.copiesOf(ids))
}

func TestARetiringStoreStaysForWhatItCannotRead(t *testing.T) {
	t.Parallel()
	for _, mended := range []string{"disk", "link"} {
		t.Run(mended, func(t *testing.T) {
			t.Parallel()
			r, ids := newRig(t, 1, 1), files(40, 2000)
			n := r.plan()
			failing := n.failReads()
			n.start()
			r.settle()
			n.plant(ids)
			r.wan.Cut()
			failing.Store(true)
			n.beginRetiring()
			r.eventually("an outcome", func() bool { return n.hasLeft() || n.reports("can't read some blocks") })
			require.False(t, n.hasLeft())
			if failing.Store(mended != "disk"); mended == "link" {
				r.wan.Heal()
			}
			r.eventually("it to leave", n.hasLeft)
			assert.True(t, hydratedOn(ids, r.nodes[0]))
		})
	}
}

func TestStalledDisksAreNotFull(t *testing.T) {
	t.Parallel()
	r, ids := newRig(t, 2, 2), files(40, 2000)
	n := r.nodes[1]
	n.giveDisks(1)
	shut, open := n.gated(func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSyncData })
	shut()
	r.read("job", files(1, 2000))
	r.eventually("the stall", func() bool { return strings.Contains(fmt.Sprint(n.disk.WriteFailure()), "an operation") })
	r.read("job", ids)
	open()
	r.awaitTwoCopies(ids)
}

func TestAStoreWhoseLabelStallsSaysSoAndRefusesTheNext(t *testing.T) {
	t.Parallel()
	r, ids := newRig(t, 1, 1), files(2, 2000)
	n := r.nodes[0]
	shut, open := n.gated(func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate })
	n.plant(ids)
	claim, err := disk.NewClaim([]string{r.pin()})
	require.NoError(t, err)
	shut()
	var first sync.WaitGroup
	first.Go(func() { _, _ = n.disk.Label(claim, ids[:1], disk.Terms{}) })
	r.eventually("the stall", func() bool { return strings.Contains(fmt.Sprint(n.disk.WriteFailure()), "an operation") })
	_, err = n.disk.Label(claim, ids[1:], disk.Terms{})
	require.ErrorContains(t, err, "stuck")
	run := func() uint64 { state, _ := marksService{s: n.Store}.State(r.ctx, nil); return state.Run }
	require.Empty(t, n.disk.Mark(ids))
	stalled := run()
	open()
	first.Wait()
	r.eventually("its end", func() bool { return n.disk.WriteFailure() == nil })
	r.eventually("word that the marks are missing", func() bool { return run() != stalled })
}

func TestALabelThatLandsAfterItsStallIsNotKeptTwice(t *testing.T) {
	t.Parallel()
	r, ids := newRig(t, 1, 1), files(40, 2000)
	n := r.nodes[0]
	n.giveDisks(2)
	first := n.cfg.Node.Store.Dirs[0]
	var landed atomic.Bool
	shut, open := n.gated(func(op errorfs.Op) bool {
		if !strings.HasPrefix(op.Path, first) || !strings.Contains(op.Path, ".keep") {
			return false
		}
		landed.CompareAndSwap(false, op.Kind == errorfs.OpRename)
		return true
	})
	n.plant(ids)
	pin := r.pin()
	shut()
	r.evacuate(ids, pin)
	once := r.keptBytes()
	open()
	r.eventually("the late label", func() bool { return landed.Load() && n.disk.Stats().Recoveries > 0 })
	r.eventually("one copy", func() bool { return r.keptBytes() < once+2000 })
}

func TestABatchThatLandsAfterItsStallIsCopied(t *testing.T) {
	t.Parallel()
	r, ids := newRig(t, 2, 2), files(1, 2000)
	n, stalled := r.nodes[0], make(chan error)
	shut, open := n.gated(func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSyncData })
	shut()
	n.disk.Put(block.Seal(nil, ids[0], contents(ids[0]), block.Plain), 0, disk.Bulk, func(err error) { stalled <- err })
	require.Error(t, <-stalled)
	open()
	r.awaitTwoCopies(ids)
}

func TestEvacuatedCopiesOnAStoresOnlyDiskAreReplacedWhenItHangsOrFails(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"hangs", "fails"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			r, ids := newRig(t, 3, 2), files(40, 2000)
			n := r.nodes[0]
			var begin func()
			if fault == "hangs" {
				begin, _ = n.gated(func(errorfs.Op) bool { return true })
			} else {
				n.kill()
				failing := n.failReads()
				n.start()
				begin = func() { failing.Store(true) }
			}
			r.evacuate(ids, r.pin())
			time.Sleep(5 * r.timing.evacuatedLost) // New labels are checked once more when they are quiet.
			r.settle()
			begin()
			r.eventually("two other copies", func() bool { return len(r.nodes[1].labelled())+len(r.nodes[2].labelled()) == 2*len(ids) })
		})
	}
}

func TestAScrubIsRepeatedForWhatCameUpDuringIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n := r.nodes[0]
	n.giveDisks(2)
	r.settle()
	r.evacuate(files(40, 2000), r.pin())
	var lateReads atomic.Int64
	begun, gate := make(chan struct{}, 1), make(chan struct{})
	n.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case op.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(op.Path, ".seg") || op.Offset == 0:
		case strings.Contains(op.Path, "disk-0"):
			lateReads.Add(1)
		default:
			signal(begun)
			select {
			case <-gate:
			case <-time.After(2 * time.Second): // Any longer, and the disk would count as hung.
			}
		}
		return nil
	}))
	mount := n.startWithout(0)
	<-begun
	mount()
	close(gate)
	r.settle()
	assert.Positive(t, lateReads.Load())
}
