package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

// scratchWithin returns the scratch directories below subtree, relative to it.
func scratchWithin(all []config.Scratch, subtree string) (within []config.Scratch) {
	top := strings.TrimSuffix("/"+subtree, "/") + "/"
	for _, s := range all {
		if relative, below := strings.CutPrefix(path.Clean("/"+s.Path), top); below && relative != "" {
			within = append(within, config.Scratch{Path: relative, From: s.From})
		}
	}
	return within
}

// checkOutsideScratch refuses a subtree that a scratch directory would hide altogether.
func checkOutsideScratch(all []config.Scratch, subtree string) error {
	for _, s := range all {
		if at := path.Clean("/" + s.Path); subtree != "" && strings.HasPrefix("/"+subtree+"/", at+"/") {
			return lease.Closed{Err: fmt.Errorf("on this worker the scratch directory %q hides the subtree; use %q itself, or a subtree above it", s.Path, s.From)}
		}
	}
	return nil
}

// waysTo returns the directories that lead to the scratch paths, their own included,
// and the paths that lead to no directory.
func waysTo(ctx context.Context, v *view.View, scratch []config.Scratch) (ways []tree.Entry, lacking []string, err error) {
	for _, s := range scratch {
		dir := v.Root()
		for name := range strings.SplitSeq(s.Path, "/") {
			dir, err = v.Lookup(ctx, dir.Ino, name)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, nil, err
			}
			if err != nil || !dir.IsDir() {
				lacking = append(lacking, s.Path)
				break
			}
			ways = append(ways, dir)
		}
	}
	return ways, lacking, nil
}

// keepLocked lets m find those directories without the destination, after a restart too.
func (m *mounted) keepLocked(ways []tree.Entry) {
	for _, dir := range ways {
		if m.fs.Know(dir) {
			m.Ways = append(m.Ways, pb.FromEntry(&dir))
		}
	}
}
