package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// pinSeveral leaves pins on snapshots with unpinned ones between them.
func pinSeveral(c *cluster, names ...string) (jobs []*job, snapshots []tree.Snapshot) {
	for _, name := range names {
		c.snapshot()
		j := c.pin(name)
		jobs, snapshots = append(jobs, j), append(snapshots, j.snapshot)
		c.snapshot()
	}
	return jobs, append(snapshots, c.snapshot())
}

func TestCatalogNodesAreReplacedOneByOneUnderOldPins(t *testing.T) {
	t.Parallel()
	c := up(t, options{catalogs: 3})
	jobs, snapshots := pinSeveral(c, "a", "b")
	for _, n := range c.catalogs {
		c.awaitTrees(n, snapshots...)
	}
	c.link.Cut()
	for _, n := range c.catalogs {
		stop(n)
		n.wipe()
		start(n)
		c.awaitTrees(n, snapshots...)
	}
	c.link.Heal()
	for _, j := range jobs {
		j.readAll()
	}
}

func TestANodeThatWasAwayTakesEveryPinnedSnapshot(t *testing.T) {
	t.Parallel()
	c := up(t, options{catalogs: 3})
	away := c.follower()
	stop(away)
	_, snapshots := pinSeveral(c, "a", "b", "c")
	c.link.Cut()
	start(away)
	c.awaitTrees(away, snapshots...)
}

// tamper changes the catalog of a stopped daemon.
func (d *daemon) tamper(change func(*catalog.Catalog) error) {
	c, err := catalog.Open(filepath.Join(d.dir, "catalog"), catalog.Options{})
	require.NoError(d.t, err)
	require.NoError(d.t, errors.Join(change(c), c.Close()))
}

func TestANodeGoesBackForSnapshotsThatItSkipped(t *testing.T) {
	t.Parallel()
	c := up(t, options{catalogs: 3})
	_, snapshots := pinSeveral(c, "a", "b")
	c.link.Cut()
	n := c.follower()
	c.awaitTrees(n, snapshots...)
	stop(n)
	n.tamper(func(own *catalog.Catalog) error { return own.Reclaim(c.ctx, snapshots[1].Same) })
	start(n)
	c.awaitTrees(n, snapshots...)
}

func TestNodesDropAnOfferThatTheSourceNeverHeardOf(t *testing.T) {
	t.Parallel()
	c := up(t, options{catalogs: 3})
	old := c.pin("old")
	for _, n := range c.catalogs {
		c.awaitTrees(n, old.snapshot)
	}
	stop(c.catalogs...)
	for _, n := range c.catalogs {
		n.tamper(func(own *catalog.Catalog) error {
			_, err := own.Fold(c.ctx, tree.Snapshot{Number: 2, UUID: uuid.New()}, catalog.Changes, func(driver.Emit) error { return nil })
			return err
		})
	}
	start(c.catalogs...)
	head := c.snapshot()
	for _, n := range c.catalogs {
		c.awaitTrees(n, old.snapshot, head)
	}
	c.pin("fresh").readAll()
}

// damage overwrites most of every table of a stopped daemon's catalog.
func damage(t *testing.T, d *daemon) {
	var tables int
	require.NoError(t, filepath.WalkDir(filepath.Join(d.dir, "catalog"), func(name string, _ os.DirEntry, err error) error {
		if err != nil || filepath.Ext(name) != ".sst" {
			return err
		}
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		clear(data[:len(data)*2/3])
		tables++
		return os.WriteFile(name, data, 0o600)
	}))
	require.NotZero(t, tables)
}

func TestALoneCatalogNodeRefetchesADamagedCatalog(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	jobs, snapshots := pinSeveral(c, "a", "b")
	stop(c.catalogs...)
	damage(t, c.catalogs[0])
	start(c.catalogs...)
	c.awaitTrees(c.catalogs[0], append(snapshots[:2:2], c.snapshot())...)
	for _, j := range jobs {
		j.readAll()
	}
}

func TestAWipedDestinationIsSeededAgain(t *testing.T) {
	t.Parallel()
	c := up(t, options{pinLifetime: 5 * time.Second})
	before := c.snapshot()
	stop(c.destination()...)
	for _, n := range c.destination() {
		n.wipe()
	}
	start(c.destination()...)
	assert.True(t, before.Same(c.awaitHead(0)))
	c.pinAfresh("fresh").end()

	// Nothing shows that it is the same site, so the first one's hold stays until the operator's word.
	newest := c.snapshot()
	c.awaitHeld(before.UUID, newest.UUID)
	_, err := c.operator.Forget(c.ctx, &pb.DestinationRequest{Name: destinationName})
	require.NoError(t, err)
	c.awaitHeld(c.snapshot().UUID)
	c.pin("next").readAll()
}

func TestARestoredDestinationLosesNoHold(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	stop(c.catalogs...)
	restore := c.catalogs[0].backUp()
	start(c.catalogs...)
	jobs, snapshots := pinSeveral(c, "forgotten")
	pins, err := c.site.Control().Pins(c.ctx, &pb.PinsRequest{})
	require.NoError(t, err)
	stop(c.catalogs...)
	restore()
	start(c.catalogs...)

	// The destination catches up, and moves on, before any agent speaks.
	c.snapshot()
	middle := c.snapshot()
	head := c.snapshot()
	c.eventually(func(t *assert.CollectT) { assert.NotContains(t, c.fs.held(), middle.UUID) })
	assert.Subset(t, c.fs.held(), []uuid.UUID{jobs[0].uuid, snapshots[1].UUID, head.UUID})

	renewed, err := c.site.Control().Renew(c.ctx, &pb.RenewRequest{Pins: pins.Pins})
	require.NoError(t, err)
	require.Empty(t, renewed.Ended)
	jobs[0].readAll()
}

// The backup has the newest head, so only the pin shows that it is one.
func TestADestinationRestoredWithTheNewestHeadWaitsForItsAgents(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	stop(c.catalogs...)
	restore := c.catalogs[0].backUp()
	start(c.catalogs...)
	job := c.pin("silent")
	pins, err := c.site.Control().Pins(c.ctx, &pb.PinsRequest{})
	require.NoError(t, err)
	c.eventually(func(t *assert.CollectT) {
		ledger, _ := os.ReadFile(filepath.Join(c.source.dir, "ledger.json"))
		assert.Contains(t, string(ledger), pins.Pins[0].Id)
	})
	stop(c.catalogs...)
	restore()
	start(c.catalogs...)

	c.snapshot()
	time.Sleep(7 * time.Second) // Any restart releases nothing for five.
	middle := c.snapshot()
	c.snapshot()
	c.eventually(func(t *assert.CollectT) { assert.NotContains(t, c.fs.held(), middle.UUID) })
	require.Contains(t, c.fs.held(), job.uuid)

	renewed, err := c.site.Control().Renew(c.ctx, &pb.RenewRequest{Pins: pins.Pins})
	require.NoError(t, err)
	require.Empty(t, renewed.Ended)
	job.readAll()
}

func TestANewPinWaitsForTheSourceToShowARestore(t *testing.T) {
	t.Parallel()
	c := up(t, options{rtt: 300 * time.Millisecond})
	stop(c.catalogs...)
	restore := c.catalogs[0].backUp()
	start(c.catalogs...)
	head := c.snapshot()
	stop(c.catalogs...)
	restore()
	start(c.catalogs...)
	assert.True(t, head.Same(c.pin("first").snapshot))
}

func TestADestinationRestoredFromBeforeTheHistoryCatchesUp(t *testing.T) {
	t.Parallel()
	c := up(t, options{catalogs: 3, changes: 1000})
	lasting := c.pin("lasting")
	c.snapshot()
	stop(c.catalogs...)
	var restores []func()
	for _, n := range c.catalogs {
		restores = append(restores, n.backUp())
	}
	start(c.catalogs...)
	ancestors := filepath.Join(c.source.dir, "ancestors-1")
	for range 500 {
		if _, err := os.Stat(ancestors); err == nil {
			break
		}
		c.take(false)
	}
	require.FileExists(t, ancestors)
	head, scanned := c.snapshot(), c.report().FilesScanned
	c.snapshot()
	stop(c.catalogs...)
	for _, restore := range restores {
		restore()
	}
	start(c.catalogs...)

	c.awaitHead(head.Number + 1)
	c.snapshot()
	assert.Equal(t, scanned, c.report().FilesScanned)
	lasting.readAll()
	c.pin("fresh").readAll()
}
