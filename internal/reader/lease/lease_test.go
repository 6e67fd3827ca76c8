package lease_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
)

func init() { labtest.DetectRaces = true }

type rig struct {
	*labtest.Lab
	t    *testing.T
	site *site.Site
}

func up(t *testing.T, pinLifetime time.Duration) *rig {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Catalogs: 1, Stores: 1, Copies: 1, PinLifetime: config.Duration(pinLifetime)})
	return &rig{Lab: l, t: t, site: l.Site()}
}

func (r *rig) manager(dir string) *lease.Manager {
	m, err := lease.NewManager(r.site, dir)
	require.NoError(r.t, err)
	r.t.Cleanup(m.Close)
	return m
}

func named(name string) lease.Request { return lease.Request{Name: name, Owner: lease.OwnerOf(1000)} }

func (r *rig) acquire(m *lease.Manager, name string) *lease.Lease {
	l, err := m.Acquire(r.t.Context(), named(name))
	require.NoError(r.t, err)
	return l
}

func (r *rig) live(l *lease.Lease) bool {
	reply, err := r.site.Control().Pins(r.t.Context(), &pb.Empty{})
	require.NoError(r.t, err)
	for _, pin := range reply.Pins {
		if pin.Id == l.Pin().Id {
			return true
		}
	}
	return false
}

func (r *rig) awaitEnd(l *lease.Lease) {
	require.Eventually(r.t, func() bool { return !r.live(l) }, time.Minute, 50*time.Millisecond)
}

func ended(l *lease.Lease) bool {
	select {
	case <-l.Ended():
		return true
	default:
		return false
	}
}

func TestWhoEndsAPin(t *testing.T) {
	r := up(t, 0)
	m, ctx := r.manager(""), t.Context()
	nameless := r.acquire(m, "")
	require.True(t, r.live(nameless))
	require.NoError(t, nameless.Release(ctx))
	r.awaitEnd(nameless)

	maker := r.acquire(m, "job")
	r.Run(lab.Source, "snapshot", "--wait")
	released, undone, staying := r.acquire(m, "job"), r.acquire(m, "job"), r.acquire(m, "job")
	assert.Equal(t, maker.Pin().Id, staying.Pin().Id)
	require.NoError(t, released.Release(ctx))
	useless := lease.Useless{Err: errors.New("no such subtree")}
	require.ErrorIs(t, undone.Abandon(ctx, useless), useless)
	require.NoError(t, m.Renew(ctx))
	require.True(t, r.live(maker), "those who only joined don't end it")
	require.False(t, ended(staying))

	require.ErrorIs(t, maker.Abandon(ctx, useless), useless)
	r.awaitEnd(maker)
	assert.True(t, staying.Over(ctx))
	assert.True(t, ended(staying))

	gaveUp := r.acquire(m, "slow")
	require.ErrorIs(t, gaveUp.Abandon(ctx, context.Canceled), context.Canceled)
	require.True(t, r.live(gaveUp), "a maker that gives up leaves its pin to the other workers")

	assert.Greater(t, r.acquire(m, "job").Pin().Snapshot.Number, maker.Pin().Snapshot.Number, "the name is free again")

	// Another user may have a view of a subtree that its maker may not enter.
	request := lease.Request{Name: "joined", Subtree: "private", Owner: lease.OwnerOf(4001), Sharing: pb.Sharing_SHARING_SHARED}
	maker, err := m.Acquire(ctx, request)
	require.NoError(t, err)
	r.acquire(m, "@4001/joined")
	require.ErrorIs(t, maker.Abandon(ctx, useless), useless)
	r.awaitEnd(maker)
	_, err = m.Acquire(ctx, request)
	require.ErrorContains(t, err, `pin "joined" was ended`)
}

func TestOnlyPinsWithALeaseAreRenewed(t *testing.T) {
	r := up(t, 8*time.Second)
	before, after := r.manager(""), r.manager("")
	resumed := after.Resume(r.acquire(before, "resumed").Pin())
	before.Close()
	kept, dropped := r.acquire(after, "kept"), r.acquire(after, "dropped")
	require.NoError(t, dropped.Release(t.Context()))
	r.awaitEnd(dropped)
	assert.True(t, r.live(kept))
	assert.True(t, r.live(resumed))
}

func TestTheHighWaterMarkOutlivesTheManager(t *testing.T) {
	r := up(t, 0)
	dir := filepath.Join(t.TempDir(), "pins")
	path := filepath.Join(dir, "high-water.json")
	old := r.acquire(r.manager(dir), "old")
	var mark struct {
		Snapshot uint64 `json:"snapshot"`
	}
	require.NoError(t, durable.Load(path, 1, &mark))
	require.Equal(t, old.Pin().Snapshot.Number, mark.Snapshot)

	mark.Snapshot++
	require.NoError(t, durable.Save(path, 1, mark))
	m := r.manager(dir)
	assert.Equal(t, old.Pin().Id, r.acquire(m, "old").Pin().Id, "joining is always allowed")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := m.Acquire(ctx, named(""))
	require.Error(t, err)
	r.Run(lab.Source, "snapshot", "--wait")
	assert.Equal(t, mark.Snapshot, r.acquire(m, "").Pin().Snapshot.Number)

	require.NoError(t, os.WriteFile(path, []byte("{"), 0o600))
	_, err = lease.NewManager(r.site, dir)
	assert.ErrorIs(t, err, durable.ErrDamaged)
}

func TestAWorkersFailedDiskEndsNoNamedPin(t *testing.T) {
	r := up(t, 0)
	dir := filepath.Join(t.TempDir(), "pins")
	m := r.manager(dir)
	require.NoError(t, os.RemoveAll(dir))
	_, err := m.Acquire(t.Context(), named("job"))
	require.ErrorContains(t, err, "record the newest snapshot shown")
	assert.True(t, r.live(r.acquire(r.manager(""), "job")), "the job's other workers go on")
}

func TestAPinComesWithNewsOfTheSource(t *testing.T) {
	r := up(t, 0)
	awaitAnHourLater := func(want string) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			reply, err := r.site.Control().Pin(t.Context(), &pb.PinRequest{Id: uuid.NewString(), Name: "job", Owner: lease.OwnerOf(1000)})
			require.NoError(c, err)
			assert.NotZero(c, reply.Source.GetNewest().GetNumber())
			assert.Regexp(c, want, lease.BehindAt(reply, time.Now().Add(time.Hour)))
		}, time.Minute, 100*time.Millisecond)
	}
	awaitAnHourLater("^$")
	require.NoError(t, r.Kill(lab.Source))
	awaitAnHourLater("old, and the source doesn't answer")
}
