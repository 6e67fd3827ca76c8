package control

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"farsnap/internal/rpc/pb"
)

func TestNodesTellThoseThatTheyReplaced(t *testing.T) {
	t.Parallel()
	old, _ := witnessed(t, 1)
	old.stop()
	heir := old.planHeir(nil)
	require.NoError(t, os.CopyFS(heir.cfg.Node.Dir, os.DirFS(old.cfg.Node.Dir)))
	heir.cfg.Node.Name, heir.cfg.TLS = old.cfg.Node.Name, old.cfg.TLS
	old.c.start(heir)
	old.c.start(old)
	old.c.eventually(func(t *assert.CollectT) {
		assert.Equal(t, []string{heir.cfg.Node.Advertise}, old.state().CatalogSet.Successor.GetAddresses())
	})
	require.Nil(t, heir.state().CatalogSet.Successor)
}

func TestOnlyNodesThatTheSiteHasLeftTakeAMove(t *testing.T) {
	t.Parallel()
	old, stores := witnessed(t, 1)
	n := old.replace(stores)
	n.pin("job")
	state := n.state()
	ours, later := state.CatalogSet.Addresses, state.CatalogSet.Since+1
	takes := func(site []byte, to *pb.CatalogSet) bool {
		_, err := retry(n.c.ctx, n.rpc.Moved, &pb.Move{Site: site, To: to})
		require.NoError(t, err)
		return n.state().CatalogSet.Successor != nil
	}
	to := &pb.CatalogSet{Addresses: []string{"new:1"}, Since: later, Left: ours}
	require.False(t, takes([]byte("another site"), to))
	require.False(t, takes(state.Site, &pb.CatalogSet{Addresses: ours, Since: later, Left: []string{"alias:1"}}), "its own move")
	require.False(t, takes(state.Site, &pb.CatalogSet{Addresses: state.CatalogSet.Left, Since: 1, Left: ours}), "one from which it has come back")
	require.True(t, takes(state.Site, to))

	_, err := retry(n.c.ctx, n.rpc.Moved, &pb.Move{Site: state.Site})
	requireRefusal(t, err, codes.InvalidArgument, "a move needs")
}
