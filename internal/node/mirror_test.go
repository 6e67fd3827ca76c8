package node_test

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/client"
	adminstatus "farsnap/internal/admin/status"
	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/meta/control"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
)

func TestMirrorsServeListingsWithoutAVote(t *testing.T) {
	t.Parallel()
	source := &config.Synthetic{Files: 2000, Seed: 1, Changes: []int64{100}}
	l := labtest.Up(t, lab.Options{Synthetic: source, Catalogs: 1, Mirrors: 2, Stores: 1, Copies: 1})
	s := l.Site()
	members, err := s.Current(t.Context())
	require.NoError(t, err)
	require.Len(t, members.Catalogs, 1)
	require.Len(t, members.Mirrors, 2)
	voter, mirror, other := members.Catalogs[0], members.Mirrors[0], members.Mirrors[1]
	await := func(m *pb.Member, newest uint64, snapshots int64) (report *pb.ReplicaReport) {
		require.Eventually(t, func() bool {
			report, _ = pb.NewReplicaClient(s.CatalogNode(m.Address)).Status(t.Context(), &pb.Empty{})
			return report != nil && report.Catalogs[0].Newest == newest && report.Catalogs[0].Snapshots == snapshots
		}, 2*time.Minute, 100*time.Millisecond, "%s should have %d snapshots up to %d", m.Name, snapshots, newest)
		return report
	}
	open := func(pin string) *client.FS {
		view, err := client.Open(t.Context(), l.WorkerConfig(0), client.Options{Pin: pin, ReadTimeout: time.Minute})
		require.NoError(t, err)
		t.Cleanup(func() { _ = view.Close() })
		return view
	}
	advance := func() { l.Run(lab.Source, "snapshot", "--wait") }

	// A mirror keeps what is pinned, and drops the rest.
	old := open("old")
	advance()
	await(mirror, 2, 2)
	advance()
	await(mirror, 3, 2)
	await(other, 3, 2)

	// The head moves without them, and the voter keeps the base of the diff that they will need.
	require.NoError(t, l.Kill(mirror.Name))
	require.NoError(t, l.Wipe(other.Name))
	advance()
	advance()
	await(voter, 5, 3)
	require.NoError(t, l.Start(t.Context(), mirror.Name))
	require.NoError(t, l.Start(t.Context(), other.Name))
	assert.EqualValues(t, 3, await(mirror, 5, 2).LastTransfer.From)
	await(other, 5, 2)

	nodes := func() []adminstatus.Node {
		var report adminstatus.Report
		l.RunJSON(&report, "worker-0", "status")
		for i := range report.Nodes {
			report.Nodes[i].Catalog = nil // Its size varies.
		}
		return report.Nodes
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Contains(t, nodes(), adminstatus.Node{Name: mirror.Name, Role: "catalog", Address: mirror.Address, State: "mirror", Newest: 5})
	}, hang, 100*time.Millisecond)
	l.Run("worker-0", "verify")
	l.Run(voter.Name, "retire", other.Name)
	require.NoError(t, l.Kill(other.Name))
	require.Eventually(t, func() bool { return len(nodes()) == 3 }, hang, 100*time.Millisecond)
	_, err = s.Control().EnrolMirror(t.Context(), other)
	assert.Equal(t, codes.PermissionDenied, status.Code(err), "a worker can't add one")

	// With the voter dead, only the mirror can answer.
	newer := open("new")
	require.NoError(t, l.Kill(voter.Name))
	model, err := synthetic.New(synthetic.Spec{Files: source.Files, Seed: source.Seed})
	require.NoError(t, err)
	for _, view := range []*client.FS{old, newer} {
		truth, err := model.Snapshot(view.Snapshot().UUID)
		require.NoError(t, err)
		root, err := truth.Lookup(".")
		require.NoError(t, err)
		want, got := []string{"."}, []string(nil)
		for path := range truth.Walk(&root) {
			want = append(want, path)
		}
		require.NoError(t, fs.WalkDir(view, ".", func(path string, _ fs.DirEntry, err error) error {
			got = append(got, path)
			return err
		}))
		assert.ElementsMatch(t, want, got)
	}
	require.NoError(t, l.Start(t.Context(), voter.Name))
}

func TestAMirrorReturnsToVotersThatLostItButNotAfterItsRetirement(t *testing.T) {
	t.Parallel()
	c := plan(t, options{})
	mirror := c.addNode(c.worker.Destination, "mirror", pki.Catalog)
	mirror.cfg.Node.Catalog = &config.Catalog{Mirror: true, CacheSize: 16 << 20}
	mirror.cfg.SetDefaults()
	// awaitListed waits for the word of an epoch after that one.
	awaitListed := func(after int64, mirrors int) (epoch int64) {
		c.eventually(func(t *assert.CollectT) {
			latest := c.site.Latest()
			epoch = latest.Epoch
			assert.Greater(t, epoch, after)
			assert.Len(t, latest.Mirrors, mirrors)
		})
		return epoch
	}
	c.startAll()
	start(mirror)
	epoch := awaitListed(0, 1)
	wipeAll(c.catalogs...)
	start(c.catalogs...)
	epoch = awaitListed(epoch, 1)

	// Once it has a snapshot from after its return, it has long seen itself listed.
	c.awaitTrees(mirror, c.snapshot())
	operator, err := site.Connect(c.ca.Identity(pki.Catalog), c.worker.Destination.Catalogs)
	require.NoError(t, err)
	defer operator.Close()
	require.NoError(t, control.Retire(c.ctx, operator, []string{"mirror"}, false, hang, func(string) {}))
	out := func(t *assert.CollectT) { assert.Contains(t, c.status(mirror).String(), "the site no longer lists it") }
	c.eventually(out)
	stop(c.catalogs...)
	start(c.catalogs...)
	c.snapshot()
	awaitListed(epoch, 0)
	c.eventually(out)
}
