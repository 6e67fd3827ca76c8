package fusefs

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/worker/helper"
	"farsnap/internal/worker/twins"
)

const (
	// recallTime bounds what a lookup in a layer waits for an answer that it can do without.
	recallTime   = 5 * time.Second
	maxNamedDirs = 4096
)

// lastTwins spares the catalog, since a copy-up asks three times.
type lastTwins struct{ atomic.Pointer[twinsOf] }

type twinsOf struct {
	ino     tree.Ino
	value   string
	partial bool
}

// hasTwins reports whether a copy of the file gets the xattr. No name of a file that the user can't change needs to follow another.
func (f *FS) hasTwins(file *tree.Attr) bool {
	u := f.under
	if u == nil || u.Links == nil || file.Nlink < 2 || file.Mode&unix.S_IFMT != unix.S_IFREG {
		return false
	}
	return file.UID == u.User.UID || u.User.May(file, unix.W_OK)
}

// twinsOf returns the value of twins.Xattr.
func (f *FS) twinsOf(ctx context.Context, ino tree.Ino) (*twinsOf, error) {
	if last := f.under.lastTwins.Load(); last != nil && last.ino == ino {
		return last, nil
	}
	links, more, err := f.under.Links(ctx, ino)
	if err != nil {
		return nil, err
	}
	var ways [][]tree.Entry
	for _, link := range links {
		way, err := f.wayTo(ctx, link)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if err == nil && !slices.ContainsFunc(way[:len(way)-1], f.isClosed) {
			ways = append(ways, way)
		}
	}
	found := &twinsOf{ino, string(f.listOf(ways).Encode()), more}
	for len(found.value) > twins.MaxSize {
		ways = ways[:len(ways)/2]
		found.value, found.partial = string(f.listOf(ways).Encode()), true
	}
	f.under.lastTwins.Store(found)
	return found, nil
}

func (f *FS) isClosed(dir tree.Entry) bool {
	return dir.UID != f.under.User.UID && !f.under.User.May(&dir.Attr, access.Search)
}

// wayTo returns the entries from the view's top down to a name, of which the last has only its link.
// It returns fs.ErrNotExist if the view doesn't show that name.
func (f *FS) wayTo(ctx context.Context, link tree.Link) (way []tree.Entry, _ error) {
	way = append(way, tree.Entry{Link: link})
	for link.Parent != f.root.Ino {
		if link.Parent == tree.Root {
			return nil, fs.ErrNotExist
		}
		dir, err := f.namedDir(ctx, link.Parent)
		if err != nil {
			return nil, err
		}
		way, link = append(way, dir), dir.Link
	}
	way = append(way, f.root)
	slices.Reverse(way)
	for i := 1; i < len(way) && f.view.Pruned(); i++ {
		if _, err := f.view.Lookup(ctx, way[i].Parent, way[i].Name); err != nil {
			return nil, err
		}
	}
	return way, nil
}

// namedDir is find for an entry with its name.
func (f *FS) namedDir(ctx context.Context, ino tree.Ino) (dir tree.Entry, err error) {
	u := f.under
	u.mu.Lock()
	dir, known := u.dirs[ino]
	u.mu.Unlock()
	if known {
		return dir, nil
	} else if dir, err = f.view.Stat(ctx, ino); err != nil {
		return dir, err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.dirs) == maxNamedDirs {
		clear(u.dirs)
	}
	u.dirs[ino] = dir
	return dir, nil
}

func pathOfWay(way []tree.Entry) (name string) {
	for _, e := range way[1:] {
		name = path.Join(name, e.Name)
	}
	return name
}

// listOf leaves out a way with a name that the user can't list and doesn't own, unless all ways have it, and so the job's own.
func (f *FS) listOf(ways [][]tree.Entry) (list twins.List) {
	user, listed := f.under.User, map[tree.Ino]bool{}
	shared := 0
	for isShared := true; isShared && len(ways) > 0; {
		shared++
		isShared = !slices.ContainsFunc(ways, func(way []tree.Entry) bool { return shared >= len(way) || way[shared].Link != ways[0][shared].Link })
	}
	isSecret := func(way []tree.Entry) bool {
		for i := shared; i < len(way); i++ {
			isOwn := way[i-1].UID == user.UID || way[i].IsDir() && way[i].UID == user.UID
			if !isOwn && !user.May(&way[i-1].Attr, access.Read) {
				return true
			}
		}
		return false
	}
	for _, way := range ways {
		if isSecret(way) {
			continue
		}
		list.Paths = append(list.Paths, []byte(pathOfWay(way)))
		for i := 1; i < len(way)-1; i++ {
			if !listed[way[i].Ino] {
				listed[way[i].Ino] = true
				list.Dirs = append(list.Dirs, twinsDir(pathOfWay(way[:i+1]), &way[i].Attr))
			}
		}
	}
	return list
}

func twinsDir(name string, a *tree.Attr) twins.Dir {
	acl, _, _ := a.Xattr(access.ACLXattr) // Without it, the mode lets nobody else in.
	inherited, _, _ := a.Xattr("system.posix_acl_default")
	return twins.Dir{
		Path: []byte(name), Mode: access.Mode(a), UID: a.UID, GID: a.GID, Seconds: a.Mtime.Sec, Nanos: a.Mtime.Nsec, ACL: []byte(acl), Default: []byte(inherited),
	}
}

// recall is for a layer that looks for a copy's original by its handle, once the kernel has forgotten that. FUSE fails each check
// of a file that has no name, with ESTALE. So the kernel first learns a name again. If that fails, or the file has no other name,
// the layer does without the original, and the copy only shows another inode number and count of links.
func (f *FS) recall(c *call) error {
	node := c.in.NodeId
	if node == fuse.FUSE_ROOT_ID || f.howCopied(node)&copiedLinked == 0 {
		return fs.ErrNotExist
	}
	ctx, stop := context.WithTimeout(c, recallTime)
	defer stop()
	var way []tree.Entry
	file, err := f.view.StatInView(ctx, tree.Ino(node))
	if err == nil {
		way, err = f.wayTo(ctx, file.Link)
	}
	if err != nil {
		return fs.ErrNotExist
	}
	cmd := recaller.Command()
	cmd.Env = []string{"FILE=" + path.Join(f.under.Top, pathOfWay(way))} // Other users can read its arguments.
	if cmd.Start() != nil {
		return fs.ErrNotExist
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()
	if cmd.Wait() != nil {
		return fs.ErrNotExist
	}
	return nil
}

// recaller is a process of its own, since an agent that waited for its own view couldn't be killed.
var recaller = helper.Define("farsnap-recall", func([]string) error {
	_, err := os.Lstat(os.Getenv("FILE"))
	return err
})
