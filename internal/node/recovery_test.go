package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/meta/replica"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

func TestTheSourceRecoversItsPlace(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(t *testing.T, source *daemon, restore func()){
		"old state":       func(_ *testing.T, _ *daemon, restore func()) { restore() },
		"no state":        func(_ *testing.T, source *daemon, _ func()) { source.wipe() },
		"no ledger":       func(_ *testing.T, source *daemon, _ func()) { source.wipe("ledger.json") },
		"no catalog":      func(_ *testing.T, source *daemon, _ func()) { source.wipe("catalog") },
		"damaged catalog": func(t *testing.T, source *daemon, _ func()) { damage(t, source) },
		"old catalog": func(t *testing.T, source *daemon, restore func()) { // as after damage to its manifest
			ledger, err := os.ReadFile(filepath.Join(source.dir, "ledger.json"))
			require.NoError(t, err)
			restore()
			require.NoError(t, os.WriteFile(filepath.Join(source.dir, "ledger.json"), ledger, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := up(t, options{})
			first := c.pin("first")
			stop(c.source)
			restore := c.source.backUp()
			start(c.source)
			jobs, snapshots := pinSeveral(c, "a", "b")
			head := snapshots[2]
			stop(c.source)
			lose(t, c.source, restore)
			start(c.source)

			next := c.awaitHead(head.Number + 1)
			assert.Zero(t, c.report().FilesScanned, "unchanged files keep their versions only in a diff")
			c.awaitHeld(first.uuid, jobs[0].uuid, jobs[1].uuid, next.UUID)
			for _, j := range append(jobs, first, c.pin("fresh")) {
				j.readAll()
			}
		})
	}
}

func TestAReadThatFindsTheSourcesCatalogDamagedWaitsForItsRecovery(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	job := c.pin("reader")
	damage(t, c.source)
	job.readAll()
}

// A site may ask for every snapshot, from cron.
func TestARequestWaitsForARecoveryRatherThanScan(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	head := c.snapshot()
	c.link.Cut()
	stop(c.source)
	c.source.wipe()
	start(c.source)
	c.report()
	ctx, cancel := context.WithTimeout(c.ctx, 8*time.Second) // longer than the source waits for a call
	defer cancel()
	_, err := c.operator.Snapshot(ctx, false)
	require.Error(t, err)

	c.link.Heal()
	assert.Greater(t, c.snapshot().Number, head.Number)
	assert.Zero(t, c.report().FilesScanned)
}

// restartWithoutABase restarts the source with the link cut, and returns once it says that it waits.
func (c *cluster) restartWithoutABase(lose func()) {
	c.link.Cut()
	stop(c.source)
	lose()
	start(c.source)
	var report *pb.SourceReport
	c.eventually(func(t *assert.CollectT) {
		report = c.report()
		assert.True(t, report.FilesScanned > 0 || strings.Contains(fmt.Sprint(report.Problems), "may spare it a full scan"))
	})
	require.Zero(c.t, report.FilesScanned)
}

func TestASourceThatMustScanFirstHearsFromADestination(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(c *cluster, head uuid.UUID){
		"no holds": func(c *cluster, head uuid.UUID) { c.fs.deleteByHand(head) },
		"no diff":  func(c *cluster, _ uuid.UUID) { c.fs.rolledBack.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := up(t, options{})
			head := c.snapshot()
			c.awaitHeld(head.UUID)
			c.restartWithoutABase(func() { lose(c, head.UUID) })
			c.link.Heal()
			c.awaitHead(head.Number + 1)
			c.pin("fresh").readAll()
		})
	}
}

func TestADestinationThatIsGoneDelaysAScanOnlyBriefly(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	head := c.awaitHead(1)
	_, err := pb.NewSourceClient(c.ca.Dial(c.source.cfg.Source.Listen, pki.Catalog, pki.Source)).Sync(c.ctx, &pb.SyncRequest{Destination: "gone"})
	require.NoError(t, err)
	c.restartWithoutABase(func() { c.fs.deleteByHand(head.UUID) })
	c.link.Heal()
	c.awaitHead(head.Number + 1)
}

func TestRetiringTheLastDestinationLetsAScanBegin(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	head := c.awaitHead(1)
	c.restartWithoutABase(func() { c.fs.deleteByHand(head.UUID) })
	_, err := c.operator.Forget(c.ctx, &pb.DestinationRequest{Name: destinationName})
	require.NoError(t, err)
	assert.Greater(t, c.take(false).Number, head.Number)
}

// The restored source numbers snapshots that the destination knows as others.
func TestARestoredSourceGoesOnAloneAndReleasesNothingByMistake(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	first := c.pin("first")
	stop(c.source)
	restore := c.source.backUp()
	start(c.source)
	jobs, snapshots := pinSeveral(c, "a")
	head := snapshots[1]
	c.awaitHeld(first.uuid, jobs[0].uuid, head.UUID)
	c.link.Cut()
	stop(c.source)
	restore()
	start(c.source)
	c.takeAlone(head.Number + 2)
	_, err := c.operator.Holds(c.ctx, &pb.Empty{})
	require.NoError(t, err)
	require.Subset(t, c.fs.held(), []uuid.UUID{first.uuid, jobs[0].uuid, head.UUID})

	c.link.Heal()
	jobs[0].readAll()
	next := c.snapshot()
	assert.Greater(t, next.Number, head.Number)
	assert.True(t, next.Same(c.awaitHead(0)))
	assert.Zero(t, c.report().FilesScanned)
	c.awaitHeld(first.uuid, jobs[0].uuid, next.UUID)
	first.readAll()
	c.pin("fresh").readAll()
}

func TestLostSnapshotsDontStopReplication(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	old := c.pin("old")
	c.snapshot()
	c.fs.deleteByHand(old.uuid)
	c.snapshot()
	assert.Contains(t, c.awaitProblem("snapshot 1 is no longer held").What, `"old"`)
	right, gone := old.read()
	assert.Positive(t, right, "unchanged files")
	assert.Positive(t, gone, "changed files")

	base, scanned := c.pin("base"), c.report().FilesScanned
	c.snapshot()
	c.fs.deleteByHand(c.snapshot().UUID)
	head := c.snapshot()
	c.pin("after-deletion").readAll()
	assert.Equal(t, scanned, c.report().FilesScanned, "an older hold is the base of the diff")
	c.fs.deleteByHand(base.uuid)
	c.fs.deleteByHand(head.UUID)
	c.snapshot()
	c.pin("after-deleting-all").readAll()

	before := c.pin("before-rollback")
	c.fs.rolledBack.Store(true)
	c.snapshot()
	c.pin("after-rollback").readAll()
	before.readAll()
}

func TestADeletedHeadIsReportedAndReplacedAtOnce(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	head := c.snapshot()
	c.link.Cut()
	c.fs.deleteByHand(head.UUID)
	c.awaitSourceProblem("new jobs there get errors")
	c.link.Heal()
	c.awaitHead(head.Number + 1)
	c.pin("fresh").readAll()
}

func TestAnotherSourceNeedsTheOperator(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	head := c.snapshot()
	old := c.pin("old")
	old.readAll()
	stop(c.source)
	c.source.wipe()
	c.fs = newFileSystem(t, config.Synthetic{Files: 3000, Seed: 8})
	start(c.source)

	assert.Contains(t, c.awaitProblem("no snapshot in common").Remedy, "farsnap takeover kestrel")
	_, err := c.operator.Snapshot(c.ctx, true)
	require.ErrorContains(t, err, "farsnap takeover")
	_, err = replica.WaitFor(c.ctx, c.site, 0, hang)
	require.ErrorContains(t, err, "farsnap takeover")
	assert.True(t, head.Same(c.pin("meanwhile").snapshot))

	_, err = c.operator.TakeOver(c.ctx, &pb.DestinationRequest{Name: "typo"})
	require.ErrorContains(t, err, destinationName)
	_, err = c.operator.TakeOver(c.ctx, &pb.DestinationRequest{Name: destinationName})
	require.NoError(t, err)
	next := c.snapshot()
	assert.Greater(t, next.Number, head.Number)
	c.pin("fresh").readAll()
	old.readAll()
	c.awaitHeld(next.UUID)
	c.awaitProblem("is no longer held")
	for _, pin := range c.pins().Pins {
		assert.Equal(t, pin.Snapshot.Number, pin.Hold, "a rescue could only push hydrated files out")
	}
}

// The source has no hold to compare with, so it must scan before it can answer.
func TestAWaitForASnapshotSaysThatTheDestinationIsRefused(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	stop(c.source)
	restore := c.source.backUp()
	start(c.source)
	c.snapshot()
	stop(c.source)
	restore()
	for _, id := range c.fs.held() {
		c.fs.deleteByHand(id)
	}
	start(c.source)
	c.eventually(func(t *assert.CollectT) {
		assert.Contains(t, fmt.Sprint(c.report().Problems), "starts no full scan while")
	})
	_, err := c.operator.Snapshot(c.ctx, true)
	require.ErrorContains(t, err, "farsnap takeover")
}

func TestARecoveredSourceStillKnowsAnOldBackupOfTheDestination(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	stop(c.source, c.catalogs[0])
	restoreSource, restoreNode := c.source.backUp(), c.catalogs[0].backUp()
	start(c.source, c.catalogs[0])
	c.snapshot()
	c.awaitHeld(c.snapshot().UUID)
	c.eventually(func(t *assert.CollectT) { assert.EqualValues(t, 1, c.status(c.catalogs[0]).Catalogs[0].Snapshots) })

	stop(c.source)
	restoreSource()
	start(c.source)
	c.snapshot()
	stop(c.catalogs[0])
	restoreNode()
	start(c.catalogs[0])
	c.awaitHead(c.snapshot().Number)
	c.pin("fresh").readAll()
}

func TestBreakingHoldsBeforeARecoverySparesTheBaseOfTheNextDiff(t *testing.T) {
	for _, lost := range [][]string{{"catalog"}, {"catalog", "ledger.json"}} {
		t.Run(lost[len(lost)-1], func(t *testing.T) {
			t.Parallel()
			c := up(t, options{})
			old := c.pin("old")
			head := c.snapshot()
			c.awaitHeld(old.uuid, head.UUID)
			c.link.Cut()
			stop(c.source)
			for _, part := range lost {
				c.source.wipe(part)
			}
			start(c.source)
			c.report()

			_, err := c.operator.Break(c.ctx, &pb.BreakRequest{All: true})
			require.NoError(t, err)
			require.Equal(t, []uuid.UUID{head.UUID}, c.fs.held())
			c.link.Heal()
			c.awaitHead(head.Number + 1)
			assert.Zero(t, c.report().FilesScanned)
		})
	}
}
