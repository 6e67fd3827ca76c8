package store

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/source/driver"
	"farsnap/internal/store/disk"
)

// formerShares returns where release c593eaaa would have put the blocks.
func (r *rig) formerShares(ids []block.ID, copies int) map[*node][]block.ID {
	stores, shares := r.control.Site().GetStores(), map[*node][]block.ID{}
	for _, id := range ids {
		for _, i := range pb.RingOf(stores).Ungrouped().Order(id)[:copies] {
			n := r.nodes[slices.IndexFunc(r.nodes, func(n *node) bool { return n.name == stores[i].Name })]
			shares[n] = append(shares[n], id)
		}
	}
	return shares
}

// upgrade restarts the stores with what that release would have left on them. Their capacity is
// then what they use, and so many bytes more.
func (r *rig) upgrade(hydrated, kept []block.ID, spare int64) {
	r.leaveAsBefore(hydrated, kept, r.settings.Copies, spare)
	for _, n := range r.nodes {
		n.start()
	}
	r.settle()
}

func (r *rig) leaveAsBefore(hydrated, kept []block.ID, copies int, spare int64) {
	claim, err := disk.NewClaim([]string{r.pin()})
	require.NoError(r, err)
	all, labelled := r.formerShares(hydrated, copies), r.formerShares(kept, evacuatedCopies)
	for _, n := range r.nodes {
		n.kill()
	}
	for _, n := range r.nodes {
		d, err := disk.OpenAlone(n.cfg.Node.Dir, disk.Options{Capacity: 64 << 20, FS: n.fs, Displaced: func(block.ID) {}})
		require.NoError(r, err)
		(&node{Store: &Store{commons: &commons{disk: d}}, r: r}).plant(slices.Concat(all[n], labelled[n]))
		_, err = d.Label(claim, labelled[n], disk.Terms{})
		require.NoError(r, err)
		require.NoError(r, n.cfg.Node.Store.Capacity.Set(fmt.Sprint(d.Stats().Used+spare, " B")))
		require.NoError(r, d.Close())
		require.NoError(r, os.Remove(filepath.Join(diskDir(n.cfg.Node), "grouped")))
	}
	r.doom(kept, driver.ErrGone)
}

// patient stores don't take one that is starting for lost.
func patient(r *rig) { r.timing.evacuatedLost, r.timing.copiesLost, r.cache = hang, hang, 1 }

func TestAnUpgradeMovesEveryBlockToItsGroupsStores(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 2, patient)
	hydrated, kept := files(60, 30_000), files(20, 2000)
	r.upgrade(hydrated, kept, 32<<20)
	r.eventually("the blocks and labels to move", func() bool {
		return r.labels() == 2*len(kept) && !slices.ContainsFunc(r.nodes, func(n *node) bool {
			l := n.roster.Load().layout(hang)
			return n.repair.regrouping(l) || slices.ContainsFunc(n.labelled(), func(id block.ID) bool { return len(l.holders(id, hang)) == 2 })
		})
	})
	for _, n := range r.nodes {
		for _, id := range hydrated {
			_, has := n.disk.Has(id)
			assert.Equal(t, len(n.roster.Load().holders(id, hang)) == 1, has)
		}
	}
	r.nodes[0].kill()
	r.nodes[0].start()
	assert.True(t, r.nodes[0].disk.Grouped(), "it is done once")
	r.read("job", slices.Concat(hydrated, kept))
	assert.Zero(t, r.reads.Load())
}

func TestAnUpgradeCostsFullStoresNoBlock(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 1, patient)
	hydrated, kept := files(400, 100_000), files(20, 100_000)
	r.upgrade(hydrated, kept, 1<<20) // Not even a move has room.
	require.False(t, r.nodes[0].disk.Grouped())
	r.read("job", slices.Concat(hydrated, kept))
	assert.Zero(t, r.reads.Load())
	assert.Zero(t, r.total((*pb.StoreReport).GetEvictedBytes))
	assert.Equal(t, 2*len(kept), r.labels())
}

func TestAMoveMakesAsManyCopiesAsItFrees(t *testing.T) {
	t.Parallel()
	for copies := 1; copies <= 2; copies++ {
		t.Run(fmt.Sprint(copies), func(t *testing.T) {
			r := newRig(t, 4, 2, patient)
			ids := files(100, 1000)
			shares := r.formerShares(ids, copies)
			for n, share := range shares {
				n.plant(share)
			}
			for n, share := range shares {
				home, err := n.repair.sendHome(r.ctx, share, false)
				require.NoError(t, err)
				n.disk.Remove(home)
				for _, id := range share {
					_, has := n.disk.Has(id)
					assert.Equal(t, len(n.roster.Load().holders(id, hang)) == 1, has)
				}
			}
			assert.Equal(t, copies, r.copiesOf(ids))
			assert.Equal(t, copies*len(ids), r.frames())
		})
	}
}

func TestBlocksThatHadOneCopyGetTheSecondAfterTheMove(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 2, patient)
	ids := files(100, 1000)
	r.leaveAsBefore(ids, nil, 1, 32<<20)
	for _, n := range r.nodes {
		n.start()
	}
	r.awaitTwoCopies(ids)
}

func TestMovedEvacuatedBlocksLeaveTheirFormerStores(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 1, patient)
	kept := files(40, 30_000)
	r.upgrade(nil, kept, 32<<20)
	r.eventually("two frames and labels of each block", func() bool { return r.frames() == 2*len(kept) && r.labels() == 2*len(kept) })
	assert.Equal(t, 2, r.copiesOf(kept))
}

func TestNoEvacuatedBlockIsReplacedForAStoreThatAwaitsItsUpgrade(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 1, func(r *rig) { r.timing.copiesLost = hang })
	kept, late := files(40, 2000), r.nodes[3]
	r.leaveAsBefore(nil, kept, 1, 32<<20)
	old := late.member()
	old.Protocol = ""
	conn, err := r.identity(late.cfg).Dial(r.settings.Catalogs[0], pki.Catalog)
	require.NoError(t, err)
	defer conn.Close()
	_, err = pb.NewControlClient(conn).Enrol(r.ctx, old)
	require.NoError(t, err)
	for _, n := range r.nodes[:3] {
		n.start()
	}
	r.eventually("the late store to count as lost", func() bool {
		return !slices.ContainsFunc(r.live(), func(n *node) bool {
			return !slices.ContainsFunc(n.roster.Load().others(), func(p *peer) bool { return p.name == late.name && p.lost(5*r.timing.evacuatedLost) })
		})
	})
	assert.Equal(t, 2*len(kept)-len(r.formerShares(kept, evacuatedCopies)[late]), r.labels())
}

func (r *rig) frames() (count int) {
	for _, n := range r.nodes {
		require.NoError(r, n.disk.Walk(func(page []block.ID) error { count += len(page); return nil }))
	}
	return count
}

func TestRepairLeavesTheBlocksThatHaveYetToMove(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 2, patient)
	ids := files(200, 30_000)
	r.wan.Cut()
	for _, n := range r.nodes {
		require.NoError(t, os.Remove(filepath.Join(n.cfg.Node.Dir, recheckFile)))
	}
	r.upgrade(ids, nil, 32<<20)
	r.eventually("two copies of each block, before the recheck", func() bool { return r.frames() == 2*len(ids) })
}
