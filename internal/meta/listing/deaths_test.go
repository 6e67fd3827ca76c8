package listing

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func TestAStoreIsToldOnceOfEachFileThatMayHaveDied(t *testing.T) {
	c, _, store := serve(t)
	model := catalogtest.New(6)
	dir := model.Fill("files", 20)
	model.Fold(t, c, catalog.Full)
	model.Overwrite(dir + 3)
	model.Overwrite(dir + 7)
	model.Fold(t, c, catalog.Changes)
	since := func(mark *pb.DeathMark) *pb.DeadReply {
		reply, err := store.Dead(ctx, &pb.DeadRequest{Since: mark})
		require.NoError(t, err)
		return reply
	}
	first := since(&pb.DeathMark{List: 2})
	assert.False(t, first.Reaches, "that was another node's mark")
	assert.Empty(t, since(first.Next).InodeSteps)
	require.NoError(t, c.Reclaim(ctx, func(tree.Snapshot) bool { return false }))
	second := since(first.Next)
	assert.Equal(t, []uint64{uint64(dir + 3), 4}, second.InodeSteps)
	third := since(second.Next)
	assert.True(t, third.Reaches)
	assert.Empty(t, third.InodeSteps)
}
