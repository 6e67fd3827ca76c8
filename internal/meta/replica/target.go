package replica

import (
	"cmp"
	"log/slog"
	"os"
	"path/filepath"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// A transfer from a neighbour may outlast many snapshots, and a restart. The node remembers
// which one it was after, and its neighbours keep that one until it is done. The file is
// only a hint: without it the transfer starts again.
const (
	targetFile   = incomingDir + "/target.json"
	targetFormat = 1
)

// unfinishedLocked returns the snapshot that the node has begun to fetch from a neighbour, if any.
func (r *Replica) unfinishedLocked() tree.Snapshot {
	if r.target.Number <= r.history.Newest().Number {
		return tree.Snapshot{}
	}
	return r.target
}

func loadTarget(dir string) tree.Snapshot {
	saved := &pb.Snapshot{}
	if durable.Load(filepath.Join(dir, targetFile), targetFormat, saved) != nil {
		return tree.Snapshot{}
	}
	return saved.Tree()
}

func saveTarget(dir string, target tree.Snapshot) {
	path := filepath.Join(dir, targetFile)
	if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), durable.Save(path, targetFormat, pb.FromSnapshot(target))); err != nil {
		slog.Debug("can't note which snapshot is being fetched", "error", err)
	}
}
