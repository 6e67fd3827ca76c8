package control

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

func TestANodeOfAnotherReleaseIsNotDead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	id, err := wire.LoadIdentity(c.site.Files("old", pki.Store))
	require.NoError(t, err)
	listener, err := wire.Listen("node.listen", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = id.NewServer().Serve(t.Context(), listener) }() // It knows none of our calls.
	c.nodes[0].enrol("old", listener.Addr().String())
	operator := c.connect(pki.Catalog)
	c.eventually(func(t *assert.CollectT) { assert.Len(t, operator.Latest().GetStores(), 1) })

	require.ErrorContains(t, Retire(c.ctx, operator, []string{"old"}, true, hang, nil), "isn't dead")
}

func TestReadersLeaveANodeWithoutAMajority(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	a := c.nodes[0]
	a.awaitCatalogs("a")
	old := a.Site()
	a.stop()

	// This node never hears from a majority, and serves its copy of the site.
	apart, settings := c.plan(), c.settings
	settings.Catalogs = []string{"127.0.0.1:1"}
	apart.cfg.Destination = &settings
	dir := filepath.Join(apart.cfg.Node.Dir, "control")
	require.NoError(t, os.MkdirAll(dir, 0o700))
	require.NoError(t, durable.Save(filepath.Join(dir, "site.json"), siteFormat, old))
	apart.launch()
	reader, err := site.Connect(c.site.Identity(pki.Worker), []string{apart.cfg.Node.Listen})
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.Current(c.ctx)
	require.NoError(t, err)

	c.start(a)
	a.enrol("s1", "127.0.0.1:1")
	c.eventually(func(t *assert.CollectT) { assert.Equal(t, []string{"s1"}, names(reader.Latest().Stores)) })

	// It comes round to the older copy again, and doesn't go back to it.
	a.stop()
	for _, connected := range []bool{true, false} {
		c.eventually(func(t *assert.CollectT) {
			all, _ := service{n: apart.Node}.Workers(c.ctx, nil)
			assert.Equal(t, connected, len(all.Workers) > 0)
		})
	}
	require.Equal(t, []string{"s1"}, names(reader.Latest().Stores))
}
