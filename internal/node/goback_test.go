package node_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/source"
	"farsnap/internal/source/driver"
)

func TestARestoredSourceGivesAPinItsNumberBack(t *testing.T) {
	t.Parallel()
	c := plan(t, options{})
	start(c.source)
	first := c.take(false)
	stop(c.source)
	restore := c.source.backUp()
	start(c.source)
	next := func() (s tree.Snapshot) { // Each start takes one.
		c.eventually(func(t *assert.CollectT) { s = c.report().Newest.Tree(); assert.Greater(t, s.Number, first.Number) })
		return s
	}
	pinned := next()
	stop(c.source)
	restore()
	c.fs.loseShelter()
	start(c.source)
	require.Equal(t, pinned.Number, next().Number)

	client := pb.NewSourceClient(c.ca.Dial(c.source.cfg.Source.Listen, pki.Catalog, pki.Source))
	request := &pb.SyncRequest{Destination: destinationName, Site: []byte("the site's id"), Unvouched: true}
	reply, err := client.Sync(c.ctx, request)
	require.NoError(t, err)
	require.Zero(t, reply.Offer.GetNumber())

	request.Unvouched, request.Seen = false, pinned.Number
	request.Needs = []*pb.Need{{Hold: pinned.Number, Uuid: pinned.UUID[:], Pins: []*pb.Claim{{Job: "job", Snapshot: pinned.Number}}}}
	for reply.GetOffer().GetNumber() <= pinned.Number {
		request.Last = reply
		if reply, err = client.Sync(c.ctx, request); err != nil {
			require.NoError(t, c.ctx.Err())
		} else if path := pb.History(reply.Path); path.Newest().Number >= pinned.Number {
			require.Equal(t, pinned.UUID, path[0].UUID, "the site would take the pin's tree for lost")
		}
	}
}

func TestARecoveryFromAnotherSiteEndsNoPin(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	job := c.pin("job")
	head := c.snapshot()
	other := c.another("other")
	other.awaitHead(head.Number)
	othersJob := other.pin("job")
	stop(c.source)
	stop(c.catalogs...)
	c.source.wipe()
	for _, n := range c.catalogs {
		n.wipe()
	}
	start(c.source)
	other.awaitHead(head.Number + 1)
	start(c.catalogs...)
	head = c.awaitHead(head.Number)
	c.eventually(func(t *assert.CollectT) { assert.True(t, c.report().Destinations[1].InStep) })
	assert.True(t, othersJob.snapshot.Same(other.pin("job").snapshot), "its tree is lent back, not listed again")
	job.readAll()
	othersJob.readAll()
	head = c.snapshot()
	require.True(t, head.Same(other.awaitHead(head.Number)))
}

// witnessing has a place beside its holds, as btrfs and ZFS do.
type witnessing struct {
	*fileSystem
	roll atomic.Value
}

var _ driver.Witness = (*witnessing)(nil)

func (*witnessing) Find([]uuid.UUID, func([]string) error) (bool, error) { return false, nil }

func (*witnessing) TreeID() uuid.UUID           { return uuid.Nil }
func (*witnessing) NoteOffer(uuid.UUID) error   { return nil }
func (*witnessing) NeverOffered(uuid.UUID) bool { return false }

func (w *witnessing) NoteDestinations(roll []string) error {
	w.roll.Store(slices.Clone(roll))
	return nil
}

func (w *witnessing) Destinations() ([]string, error) {
	roll, _ := w.roll.Load().([]string)
	return roll, nil
}

func TestAPinThatIsHeardOfLateGetsItsTreeBack(t *testing.T) {
	t.Parallel()
	for _, catalogs := range []int{1, 3} {
		t.Run(fmt.Sprint(catalogs, " catalog nodes"), func(t *testing.T) {
			t.Parallel()
			c := plan(t, options{catalogs: catalogs})
			fs := &witnessing{fileSystem: c.fs}
			c.source.run = func(ctx context.Context) error {
				return source.Run(ctx, c.source.cfg, func(*config.Config, string, bool) (driver.Driver, error) { return fs, nil })
			}
			c.startAll()
			c.awaitHead(1)
			long := c.pin("long")
			both := append([]*daemon{c.source}, c.catalogs...)
			stop(both...)
			var restores []func()
			for _, d := range both {
				restores = append(restores, d.backUp())
			}
			start(both...)
			c.snapshot()
			late := c.pin("late")
			made, err := c.site.Control().Pin(c.ctx, &pb.PinRequest{Id: uuid.NewString(), Name: late.name, Subtree: []byte(late.subtree), Owner: &pb.Owner{User: "root"}})
			require.NoError(t, err)
			shown := c.snapshot()

			stop(slices.Concat(both, c.stores)...)
			for _, restore := range restores {
				restore()
			}
			for _, store := range c.stores {
				store.wipe()
			}
			c.startAll()
			fresh := c.pinAfresh("fresh")
			require.Greater(t, fresh.snapshot.Number, shown.Number)
			c.snapshot()

			_, err = c.site.Control().Renew(c.ctx, &pb.RenewRequest{Pins: []*pb.Pin{made.Pin}})
			require.NoError(t, err)
			c.jobFor(&pb.PinRequest{Name: long.name, Claim: long.snapshot.UUID.String(), Subtree: []byte("env")})
			c.jobFor(&pb.PinRequest{Name: late.name, Claim: made.Pin.Id, Subtree: made.Pin.Subtree})
			for _, j := range []*job{late, long, fresh} {
				j.readAll()
			}
			c.snapshot()
			c.pinAfresh("last").readAll()
		})
	}
}
