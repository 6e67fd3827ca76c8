package control

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

// follow restarts the stores with those nodes in their configs.
func follow(stores []*testStore, nodes ...*testNode) {
	for _, s := range stores {
		s.catalogs = nil
		for _, n := range nodes {
			s.catalogs = append(s.catalogs, n.cfg.Node.Advertise)
		}
		s.start()
	}
}

// planHeir configures a lone node at another address. The stores list both.
func (n *testNode) planHeir(stores []*testStore) *testNode {
	heir := n.c.plan()
	heir.cfg.Destination = new(n.c.settings)
	heir.cfg.Destination.Catalogs = []string{heir.cfg.Node.Listen}
	follow(stores, n, heir)
	return heir
}

// replace stops a node, and returns an empty one that has taken over.
func (n *testNode) replace(stores []*testStore) *testNode {
	n.stop()
	heir := n.planHeir(stores)
	n.c.start(heir)
	heir.hear(true, 1, len(stores))
	heir.enrolAll(stores...)
	heir.publish(0, 1)
	heir.sourceAgrees()
	return heir
}

func TestStoresThatListBothStayWithTheNewerNodes(t *testing.T) {
	t.Parallel()
	old, stores := witnessed(t, 3)
	job := old.pin("job")
	heir := old.replace(stores)
	later := heir.pin("later")
	heir.stop()

	c := old.c
	c.start(old)
	old.awaitProblem(replacedProblem.What)
	require.False(t, old.pins().Complete)
	_, err := old.rpc.Renew(c.ctx, &pb.RenewRequest{Pins: []*pb.Pin{job}})
	requireRefusal(t, err, codes.Unavailable, replacedProblem.What)
	_, err = old.rpc.Pin(c.ctx, &pb.PinRequest{Id: "new", Owner: alice})
	requireRefusal(t, err, codes.Unavailable, replacedProblem.What)
	old.awaitSite(pki.Store, true)
	ctx, cancel := context.WithTimeout(c.ctx, time.Second) // It may have had an offer before the stores answered.
	defer cancel()
	require.Error(t, old.Publish(ctx, snapshot(1), snapshot(2)))

	// The operator goes back to the old node.
	follow(stores, old)
	old.sourceAgrees()
	require.Equal(t, later.Id, old.pin("later").Id)
}

func TestStoresDoNotTurnToAnEmptyNodeFromTwoMovesAgo(t *testing.T) {
	t.Parallel()
	first, stores := witnessed(t, 1)
	job := first.pin("job")
	second := first.replace(stores)
	second.pin("second")
	third := second.replace(stores)
	third.pin("third")
	third.stop()

	follow(stores, first, second, third)
	first.wipe()
	first.c.start(first)
	first.hear(true, 1, len(stores))
	first.enrolAll(stores...)
	first.awaitProblem(replacedProblem.What)
	first.c.start(third)
	require.Equal(t, job.Id, third.pin("job").Id)
}

func TestABackupAtANewAddressTakesOverThoughTheOldNodeStartsLater(t *testing.T) {
	t.Parallel()
	old, stores := witnessed(t, 1)
	job := old.pin("job")
	old.stop()
	heir := old.planHeir(stores)
	require.NoError(t, os.CopyFS(heir.cfg.Node.Dir, os.DirFS(old.cfg.Node.Dir)))
	heir.cfg.Node.Name, heir.cfg.TLS = old.cfg.Node.Name, old.cfg.TLS
	old.c.start(heir)
	old.c.start(old)
	require.Equal(t, job.Id, heir.pin("job").Id)
	heir.pin("later")
	old.do(func(tx *quorum.Tx) { markUnwitnessed(tx, followedKey) })
	old.awaitProblem(replacedProblem.What)
}

func TestNoPinLapsesAtALeaderThatMostStoresDoNotFollow(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 3)
	job := n.pin("job")
	stores[0].stop()
	stores[1].stop()
	n.do(func(tx *quorum.Tx) { putInt(tx, uptimeKey, int64(2*time.Hour)) })
	ctx, cancel := context.WithTimeout(n.c.ctx, time.Second)
	defer cancel()
	assert.Error(t, n.lapse(ctx, time.Hour))
	requireNoAnswer(n.c, n.rpc.Unpin, &pb.UnpinRequest{Ids: ids(job), Caller: alice, UnrenewedNanos: 1})
	require.Equal(t, ids(job), ids(n.pins().Pins...))

	stores[0].start()
	require.NoError(t, settle(func() error { return n.lapse(n.c.ctx, time.Hour) }))
	require.Empty(t, n.pins().Pins)
}

func (n *testNode) awaitSite(as pki.Role, unconfirmed bool) {
	n.c.t.Helper()
	ctx, cancel := context.WithTimeout(n.c.ctx, hang)
	defer cancel()
	stream, err := n.as(as).WatchSite(ctx, &pb.Empty{}, grpc.WaitForReady(true))
	for site := (&pb.Site{Unconfirmed: !unconfirmed}); err == nil && site.Unconfirmed != unconfirmed; {
		site, err = stream.Recv()
	}
	require.NoError(n.c.t, err)
}

func TestANodeThatWaitsForTheStoresSendsOnlyWorkersOn(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	stores[0].stop()
	n.stop()
	n.c.start(n)
	n.awaitProblem("too few stores answer")
	n.awaitSite(pki.Worker, true)
	n.awaitSite(pki.Store, false)
}
