package warm

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/glob"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/mounts"
)

// maxLocalPaths bounds the local paths whose kind a locator remembers.
const maxLocalPaths = 4096

// maxLinks is Linux's limit for one path.
const maxLinks = 40

// mount is a view, or a directory of one, as this process sees it.
type mount struct{ view, root, point string }

// locator tells paths in mounted views from paths within the tree.
type locator struct {
	// mounts are by mount point. Each is looked at only once a path leads there, since the way
	// to another may hang. It gives no view if another mount hides it.
	mounts map[string]func() mount
	// ways has, by a view's mount point, that of the tmpfs which leads a Slurm job down to its subtree.
	ways   map[string]string
	here   string                     // empty if the working directory is gone
	astray bool                       // it is in a view, or may be, but its path doesn't lead there
	inner  map[string][]*pb.InnerView // by mount point, once asked for
	local  *lru.Cache[string, localEntry]
}

func newLocator() (*locator, error) {
	table, err := mounts.Read()
	l := &locator{mounts: map[string]func() mount{}, ways: map[string]string{}, inner: map[string][]*pb.InnerView{}}
	l.here, _ = unix.Getwd()
	l.local = lru.New[string, localEntry](maxLocalPaths)
	for id, m := range table {
		if table.ViewOrUnder(id) != "" {
			l.mounts[m.Mountpoint] = sync.OnceValue(func() mount { return visibleAt(m.Mountpoint, table) })
			if above := table[uint64(m.Parent)]; above != nil && above.FSType == "tmpfs" && above.Source == "farsnap" {
				l.ways[m.Mountpoint] = above.Mountpoint
			}
		}
	}
	if dir, err := mounts.OpenDir("/proc/self/cwd"); err == nil {
		defer dir.Close()
		spot, _ := mounts.Inspect(dir) // Without its mount, only the path can tell.
		if view := table.ViewOrUnder(spot.Mount); view != "" && l.here != "" {
			found, _, _ := l.mountOf(l.here)
			l.astray = found.view != view
		} else {
			l.astray = l.here == "" && (view != "" || table[spot.Mount] == nil)
		}
	}
	return l, err
}

// visibleAt returns the view that shows at a mount point, if one does.
func visibleAt(point string, table mounts.Table) mount {
	dir, err := mounts.OpenDir(point)
	if err != nil {
		return mount{}
	}
	defer dir.Close()
	spot, err := mounts.Inspect(dir)
	if m := table[spot.Mount]; err == nil && m != nil && m.Mountpoint == point {
		if view := table.Under(spot.Mount); view != "" { // An overlay's root is the view's top.
			return mount{view, m.Root, point}
		}
		return mount{table.View(spot.Mount), strings.TrimPrefix(m.Root, "/"+fusefs.Top), point}
	}
	return mount{}
}

// locate returns the view that a path leads into, and the path from that view's
// top. One that stops short of a job's subtree is from the tree's top instead, and begins with a slash.
// Any other path is returned as it is, with no view.
func (l *locator) locate(path string) (in mount, within string) {
	at := l.here
	if filepath.IsAbs(path) {
		at = "/"
	}
	links := 0
	for names := glob.Split(path); at != "" && len(l.mounts) > 0; names = names[1:] {
		// Once in a view, the rest is for the agent, which knows globs and permissions.
		if m, inside, found := l.mountOf(at); found && (len(names) == 0 || names[0] != "..") {
			if point, rest := l.viewAhead(at, names); rest != nil {
				at, names = point, rest
				continue
			}
			return m, strings.Join(append(glob.Split(m.root+"/"+inside), names...), "/") + glob.LastSlash(path)
		}
		var next localEntry
		if len(names) > 0 {
			next = l.look(filepath.Join(at, names[0]))
		}
		if !next.exists || links > maxLinks {
			if m, inTree := l.viewBelow(at); m.view != "" {
				return m, "/" + strings.Join(append(glob.Split(inTree), names...), "/") + glob.LastSlash(path)
			}
			break
		}
		if next.target == "" {
			at = filepath.Join(at, names[0])
			continue
		}
		// A link is followed name by name, so that those inside a view stay for the agent.
		if links, names = links+1, slices.Insert(names, 1, glob.Split(next.target)...); filepath.IsAbs(next.target) {
			at = "/"
		}
	}
	return mount{}, path
}

// viewAhead returns the mount point of the next view that the names lead to from dir, and the names from that one's on, or nil.
// A mount point's path has no symbolic links, so this looks nothing up in the view around it.
func (l *locator) viewAhead(dir string, names []string) (point string, rest []string) {
	for point, rest = dir, names; len(l.mounts) > 1 && len(rest) > 0 && rest[0] != ".."; rest = rest[1:] {
		point = filepath.Join(point, rest[0])
		if look := l.mounts[point]; look != nil && point != dir && look().view != "" {
			return point, rest
		}
	}
	return "", nil
}

// viewsIn returns those that are mounted in a view, each with its own.
func (l *locator) viewsIn(outer mount) []*pb.InnerView {
	found, known := l.inner[outer.point]
	if known || outer.view == "" {
		return found
	}
	for _, point := range slices.Sorted(maps.Keys(l.mounts)) {
		inside, below := glob.Cut(point, outer.point)
		if !below || inside == "" {
			continue
		}
		if m := l.mounts[point](); m.view != "" {
			if around, _, _ := l.mountOf(filepath.Dir(point)); around == outer {
				found = append(found, &pb.InnerView{At: []byte(outer.root + "/" + inside), View: m.view, Root: []byte(m.root), Inner: l.viewsIn(m)})
			}
		}
	}
	l.inner[outer.point] = found
	return found
}

// viewAround returns the outermost view that one is mounted in, or nil.
func (l *locator) viewAround(in mount) *pb.OuterView {
	outer := in
	for outer.view != "" && outer.point != "/" {
		next, _, found := l.mountOf(filepath.Dir(outer.point))
		if !found {
			break
		}
		outer = next
	}
	if outer == in {
		return nil
	}
	dir, _ := glob.Cut(filepath.Dir(in.point), outer.point)
	return &pb.OuterView{
		View: outer.view, Inner: l.viewsIn(outer), Dir: []byte(outer.root + "/" + dir),
		Point: []byte(in.point), Root: []byte(in.root), OwnPoint: []byte(outer.point), OwnRoot: []byte(outer.root),
	}
}

// mayBeFromTop reports whether a path would count from the top of the tree, if it led into no view.
func (l *locator) mayBeFromTop(path string) bool {
	if filepath.IsAbs(path) || strings.HasPrefix(path, "./") || strings.HasPrefix(path, "../") {
		return false
	}
	here, _ := l.locate(".")
	return here.view == ""
}

// viewBelow returns the view of a subtree if dir lies on the way to it, and dir's path within the tree.
func (l *locator) viewBelow(dir string) (m mount, inTree string) {
	for point, top := range l.ways {
		if inTree, found := strings.CutPrefix(dir+"/", top+"/"); found && strings.HasPrefix(point, dir+"/") {
			if m := l.mounts[point](); m.view != "" {
				return m, inTree
			}
		}
	}
	return mount{}, ""
}

// mountOf returns the innermost view around a path that has no symbolic links.
func (l *locator) mountOf(path string) (m mount, inside string, found bool) {
	for point := path; ; point = filepath.Dir(point) {
		if look := l.mounts[point]; look != nil {
			m = look()
		}
		if found = m.view != ""; found || point == "/" {
			return m, path[len(point):], found
		}
	}
}

// localEntry is what a path is on this machine.
type localEntry struct {
	exists bool
	target string // of a link
}

func (l *locator) look(path string) localEntry {
	e, known := l.local.Get(path)
	if !known {
		target, err := os.Readlink(path)
		e = localEntry{err == nil || errors.Is(err, unix.EINVAL), target}
		l.local.Add(path, e)
	}
	return e
}
