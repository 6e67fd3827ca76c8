package driver

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
)

// ZFS, CephFS and others show snapshots in a hidden folder of the tree. Sites also make such a folder
// beside the tree, and nothing tells the two apart for sure. So the ways must be right for both.

// inHiddenFolder splits a path into the folder's parent, a snapshot and the path in that. Snapper's are NUMBER/snapshot.
var inHiddenFolder = regexp.MustCompile(`^(.*)(/\.snapshots/[0-9*?\[\]-]+/snapshot|/\.(?:zfs/snapshot|snap|snapshots?)/[^/]+)(/.*)?$`)

// LiveTree returns the live directory that a path in a hidden folder stands for. Any other path doesn't tell.
func LiveTree(snapshot string) (live string, known bool) {
	parts := inHiddenFolder.FindStringSubmatch(snapshot)
	if parts == nil {
		return "", false
	}
	return parts[1] + parts[3], true
}

// SplitHidden returns the parent of the hidden folder that a path is in, and the top of its snapshot.
func SplitHidden(path string) (parent, snapshot string, hidden bool) {
	parts := inHiddenFolder.FindStringSubmatch(path)
	if parts == nil {
		return "", "", false
	}
	return parts[1], parts[1] + parts[2], true
}

// WaysToHidden is WaysTo for a path whose LiveTree is known. They lead through the hidden folder's
// parent and the snapshot's own directories above top, and through the folder if that guards.
func WaysToHidden(top string, folderGuards bool) (tree.Ways, error) {
	ways, err := waysAroundHidden(top)
	if err != nil || !folderGuards {
		return ways, err
	}
	parent, snapshot, _ := SplitHidden(top)
	for folder := filepath.Dir(snapshot); len(folder) > len(parent)+1; folder = filepath.Dir(folder) {
		dir, err := guardAt(folder + "/")
		if err != nil {
			return nil, err
		} else if access.OpenToAll(&dir.Attr, access.Search) {
			continue
		}
		if dir.Name = folder; len(ways) == 0 {
			ways = tree.Ways{nil}
		}
		for i := range ways {
			ways[i] = append(ways[i], dir)
		}
	}
	return ways, nil
}

func waysAroundHidden(top string) (tree.Ways, error) {
	parts := inHiddenFolder.FindStringSubmatch(top)
	parent, parentErr := filepath.EvalSymlinks(parts[1] + "/")
	snapshot, snapshotErr := filepath.EvalSymlinks(parts[1] + parts[2])
	top, topErr := filepath.EvalSymlinks(top)
	if err := errors.Join(parentErr, snapshotErr, topErr); err != nil {
		return nil, err
	}
	within, inside := moved(top, snapshot, "")
	switch {
	case !inside:
		return WaysTo(top)
	case within == "":
		// If the parent is the live tree, the top nearly always refuses the same users by itself.
		same, err := guardAlike(parent, top)
		if err != nil {
			return nil, err
		}
		return route{through: !same}.waysTo(parent)
	}
	fork, err := os.Lstat(parent)
	if err != nil {
		return nil, err
	}
	r, live := route{fork: fork}, parent
	for name := range strings.SplitSeq(within, "/") {
		dir, err := guardAt(snapshot)
		if err != nil {
			return nil, err
		}
		if snapshot = filepath.Join(snapshot, name); !access.OpenToAll(&dir.Attr, access.Search) {
			r.beyond = append(r.beyond, dir)
		}
		if r.through {
			continue
		}
		// Users own the names in the live tree, so no link there is followed.
		info, err := os.Lstat(filepath.Join(live, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if r.through = err != nil || !info.IsDir(); !r.through {
			live = filepath.Join(live, name)
		}
	}
	return r.waysAt(live)
}

// guardAlike reports whether two directories have the same owners, mode and ACL.
func guardAlike(a, b string) (bool, error) {
	first, firstErr := guardAt(a)
	second, secondErr := guardAt(b)
	return tree.Ways{{first}}.Encode() == tree.Ways{{second}}.Encode(), errors.Join(firstErr, secondErr)
}
