package quorum

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// closePeerPort has a stopped node listen elsewhere than where the others look for it.
func (n *node) closePeerPort() {
	host, _, _ := net.SplitHostPort(n.cfg.Node.Catalog.PeerListen)
	n.cfg.Node.Catalog.PeerListen = host + ":20003"
}

func (n *node) put(key string) { n.do(func(tx *Tx) { tx.Put(key, wrapperspb.Int64(1)) }) }

func (n *node) has(key string) (found bool) {
	n.do(func(tx *Tx) { found = tx.Get(key, &wrapperspb.Int64Value{}) })
	return found
}

func (n *node) roster() (roster *pb.Roster) {
	n.do(func(tx *Tx) { roster = tx.Roster() })
	return roster
}

func (n *node) takeLead(others ...*node) {
	require.Eventually(n.t, func() bool {
		for _, other := range others {
			_ = other.HandOver(n.t.Context(), n.seat.Name) // All but the leader refuse.
		}
		return n.Leading()
	}, hang, retryDelay)
}

func (n *node) awaitProblem(words string) {
	require.EventuallyWithT(n.t, func(t *assert.CollectT) {
		assert.Contains(t, n.Report(context.Background()).String(), words)
	}, hang, pollInterval)
}

// resign starts a stopped node without its vote, and with a certificate of that role.
func (n *node) resign(role pki.Role) {
	id, err := wire.LoadIdentity(n.site.Files(n.cfg.Node.Name, role))
	require.NoError(n.t, err)
	server := id.NewServer()
	run := Resign(filepath.Join(n.cfg.Node.Dir, "control"), n.cfg.Node, server)
	listener, err := wire.Listen("node.listen", n.cfg.Node.Listen)
	require.NoError(n.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = run(ctx) })
	running.Go(func() { _ = server.Serve(ctx, listener) })
	n.stop = func() { cancel(); running.Wait() }
}

// onlyOnA stops three nodes, so that only a's disk has the confirmed key "last".
func onlyOnA(t *testing.T) (a, b, c *node) {
	nodes := planNodes(t, 3)
	a, b, c = nodes[0], nodes[1], nodes[2]
	startNodes(nodes...)
	b.stop()
	a.put("last")
	c.stop()
	a.stop()
	require.NoError(t, os.RemoveAll(c.cfg.Node.Dir))
	return a, b, c
}

func TestAFounderThatNobodyReachesPassesTheTurnAndItsLogOn(t *testing.T) {
	t.Parallel()
	a, b, c := onlyOnA(t)
	a.closePeerPort()
	launch(a, b, c)
	require.True(t, b.has("last"))
	require.True(t, c.has("last"))
	require.Len(t, b.roster().Seats, 3)
}

func TestAFirstFoundingInVainIsNoLoss(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 3)
	nodes[0].closePeerPort()
	launch(nodes...)
	roster := nodes[1].roster()
	require.Zero(t, roster.Shorthanded)
	require.False(t, roster.Refounded)
}

func TestAFounderStaysWhileAMajorityMayJoin(t *testing.T) {
	abc := seats("a", "b", "c")
	roster, voters := &pb.Roster{Seats: abc}, map[string]uint64{"a": 1}
	a, b, c := &pb.Standing{Seat: abc[0], Epoch: 2}, &pb.Standing{Seat: abc[1], FailedEpoch: 2}, &pb.Standing{Seat: abc[2], FailedEpoch: 1}
	require.False(t, surveyBy(a, abc, b, c).unjoinable(2, voters, roster), "c failed at another founder")
	require.False(t, surveyBy(a, abc, b).unjoinable(2, voters, roster), "nobody could found without c")
	c.FailedEpoch = 2
	require.True(t, surveyBy(a, abc, b, c).unjoinable(2, voters, roster))
	b.GivenUp = []string{"c"}
	require.True(t, surveyBy(a, abc, b).unjoinable(2, voters, roster))
}

func TestAFollowerListsTheMembersForOneThatJoins(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 3)
	a, b, c := nodes[0], nodes[1], nodes[2]
	c.closePeerPort()
	launch(nodes...)
	c.put("joined")
	c.takeLead(a, b)
	b.stop()
	startNodes(b)
}

func TestAResignedNodeStillLendsItsLog(t *testing.T) {
	t.Parallel()
	a, b, c := onlyOnA(t)
	a.resign(pki.Catalog)
	launch(b, c)
	require.True(t, b.has("last"))
	b.awaitProblem("still counts as a catalog node")
}

func TestALogBehindAStoresCertificateCountsAsLost(t *testing.T) {
	t.Parallel()
	a, b, c := onlyOnA(t)
	a.resign(pki.Store)
	launch(b, c)
	require.False(t, b.has("last"), "a store's key must not write the state")
	require.NotZero(t, b.roster().Shorthanded, "nothing may be released until the witnesses and the agents have been heard")
	b.awaitProblem("still counts as a catalog node")
	b.put("next")

	b.stop()
	c.stop()
	a.stop()
	launch(a, b, c)
	require.True(t, a.has("next"), "the log that was passed over doesn't come back with the role")
	require.False(t, a.has("last"))
}

func TestOnlyANewerWithheldLogIsALoss(t *testing.T) {
	abc := seats("a", "b", "c")
	stopped := func(i int) *pb.Standing {
		return &pb.Standing{Seat: abc[i], Epoch: 1, Index: 5, Roster: &pb.Roster{Seats: abc}}
	}
	for index, want := range map[uint64]int64{4: 0, 5: 0, 6: 1} {
		roster := surveyBy(stopped(1), abc, stopped(2), &pb.Standing{Seat: abc[0], Resigned: true, Epoch: 1, Index: index}).founding()
		require.NotNil(t, roster)
		require.Equal(t, want, roster.Shorthanded, "index %d", index)
	}
}

func TestANodeThatIsNowOnlyAStoreStopsNoRestart(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 3)
	a, b, c := nodes[0], nodes[1], nodes[2]
	startNodes(nodes...)
	c.stop()
	c.resign(pki.Store)
	a.put("last")
	b.stop()
	launch(b)
	require.True(t, b.has("last"))
	require.Len(t, b.roster().Seats, 3)

	// Once no config lists them, the last voter goes on alone.
	a.stop()
	b.stop()
	b.resign(pki.Catalog)
	a.cfg.Destination.Catalogs = a.cfg.Destination.Catalogs[:1]
	launch(a)
	require.True(t, a.has("last"))
	require.Len(t, a.roster().Seats, 1)
}

func TestAResignedNodeWithoutASeatIsNotHeard(t *testing.T) {
	ab := seats("a", "b")
	s := surveyBy(&pb.Standing{Seat: ab[0]}, ab, &pb.Standing{Seat: ab[1], Resigned: true})
	s.dropStrangers()
	require.Nil(t, s.founding())
	require.Equal(t, []string{ab[1].Address}, s.strange)
}

func TestAFollowerThatLagsListsNoMembers(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 3)
	a, b, c := nodes[0], nodes[1], nodes[2]
	startNodes(nodes...)
	a.takeLead(b, c)
	e, _ := b.current()
	require.Eventually(t, func() bool { return e.knowsMembers(t.Context()) }, hang, retryDelay)
	e.PauseSending() // It still hears from the leader, but can't ask how far that is.
	defer e.ResumeSending()
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	require.False(t, e.knowsMembers(ctx))
}

func TestARetirementThatAFoundingBeginsIsFinished(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 3)
	a := nodes[0]
	startNodes(nodes...)
	nodes[1].stop()
	nodes[2].stop()
	e, _ := a.current()
	require.Eventually(t, func() bool { return e.Lead() == 0 }, hang, retryDelay) // Until then, it forgets who is given up.
	giveUp := func(name string) error {
		return a.Retire(t.Context(), name, true, func(tx *Tx, _ bool) error { tx.Put(name, wrapperspb.Int64(1)); return nil })
	}
	for range 2 { // The command, too, asks until its time is up.
		require.ErrorIs(t, giveUp("b"), ErrUnavailable)
	}
	require.Eventually(t, func() bool { return giveUp("c") == nil }, hang, retryDelay)
	require.Eventually(t, func() bool { return a.has("b") }, hang, retryDelay)
}

func TestLargeValuesOutlastARestartOfAllNodes(t *testing.T) {
	t.Parallel()
	const count = 7 // of 3 MiB, which is more than a transaction or a message takes
	nodes := planNodes(t, 3)
	a, b, c := nodes[0], nodes[1], nodes[2]
	startNodes(nodes...)
	for i := range count {
		a.do(func(tx *Tx) { tx.Put(fmt.Sprint("large/", i), wrapperspb.Bytes(make([]byte, 3<<20))) })
	}
	for _, n := range nodes {
		n.stop()
	}
	require.NoError(t, errors.Join(os.RemoveAll(b.cfg.Node.Dir), os.RemoveAll(c.cfg.Node.Dir)))
	a.resign(pki.Catalog) // So the founder must borrow the state.
	startNodes(b, c)
	b.do(func(tx *Tx) { assert.Equal(t, count, tx.Count("large/")) })
}

func TestALargeChangeCountsAsManyEntries(t *testing.T) {
	t.Parallel()
	n := planNodes(t, 1)[0]
	startNodes(n)
	e, _ := n.current()
	before := e.KV().Rev()
	n.do(func(tx *Tx) { tx.Put("large", wrapperspb.Bytes(make([]byte, 1<<20))) })
	require.Eventually(t, func() bool { return e.KV().Rev() > before+30 }, hang, retryDelay)
}
