package control

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

// asStore calls with the certificate of a store of that name.
func (n *testNode) asStore(name string) pb.ControlClient {
	id, err := wire.LoadIdentity(n.c.site.Files(name, pki.Store))
	require.NoError(n.c.t, err)
	conn, err := id.Dial(n.cfg.Node.Listen, pki.Catalog)
	require.NoError(n.c.t, err)
	n.c.t.Cleanup(func() { _ = conn.Close() })
	return pb.NewControlClient(conn)
}

func (n *testNode) enrol(name, address string) *pb.Site {
	n.c.t.Helper()
	site, err := retry(n.c.ctx, n.asStore(name).Enrol, &pb.Member{Name: name, Address: address})
	require.NoError(n.c.t, err)
	return site
}

// connect is how workers and the operator reach the cluster.
func (c *cluster) connect(role pki.Role) *site.Site {
	s, err := site.Connect(c.site.Identity(role), c.settings.Catalogs)
	require.NoError(c.t, err)
	c.t.Cleanup(s.Close)
	return s
}

func (n *testNode) awaitCatalogs(want ...string) {
	n.c.t.Helper()
	n.c.eventually(func(t *assert.CollectT) { assert.Equal(t, want, names(n.Site().GetCatalogs())) })
}

func TestAMirrorIsListedOnceAndNeverAsAVoter(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n, control := c.nodes[0], c.connect(pki.Catalog).Control()
	enrol := func(name, address string) codes.Code {
		_, err := control.EnrolMirror(c.ctx, &pb.Member{Name: name, Address: address})
		return status.Code(err)
	}
	require.Equal(t, codes.OK, enrol("b", "127.0.0.1:1"))
	require.Equal(t, codes.OK, enrol("b", "127.0.0.1:2"), "it has moved")
	require.Equal(t, codes.OK, enrol("c", "127.0.0.1:3"))
	require.Equal(t, codes.OK, enrol("aa", "127.0.0.1:3"), "it has been renamed")
	assert.Equal(t, codes.InvalidArgument, enrol("d", "no port"))
	assert.Equal(t, codes.FailedPrecondition, enrol(n.cfg.Node.Name, "127.0.0.1:4"))
	assert.Equal(t, codes.FailedPrecondition, enrol("d", n.cfg.Node.Advertise))
	_, err := n.asStore("b").Retire(c.ctx, &pb.RetireRequest{Name: "b"})
	require.Error(t, err, "a store's certificate has no say over a mirror")
	c.eventually(func(t *assert.CollectT) { assert.Equal(t, []string{"aa", "b"}, names(n.Site().GetMirrors())) })
	assert.Equal(t, "127.0.0.1:2", n.Site().Mirrors[1].Address)
	assert.Len(t, n.Site().Catalogs, 1)
}

func TestNoMoreStoresEnrolThanTheSourceServes(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	address, clients := silentAddress(t), make([]pb.ControlClient, wire.MaxStores)
	for i := range clients {
		clients[i] = n.asStore(fmt.Sprint("s", i))
	}
	inParallel(t, len(clients), 16, func(i int) error {
		_, err := retry(n.c.ctx, clients[i].Enrol, &pb.Member{Name: fmt.Sprint("s", i), Address: address})
		return err
	})
	_, err := retry(n.c.ctx, n.asStore("extra").Enrol, &pb.Member{Name: "extra", Address: address})
	requireRefusal(t, err, codes.ResourceExhausted, "256 stores")
	require.Len(t, n.enrol("s0", silentAddress(t)).Stores, 256, "a member may still move")
}

func TestStoresEnrolAndRetire(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	first := n.enrol("s2", "127.0.0.1:2")
	require.Equal(t, []int64{2, time.Hour.Milliseconds()}, []int64{int64(first.Copies), first.PinLifetimeMillis})
	require.Equal(t, first.Revision, n.enrol("s2", "127.0.0.1:2").Revision)
	requireRefusal(t, n.retire("s2", false), codes.FailedPrecondition, "add one first")
	requireRefusal(t, n.retire("s9", false), codes.NotFound, "farsnap status")
	requireRefusal(t, n.retire("a", false), codes.FailedPrecondition, "no majority")
	_, err := retry(c.ctx, n.as(pki.Store).Enrol, &pb.Member{Name: "s1", Address: "nowhere"})
	requireRefusal(t, err, codes.InvalidArgument, "host:port")

	n.enrol("s1", "127.0.0.1:1")
	n.enrol("s3", "127.0.0.1:3")
	operator := c.connect(pki.Catalog)
	c.eventually(func(t *assert.CollectT) { assert.Len(t, operator.Latest().GetStores(), 3) })
	require.ErrorContains(t, Retire(c.ctx, operator, []string{"s2", "s9"}, true, hang, func(string) {}), `no node named "s9"`)
	require.NoError(t, Retire(c.ctx, operator, []string{"s2"}, false, hang, nil))
	moved := n.enrol("s2", "127.0.0.1:22")
	require.Greater(t, moved.Revision, first.Revision)
	require.Equal(t, "127.0.0.1:22", moved.Stores[1].Address)
	require.True(t, moved.Stores[1].Retiring, "a restart doesn't undo it")

	var said []string
	require.NoError(t, AwaitRetired(c.ctx, operator, []string{"s2"}, func(line string) {
		said = append(said, line)
		require.NoError(t, n.retire("s2", true)) // No store is here to record that it has no vote, so the operator gives it up.
	}))
	require.Len(t, said, 2)
	require.NoError(t, Retire(c.ctx, operator, []string{"s3"}, true, hang, nil))
	require.Equal(t, []string{"s1"}, names(n.enrol("s1", "127.0.0.1:1").Stores))
}

func TestRetireWaitsForStoresToEnrolAfterAWipe(t *testing.T) {
	t.Parallel()
	c := planCluster(t, 1, time.Hour)
	n := c.nodes[0]
	c.start(n)
	late := []string{"s1", "s2"} // the one that leaves, and then its heir
	require.NoError(t, Retire(c.ctx, c.connect(pki.Catalog), []string{"s1"}, false, hang, func(line string) {
		assert.Contains(t, line, "enrol")
		n.enrol(late[0], "127.0.0.1:1")
		late = late[1:]
	}))
	require.Empty(t, late)
	require.True(t, n.enrol("s1", "127.0.0.1:1").Stores[0].Retiring)
}

func TestAForgottenRetirementIsAskedForAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	n.enrol("s1", "127.0.0.1:1")
	n.enrol("s2", "127.0.0.1:2") // as a store does that has restarted, at catalog nodes that were wiped
	operator := c.connect(pki.Catalog)
	c.eventually(func(t *assert.CollectT) { assert.Len(t, operator.Latest().GetStores(), 2) })
	var said []string
	require.NoError(t, AwaitRetired(c.ctx, operator, []string{"s2"}, func(line string) {
		said = append(said, line)
		require.NoError(t, n.retire("s2", true))
	}))
	require.Contains(t, said[0], "can't hand its data over")
}

func TestSiteIsKnownWithoutAMajority(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, time.Hour)
	n := c.nodes[1]
	want := c.nodes[0].enrol("s1", "127.0.0.1:1")
	c.eventually(func(t *assert.CollectT) { assert.Equal(t, want.Revision, n.Site().GetRevision()) })
	c.stopAll()

	n.launch()
	stream, err := n.rpc.WatchSite(c.ctx, &pb.Empty{}, grpc.WaitForReady(true))
	require.NoError(t, err)
	got, err := stream.Recv()
	require.NoError(t, err)
	want.Unconfirmed = true
	require.Equal(t, want.String(), got.String())
	require.False(t, n.Report(c.ctx).Available)

	c.start(c.nodes[0], c.nodes[2])
	for got.Unconfirmed {
		got, err = stream.Recv()
		require.NoError(t, err)
	}
	require.Greater(t, got.Revision, want.Revision, "agents renew when it changes, so it must at each founding")
}

func TestSettingsFollowTheConfig(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	c.stopAll()
	c.settings.LookAhead, c.settings.Copies = true, 3
	c.start(c.nodes...)
	c.eventually(func(t *assert.CollectT) {
		assert.True(t, c.nodes[0].Site().GetLookAhead())
		assert.EqualValues(t, 3, c.nodes[0].Site().GetCopies())
	})
}

func TestEveryCatalogNodeIsReplacedUnderAPin(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, time.Hour)
	worker := c.connect(pki.Worker)
	pin := c.nodes[0].pin("job")
	for i, old := range c.nodes[:3] {
		added := c.plan()
		settings := c.settings
		settings.Catalogs = []string{c.nodes[i+1].cfg.Node.Listen} // one that answers is enough
		added.cfg.Destination = &settings
		c.start(added)
		if i == 0 {
			old.stop()
		}
		require.NoError(t, added.retire(old.cfg.Node.Name, false))
		require.NoError(t, added.retire(old.cfg.Node.Name, false))

		reply, err := worker.Control().Pin(c.ctx, &pb.PinRequest{Id: fmt.Sprint("late", i), Name: "job", Owner: alice})
		require.NoError(t, err)
		require.Equal(t, pin.Id, reply.Pin.Id)
	}
	rest := c.nodes[3:]
	rest[0].awaitCatalogs("d", "e", "f")
	c.eventually(func(t *assert.CollectT) {
		assert.Equal(t, []string{"d", "e", "f"}, names(worker.Latest().GetCatalogs()))
		assert.Contains(t, c.nodes[1].Report(c.ctx).String(), "has been retired")
	})

	// The retired, one dead and two running, neither hold up a restart nor rejoin.
	for _, n := range rest {
		n.stop()
	}
	c.start(rest...)
	require.Equal(t, ids(pin), ids(rest[0].pins().Pins...))
	c.nodes[1].requireUnavailable()

	c.nodes[1].wipe()
	c.nodes[1].cfg.Destination = rest[2].cfg.Destination
	c.start(c.nodes[1])
	rest[0].awaitCatalogs("b", "d", "e", "f")
}

func TestRetiringNeverCostsTheMajority(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, time.Hour)
	c.nodes[2].stop()
	requireRefusal(t, c.nodes[0].retire("b", false), codes.FailedPrecondition, "no majority")
	require.NoError(t, c.nodes[0].retire("c", true))
	require.NoError(t, c.nodes[1].retire("a", false))
	c.nodes[0].stop()
	c.nodes[1].pin("job")
}

func TestANameOrAPortTakenTwiceIsExplained(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	twin := c.plan()
	twin.cfg.Node.Name = "a"
	twin.launch()
	c.eventually(func(t *assert.CollectT) { assert.Contains(t, twin.Report(c.ctx).String(), "node.name") })
	c.nodes[0].pin("job")

	_, _, err := serve(twin.cfg)
	require.ErrorContains(t, err, "node.catalog.peer_listen")
}

func TestUnknownFormatIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	n.awaitCatalogs("a")
	n.stop()
	for _, name := range []string{"member.json", "site.json"} {
		path := filepath.Join(n.cfg.Node.Dir, "control", name)
		good, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, durable.Save(path, 99, "from a later release"))
		_, _, err = serve(n.cfg)
		require.ErrorContains(t, err, name+" has format 99")
		require.NoError(t, os.WriteFile(path, good, 0o600))
	}
	c.start(n)
	require.EqualValues(t, 1, n.pins().Head.Number)
}

func TestRoles(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	quorumCalls := []string{pb.Quorum_Survey_FullMethodName, pb.Quorum_Admit_FullMethodName, pb.Quorum_Promote_FullMethodName}
	for role, refused := range map[pki.Role][]string{
		pki.Worker: {pb.Control_Enrol_FullMethodName, pb.Control_Retire_FullMethodName},
		pki.Store:  nil,
		pki.Source: {
			pb.Control_Pin_FullMethodName, pb.Control_Renew_FullMethodName, pb.Control_Unpin_FullMethodName,
			pb.Control_Pins_FullMethodName, pb.Control_Enrol_FullMethodName, pb.Control_Retire_FullMethodName,
		},
	} {
		for _, method := range append(refused, quorumCalls...) {
			err := n.conn(role).Invoke(c.ctx, method, &pb.Empty{}, &pb.Empty{})
			assert.Equal(t, codes.PermissionDenied, status.Code(err), "%s calls %s", role, method)
		}
	}
	_, err := retry(c.ctx, n.as(pki.Store).Retire, &pb.RetireRequest{Name: "a", Gone: true})
	requireRefusal(t, err, codes.PermissionDenied, "catalog node")

	getMembers := func(role pki.Role, withCertificate bool) int {
		transport := &http.Transport{TLSClientConfig: c.site.Identity(role).ClientTLS(pki.Catalog), DisableKeepAlives: true}
		if !withCertificate {
			transport.TLSClientConfig.Certificates, transport.TLSClientConfig.GetClientCertificate = nil, nil
		}
		response, err := (&http.Client{Transport: transport}).Get("https://" + n.cfg.Node.Catalog.PeerListen + "/members")
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, getMembers(pki.Catalog, true))
	require.Equal(t, http.StatusUnauthorized, getMembers(pki.Worker, true))
	require.Equal(t, http.StatusUnauthorized, getMembers(pki.Store, true))
	require.Zero(t, getMembers(pki.Catalog, false))
}

func TestARefusedRetirementOfSeveralNodesRetiresNone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	n.enrol("s1", "127.0.0.1:1")
	n.enrol("s2", "127.0.0.1:2")
	operator := c.connect(pki.Catalog)
	c.eventually(func(t *assert.CollectT) { assert.Len(t, operator.Latest().GetStores(), 2) })
	require.ErrorContains(t, Retire(c.ctx, operator, []string{"s1", "s2"}, false, hang, nil), "no other store")
	require.ErrorContains(t, Retire(c.ctx, operator, []string{"s1", "a"}, false, hang, nil), "no majority")
	require.Len(t, n.enrol("s1", "127.0.0.1:1").Staying(), 2)
}

func TestARetirementThatWouldStopHalfWayRetiresNone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, time.Hour)
	n := c.nodes[0]
	n.enrol("s1", "127.0.0.1:1")
	n.enrol("s2", "127.0.0.1:2")
	operator := c.connect(pki.Catalog)
	c.eventually(func(t *assert.CollectT) {
		assert.Len(t, operator.Latest().GetStores(), 2)
		assert.Len(t, operator.Latest().GetCatalogs(), 3)
	})
	c.nodes[2].stop()
	require.ErrorContains(t, Retire(c.ctx, operator, []string{"s1", "b", "c"}, false, hang, func(string) {}), "no majority")
	require.Len(t, n.enrol("s1", "127.0.0.1:1").Staying(), 2)
}
