package node_test

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/admin/verify"
	"farsnap/internal/lab/wan"
	"farsnap/internal/meta/control"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

func (c *cluster) leader() (index int) {
	c.eventually(func(t *assert.CollectT) {
		index = slices.IndexFunc(c.catalogs, func(n *daemon) bool { return c.status(n).Leading })
		assert.GreaterOrEqual(t, index, 0)
	})
	return index
}

// jam makes a node's transfers fail at its own disk, until the result is called.
func (d *daemon) jam() (mend func()) {
	d.wipe("incoming")
	require.NoError(d.t, os.MkdirAll(d.dir, 0o700))
	require.NoError(d.t, os.WriteFile(filepath.Join(d.dir, "incoming"), nil, 0o600))
	return func() { d.wipe("incoming") }
}

func TestALeaderThatIsCutFromTheSourceGivesWay(t *testing.T) {
	t.Parallel()
	c := plan(t, options{catalogs: 3})
	var cut []func()
	for _, n := range c.catalogs {
		way, err := wan.Listen(c.address(), c.link.Addr(), wan.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { _ = way.Close() })
		own := *n.cfg.Destination
		own.Source, n.cfg.Destination, cut = way.Addr(), &own, append(cut, way.Cut)
	}
	c.startAll()
	cut[c.leader()]()
	c.awaitHead(c.take(false).Number)
}

// narrowWay carries connections to an address. While it is narrow, each stops for good at its first large read from there.
type narrowWay struct{ narrow atomic.Bool }

func (c *cluster) narrowWay(n *daemon) *narrowWay {
	listener, err := wire.Listen("way", c.address())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = listener.Close() })
	w, own := &narrowWay{}, *n.cfg.Destination
	own.Source, n.cfg.Destination = listener.Addr().String(), &own
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go w.carry(near, c.link.Addr())
		}
	}()
	return w
}

func (w *narrowWay) carry(near net.Conn, to string) {
	defer near.Close()
	far, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	defer far.Close()
	go func() {
		buffer := make([]byte, 64<<10)
		for {
			n, err := far.Read(buffer)
			if n > 8<<10 && w.narrow.Load() {
				return
			}
			if _, failure := near.Write(buffer[:n]); err != nil || failure != nil {
				_ = near.Close()
				return
			}
		}
	}()
	_, _ = io.Copy(far, near)
}

func TestALeaderThatGetsOnlySmallRepliesGivesWayToANodeThatGetsMore(t *testing.T) {
	t.Parallel()
	c := plan(t, options{catalogs: 3, files: 20_000, changes: 5000})
	var ways []*narrowWay
	for _, n := range c.catalogs {
		ways = append(ways, c.narrowWay(n))
	}
	c.startAll()
	ways[c.leader()].narrow.Store(true)
	c.awaitHead(c.take(false).Number)

	for _, way := range ways {
		way.narrow.Store(true)
	}
	next := c.take(false)
	require.EventuallyWithT(t, func(t *assert.CollectT) { // A leader that gave way would never say so.
		assert.Contains(t, c.status(c.catalogs[0]).String(), "the source answers small calls")
	}, 3*hang, time.Second)
	for _, way := range ways {
		way.narrow.Store(false)
	}
	c.awaitHead(next.Number)
}

func TestALeaderWhoseDiskFailsTransfersGivesWay(t *testing.T) {
	t.Parallel()
	c := up(t, options{catalogs: 3})
	head := c.awaitHead(1)
	for _, n := range c.catalogs {
		c.awaitTrees(n, head)
	}
	c.catalogs[c.leader()].jam()
	c.awaitHead(c.take(false).Number)
}

func TestRetiringWaitsUntilTheHeirsHaveTheTrees(t *testing.T) {
	t.Parallel()
	c := up(t, options{catalogs: 3})
	job := c.pin("job")
	head := c.snapshot()
	for _, n := range c.catalogs {
		c.awaitTrees(n, job.snapshot, head)
	}
	heir := c.catalogs[2]
	stop(heir)
	heir.wipe()
	mend := heir.jam()
	start(heir)
	c.awaitProblem(`"catalog-2" has no copy of the tree`)
	report, err := verify.Run(c.ctx, c.worker, &pb.AuditRequest{}, &verify.Progress{})
	require.NoError(t, err)
	assert.Equal(t, verify.Unchecked, report.Results[2].State)

	operator, err := site.Connect(c.ca.Identity(pki.Catalog), c.worker.Destination.Catalogs)
	require.NoError(t, err)
	defer operator.Close()
	var waited atomic.Bool
	ctx, cancel := context.WithTimeout(c.ctx, hang)
	defer cancel()
	require.NoError(t, control.Retire(ctx, operator, []string{"catalog-0"}, false, hang, func(reason string) {
		assert.Contains(t, reason, "catalog-2")
		if !waited.Swap(true) {
			mend()
		}
	}))
	require.True(t, waited.Load())
	assert.Equal(t, head.Number, c.status(heir).Catalogs[0].Newest)
}

func TestCatalogsThatAreAllDamagedHealFromTheSource(t *testing.T) {
	t.Parallel()
	c := up(t, options{catalogs: 3})
	head := c.snapshot()
	for _, n := range c.catalogs {
		c.awaitTrees(n, head)
	}
	stop(c.catalogs...)
	for _, n := range c.catalogs {
		spoil(t, n)
	}
	start(c.catalogs...)
	ctx, cancel := context.WithTimeout(c.ctx, hang)
	defer cancel()
	for sound := false; !sound; {
		report, err := verify.Run(ctx, c.worker, &pb.AuditRequest{}, &verify.Progress{})
		require.NoError(t, err)
		sound = report.OK
	}
	c.snapshot()
	c.pin("job").readAll()
}

// spoil overwrites a few bytes amid the largest table of a stopped daemon's catalog, which still opens.
func spoil(t *testing.T, d *daemon) {
	var largest []byte
	var path string
	require.NoError(t, filepath.WalkDir(filepath.Join(d.dir, "catalog"), func(name string, _ os.DirEntry, err error) error {
		if data, _ := os.ReadFile(name); filepath.Ext(name) == ".sst" && len(data) > len(largest) {
			largest, path = data, name
		}
		return err
	}))
	copy(largest[len(largest)/2:], "XXXXXXXX")
	require.NoError(t, os.WriteFile(path, largest, 0o600))
}
