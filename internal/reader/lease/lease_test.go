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
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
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
	reply, err := r.site.Control().Pins(r.t.Context(), &pb.PinsRequest{})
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

	// The same user may have a view, on another worker, of a subtree that the maker may not enter.
	closed := lease.Closed{Err: errors.New("permission denied")}
	request := lease.Request{Name: "closed", Subtree: "private", Owner: lease.OwnerOf(1000)}
	maker, err := m.Acquire(ctx, request)
	require.NoError(t, err)
	require.ErrorIs(t, maker.Abandon(ctx, closed), closed)
	r.awaitEnd(maker)
	maker, err = m.Acquire(ctx, request)
	require.NoError(t, err, "nobody had joined, so the name is free again")
	r.acquire(m, "closed")
	require.ErrorIs(t, maker.Abandon(ctx, closed), closed)
	assert.Equal(t, maker.Pin().Id, r.acquire(m, "closed").Pin().Id, "a pin that was joined isn't its maker's to withdraw")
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

	require.NoError(t, r.Kill(lab.Source)) // It would make a newer snapshot at once.
	mark.Snapshot++
	require.NoError(t, durable.Save(path, 1, mark))
	m := r.manager(dir)
	assert.Equal(t, old.Pin().Id, r.acquire(m, "old").Pin().Id, "joining is always allowed")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := m.Acquire(ctx, named(""))
	require.Error(t, err)
	require.NoError(t, r.Start(t.Context(), lab.Source))
	assert.GreaterOrEqual(t, r.acquire(m, "").Pin().Snapshot.Number, mark.Snapshot)

	damaged := t.TempDir() // The live managers may yet write their mark again.
	require.NoError(t, os.WriteFile(filepath.Join(damaged, filepath.Base(path)), []byte("{"), 0o600))
	_, err = lease.NewManager(r.site, damaged)
	assert.ErrorIs(t, err, durable.ErrDamaged)
}

func TestAWorkersFailedDiskEndsNoNamedPin(t *testing.T) {
	r := up(t, 0)
	dir := filepath.Join(t.TempDir(), "pins")
	require.NoError(t, r.Pause("catalog-0")) // The manager records the head as soon as it hears of it.
	m := r.manager(dir)
	require.NoError(t, os.RemoveAll(dir))
	require.NoError(t, r.Resume("catalog-0"))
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

func TestAStalledDiskStopsNoRenewal(t *testing.T) {
	r := up(t, 0)
	m := r.manager(t.TempDir())
	running := r.acquire(m, "running")
	defer m.StallDisk()()
	require.NoError(t, m.Renew(t.Context()))
	assert.Equal(t, running.Pin().Id, r.acquire(m, "running").Pin().Id)
}

func TestACopyOfAWorkersDirectoryEndsNoneOfItsPins(t *testing.T) {
	r := up(t, 0)
	dir, copied := t.TempDir(), t.TempDir()
	first := r.manager(dir)
	viewed, orphan := r.acquire(first, ""), r.acquire(first, "")
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))

	clone := r.manager(copied)
	require.NoError(t, clone.Resume(viewed.Pin()).Release(t.Context()))
	clone.EndOrphans()
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(copied, "unnamed", orphan.Pin().Id))
		return err != nil
	}, time.Minute, 10*time.Millisecond)
	require.True(t, r.live(viewed))
	require.True(t, r.live(orphan))

	first.Close()
	next := r.manager(dir)
	require.NoError(t, next.Resume(viewed.Pin()).Release(t.Context()))
	next.EndOrphans()
	r.awaitEnd(viewed)
	r.awaitEnd(orphan)
}

func TestAPinEndsAfterItsManagerHasFinished(t *testing.T) {
	r := up(t, 0)
	m, done := r.manager(""), make(chan struct{})
	l := r.acquire(m, "")
	require.NoError(t, r.Kill("catalog-0"))
	require.NoError(t, l.Release(t.Context()))
	m.Finish(func() { close(done) })
	require.NoError(t, r.Start(t.Context(), "catalog-0"))
	<-done
	require.False(t, r.live(l))
}

func TestAPinThatMayHaveBeenMadeIsEndedThoughTheSiteWasNeverHeard(t *testing.T) {
	r := up(t, 0)
	require.NoError(t, r.Kill("catalog-0"))
	r.site = r.Site()
	dir, done := t.TempDir(), make(chan struct{})
	m := r.manager(dir)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := m.Acquire(ctx, named(""))
	require.Error(t, err)
	m.Finish(func() { close(done) })
	require.NoError(t, r.Start(t.Context(), "catalog-0"))
	<-done
	unconfirmed, err := os.ReadDir(dir + "/unnamed")
	require.NoError(t, err)
	require.Empty(t, unconfirmed)
}
