package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
)

// replaceCatalog gives the site an empty catalog node at another address. The old one keeps its disk and config.
func (c *cluster) replaceCatalog() (old *daemon) {
	stop(c.destination()...)
	old = c.catalogs[0]
	destination := old.cfg.Destination
	old.cfg.Destination = new(*destination)

	fresh := c.addNode(destination, "catalog-new", pki.Catalog)
	fresh.cfg.Node.Catalog = &config.Catalog{PeerListen: c.address(), CacheSize: 16 << 20}
	destination.Catalogs, c.catalogs = []string{fresh.cfg.Node.Listen}, []*daemon{fresh}
	fresh.cfg.SetDefaults()
	require.NoError(c.t, c.worker.Save(c.worker.Path))
	var err error
	c.site, err = site.FromConfig(c.worker)
	require.NoError(c.t, err)
	c.t.Cleanup(c.site.Close)
	c.startDestination()
	return old
}

func TestACatalogNodeThatWasReplacedDoesNotSpeakForTheSite(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	c.pin("before")
	old := c.replaceCatalog()
	c.snapshot()
	start(old)
	stranger := *c
	stranger.catalogs = []*daemon{old}
	stranger.awaitProblem("most stores follow other catalog nodes")
	stale := c.status(old).Head.GetNumber()

	c.snapshot()
	job := c.pin("job")
	c.snapshot()
	job.readAll()
	require.Equal(t, stale, c.status(old).Head.GetNumber(), "the old node has followed the source")
}
