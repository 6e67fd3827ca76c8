package store

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// comparer answers as a source whose files have the rig's contents.
type comparer struct {
	pb.UnimplementedComparerServer
	unsure atomic.Bool
	blocks atomic.Int64
}

func (c *comparer) Compare(request *pb.CompareRequest, stream pb.Comparer_CompareServer) error {
	ids, err := block.UnpackIDs(request.Ids)
	defer c.blocks.Add(int64(len(ids)))
	if c.unsure.Load() {
		return stream.Send(&pb.CompareReply{Unreadable: int64(len(ids))})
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
}

func TestFrozenRecheck(t *testing.T) {
	r, found, err := loadRecheck(&config.Node{Dir: "testdata/recheck-1"})
	require.NoError(t, err)
	require.True(t, found)
	require.Equal(t, &recheckState{Left: allBlocks, Due: allBlocks, Tell: allBlocks}, r.state.Load())
}
