package quorum

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

// hang is no speed limit: it only ends a test that hangs.
const hang = 2 * time.Minute

// node is a member with real sockets, for faults that need its insides.
type node struct {
	*Member
	t    *testing.T
	site *wiretest.Site
	cfg  *config.Config
	id   *wire.Identity
	stop func()
}

// planNodes configures nodes a, b and so on, each on a loopback address of its own.
func planNodes(t *testing.T, count int) (nodes []*node) {
	site, destination := wiretest.NewSite(t), &config.Destination{}
	for i := range count {
		name, host := string(rune('a'+i)), fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(256), 1+rand.N(250))
		n := &node{t: t, site: site, stop: func() {}, cfg: &config.Config{
			TLS: site.Files(name, pki.Catalog), Destination: destination,
			Node: &config.Node{Name: name, Listen: host + ":20001", Dir: t.TempDir(), Catalog: &config.Catalog{PeerListen: host + ":20002"}},
		}}
		n.cfg.SetDefaults()
		var err error
		n.id, err = wire.LoadIdentity(n.cfg.TLS)
		require.NoError(t, err)
		t.Cleanup(func() { n.stop() })
		nodes, destination.Catalogs = append(nodes, n), append(destination.Catalogs, n.cfg.Node.Listen)
	}
	return nodes
}

func launch(nodes ...*node) {
	for _, n := range nodes {
		ctx, cancel := context.WithCancel(context.Background())
		var err error
		n.Member, err = Start(ctx, filepath.Join(n.cfg.Node.Dir, "control"), n.cfg, n.id)
		require.NoError(n.t, err)
		server, done := n.id.NewServer(), make(chan struct{})
		n.Register(server)
		listener, err := wire.Listen("node.listen", n.cfg.Node.Listen)
		require.NoError(n.t, err)
		go func() { defer close(done); _ = server.Serve(ctx, listener) }()
		n.stop = func() { cancel(); <-done; n.Close(); n.stop = func() {} }
	}
}

func (n *node) do(fn func(*Tx)) {
	n.t.Helper()
	require.Eventually(n.t, func() bool {
		return n.Do(n.t.Context(), func(tx *Tx) error { fn(tx); return nil }) == nil
	}, hang, retryDelay)
}

func startNodes(nodes ...*node) {
	launch(nodes...)
	for _, n := range nodes {
		n.do(func(*Tx) {})
	}
}

func (n *node) retire(name string) (err error) {
	require.Eventually(n.t, func() bool {
		err = n.Retire(n.t.Context(), name, false, func(*Tx, bool) error { return nil })
		return status.Code(err) != codes.Unavailable
	}, hang, retryDelay)
	return err
}

func TestAnotherNodeFoundsOnTheNewestLogIfItsOwnerCannot(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 3)
	a, b, c := nodes[0], nodes[1], nodes[2]
	startNodes(nodes...)
	b.stop()
	a.do(func(tx *Tx) { tx.Put("last", wrapperspb.Int64(1)) })
	c.stop()
	a.stop()
	require.NoError(t, os.RemoveAll(c.cfg.Node.Dir))

	// From here on, a only answers, as one does that has failed to found.
	held, err := a.disk.read()
	require.NoError(t, err)
	stuck := &Member{seat: a.seat, saved: held, failedFoundings: 1, lastFounding: time.Now().Add(hang)}
	server := a.id.NewServer()
	stuck.Register(server)
	listener, err := wire.Listen("node.listen", a.cfg.Node.Listen)
	require.NoError(t, err)
	go func() { _ = server.Serve(t.Context(), listener) }()

	startNodes(b, c)
	var found bool
	b.do(func(tx *Tx) { found = tx.Get("last", &wrapperspb.Int64Value{}) })
	require.True(t, found)
}

func TestAFailedFoundingIsToldToTheOthers(t *testing.T) {
	m, e := lone(t)
	e.stop()
	m.saved, m.phase, m.disk = &saved{}, pb.Standing_PHASE_STOPPED, &disk{dir: filepath.Join(t.TempDir(), "absent")}
	_, err := m.takeTurn(t.Context(), surveyBy(m.standing(), seats("a")), m.saved)
	require.Error(t, err)
	require.EqualValues(t, 1, m.standing().FailedFoundings)
}

func TestEtcdUsesTheKeysInForce(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 3)
	for _, n := range nodes {
		require.NoError(t, os.WriteFile(n.cfg.TLS.Key, []byte("half copied"), 0o600))
	}
	startNodes(nodes...)
}

func TestEtcdNeverLooksUpAName(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 2)
	for _, n := range nodes {
		var port string
		require.Eventually(t, func() bool { // Below those that the kernel hands out, nobody else takes it.
			port = fmt.Sprint(10000 + rand.N(10000))
			listener, err := net.Listen("tcp", "127.0.0.1:"+port)
			return err == nil && listener.Close() == nil
		}, hang, retryDelay)
		n.cfg.Node.Catalog.PeerListen, n.cfg.Node.Catalog.PeerAdvertise = "127.0.0.1:"+port, "localhost:"+port
	}
	startNodes(nodes...)
	for _, n := range nodes {
		e, _ := n.current()
		require.Equal(t, []string{"https://" + n.cfg.Node.Catalog.PeerListen}, e.Cluster().Member(e.MemberID()).PeerURLs)
	}
}

// Go reads the variable once, so the test needs a process of its own.
func TestEtcdIgnoresTheWebProxy(t *testing.T) {
	if os.Getenv("FARSNAP_TEST_PROXY") == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "FARSNAP_TEST_PROXY=1", "HTTPS_PROXY=http://127.0.0.1:1", "https_proxy=http://127.0.0.1:1", "NO_PROXY=", "no_proxy=")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	startNodes(planNodes(t, 1)...)
	proxy, err := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: "node.example:7402"}})
	require.NoError(t, err)
	require.Nil(t, proxy)
}

func TestANodeThatLogsNothingIsNotCountedOn(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 3)
	a, b, c := nodes[0], nodes[1], nodes[2]
	startNodes(nodes...)
	require.Eventually(t, func() bool {
		return b.Leading() || a.HandOver(t.Context(), "b") == nil || c.HandOver(t.Context(), "b") == nil
	}, hang, retryDelay)
	e, _ := a.current()
	e.PauseSending()
	defer e.ResumeSending()

	require.ErrorContains(t, b.retire("c"), "no majority")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Contains(t, b.Report(context.Background()).String(), `\"a\" answers, but takes no part`)
	}, hang, pollInterval)
}

func TestANodeThatIsRetiredWhileItJoinsStaysOut(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 3)
	a, b, c := nodes[0], nodes[1], nodes[2]
	startNodes(nodes...)
	c.stop()
	request := &pb.AdmitRequest{Seat: c.seat, MemberId: 77, PeerUrl: c.peerURL.String()}
	require.Eventually(t, func() bool {
		_, errA := service{m: a.Member}.Admit(t.Context(), request)
		_, errB := service{m: b.Member}.Admit(t.Context(), request)
		return errA == nil || errB == nil
	}, hang, retryDelay)
	require.NoError(t, a.retire("c"))

	require.Eventually(t, func() bool {
		_, errA := service{m: a.Member}.Promote(t.Context(), request)
		_, errB := service{m: b.Member}.Promote(t.Context(), request)
		return status.Code(errA) == codes.FailedPrecondition || status.Code(errB) == codes.FailedPrecondition
	}, hang, retryDelay)
	var roster *pb.Roster
	a.do(func(tx *Tx) { roster = tx.Roster() })
	require.Nil(t, seated(roster.Seats, "c"))
}

func TestARetiredNodeThatWasEmptiedRejoinsAfterAFailedTry(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 2)
	a, b := nodes[0], nodes[1]
	startNodes(nodes...)
	require.NoError(t, a.retire("b"))
	a.stop()
	b.stop()
	require.NoError(t, os.RemoveAll(b.cfg.Node.Dir))

	// b dies once it has the state, and before it has its seat.
	caughtUp := make(chan struct{})
	conn, err := b.id.Dial(a.seat.Address, pki.Catalog, redial, grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if method != pb.Quorum_Promote_FullMethodName {
				return invoke(ctx, method, request, reply, conn, options...)
			}
			select {
			case caughtUp <- struct{}{}:
			case <-ctx.Done():
			}
			return ErrUnavailable
		}))
	require.NoError(t, err)
	launch(b)
	b.mu.Lock()
	b.conns[route{a.seat.Address, pki.Catalog}] = conn
	b.mu.Unlock()
	launch(a)
	select {
	case <-caughtUp:
	case <-time.After(hang):
		require.FailNow(t, "b never asked for its seat")
	}
	b.stop()
	startNodes(b)

	require.NoError(t, a.retire("b"))
	b.stop()
	launch(b)
	require.Eventually(t, b.Retired, hang, retryDelay, "a later retirement holds")
}

func TestABackupThatIsWrittenOverTheFilesShows(t *testing.T) {
	t.Parallel()
	n := planNodes(t, 1)[0]
	restored := func() (epoch int64) {
		startNodes(n)
		n.do(func(tx *Tx) { epoch = tx.Roster().Restored })
		return epoch
	}
	startNodes(n)
	n.stop()
	require.Zero(t, restored(), "a restart is no restore")

	e, _ := n.current()
	path := filepath.Join(e.Cfg.DataDir, markName)
	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		n.do(func(tx *Tx) { tx.Put("lost", wrapperspb.Int64(rand.Int64())) })
		now, err := os.ReadFile(path)
		return err == nil && !bytes.Equal(now, backup)
	}, hang, pollInterval)
	n.stop()
	require.NoError(t, os.WriteFile(path, backup, 0o600))
	require.NotZero(t, restored())
}

func TestANodeThatWasDownSinceTheBackupHidesNoRestoreOfTheOthers(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 3)
	restart := func(copied ...*node) (restored int64) {
		backups := map[*node]string{}
		for _, n := range copied {
			n.stop()
			backup := t.TempDir()
			require.NoError(t, os.CopyFS(backup, os.DirFS(n.cfg.Node.Dir)))
			startNodes(n)
			backups[n] = backup
		}
		nodes[0].do(func(tx *Tx) { tx.Put("later", wrapperspb.Int64(rand.Int64())) })
		for _, n := range nodes {
			n.stop()
		}
		for _, n := range copied {
			n.cfg.Node.Dir = backups[n]
		}
		startNodes(nodes...)
		nodes[0].do(func(tx *Tx) { restored = tx.Roster().Restored })
		return restored
	}
	startNodes(nodes...)
	require.Zero(t, restart(nodes[2]), "most have their own files")
	require.NotZero(t, restart(nodes[1:]...))
}
