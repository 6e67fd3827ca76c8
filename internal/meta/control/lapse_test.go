package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

// keepRenewing does as an agent does, however long the test's other calls take.
func (n *testNode) keepRenewing(pin *pb.Pin) (stop func()) {
	ctx, cancel := context.WithCancel(n.c.ctx)
	done := n.c.begin(func() error {
		for ok := true; ok; ok = monitor.Sleep(ctx, 20*time.Millisecond) {
			_, _ = n.rpc.Renew(ctx, &pb.RenewRequest{Pins: []*pb.Pin{pin}})
		}
		return nil
	})
	return func() { cancel(); <-done }
}

func TestUnrenewedPinLapsesAndIsForgotten(t *testing.T) {
	t.Parallel()
	const lifetime = 2 * time.Second
	c := newCluster(t, 1, lifetime)
	n := c.nodes[0]
	kept := n.pin("kept")
	defer n.keepRenewing(kept)()
	start := time.Now()
	left := n.pin("left")
	c.eventually(func(t *assert.CollectT) {
		assert.Empty(t, n.renew(kept))
		assert.Equal(t, ids(kept), ids(n.pins().Pins...))
	})
	require.Greater(t, time.Since(start), lifetime)
	require.Equal(t, ids(left), n.renew(left, kept))
	_, err := n.tryPin(&pb.PinRequest{Name: "left"})
	requireRefusal(t, err, codes.FailedPrecondition, "lapsed")

	// Jump to the time when the end is forgotten.
	require.NoError(t, settle(func() error { return n.forget(c.ctx, -lifetime) }))
	require.Equal(t, ids(left), n.renew(left, kept), "a forgotten pin is not a lost one")
	require.True(t, n.pins().Complete)
	_, err = n.tryPin(&pb.PinRequest{Name: "left"})
	requireRefusal(t, err, codes.FailedPrecondition, "ended long ago")
}

func TestShellPinsLapseAtTheIdleLimit(t *testing.T) {
	t.Parallel()
	c := planCluster(t, 1, 24*time.Hour)
	c.settings.IdleLimit = config.Duration(time.Hour)
	c.start(c.nodes...)
	n := c.nodes[0]
	n.publish(0, 1)
	job := n.pin("shell-202701071200") // A user may choose any name.
	reply, err := n.tryPin(&pb.PinRequest{Name: "shell-0123456789ab", Shell: true})
	require.NoError(t, err)
	shell := reply.Pin
	liveAfter := func(up time.Duration) []string {
		require.NoError(t, settle(func() error {
			return n.member.Do(c.ctx, func(tx *quorum.Tx) error { putInt(tx, uptimeKey, int64(up)); return nil })
		}))
		require.NoError(t, settle(func() error { return n.lapse(c.ctx, 24*time.Hour) }))
		return ids(n.pins().Pins...)
	}
	require.ElementsMatch(t, ids(job, shell), liveAfter(time.Hour))
	require.Equal(t, ids(job), liveAfter(time.Hour+maxTick))
	require.Equal(t, ids(job), liveAfter(24*time.Hour))
	require.Empty(t, liveAfter(24*time.Hour+maxTick))
}

func TestForgettingSparesAReusedName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	require.NoError(t, n.unpin(&pb.UnpinRequest{Id: n.pin("job").Id, Caller: alice}))
	second, err := n.tryPin(&pb.PinRequest{Name: "job", Afresh: true})
	require.NoError(t, err)
	require.NoError(t, settle(func() error { return n.forget(c.ctx, -time.Hour) }))
	require.Equal(t, second.Pin.Id, n.pin("job").Id)
}

func TestDowntimeDoesNotAgeAPin(t *testing.T) {
	t.Parallel()
	const lifetime = 6 * time.Second
	c := newCluster(t, 3, lifetime)
	pin := c.nodes[0].pin("job")
	c.nodes[1].stop()
	c.nodes[2].stop()
	time.Sleep(lifetime + time.Second)

	c.start(c.nodes[1], c.nodes[2])
	require.Equal(t, ids(pin), ids(c.nodes[0].pins().Pins...))
	c.nodes[0].renew() // Only a lapse that a worker could have seen ends a pin.
	idle := int64(0)
	c.eventually(func(t *assert.CollectT) {
		for _, pin := range c.nodes[0].pins().Pins {
			idle = pin.IdleSeconds
			assert.Fail(t, "it has not lapsed")
		}
	})
	require.Positive(t, idle)
}

// restoredCluster returns a destination put back to snapshot 1, and a pin on
// snapshot 2 that it no longer knows.
func restoredCluster(t *testing.T, lifetime time.Duration, wiped bool) (*cluster, *pb.Pin) {
	c := newCluster(t, 3, lifetime)
	c.stopAll()
	var restores []func()
	for _, n := range c.nodes {
		if restores = append(restores, n.wipe); !wiped {
			restores[len(restores)-1] = n.backUp()
		}
	}
	c.start(c.nodes...)
	c.nodes[0].publish(1, 2)
	pin := c.nodes[0].pin("job")
	c.stopAll()
	for _, restore := range restores {
		restore()
	}
	c.start(c.nodes...)
	if wiped {
		c.nodes[0].publish(0, 1)
		c.nodes[0].addStores(1)
	}
	return c, pin
}

// askForUnknown asks for a pin on a snapshot past the head, and returns once the node has noted that.
func (n *testNode) askForUnknown(number uint64) {
	n.c.t.Helper()
	for !strings.Contains(n.Report(n.c.ctx).String(), fmt.Sprint("has seen ", number)) {
		require.NoError(n.c.t, n.c.ctx.Err())
		n.requireWaits(&pb.PinRequest{AtLeast: number})
	}
}

func TestRestoredDestination(t *testing.T) {
	t.Parallel()
	const lifetime = 7 * time.Second
	for name, show := range map[string]func(*testNode, *pb.Pin){
		"by the source": func(n *testNode, _ *pb.Pin) {
			require.NoError(n.c.t, settle(func() error { return n.Hear(n.c.ctx, 2, nil) }))
		},
		"by a high-water mark": func(n *testNode, _ *pb.Pin) {
			_, err := retry(n.c.ctx, n.rpc.Renew, &pb.RenewRequest{HighWater: 2})
			require.NoError(n.c.t, err)
		},
		"by a new pin": func(n *testNode, _ *pb.Pin) { n.askForUnknown(2) },
		"by a renewal": func(n *testNode, pin *pb.Pin) { require.Empty(n.c.t, n.renew(pin)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, pin := restoredCluster(t, lifetime, name == "by the source")
			a, b := c.nodes[0], c.nodes[1]
			require.Greater(t, a.pins().Revision, pin.Revision)
			shown := time.Now()
			show(a, pin)
			b.requireWaits(&pb.PinRequest{Name: "new"})
			require.False(t, b.pins().Complete)
			require.Contains(t, b.Report(c.ctx).String(), "has seen 2")

			require.Empty(t, a.renew(pin))
			defer a.keepRenewing(pin)()
			require.Equal(t, pin.Id, b.pin("job").Id, "joining is allowed meanwhile")
			a.publish(1, 3)
			require.EqualValues(t, 3, b.pin("new").Snapshot.Number)
			c.eventually(func(t *assert.CollectT) {
				assert.True(t, b.pins().Complete)
			})
			require.Greater(t, time.Since(shown), lifetime)
			require.True(t, slices.ContainsFunc(b.pins().Pins, func(p *pb.Pin) bool { return p.Id == pin.Id && p.Hold == 2 }))
		})
	}
}

func TestOldNewsIsNoRestore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	n.publish(1, 5)
	require.NoError(t, settle(func() error { return n.Hear(c.ctx, 5, nil) }))
	reply, err := n.tryPin(&pb.PinRequest{AtLeast: 5})
	require.NoError(t, err)
	require.Empty(t, n.renew(reply.Pin))
	require.True(t, n.pins().Complete)
}

func TestAFalseMarkCanBeDismissed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3*time.Second)
	n := c.nodes[0]
	dismiss := func(role pki.Role, number uint64) error {
		_, err := retry(c.ctx, n.as(role).Dismiss, &pb.DismissRequest{Snapshot: number})
		return err
	}
	n.publish(1, 5)
	n.askForUnknown(900)
	n.requireWaits(&pb.PinRequest{Name: "blocked"})
	require.Contains(t, n.Report(c.ctx).String(), "farsnap dismiss 900")
	require.Error(t, dismiss(pki.Worker, 900))
	requireRefusal(t, dismiss(pki.Catalog, 901), codes.FailedPrecondition, "aren't waiting")

	require.NoError(t, dismiss(pki.Catalog, 900))
	require.NoError(t, dismiss(pki.Catalog, 900), "a repeat")
	c.eventually(func(t *assert.CollectT) {
		_, err := retry(c.ctx, n.rpc.Renew, &pb.RenewRequest{HighWater: 900})
		assert.NoError(t, err)
		assert.True(t, n.pins().Complete)
	})
	_, err := n.tryPin(&pb.PinRequest{AtLeast: 900})
	requireRefusal(t, err, codes.FailedPrecondition, "pins/high-water.json")
	require.EqualValues(t, 5, n.pin("free").Snapshot.Number)

	require.NoError(t, settle(func() error { return n.Hear(c.ctx, 7, nil) }))
	requireRefusal(t, dismiss(pki.Catalog, 7), codes.FailedPrecondition, "the source")
	n.requireWaits(&pb.PinRequest{Name: "restored"})
}

func TestAfterARestoreEachPinHasAWholeLifetime(t *testing.T) {
	t.Parallel()
	n, _ := witnessed(t, 1)
	pin := n.pin("nightly")
	n.setUptime(50 * time.Minute)
	restore := n.backUpRunning()
	require.Empty(t, n.renew(pin))
	n.publish(1, 2)
	restore()
	liveAt := func(up time.Duration) []string {
		n.setUptime(up)
		require.NoError(t, settle(func() error { return n.lapse(n.c.ctx, time.Hour) }))
		return ids(n.pins().Pins...)
	}
	n.awaitProblem("has seen 2")
	n.c.eventually(func(t *assert.CollectT) { assert.False(t, n.state().Unvouched) })
	n.renew() // Only a lapse that a worker could have seen ends a pin.
	require.Contains(t, liveAt(100*time.Minute), pin.Id)
	require.NoError(t, n.unpin(&pb.UnpinRequest{Ids: ids(pin), Caller: alice, UnrenewedNanos: int64(55 * time.Minute)}))
	require.Contains(t, ids(n.pins().Pins...), pin.Id)
	require.NotContains(t, liveAt(3*time.Hour), pin.Id)
}

func TestARestoreThatLosesOnlyARenewalIsShown(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	pin := n.pin("nightly")
	n.setUptime(50 * time.Minute)
	require.Equal(t, pin.Id, n.pin("nightly").Id)
	n.c.eventually(func(t *assert.CollectT) {
		if copied := stores[0].pins(); assert.Len(t, copied, 1) {
			assert.Greater(t, copied[0].Resumed, pin.Revision, "a state from before lacks this copy")
		}
	})
}

func TestWaitingForTheStoresDoesNotAgeAPin(t *testing.T) {
	t.Parallel()
	const lifetime = 3 * time.Second
	n := newCluster(t, 1, lifetime).nodes[0]
	n.hear(false, 1, 0)
	n.addStores(1)[0].stop()
	n.stop()
	n.c.start(n)
	var before, after time.Duration
	n.do(func(tx *quorum.Tx) { before = uptime(tx) })
	n.awaitProblem("too few stores answer")
	n.do(func(tx *quorum.Tx) { after = uptime(tx) })
	require.Equal(t, before, after)
}
