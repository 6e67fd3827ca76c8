package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/console"
)

func TestEvacuationLastsAsLongAsThePin(t *testing.T) {
	t.Parallel()
	c := plan(t, options{catalogs: 3})
	c.source.cfg.Source.HoldBudget = 1
	c.startAll()
	var jobs []*job
	for i := range 4 {
		jobs = append(jobs, c.pin(fmt.Sprint("job-", i)))
		c.snapshot()
		victim := c.destination()[i]
		stop(victim)
		start(victim)
	}
	c.awaitHeld(c.snapshot().UUID)

	// Files that were unchanged at the first evacuation are overwritten now.
	for range 10 {
		c.snapshot()
	}
	c.awaitHeld(c.snapshot().UUID)
	stop(c.stores[0])
	c.stores[0].wipe()
	start(c.stores[0])
	for _, j := range jobs {
		j.readAll()
	}
}

func TestALongEvacuationCostsOneHoldAndOneTree(t *testing.T) {
	t.Parallel()
	c := plan(t, options{})
	c.source.cfg.Source.HoldBudget = 1
	c.startAll()
	old := c.pin("old")
	stop(c.stores[0]) // the second copies wait for it
	next := c.snapshot()
	c.eventually(func(t *assert.CollectT) {
		holds := c.report().Holds
		assert.NotEmpty(t, holds[len(holds)-1].Pins, "the evacuation has begun")
	})
	for range 6 {
		c.snapshot()
	}
	c.awaitHeld(old.uuid, next.UUID, c.snapshot().UUID)
	c.eventually(func(t *assert.CollectT) { assert.EqualValues(t, 3, c.status(c.catalogs[0]).Catalogs[0].Snapshots) })
	start(c.stores[0])
	c.awaitHeld(c.snapshot().UUID)
	old.readAll()
}

// Where short jobs keep ending, a round that each of them failed would never finish.
func TestAPinThatEndsDuringAnEvacuationFailsNoOther(t *testing.T) {
	t.Parallel()
	c := plan(t, options{files: 5000, changes: 1000})
	c.fs.maxSize = 1000
	c.startAll()
	c.pinSubtree("long", "")
	c.snapshot()
	short := c.pinSubtree("short", "")
	c.snapshot()
	stop(c.stores[0], c.source) // the round waits for the second copies
	c.source.cfg.Source.HoldBudget = 1
	start(c.source)
	c.eventually(func(t *assert.CollectT) {
		pins, err := c.site.Control().Pins(c.ctx, &pb.PinsRequest{})
		assert.True(t, err == nil && !slices.ContainsFunc(pins.Pins, func(pin *pb.Pin) bool { return pin.NextHold == 0 }))
	})
	short.end()
	time.Sleep(7 * time.Second) // Trees are reclaimed every five.
	start(c.stores[0])
	c.eventually(func(collect *assert.CollectT) {
		assert.NotContains(t, fmt.Sprint(c.report().Problems), "doesn't have that snapshot")
		assert.Len(collect, c.fs.held(), 1)
	})
}

// Files are so slow to open that no pass ends before the head has moved, a job starts
// on every head, and the tree is too large for its changes to run out.
func TestABusySourceDoesNotStarveEvacuation(t *testing.T) {
	t.Parallel()
	c := plan(t, options{files: 20_000, history: []int64{20}})
	c.source.cfg.Source.HoldBudget = 1
	c.fs.maxSize, c.fs.openDelay = 1000, 500*time.Millisecond
	c.startAll()
	jobs := []*job{c.pin("reader")}
	for i := range 12 {
		jobs = append(jobs, c.pinSubtree(fmt.Sprint("job-", i), ""))
		c.snapshot()
	}
	behind := func() bool {
		held := c.fs.held()
		// The head, the former head on its way out, and the two ends of a move.
		return len(held) > 4 || slices.ContainsFunc(jobs, func(j *job) bool { return slices.Contains(held, j.uuid) })
	}
	for deadline := time.Now().Add(hang); behind(); c.snapshot() {
		require.True(t, time.Now().Before(deadline), "the source still has %d holds", len(c.fs.held()))
		time.Sleep(100 * time.Millisecond)
	}
	jobs[0].readAll()
}

func TestEvacuationStopsAtTheBudget(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	var jobs []*job
	var fifth uuid.UUID
	for i := range 4 {
		jobs = append(jobs, c.pin(fmt.Sprint("job-", i)))
		fifth = c.snapshot().UUID
	}
	stop(c.source)
	space, err := c.fs.Space(c.ctx)
	require.NoError(t, err)
	// The restart takes a fifth snapshot after the pins, and each costs the same.
	c.source.cfg.Source.HoldBudget = config.Size(space.Held / 4 * 7 / 2)
	start(c.source)
	head := c.awaitHead(6)
	fits := func(t *assert.CollectT) { // A pin that has moved before the new snapshot stays on the one before, which fits too.
		others := slices.DeleteFunc(c.fs.held(), func(id uuid.UUID) bool { return id == fifth })
		assert.ElementsMatch(t, []uuid.UUID{jobs[2].uuid, jobs[3].uuid, head.UUID}, others)
		assert.Empty(t, c.report().Problems)
	}
	c.eventually(fits)
	for _, j := range jobs {
		j.readAll()
	}
	c.eventually(fits)
}

func TestTheHoldStaysIfTheStoresHaveNoRoom(t *testing.T) {
	t.Parallel()
	c := plan(t, options{capacity: 64 << 20, changes: 2000})
	c.source.cfg.Source.HoldBudget = 1
	c.startAll()
	whole, err := c.site.Control().Pin(c.ctx, &pb.PinRequest{Id: "1", Name: "whole-tree", Owner: &pb.Owner{}})
	require.NoError(t, err)
	head := c.snapshot()
	problem := c.awaitProblem("filled its share") // A slow commit may be the first reason.
	assert.Contains(t, problem.What, "can't evacuate snapshot 1")
	assert.Contains(t, problem.Remedy, "keeps its hold")
	c.eventually(func(t *assert.CollectT) {
		assert.Contains(t, fmt.Sprint(c.report().Problems), "filled its share", "the source's operator is told too")
	})
	c.awaitHeld(whole.Pin.Snapshot.Tree().UUID, head.UUID)
}

func TestBreakingAHold(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	cold := c.pin("cold")
	c.snapshot()
	c.snapshot()
	hydrated := c.pin("hydrated")
	hydrated.readAll()
	c.snapshot()
	head := c.snapshot()
	c.awaitHeld(hydrated.uuid, cold.uuid, head.UUID)
	c.link.Cut()

	reply, err := c.operator.Break(c.ctx, &pb.BreakRequest{All: true, DryRun: true})
	require.NoError(t, err)
	var text strings.Builder
	console.ListHolds(reply).PrintHurt(&text)
	assert.Contains(t, text.String(), `job "hydrated"`)
	assert.Contains(t, text.String(), `job "cold"`)
	_, err = c.operator.Break(c.ctx, &pb.BreakRequest{Snapshots: []string{"1", "5"}})
	require.ErrorContains(t, err, "newest")
	_, err = c.operator.Break(c.ctx, &pb.BreakRequest{Snapshots: []string{"2"}})
	require.ErrorContains(t, err, "isn't held")
	require.Len(t, c.fs.held(), 3)

	_, err = c.operator.Break(c.ctx, &pb.BreakRequest{})
	require.NoError(t, err)
	assert.Equal(t, []uuid.UUID{hydrated.uuid, head.UUID}, c.fs.held())
	_, err = c.operator.Break(c.ctx, &pb.BreakRequest{Snapshots: []string{"3"}})
	require.NoError(t, err)
	c.link.Heal()
	hydrated.readAll()
	right, gone := cold.read()
	assert.Positive(t, right)
	assert.Positive(t, gone)
	c.awaitHeld(c.snapshot().UUID)
}

func TestTheFloorBreaksOnlyAsManyHoldsAsItMust(t *testing.T) {
	t.Parallel()
	c := plan(t, options{})
	c.source.cfg.Source.FreeFloor = 1
	c.startAll()
	jobs, snapshots := pinSeveral(c, "a", "b", "c")
	c.awaitHeld(jobs[0].uuid, jobs[1].uuid, jobs[2].uuid, snapshots[3].UUID)
	c.link.Cut()
	c.fs.full.Store(3)
	c.awaitHeld(jobs[1].uuid, jobs[2].uuid, snapshots[3].UUID)
	c.eventually(func(t *assert.CollectT) { assert.Positive(t, c.report().FreeBytes) })
	assert.Len(t, c.fs.held(), 3)
	c.link.Heal()
	jobs[1].readAll()
}

func TestHoldsGoWhileTheLedgerCannotBeWritten(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	old := c.pin("old")
	head := c.snapshot()
	ledger := filepath.Join(c.source.dir, "ledger.json")
	c.eventually(func(t *assert.CollectT) {
		_ = os.Remove(ledger)
		assert.NoError(t, os.Mkdir(ledger, 0o700))
	})
	next := c.take(false)
	c.awaitProblem("can't write the ledger")
	old.end()
	c.awaitHeld(head.UUID, next.UUID)
	assert.True(t, head.Same(c.awaitHead(1)), "an offer that isn't on disk isn't made")
	require.NoError(t, os.Remove(ledger))
	c.awaitHeld(c.awaitHead(next.Number).UUID)
}

func TestRetiringADestinationFreesItsHolds(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	pinSeveral(c, "a", "b")
	c.link.Cut()
	stop(c.source)
	start(c.source)
	newest := c.take(false)
	_, err := c.operator.Forget(c.ctx, &pb.DestinationRequest{Name: "typo"})
	require.ErrorContains(t, err, destinationName)
	_, err = c.operator.Forget(c.ctx, &pb.DestinationRequest{Name: destinationName})
	require.NoError(t, err)
	assert.Equal(t, []uuid.UUID{newest.UUID}, c.fs.held())

	c.link.Heal()
	c.awaitProblem("was retired")
	_, err = c.operator.TakeOver(c.ctx, &pb.DestinationRequest{Name: destinationName})
	require.NoError(t, err)
	c.awaitHead(newest.Number)
	c.pin("fresh").readAll()
}

func TestTheSourcesClockJumpsWithoutHarm(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	c := up(t, options{catalogs: 1})
	old, scanned := c.pin("old"), c.report().FilesScanned
	for _, offset := range []time.Duration{10 * year, 20 * year, -10 * year, 0} {
		c.fs.clockOffset.Store(int64(offset))
		c.snapshot()
		c.awaitHeld(old.uuid, c.snapshot().UUID)
	}
	old.readAll()
	c.pin("new").readAll()
	assert.Equal(t, scanned, c.report().FilesScanned)
}

// This driver is no driver.Witness, so each restart leaves the newest in doubt.
func TestACrashLoopInAnOutageAddsFewHolds(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	old := c.pin("old")
	c.snapshot()
	c.link.Cut()
	for range 10 {
		stop(c.source)
		start(c.source)
		c.eventually(func(t *assert.CollectT) {
			report := c.report()
			assert.True(t, report.LastFold != nil || report.Activity == "waiting" && report.HeldSnapshots >= 6)
		})
	}
	c.eventually(func(t *assert.CollectT) {
		assert.Contains(t, fmt.Sprint(c.report().Problems), "several restarts")
	})
	assert.Len(t, c.fs.held(), 6, "the pin's, the head, the newest, and three in doubt")
	c.link.Heal()
	c.awaitHeld(old.uuid, c.snapshot().UUID)
	old.readAll()
}
