package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

// scratchWithin returns the scratch directories in the subtrees, relative to their view's top.
func scratchWithin(all []config.Scratch, subtrees tree.Subtrees) (within []config.Scratch) {
	top := strings.TrimSuffix("/"+subtrees.Top(), "/") + "/"
	for _, s := range all {
		at := path.Clean("/" + s.Path)
		if relative, below := strings.CutPrefix(at, top); below && relative != "" && subtrees.Contain(at[1:]) {
			within = append(within, config.Scratch{Path: relative, From: s.From})
		}
	}
	return within
}

// scratchOf leaves out what the snapshot has no place for, even if a job has made that directory in its layer.
func (a *agent) scratchOf(m *mounted, u *use) []config.Scratch {
	return slices.DeleteFunc(scratchWithin(a.scratch, m.Pin.Subtrees()), func(s config.Scratch) bool { return slices.Contains(u.lacking, s.Path) })
}

// checkOutsideScratch refuses a subtree that a scratch directory would hide altogether.
func checkOutsideScratch(all []config.Scratch, subtrees tree.Subtrees) error {
	for _, s := range all {
		at := path.Clean("/" + s.Path)
		if subtrees != "" && slices.ContainsFunc(subtrees.Paths(), func(p string) bool { return strings.HasPrefix("/"+p+"/", at+"/") }) {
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
