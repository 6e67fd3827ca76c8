package view

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

// outline is what a view of several subtrees shows outside of them.
type outline struct {
	// ways has the directories that only lead to subtrees, with the entries that do so, in name order.
	ways map[tree.Ino][]tree.Entry
	tops []tree.Ino
}

func passAll(string, *tree.Entry) error { return nil }

// walkTo returns the directories from the tree's top down to a subtree. It calls pass with all but the last.
func (v *View) walkTo(ctx context.Context, top tree.Entry, subtree string, pass func(string, *tree.Entry) error) ([]tree.Entry, error) {
	dirs, at := []tree.Entry{top}, "/"
	for name := range strings.SplitSeq(subtree, "/") {
		above := &dirs[len(dirs)-1]
		if err := pass(at, above); err != nil {
			return nil, err
		}
		dir, err := v.lookupRemote(ctx, above.Ino, name)
		if errors.Is(err, fs.ErrNotExist) || err == nil && !dir.IsDir() {
			err = lease.Useless{Err: fmt.Errorf("snapshot %d has no directory %q; give a path within the tree, without symbolic links", v.version.Number, subtree)}
		}
		if err != nil {
			return nil, err
		}
		dirs, at = append(dirs, dir), path.Join(at, name)
	}
	return dirs, nil
}

func (v *View) drawOutline(ctx context.Context, top tree.Entry, pass func(string, *tree.Entry) error) error {
	o, subtrees := &outline{ways: map[tree.Ino][]tree.Entry{}}, v.pin.Subtrees()
	for _, subtree := range subtrees.Paths() {
		dirs, err := v.walkTo(ctx, top, subtree, pass)
		if err != nil {
			return err
		}
		o.tops = append(o.tops, dirs[len(dirs)-1].Ino)
		for i, at := 1, ""; !subtrees.Contain(at); i, at = i+1, path.Join(at, dirs[i].Name) {
			above := dirs[i-1].Ino
			if place, found := findName(o.ways[above], dirs[i].Name); !found {
				o.ways[above] = slices.Insert(o.ways[above], place, dirs[i])
			}
		}
	}
	v.outline.Store(o)
	return nil
}

func findName(entries []tree.Entry, name string) (int, bool) {
	return slices.BinarySearchFunc(entries, name, func(e tree.Entry, name string) int { return strings.Compare(e.Name, name) })
}

// waysIn returns all that the view shows of a directory that only leads to its subtrees, and nil for any other.
func (v *View) waysIn(ctx context.Context, dir tree.Ino) ([]tree.Entry, error) {
	if !v.several {
		return nil, nil
	}
	if v.outline.Load() == nil { // The view was reopened.
		if err := v.drawOutline(ctx, v.root, passAll); err != nil {
			return nil, err
		}
	}
	return v.outline.Load().ways[dir], nil
}

// StatInView is Stat for one of the inode's entries that the view shows. It costs more for a file with many names.
func (v *View) StatInView(ctx context.Context, ino tree.Ino) (e tree.Entry, err error) {
	tops := []tree.Ino{v.root.Ino}
	if ways, err := v.waysIn(ctx, v.root.Ino); err != nil {
		return e, err
	} else if o := v.outline.Load(); ways != nil {
		for _, entries := range o.ways {
			if i := slices.IndexFunc(entries, func(e tree.Entry) bool { return e.Ino == ino }); i >= 0 {
				return entries[i], nil
			}
		}
		tops = o.tops
	}
	for _, top := range tops {
		if e, err = v.entry(ctx, func(ctx context.Context) (*pb.EntryReply, error) {
			return v.host.site.Catalog().Stat(ctx, &pb.StatRequest{Snapshot: pb.FromVersion(v.version), Ino: uint64(ino), Within: uint64(top)})
		}); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return e, err
}

// Pruned reports whether the view leaves out some of what lies below its top.
func (v *View) Pruned() bool { return v.several }
