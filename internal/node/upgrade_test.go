package node

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

// reporter is a catalog node that gives the reports which it is handed.
type reporter struct {
	pb.UnimplementedReplicaServer
	reports chan *pb.ReplicaReport
}

func (r reporter) Status(ctx context.Context, _ *pb.Empty) (*pb.ReplicaReport, error) {
	select {
	case report := <-r.reports:
		return report, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestAnEarlierReleasesTreesGoOnlyOnceTheSourceHasItsOwnCopy(t *testing.T) {
	t.Parallel()
	site, catalog := wiretest.NewSite(t), reporter{reports: make(chan *pb.ReplicaReport, 4)}
	catalog.reports <- &pb.ReplicaReport{}
	catalog.reports <- &pb.ReplicaReport{Source: &pb.SourceReport{}}
	catalog.reports <- &pb.ReplicaReport{Source: &pb.SourceReport{CatalogCopied: true}, SourceAgeSeconds: 60}
	catalog.reports <- &pb.ReplicaReport{Source: &pb.SourceReport{CatalogCopied: true}}
	server := site.Identity(pki.Catalog).NewServer()
	server.Register(&pb.Replica_ServiceDesc, catalog, wire.Access{"Status": {pki.Store}})
	address, _ := site.Serve(server)
	cfg := &config.Config{Node: &config.Node{Dir: t.TempDir()}, Destination: &config.Destination{Catalogs: []string{address}}}
	require.NoError(t, os.MkdirAll(filepath.Join(cfg.Node.Dir, "reserve", "catalog"), 0o700))
	notes := filepath.Join(cfg.Node.Dir, "reserve", "notes")
	require.NoError(t, os.WriteFile(notes, nil, 0o600))
	require.True(t, HasOldTrees(cfg.Node))

	require.NoError(t, dropOldTrees(t.Context(), cfg, site.Identity(pki.Store)))
	assert.Empty(t, catalog.reports, "only the last allows it")
	assert.False(t, HasOldTrees(cfg.Node))
	assert.FileExists(t, notes)
}
