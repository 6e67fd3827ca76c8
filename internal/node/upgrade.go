package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

const (
	// oldTreesDir is where release c593eaaa had a store keep the pinned trees, for a source with no copy of its catalog.
	oldTreesDir = "reserve"
	// freshReport is the age up to which a catalog node's last report from the source counts as the source's word.
	freshReport = 5 * time.Second
)

// HasOldTrees reports whether a node still has the trees that release c593eaaa had it keep for the source.
func HasOldTrees(node *config.Node) bool {
	_, err := os.Lstat(filepath.Join(node.Dir, oldTreesDir, "catalog"))
	return err == nil
}

// dropOldTrees deletes those once the source has its own copy of the pinned trees. Until then these may be the last.
func dropOldTrees(ctx context.Context, cfg *config.Config, id *wire.Identity) error {
	if !HasOldTrees(cfg.Node) {
		return nil
	}
	dir := filepath.Join(cfg.Node.Dir, oldTreesDir)
	s, err := site.Connect(id, cfg.Destination.Catalogs)
	if err != nil {
		return err
	}
	defer s.Close()
	slog.Info("the trees that an earlier release kept on this store will be deleted once the source has a copy of its catalog", "dir", dir)
	for monitor.Sleep(ctx, time.Second) {
		report, _ := pb.NewReplicaClient(s).Status(ctx, &pb.Empty{}) // With no answer, the trees stay.
		if report.GetSource().GetCatalogCopied() && report.SourceAgeSeconds < freshReport.Seconds() {
			if err := errors.Join(os.RemoveAll(filepath.Join(dir, "incoming")), os.RemoveAll(filepath.Join(dir, "catalog"))); err != nil {
				slog.Warn("can't delete the trees that an earlier release kept on this store; delete the directory by hand", "error", err)
			}
			_ = os.Remove(dir) // It stays if the site has files of its own there.
			break
		}
	}
	return nil
}
