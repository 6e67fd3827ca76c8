package node_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/replica"
	"farsnap/internal/node"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/source"
	"farsnap/internal/source/console"
	"farsnap/internal/source/driver"
)

func TestAPinKeepsItsSnapshotUntilItEnds(t *testing.T) {
	t.Parallel()
	c := up(t, options{catalogs: 3})
	old := c.pin("old")
	scanned := c.report().FilesScanned
	for range 9 {
		c.snapshot()
	}
	head := c.snapshot()
	c.awaitHeld(old.uuid, head.UUID)

	reply, err := c.operator.Holds(c.ctx, &pb.Empty{})
	require.NoError(t, err)
	holds := console.ListHolds(reply)
	require.Len(t, holds, 2)
	assert.Equal(t, []console.Pin{{Job: "old", User: "root", Snapshot: 1}}, holds[0].Pins)
	assert.Equal(t, []string{destinationName}, holds[0].Destinations)
	assert.Equal(t, []string{"newest", "head"}, holds[1].Reasons)
	assert.Positive(t, holds[0].ExclusiveBytes)

	old.readAll()
	fresh := c.pin("fresh")
	assert.EqualValues(t, 11, fresh.snapshot.Number)
	fresh.readAll()
	old.end()
	c.awaitHeld(head.UUID)

	report := c.report()
	assert.Equal(t, scanned, report.FilesScanned, "the source scans once in its life")
	assert.Positive(t, report.ChangesRead)
	for _, n := range c.catalogs {
		c.eventually(func(t *assert.CollectT) { assert.EqualValues(t, 1, c.status(n).Catalogs[0].Snapshots) })
	}
}

func TestTheTreeCrossesTheLinkOnce(t *testing.T) {
	t.Parallel()
	c := up(t, options{catalogs: 3, files: 200_000})
	head := c.awaitHead(1)
	var fromSource []*pb.TransferReport
	for _, n := range c.catalogs {
		c.awaitTrees(n, head)
		c.eventually(func(t *assert.CollectT) { assert.NotNil(t, c.status(n).Seed) })
		if seed := c.status(n).Seed; seed.Sender == "" {
			fromSource = append(fromSource, seed)
		}
	}
	require.Len(t, fromSource, 1)
	assert.Less(t, c.link.Stats().BytesToDestination, fromSource[0].Bytes*3/2)
}

func TestAnOutageAddsNoHoldsAndShipsTheNetChange(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	old := c.pin("old")
	head := c.snapshot()
	scanned := c.report().FilesScanned
	c.link.Cut()
	newest := head
	for range 72 {
		newest = c.take(false)
		_, err := c.operator.Holds(c.ctx, &pb.Empty{})
		require.NoError(t, err)
		require.LessOrEqual(t, len(c.fs.held()), 4, "the pin, the head, the offer and the newest")
	}
	_, err := replica.WaitFor(c.ctx, c.site, 0, 300*time.Millisecond)
	require.ErrorContains(t, err, "isn't applied after")

	c.link.Heal()
	assert.True(t, newest.Same(c.awaitHead(0)))
	last := c.status(c.catalogs[0]).LastTransfer
	assert.LessOrEqual(t, last.From, head.Number+1, "one transfer skips all but the offer")
	assert.Equal(t, scanned, c.report().FilesScanned)
	c.awaitHeld(old.uuid, newest.UUID)
	old.readAll()
	c.pin("fresh").readAll()
}

func TestNothingIsPublishedWithoutAMajority(t *testing.T) {
	t.Parallel()
	c := up(t, options{catalogs: 3})
	old := c.pin("old")
	for _, n := range c.catalogs {
		c.awaitTrees(n, old.snapshot)
	}
	stop(c.catalogs[1:]...)
	next := c.take(false)
	_, err := replica.WaitFor(c.ctx, c.site, next.Number, time.Second)
	require.Error(t, err)
	assert.Less(t, c.report().Destinations[0].Acknowledged.GetNumber(), next.Number)
	start(c.catalogs[1:]...)
	c.awaitHead(next.Number)
	old.readAll()
}

func TestTheSourceStopsAtEveryStep(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	old := c.pin("old")
	for _, step := range []string{"taken", "read", "releasing"} {
		c.snapshot()
		reached := make(chan struct{}, 1)
		hook := func(ctx context.Context, at string) error {
			if at != step {
				return nil
			}
			select {
			case reached <- struct{}{}:
			default:
			}
			<-ctx.Done()
			return ctx.Err()
		}
		c.fs.at.Store(&hook)
		go c.operator.Snapshot(c.ctx, false) //nolint:errcheck // it is cut off
		<-reached
		stop(c.source)
		c.fs.at.Store(nil)
		start(c.source)
		c.awaitHeld(old.uuid, c.snapshot().UUID)
		assert.Zero(t, c.report().FilesScanned, "after stopping at %q", step)
	}
	old.readAll()
	c.pin("fresh").readAll()
}

var interruptions = flag.Int("interruptions", 24, "the rounds of the test of random interruptions")

// Each interruption comes at a random time after a snapshot, and so lands in its
// transfer, apply, publication, acknowledgement or release.
func TestRandomInterruptionsLeakNothing(t *testing.T) {
	t.Parallel()
	c := up(t, options{catalogs: 3, rtt: 10 * time.Millisecond})
	random := rand.New(rand.NewPCG(1, 2))
	var jobs []*job
	var shown uint64
	for round := range *interruptions {
		taken := c.take(false)
		time.Sleep(time.Duration(random.IntN(80)) * time.Millisecond)
		switch victim := random.IntN(6); victim {
		case 0, 1, 2:
			stop(c.catalogs[victim])
			start(c.catalogs[victim])
			c.awaitTrees(c.catalogs[victim], c.awaitHead(taken.Number))
		case 3, 4:
			stop(c.source)
			start(c.source)
		default:
			c.link.Cut()
			c.take(false)
			c.link.Heal()
		}
		j := c.pin(fmt.Sprint("job-", round))
		require.GreaterOrEqual(t, j.snapshot.Number, shown)
		shown, jobs = j.snapshot.Number, append(jobs, j)
	}
	for _, j := range jobs {
		j.readAll()
		j.end()
	}
	c.awaitHeld(c.snapshot().UUID)
}

func TestAStreamOfPinsDoesNotStarveOffers(t *testing.T) {
	t.Parallel()
	c := up(t, options{rtt: 100 * time.Millisecond})
	ctx, cancel := context.WithCancel(c.ctx)
	var pinning sync.WaitGroup
	pinning.Go(func() {
		for i := 0; monitor.Sleep(ctx, 10*time.Millisecond); i++ {
			_, _ = c.site.Control().Pin(ctx, &pb.PinRequest{Id: fmt.Sprint(i), Owner: &pb.Owner{}})
		}
	})
	defer pinning.Wait()
	defer cancel()
	for range 3 {
		c.snapshot()
	}
	cancel()
	assert.Greater(t, len(c.pins().Pins), 3)
}

func TestADaemonTouchesNothingWithoutItsPortAndItsDirectory(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	unopened := func(*config.Config, string, bool) (driver.Driver, error) { panic("the driver was opened") }
	elsewhere := filepath.Join(t.TempDir(), "new")

	second := *c.source.cfg
	second.Source = &config.Source{Listen: c.source.cfg.Source.Listen, Dir: elsewhere}
	require.ErrorContains(t, source.Run(c.ctx, &second, unopened), "already in use")
	second.Source = &config.Source{Listen: c.address(), Dir: c.source.dir}
	require.ErrorContains(t, source.Run(c.ctx, &second, unopened), "another farsnap daemon")

	second = *c.stores[0].cfg
	store := second.Node.Store
	second.Node = &config.Node{Listen: c.stores[0].cfg.Node.Listen, Dir: elsewhere, Store: store}
	require.ErrorContains(t, node.Run(c.ctx, &second), "already in use")
	second.Node = &config.Node{Listen: c.address(), Dir: c.stores[0].dir, Store: store}
	require.ErrorContains(t, node.Run(c.ctx, &second), "another farsnap daemon")
	assert.NoDirExists(t, elsewhere)
}

func TestOnlyTheRightRolesAcknowledgeOrRelease(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	as := func(role pki.Role) pb.SourceClient {
		return pb.NewSourceClient(c.ca.Dial(c.source.cfg.Source.Listen, role, pki.Source))
	}
	for _, role := range []pki.Role{pki.Worker, pki.Store} {
		_, err := as(role).Sync(c.ctx, &pb.SyncRequest{Destination: destinationName})
		assert.Equal(t, codes.PermissionDenied, status.Code(err))
	}
	_, err := as(pki.Catalog).Break(c.ctx, &pb.BreakRequest{All: true})
	assert.Equal(t, codes.PermissionDenied, status.Code(err))
}

func BenchmarkSeed(b *testing.B) {
	for _, catalogs := range []int{1, 3} {
		b.Run(fmt.Sprintf("catalogs=%d", catalogs), func(b *testing.B) {
			var total time.Duration
			for b.Loop() {
				c := plan(b, options{catalogs: catalogs, files: 10_000_000, rtt: 60 * time.Millisecond, rate: 1e9 / 8})
				c.link.Cut()
				start(append(c.catalogs, c.source)...)
				c.eventually(func(t *assert.CollectT) {
					assert.True(t, c.report().Newest != nil && c.status(c.catalogs[0]).Control.Available)
				})
				c.link.Heal()
				c.eventually(func(t *assert.CollectT) { assert.NotEmpty(t, c.report().Destinations) })
				began := time.Now()
				c.awaitHead(1)
				total += time.Since(began)
				stop(append(c.catalogs, c.source)...)
			}
			b.ReportMetric(total.Seconds()/float64(b.N), "seed-s")
		})
	}
}

func BenchmarkSnapshotToApplied(b *testing.B) {
	for _, catalogs := range []int{1, 3} {
		for _, changes := range []int64{1000, 1_000_000} {
			b.Run(fmt.Sprintf("catalogs=%d/changes=%d", catalogs, changes), func(b *testing.B) {
				c := up(b, options{catalogs: catalogs, files: 5_000_000, changes: changes, rtt: 60 * time.Millisecond})
				for b.Loop() {
					c.awaitHead(c.take(false).Number)
				}
				b.ReportMetric(c.report().LastFold.FoldSeconds, "fold-s")
			})
		}
	}
}
