package store

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// comparer answers as a source whose files have the rig's contents.
type comparer struct {
	pb.UnimplementedComparerServer
	unsure, lacking atomic.Bool
	blocks          atomic.Int64
}

func (c *comparer) Compare(request *pb.CompareRequest, stream pb.Comparer_CompareServer) error {
	ids, err := block.UnpackIDs(request.Ids)
	defer c.blocks.Add(int64(len(ids)))
	if c.unsure.Load() {
		return stream.Send(&pb.CompareReply{Unreadable: int64(len(ids))})
	} else if c.lacking.Load() {
		return stream.Send(&pb.CompareReply{NotHeld: int64(len(ids))})
	}
	for i, id := range ids {
		if err == nil && block.SumOf(contents(id)) != block.Sum(request.Sums[i*block.SumSize:]) {
			err = stream.Send(&pb.CompareReply{Frame: block.Seal(nil, id, contents(id), block.Plain)})
		}
	}
	return err
}

func TestARecheckOutlastsDoubtAndReachesCopiesOnOtherStores(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2)
	upgraded, other, ids := r.nodes[0], r.nodes[1], files(20, 100)
	for _, n := range r.nodes {
		n.plant(ids)
		require.NoError(t, n.disk.Replace(block.Seal(nil, ids[7], contents(ids[8]), block.Plain)))
		require.False(t, n.Report().Rechecking, "a new store has nothing to recheck")
	}
	upgraded.kill()
	require.NoError(t, os.Remove(upgraded.recheck.path))
	require.True(t, RecheckIsDue(upgraded.cfg.Node))

	r.comparer.unsure.Store(true)
	upgraded.start()
	r.eventually("a second pass", func() bool { return r.comparer.blocks.Load() > int64(len(ids)) })
	upgraded.kill()
	r.comparer.unsure.Store(false)
	upgraded.start()
	for _, n := range r.nodes {
		r.eventually("the right bytes", func() bool {
			frame, _ := n.disk.Check(ids[7])
			return frame != nil && checkFrame(frame) == nil
		})
	}
	r.eventually("the end", func() bool { return !RecheckIsDue(other.cfg.Node) && !RecheckIsDue(upgraded.cfg.Node) })
	assert.Contains(t, other.Report().String(), "replaced")
	assert.NotZero(t, r.control.Site().GetMended())
}

func TestFrozenRecheck(t *testing.T) {
	for _, dir := range []string{"testdata/recheck-1", "testdata/recheck-2"} {
		r, found, err := loadRecheck(&config.Node{Dir: dir})
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, &recheckState{Left: allBlocks, Due: allBlocks, Tell: allBlocks}, r.state.Load())
	}
}

func TestARecheckThatAnEarlierReleaseEndedIsDueAgain(t *testing.T) {
	node := &config.Node{Dir: t.TempDir(), Store: &config.Store{}}
	for format, due := range map[int]bool{1: true, recheckFormat: false} {
		require.NoError(t, durable.Save(filepath.Join(node.Dir, recheckFile), format, recheckState{}))
		require.Equal(t, due, RecheckIsDue(node))
	}
}

func (r *rig) awaitRightBytes(ids []block.ID) {
	r.Helper()
	r.eventually("the rechecks to end", func() bool {
		return !slices.ContainsFunc(r.live(), func(n *node) bool { return n.Report().Rechecking || RecheckIsDue(n.cfg.Node) })
	})
	r.wan.Cut()
	r.read("job", ids)
}

// plantWrong leaves the store stopped, and as an earlier release would have.
func (n *node) plantWrong(ids []block.ID) {
	for _, id := range ids {
		require.NoError(n.r, n.disk.Replace(block.Seal(nil, id, noise()[:id.Len()], block.Plain)))
	}
	n.kill()
	require.NoError(n.r, os.Remove(n.recheck.path))
}

func TestNoBlockEscapesItsRecheckByMoving(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(old, heir *node, ids []block.ID){
		"to its group": func(old, _ *node, _ []block.ID) {
			require.NoError(old.r, os.Remove(filepath.Join(diskDir(old.cfg.Node), "grouped")))
			old.start()
			old.r.eventually("the move", old.disk.Grouped)
		},
		"in a retirement":  func(old, _ *node, _ []block.ID) { old.start(); old.retire() },
		"before a restart": func(old, heir *node, _ []block.ID) { old.start(); old.retire(); heir.kill(); heir.start() },
		"in a read": func(old, heir *node, ids []block.ID) {
			old.r.timing.tick = time.Hour // It offers nothing.
			old.start()
			old.r.eventually("the copies", func() bool {
				_, _ = heir.readFrom(old.r.ctx, waited, "job", ids)
				return hydratedOn(ids, heir)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 2, 1)
			old, heir := r.nodes[0], r.nodes[1]
			ids := r.ordered(files(40, 100), heir)
			r.wan.Cut()
			old.plantWrong(ids)
			move(old, heir, ids)
			old.wipe()
			if !old.hasLeft() {
				_, err := r.worker.Control().Retire(r.ctx, &pb.RetireRequest{Name: old.name, Gone: true})
				require.NoError(t, err)
			}
			r.wan.Heal()
			r.awaitRightBytes(ids)
		})
	}
}

func TestARecheckWaitsForALateDisk(t *testing.T) {
	t.Parallel()
	r, ids := newRig(t, 1, 1), files(40, 100)
	n := r.nodes[0]
	n.giveDisks(2)
	n.plantWrong(ids)
	require.NoError(t, os.RemoveAll(diskDir(n.cfg.Node)))
	assert.True(t, RecheckIsDue(n.cfg.Node))
	mount := n.startWithout(0)
	n.awaitProblem("can't read all of its disks")
	for _, id := range ids {
		if frame, _ := n.disk.Check(id); frame != nil {
			require.NoError(t, checkFrame(frame), "the other disk doesn't wait")
		}
	}
	mount()
	r.awaitRightBytes(ids)
}

func TestWorkersDropTheirCachesThoughARecheckFindsNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.read("job", files(1, 100))
	require.Zero(t, r.control.Site().GetMended())
	r.nodes[0].plantWrong(nil)
	r.nodes[0].start()
	r.eventually("word for the workers", func() bool { return r.control.Site().GetMended() != 0 })
}

func TestARestartedStoreCanTellWipedCatalogNodesOfItsMending(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n := r.nodes[0]
	n.auditor.noteMended()
	r.eventually("word for the workers", func() bool { return r.control.Site().GetMended() != 0 })
	n.kill()
	n.start()
	assert.Equal(t, r.control.Site().Stores[0].Mended, n.member().Mended)
}

func TestANewStoreRechecksOnlyIfALateDiskHasBlocks(t *testing.T) {
	t.Parallel()
	for _, ids := range [][]block.ID{nil, files(10, 100)} {
		r := newRig(t, 1, 1)
		n := r.nodes[0]
		n.giveDisks(1)
		n.plantWrong(ids)
		require.NoError(t, os.RemoveAll(n.known.path))
		n.cfg.Node.Store.Dirs = slices.Insert(n.cfg.Node.Store.Dirs, 0, filepath.Join(n.cfg.Node.Dir, "new"))
		mount := n.startWithout(1)
		require.False(t, n.Report().Rechecking)
		n.kill()
		n.start()
		mount()
		r.awaitRightBytes(ids)
		r.eventually("all disks to be seen", func() bool { return n.recheck.state.Load().Clean == nil })
	}
}

func TestABlockThatCannotBeRecheckedIsReported(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n := r.nodes[0]
	n.plantWrong(files(1, 100))
	r.comparer.lacking.Store(true)
	n.start()
	r.eventually("the recheck to end", func() bool { return !RecheckIsDue(n.cfg.Node) })
	n.kill()
	n.start()
	assert.True(t, n.Report().Uncompared)
}
