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
	"farsnap/internal/rpc/pb"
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

	var report adminstatus.Report
	l.RunJSON(&report, "worker-0", "status")
	assert.Contains(t, report.Nodes, adminstatus.Node{Name: mirror.Name, Role: "catalog", Address: mirror.Address, State: "mirror", Newest: 5})
	l.Run("worker-0", "verify")
	l.Run(voter.Name, "retire", other.Name)
	require.NoError(t, l.Kill(other.Name))
	l.RunJSON(&report, "worker-0", "status")
	assert.Len(t, report.Nodes, 3)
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
