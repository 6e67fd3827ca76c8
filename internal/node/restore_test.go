package node_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

// pastSettling is longer than restarted catalog nodes wait for agents.
const pastSettling = 7 * time.Second

// backUpAll restarts the daemons around a backup. restore stops them and puts it back.
func backUpAll(daemons ...*daemon) (restore func()) {
	stop(daemons...)
	var restores []func()
	for _, d := range daemons {
		restores = append(restores, d.backUp())
	}
	start(daemons...)
	return func() {
		stop(daemons...)
		for _, restore := range restores {
			restore()
		}
	}
}

func wipeAll(daemons ...*daemon) {
	stop(daemons...)
	for _, d := range daemons {
		d.wipe()
	}
}

// agent renews pins, and remembers what it has shown, as a worker's agent does.
func (c *cluster) agent() *lease.Manager {
	k, err := lease.NewManager(c.site, c.t.TempDir())
	require.NoError(c.t, err)
	c.t.Cleanup(k.Close)
	return k
}

func (c *cluster) pins() *pb.PinsReply {
	reply, err := c.site.Control().Pins(c.ctx, &pb.PinsRequest{})
	require.NoError(c.t, err)
	return reply
}

func (c *cluster) requireNoNewPin() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, pastSettling)
	defer cancel()
	reply, err := c.site.Control().Pin(ctx, &pb.PinRequest{Id: uuid.NewString(), Owner: &pb.Owner{}})
	require.Error(c.t, err, "a pin was granted on snapshot %d", reply.GetPin().GetSnapshot().GetNumber())
}

// awaitWitnessed waits until each store has a pin on its disk.
func (c *cluster) awaitWitnessed(id string) {
	c.t.Helper()
	c.eventually(func(t *assert.CollectT) {
		for _, s := range c.stores {
			var record struct{ Recent map[uint32][]byte }
			assert.NoError(t, durable.Load(filepath.Join(s.dir, "witness.json"), 3, &record))
			assert.Contains(t, string(bytes.Join(slices.Collect(maps.Values(record.Recent)), nil)), id)
		}
	})
}

func TestAnEvacuatedPinOutlivesARestore(t *testing.T) {
	t.Parallel()
	for _, backup := range []string{"none", "before the pin", "before the evacuation", "after the evacuation"} {
		t.Run(backup, func(t *testing.T) {
			t.Parallel()
			c := plan(t, options{pinLifetime: 8 * time.Second})
			c.fs.maxSize, c.source.cfg.Source.HoldBudget = 1000, 1
			c.startAll()
			lose := func() { wipeAll(c.catalogs...) }
			reach := func(moment string) {
				if moment == backup {
					lose = backUpAll(c.catalogs...)
				}
			}
			reach("before the pin")
			job := c.pin("long")
			c.agent().Resume(c.pins().Pins[0])
			reach("before the evacuation")
			c.awaitHeld(c.snapshot().UUID)
			reach("after the evacuation")
			c.awaitHeld(c.snapshot().UUID)

			lose()
			stop(c.source)
			c.source.cfg.Source.HoldBudget = 0 // The pin must be rescued without one.
			start(c.source, c.catalogs[0])
			for range 6 {
				c.snapshot()
			}
			c.eventually(func(t *assert.CollectT) {
				assert.True(t, slices.ContainsFunc(c.pins().Pins, func(pin *pb.Pin) bool { return pin.Hold > pin.Snapshot.Number }))
				assert.LessOrEqual(t, len(c.fs.held()), 2, "the head, and the pin's hold")
			})
			stop(c.source)
			c.source.cfg.Source.HoldBudget = 1
			start(c.source)
			c.awaitHeld(c.snapshot().UUID)
			job.readAll()
			c.eventually(func(t *assert.CollectT) { assert.Empty(t, c.status(c.catalogs[0]).Problems) })
		})
	}
}

// Wiped catalog nodes list only the stores that have enrolled since, and that isn't all that may have a block.
func TestEvacuatedFilesWaitForStoresThatWipedCatalogNodesDoNotList(t *testing.T) {
	t.Parallel()
	c := plan(t, options{stores: 3})
	c.fs.maxSize, c.source.cfg.Source.HoldBudget = 1000, 1
	c.startAll()
	job := c.pin("long")
	c.awaitWitnessed(c.pins().Pins[0].Id)
	c.awaitHeld(c.snapshot().UUID)
	view := job.open() // A new one would wait for most stores.
	defer view.Close()
	stop(c.stores...)
	wipeAll(c.catalogs...)
	start(c.catalogs[0], c.stores[0])
	c.eventually(func(t *assert.CollectT) { assert.NotEmpty(t, c.pins().Pins) })

	// Only the two absent stores have about a third of the evacuated files.
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, gone := job.readThrough(view)
		assert.Zero(t, gone)
	}()
	c.eventually(func(t *assert.CollectT) {
		report, err := c.site.Store(c.stores[0].cfg.Node.Listen).Status(c.ctx, &pb.Empty{})
		assert.NoError(t, err)
		assert.Greater(t, report.GetOldestWaitMillis(), int64(3000))
	})
	start(c.stores[1:]...)
	<-ended
	require.False(t, c.pins().Pins[0].LostFiles)
}

// Until the source answers, wiped catalog nodes look like a new site, which has no pins.
func TestStoresKeepEvacuatedDataWhileWipedCatalogNodesAreCutOff(t *testing.T) {
	t.Parallel()
	c := plan(t, options{})
	c.fs.maxSize, c.source.cfg.Source.HoldBudget = 1000, 1
	c.startAll()
	job := c.pin("long")
	pins := c.pins().Pins
	c.awaitHeld(c.snapshot().UUID)
	c.link.Cut()
	wipeAll(c.catalogs...)
	stop(c.stores...)
	for _, s := range c.stores {
		s.wipe("witness.json")
	}
	start(c.destination()...)
	time.Sleep(2 * pastSettling) // Stores look at the pins every five seconds.
	c.link.Heal()
	c.agent().Resume(pins[0])
	c.eventually(func(t *assert.CollectT) { assert.NotEmpty(t, c.pins().Pins) })
	_, err := c.site.Control().Pin(c.ctx, &pb.PinRequest{Id: "claim", Name: job.name, Claim: pins[0].Id, Owner: pins[0].Owner})
	require.NoError(t, err)
	job.readAll()
}

func TestAnyOneWitnessShowsARestore(t *testing.T) {
	t.Parallel()
	for _, witness := range []string{"an idle agent", "a store", "stores that start late"} {
		t.Run(witness, func(t *testing.T) {
			t.Parallel()
			c := up(t, options{})
			rolledBack := map[string][]*daemon{
				"an idle agent": c.destination(), "a store": {c.catalogs[0], c.stores[0]}, "stores that start late": c.catalogs,
			}[witness]
			restore := backUpAll(rolledBack...)
			head, agent := c.snapshot(), c.agent()
			job, err := agent.Acquire(c.ctx, lease.Request{Owner: &pb.Owner{}})
			require.NoError(t, err)
			require.NoError(t, job.Release(c.ctx))
			if witness != "an idle agent" {
				agent.Close()
			}

			c.link.Cut()
			restore()
			if witness == "stores that start late" {
				stop(c.stores...)
				start(rolledBack...)
				c.requireNoNewPin()
				c.awaitProblem("too few stores")
				rolledBack = c.stores
			}
			start(rolledBack...)
			c.requireNoNewPin()
			c.awaitProblem(fmt.Sprint("has seen ", head.Number))
			c.link.Heal()
			assert.True(t, head.Same(c.pinAfresh("next").snapshot))
		})
	}
}

func TestAPlainRestartStartsJobs(t *testing.T) {
	t.Parallel()
	for _, without := range []string{"the link", "a store"} {
		t.Run(without, func(t *testing.T) {
			t.Parallel()
			c := up(t, options{catalogs: 3, stores: 3})
			head := c.snapshot()
			c.pin("running")
			c.pin("finished").end()
			c.awaitWitnessed("finished")
			stop(c.destination()...)
			if start(c.catalogs...); without == "the link" {
				c.link.Cut()
				start(c.stores[1])
			}
			start(c.stores[0], c.stores[2])
			assert.True(t, head.Same(c.pin("next").snapshot))
			c.eventually(func(t *assert.CollectT) { assert.True(t, c.pins().Complete) })
			assert.Len(t, c.pins().Pins, 2)
		})
	}
}

// The source never hears of the pin, and no agent has it: its job is still queued, or cut off.
func TestStoresHandBackALostPin(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := up(t, options{})
			lose := func() { wipeAll(c.catalogs...) }
			if disk == "old" {
				lose = backUpAll(c.catalogs...)
			}
			c.snapshot()
			c.link.Cut()
			job := c.pin("queued")
			_, err := c.site.Control().Pin(c.ctx, &pb.PinRequest{Id: "step", Name: "queued", Job: "slurm-7", Owner: &pb.Owner{User: "root"}})
			require.NoError(t, err)
			c.awaitWitnessed("slurm-7")
			lose()
			stop(c.stores...)
			start(c.catalogs...)
			c.link.Heal()
			take := func() tree.Snapshot {
				s := c.take(false)
				if disk == "old" { // Wiped nodes acknowledge nothing until a store has told them who they are.
					c.awaitAcknowledged(s)
				}
				return s
			}
			take()
			time.Sleep(pastSettling)
			newest := take()

			ctx, cancel := context.WithTimeout(c.ctx, time.Second)
			defer cancel()
			_, err = c.site.Control().Pin(ctx, &pb.PinRequest{Id: "early", Name: "queued", Owner: &pb.Owner{User: "root"}})
			require.Error(t, err, "the name was given out before any store had answered")
			start(c.stores...)
			c.awaitHead(newest.Number)
			require.True(t, job.snapshot.Same(c.pin("queued").snapshot))
			jobs, err := c.site.Control().Jobs(c.ctx, &pb.Empty{})
			require.NoError(t, err)
			assert.Equal(t, c.pins().Pins[0].Id, jobs.PinIds["slurm-7"])
			job.readAll()
		})
	}
}

func TestAPinThatHasLostFilesStaysAProblem(t *testing.T) {
	t.Parallel()
	for _, hold := range []string{"its own", "a later one"} {
		t.Run(hold, func(t *testing.T) {
			t.Parallel()
			c := plan(t, options{})
			c.fs.maxSize = 1000
			c.startAll()
			job := c.pin("hurt")
			c.snapshot()
			problem := "snapshot 1 is no longer held"
			if hold == "a later one" {
				stop(c.source)
				c.source.cfg.Source.HoldBudget, problem = 1, "have lost files"
				start(c.source)
				c.awaitHeld(c.snapshot().UUID)
				stop(c.stores...) // The pin can't follow the head.
				c.take(false)
			}
			_, err := c.operator.Break(c.ctx, &pb.BreakRequest{})
			require.NoError(t, err)
			if hold == "a later one" {
				start(c.stores...)
			}
			c.awaitHeld(c.snapshot().UUID)
			assert.Contains(t, c.awaitProblem(problem).What, `"hurt"`)

			// A source that has lost its ledger can't tell a broken hold from one that it has released.
			stop(c.source)
			c.source.cfg.Source.HoldBudget = 1 // Within a budget, the pin would rest on its new hold.
			c.source.wipe("ledger.json")
			start(c.source)
			c.eventually(func(t *assert.CollectT) { assert.True(t, c.pins().Pins[0].LostFiles) })
			c.awaitHeld(c.snapshot().UUID)
			assert.Contains(t, c.awaitProblem("have lost files").What, `"hurt"`)
			assert.Greater(t, c.pins().Pins[0].Hold, uint64(1), "the files that it has left must go on being evacuated")
			job.end()
			c.eventually(func(t *assert.CollectT) { assert.Empty(t, c.status(c.catalogs[0]).Problems) })
		})
	}
}

// The catalog node has dropped the tree, so the call can only wait for word of the pin.
func TestACallUnderAnEndedPinFailsBeforeTheNextRenewal(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	job := c.pin("ended")
	view, err := client.Open(c.ctx, c.worker.Path, client.Options{Pin: job.name, ReadTimeout: 12 * time.Second})
	require.NoError(t, err)
	defer view.Close()
	c.snapshot()
	job.end()
	c.eventually(func(t *assert.CollectT) { assert.EqualValues(t, 1, c.status(c.catalogs[0]).Catalogs[0].Snapshots) })
	_, err = view.Stat("never-looked-up")
	require.ErrorIs(t, err, client.ErrStale)
}
