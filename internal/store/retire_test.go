package store

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

func (n *node) beginRetiring() {
	_, err := n.r.worker.Control().Retire(n.r.ctx, &pb.RetireRequest{Name: n.name})
	require.NoError(n.r, err)
}

func (n *node) hasLeft() bool {
	return !slices.ContainsFunc(n.r.control.Site().GetStores(), func(m *pb.Member) bool { return m.Name == n.name })
}

func TestARetiringStoreTakesNoRest(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	heir, n, resting := r.nodes[0], r.plan(), make(chan struct{}, 1)
	usual := r.timing
	r.timing.restAfter = func(time.Duration) time.Duration { signal(resting); return time.Hour }
	n.start()
	r.timing = usual
	<-resting
	r.eventually("it to enrol", func() bool { return !n.hasLeft() })

	heir.kill()
	r.eventually("it to miss its heir", func() bool { return !slices.ContainsFunc(n.roster.Load().members, member.active) })
	n.beginRetiring()
	n.awaitProblem("no other store is up")
	heir.start()
	r.eventually("it to leave", n.hasLeft)
}

func TestAFailedRepairIsNotReportedOnceTheHandOverHasReplacedIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, acceptingOneCopy)
	n, heir := r.nodes[0], r.nodes[1]
	r.evacuate(files(1, 1000), r.pin())
	heir.kill()
	n.awaitProblem("restore the second copy")
	n.beginRetiring()
	n.awaitProblem("no other store is up")
	heir.start()
	r.eventually("it to leave", n.hasLeft)
	r.settle()
	n.awaitNoProblem()
}

func TestAStoreThatHasLeftForgetsALateTry(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	n := r.nodes[0]
	n.beginRetiring()
	r.eventually("it to leave", n.hasLeft)
	r.settle()
	n.repair.noteRetiring(r.ctx, errHeirsFull)
	n.awaitNoProblem()
}

func TestALongHandOverDoesNotReportWhatHeldItUpBefore(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	n, heir := r.nodes[0], r.nodes[1]
	heir.kill()
	n.plant(files(1, 1000))
	n.roster.Load().others()[0].owed.Store(true) // So a pass copies it first, even before the heir's restart is heard of.
	r.eventually("it to miss its heir", func() bool { return !slices.ContainsFunc(n.roster.Load().members, member.active) })
	n.beginRetiring()
	n.awaitProblem("no other store is up")
	var checked atomic.Bool // The heir reads the block only for the hand-over's check.
	heir.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") && !checked.Swap(true) {
			assert.NotContains(t, fmt.Sprint(n.Report().Problems), "no other store is up")
		}
		return nil
	}))
	heir.start()
	r.eventually("it to leave", n.hasLeft)
	assert.True(t, checked.Load())
}

func TestALabelThatBecomesReadableDuringAHandOverIsHandedOverToo(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n, ids := r.nodes[0], files(1, 1000)
	r.evacuate(ids, r.pin())
	n.kill()
	require.NoError(t, os.RemoveAll(filepath.Join(n.cfg.Node.Dir, "store", "index")))
	var readable atomic.Bool
	n.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".keep") && !readable.Load() {
			return syscall.EIO
		}
		return nil
	}))
	n.start()
	require.Error(t, n.disk.LabelsUnread())

	heir := r.plan() // It first reads the block when the hand-over has gone through the labels.
	heir.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") && !readable.Swap(true) {
			assert.Eventually(t, func() bool { return n.disk.LabelsUnread() == nil }, hang, time.Millisecond)
		}
		return nil
	}))
	heir.start()
	r.settle()
	n.retire()
	assert.Equal(t, ids, heir.labelled())
}

func TestADiskThatWakesDuringAHandOverHasItsLabelsHandedOverToo(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n, ids := r.nodes[0], files(40, 1000)
	var hanging atomic.Bool
	woken := make(chan struct{})
	wake := sync.OnceFunc(func() { close(woken) })
	defer wake()
	n.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, "disk-1") && hanging.Load() {
			<-woken
		}
		return nil
	}))
	n.giveDisks(2)
	r.settle()
	r.evacuate(ids, r.pin())
	hanging.Store(true)
	r.eventually("the disk to count as hung", func() bool { return n.disk.LabelsUnread() != nil })

	heir := r.plan()
	heir.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// The hand-over has it check the blocks of the other disk.
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") && n.roster.Load().retiring {
			wake()
			assert.Eventually(t, func() bool { return n.disk.LabelsUnread() == nil }, hang, time.Millisecond)
		}
		return nil
	}))
	heir.start()
	r.eventually("the heir to have the other disk's", func() bool { return len(heir.labelled()) == len(n.labelled()) })
	n.retire()
	assert.Equal(t, len(ids), len(heir.labelled()))
}

func TestAStoreThatIsLeftOutDoesNotEndItsNamesakesRetirement(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	heir, n, twin := r.nodes[0], r.nodes[1], r.plan()
	n.uncopied.Add(1) // So it has more to hand over.
	twin.cfg.Node.Name, twin.cfg.TLS = n.name, n.cfg.TLS
	twin.start()
	n.awaitProblem(twin.address)
	n.beginRetiring()
	r.eventually("the twin to hear of it", func() bool { return twin.roster.Load().retiring })

	// It has heard from the heir, as has one that was listed until it hung, and has nothing to offer.
	roster := twin.roster.Load()
	roster.others()[0].run.Store(heir.run())
	r.eventually("the twin's pass", func() bool { return !twin.repair.owesPass(roster) })
	twin.repair.finishRetiring(r.ctx, roster)
	assert.Never(t, n.hasLeft, 20*r.timing.tick, r.timing.tick)
	assert.Nil(t, roster.others()[0].told.Load(), "the heir would take its heartbeats for restarts")
}

func TestAPauseDuringACopyEarnsNoLongRest(t *testing.T) {
	require.Equal(t, 30*time.Millisecond, repairRest.after(10*time.Millisecond))
	require.Equal(t, 3*time.Second, repairRest.after(time.Hour))
}

func TestNewEvacuationsLeaveAHandOverTheRoomThatIsFreed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, func(r *rig) { r.timing.evacuatedLost = time.Hour }) // Only the hand-over copies again.
	r.capacity = 8 << 20
	n, other, heir := r.nodes[0], r.nodes[1], r.plan()
	heir.start()
	r.settle()
	r.evacuate(r.ordered(files(200, 200_000), n, other)[:5], r.pin())

	// Each evacuation is another user's, and smaller than what must be handed over.
	small, uid := r.ordered(files(1000, 200_000), heir, other), uint32(0)
	evacuateOne := func() (pin string, id block.ID) {
		pin, id, small, uid = r.pinOf(uid+1), small[0], small[1:], uid+1
		if err := r.keepFor(uid, []block.ID{id}, pin); LacksRoom(err) {
			r.unpin(pin) // A move that doesn't fit gives its room back.
		} else {
			require.NoError(t, err)
		}
		return pin, id
	}
	pins := map[string]block.ID{}
	for len(heir.labelled()) == len(pins) {
		pin, id := evacuateOne()
		pins[pin] = id
	}
	n.beginRetiring()
	n.awaitProblem("lack room")
	r.eventually("the heir to hear of it", func() bool { return heir.roster.Load().site.GetRevision() == r.control.Site().GetRevision() })
	for pin, id := range pins {
		r.unpin(pin)
		r.eventually("its room to be freed", func() bool { return !slices.Contains(heir.labelled(), id) })
		evacuateOne()
	}
	r.eventually("it to leave", n.hasLeft)
}
