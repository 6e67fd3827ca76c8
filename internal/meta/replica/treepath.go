package replica

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const (
	treePathFile   = "tree-path.json"
	treePathFormat = 1
)

// treePath remembers where the source has the tree, so that users' paths mean the same
// after a restart with the link cut.
type treePath struct {
	file  string
	known atomic.Pointer[pb.TreePath] // nil until the source has said
}

type savedTreePath struct {
	Path []byte `json:"path"`
}

func (p *treePath) open(dir string) error {
	p.file = filepath.Join(dir, treePathFile)
	var saved savedTreePath
	err := durable.Load(p.file, treePathFormat, &saved)
	if err == nil {
		p.known.Store(&pb.TreePath{Path: saved.Path})
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return nil // The source will say it again.
	}
	return err
}

func (p *treePath) note(path []byte) {
	if old := p.known.Load(); old == nil || !bytes.Equal(old.Path, path) {
		p.known.Store(&pb.TreePath{Path: path})
	}
}

// keep saves each change. It runs by itself, since the disk may hang.
func (p *treePath) keep(ctx context.Context) {
	var saved *pb.TreePath
	for ok := true; ok; ok = monitor.Sleep(ctx, retryDelay) {
		if now := p.known.Load(); now != saved {
			if err := p.save(now); err != nil {
				slog.Debug("can't save the source's path; trying again", "error", err)
			} else {
				saved = now
			}
		}
	}
}

func (p *treePath) save(path *pb.TreePath) error {
	return durable.Save(p.file, treePathFormat, savedTreePath{path.Path})
}
