package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/admin/verify"
	"farsnap/internal/base/config"
	"farsnap/internal/meta/control"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source"
	"farsnap/internal/source/driver"
)

// cramped has no room for a copy of the catalog until it is given some.
type cramped struct {
	*witnessing
	dir   string
	roomy atomic.Bool
}

func (f *cramped) Shelter(_ context.Context, create bool, use func(string) error) error {
	if create && !f.roomy.Load() {
		return syscall.ENOSPC
	}
	return use(f.dir)
}

// upCramped returns a running cluster with a pin that has been evacuated to the head.
func upCramped(t *testing.T, o options) (*cluster, *cramped, *job, tree.Snapshot) {
	c, fs := startCramped(t, o)
	j := c.pin("evacuated")
	head := c.snapshot()
	c.awaitHeld(head.UUID)
	return c, fs, j, head
}

func startCramped(t *testing.T, o options) (*cluster, *cramped) {
	c := plan(t, o)
	fs := &cramped{witnessing: &witnessing{fileSystem: c.fs}, dir: t.TempDir()}
	c.source.cfg.Source.HoldBudget = 1
	c.source.run = func(ctx context.Context) error {
		return source.Run(ctx, c.source.cfg, func(string) (driver.Driver, error) { return fs, nil })
	}
	c.startAll()
	return c, fs
}

func (c *cluster) askReserve(store *daemon, as pki.Role) (*pb.NodeHoldings, error) {
	conn, err := c.ca.Identity(as).Dial(store.cfg.Node.Listen, pki.Store, wire.ToReserve()...)
	require.NoError(c.t, err)
	defer conn.Close()
	return pb.NewReplicaClient(conn).Holdings(c.ctx, &pb.NodeHoldings{Damaged: true})
}

// awaitReserves returns the two stores that have all those trees.
func (c *cluster) awaitReserves(trees ...tree.Snapshot) (reserves []*daemon) {
	c.t.Helper()
	c.eventually(func(t *assert.CollectT) {
		reserves = slices.DeleteFunc(slices.Clone(c.stores), func(store *daemon) bool {
			has, _ := c.askReserve(store, pki.Catalog)
			return slices.ContainsFunc(trees, func(s tree.Snapshot) bool { return !pb.History(has.GetSnapshots()).Has(s) })
		})
		assert.Len(t, reserves, 2)
	})
	return reserves
}

func TestAnEvacuatedPinOutlivesBothCatalogsWithoutACopyAtTheSource(t *testing.T) {
	t.Parallel()
	for _, o := range []options{{catalogs: 1, stores: 2}, {catalogs: 3, stores: 3}} {
		t.Run(fmt.Sprint(o.catalogs, " catalog nodes"), func(t *testing.T) {
			t.Parallel()
			c, _, j, head := upCramped(t, o)
			reserves := c.awaitReserves(j.snapshot, head)
			_, err := c.askReserve(reserves[0], pki.Worker)
			assert.Equal(t, codes.PermissionDenied, status.Code(err))

			both := append([]*daemon{c.source}, c.catalogs...)
			stop(reserves...) // The trees must be on their disks.
			wipeAll(both...)
			start(slices.Concat(both, reserves)...)
			c.awaitHead(head.Number)
			j.readAll()
			c.snapshot()
			c.pin("later").readAll()
			j.readAll()
		})
	}
}

func TestReservesDropTheTreesOnceTheSourceHasACopy(t *testing.T) {
	t.Parallel()
	c, fs, j, head := upCramped(t, options{})
	reserves := c.awaitReserves(j.snapshot, head)
	fs.roomy.Store(true)
	c.eventually(func(t *assert.CollectT) {
		for _, store := range reserves {
			assert.NoDirExists(t, filepath.Join(store.dir, "reserve"))
		}
	})
}

func TestReservesThatCantKeepTheTreesStopNothing(t *testing.T) {
	t.Parallel()
	c, _, j, head := upCramped(t, options{})
	for _, store := range c.awaitReserves(j.snapshot, head) {
		stop(store)
		store.wipe("reserve")
		require.NoError(t, os.WriteFile(filepath.Join(store.dir, "reserve"), nil, 0o600))
		start(store)
	}
	c.snapshot()
	c.pin("later").readAll()
	c.awaitProblem("should keep the pinned trees")
}

// someReserveHas asks once.
func (c *cluster) someReserveHas(s tree.Snapshot) bool {
	return slices.ContainsFunc(c.stores, func(store *daemon) bool {
		has, _ := c.askReserve(store, pki.Catalog)
		return pb.History(has.GetSnapshots()).Has(s)
	})
}

func TestAnEvacuatedSnapshotStaysUntilAReserveHasItsTree(t *testing.T) {
	t.Parallel()
	c, _, j, head := upCramped(t, options{files: 100_000, changes: 1})
	assert.True(t, c.someReserveHas(j.snapshot))
	assert.True(t, c.someReserveHas(head))
}

func TestRetiringReservesHandTheirTreesOver(t *testing.T) {
	t.Parallel()
	c, _, j, head := upCramped(t, options{stores: 4, files: 100_000})
	reserves := c.awaitReserves(j.snapshot, head)
	c.retireWholly(reserves[0].cfg.Node.Name, reserves[1].cfg.Node.Name)
	stop(reserves...)
	assert.True(t, c.someReserveHas(j.snapshot))
}

func TestVerifyMendsADamagedReserve(t *testing.T) {
	t.Parallel()
	c, _, j, head := upCramped(t, options{stores: 3})
	spoilt := c.awaitReserves(j.snapshot, head)[0]
	spoil(t, &daemon{dir: filepath.Join(spoilt.dir, "reserve")})
	report, err := verify.Run(c.ctx, c.worker, &pb.AuditRequest{}, &verify.Progress{})
	require.NoError(t, err)
	states := map[string]string{}
	for _, result := range report.Results {
		if result.Role == "reserve" {
			states[result.Name] = result.State
		}
	}
	assert.Len(t, states, 2)
	assert.Contains(t, []string{verify.Repaired, verify.Damaged}, states[spoilt.cfg.Node.Name])
	c.eventually(func(t *assert.CollectT) {
		report, _ := verify.Run(c.ctx, c.worker, &pb.AuditRequest{}, &verify.Progress{})
		assert.True(t, report.OK, "%v", report)
	})
}

func (c *cluster) retireWholly(names ...string) {
	operator, err := site.Connect(c.ca.Identity(pki.Catalog), c.site.Catalogs())
	require.NoError(c.t, err)
	defer operator.Close()
	require.NoError(c.t, control.Retire(c.ctx, operator, names, false, hang, func(string) {}))
	require.NoError(c.t, control.AwaitRetired(c.ctx, operator, names, func(string) {}))
}

func TestAReserveFindsCatalogNodesThatItsConfigLacks(t *testing.T) {
	t.Parallel()
	c, _ := startCramped(t, options{})
	destination := new(*c.worker.Destination)
	fresh := c.addNode(destination, "catalog-new", pki.Catalog)
	fresh.cfg.Node.Catalog = &config.Catalog{PeerListen: c.address(), CacheSize: 16 << 20}
	destination.Catalogs = append(slices.Clone(destination.Catalogs), fresh.cfg.Node.Listen)
	fresh.cfg.SetDefaults()
	start(fresh)
	c.eventually(func(t *assert.CollectT) { assert.Len(t, c.site.Latest().GetCatalogs(), 2) })
	c.awaitTrees(fresh, c.snapshot())
	c.retireWholly("catalog-0")
	stop(c.catalogs...)
	j := c.pin("evacuated")
	c.awaitReserves(j.snapshot, c.snapshot())
}
