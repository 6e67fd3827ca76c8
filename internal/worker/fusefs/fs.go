// Package fusefs shows a view to the kernel as a FUSE file system.
//
// A view never changes, so the kernel may cache everything for ever, and nothing
// here has state that a restart would lose: node ids are inode numbers, files and
// directories are never opened, and a directory offset counts entries.
package fusefs

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
)

const (
	// forever is in seconds: 68 years.
	forever = math.MaxInt32
	// topNode is the node id of the view's top directory. No inode has it.
	topNode = 1 << 63
)

// Top is the one name in the mount's own root, and leads to the view. The kernel
// makes the root before it knows that there are ACLs, and so never caches the
// root's: every path through it would cost an ordinary user a request.
const Top = "top"

var mountRoot = tree.Entry{Attr: tree.Attr{FileID: tree.FileID{Ino: topNode}, Mode: unix.S_IFDIR | 0o500, Nlink: 1}}

var (
	operations = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "farsnap_fuse_requests_total", Help: "Requests that the kernel has sent to the agent.",
	}, []string{"operation"})
	failedRequests = promauto.NewCounter(prometheus.CounterOpts{
		Name: "farsnap_fuse_failed_requests_total", Help: "Requests that the agent has answered with EIO.",
	})
	lookups   = operations.WithLabelValues("lookup")
	getattrs  = operations.WithLabelValues("getattr")
	getxattrs = operations.WithLabelValues("getxattr")
	readdirs  = operations.WithLabelValues("readdir")
	reads     = operations.WithLabelValues("read")
)

// FS serves one mount.
type FS struct {
	fuse.RawFileSystem // answers ENOSYS, after which the kernel stops asking

	view     *view.View
	root     tree.Entry
	snapshot tree.Snapshot
	entries  entryCache
	failures failures
	browsing browsing
	known    sync.Map // of tree.Link to tree.Entry
	device   *os.File
	requests atomic.Int64
	// beforeWait keeps the mount served while a request waits.
	beforeWait func()

	live context.Context // ends with the mount
	end  context.CancelFunc
}

// New returns the file system of a view of snapshot.
func New(v *view.View, snapshot tree.Snapshot, entries *Entries) *FS {
	f := &FS{RawFileSystem: fuse.NewDefaultRawFileSystem(), view: v, root: v.Root(), snapshot: snapshot, entries: entries.forMount()}
	f.live, f.end = context.WithCancel(context.Background())
	return f
}

// Requests counts what the kernel has asked so far.
func (f *FS) Requests() int64 { return f.requests.Load() }

func (f *FS) ino(node uint64) tree.Ino {
	if node == topNode {
		return f.root.Ino
	}
	return tree.Ino(node)
}

// entry finds a node that the kernel knows.
func (f *FS) entry(ctx context.Context, node uint64) (e tree.Entry, err error) {
	switch node {
	case fuse.FUSE_ROOT_ID:
		return mountRoot, nil
	case topNode:
		return f.root, nil
	}
	if f.entries.get(tree.Ino(node), &e) {
		return e, nil
	}
	if e, err = f.view.Stat(ctx, tree.Ino(node)); err == nil {
		f.entries.put(&e)
	}
	return e, err
}

// introduce tells the kernel of an entry.
func (f *FS) introduce(e *tree.Entry, out *fuse.EntryOut) {
	f.entries.put(e)
	*out = fuse.EntryOut{NodeId: uint64(e.Ino), Generation: e.Gen, EntryValid: forever, AttrValid: forever, Attr: attrOf(&e.Attr)}
}

func attrOf(a *tree.Attr) fuse.Attr {
	major, minor := unix.Major(a.Rdev), unix.Minor(a.Rdev)
	return fuse.Attr{
		Ino: a.Ino.Shown(), Size: uint64(a.Size), Blocks: uint64(a.Blocks), Mode: a.Mode, Nlink: a.Nlink,
		Owner: fuse.Owner{Uid: a.UID, Gid: a.GID},
		Rdev:  minor&0xff | major<<8 | minor&^0xff<<12, // the kernel's 32-bit form
		// The kernel takes these seconds as signed.
		Atime: uint64(a.Mtime.Sec), Atimensec: a.Mtime.Nsec,
		Mtime: uint64(a.Mtime.Sec), Mtimensec: a.Mtime.Nsec,
		Ctime: uint64(a.Ctime.Sec), Ctimensec: a.Ctime.Nsec,
	}
}

// Lookup implements fuse.RawFileSystem.
func (f *FS) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	lookups.Inc()
	if len(name) > unix.NAME_MAX {
		return fuse.Status(unix.ENAMETOOLONG)
	}
	if in.NodeId == fuse.FUSE_ROOT_ID {
		if name != Top {
			return fuse.ENOENT
		}
		f.introduce(&f.root, out)
		out.NodeId = topNode
		return fuse.OK
	}
	call := f.begin(cancel, in)
	e, err := f.lookup(call, tree.Link{Parent: f.ino(in.NodeId), Name: name})
	if errors.Is(err, fs.ErrNotExist) {
		// Unlike ENOENT, node 0 lets the kernel remember the absence.
		*out, err = fuse.EntryOut{EntryValid: forever}, nil
	} else if err == nil {
		if f.introduce(&e, out); e.IsRegular() {
			f.touched()
		}
	}
	return call.finish(err)
}

func (f *FS) lookup(ctx context.Context, name tree.Link) (tree.Entry, error) {
	e, err := f.view.Lookup(ctx, name.Parent, name.Name)
	if err != nil {
		if known, found := f.known.Load(name); found {
			return known.(tree.Entry), nil
		}
	}
	return e, err
}

// Know keeps lookups of an entry from ever failing, and reports whether that is new.
// The kernel looks up a cached name again for mkdir and after ESTALE. If that fails,
// older kernels remove all that is mounted at or below the name, in every namespace.
func (f *FS) Know(e tree.Entry) bool {
	_, old := f.known.LoadOrStore(e.Link, e)
	return !old
}

// GetAttr implements fuse.RawFileSystem.
func (f *FS) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	getattrs.Inc()
	call := f.begin(cancel, &in.InHeader)
	e, err := f.entry(call, in.NodeId)
	*out = fuse.AttrOut{AttrValid: forever, Attr: attrOf(&e.Attr)}
	return call.finish(err)
}

// Readlink implements fuse.RawFileSystem.
func (f *FS) Readlink(cancel <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	call := f.begin(cancel, in)
	e, err := f.entry(call, in.NodeId)
	return []byte(e.Target), call.finish(err)
}

// StatFs implements fuse.RawFileSystem. The tree's size in bytes isn't known.
func (f *FS) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Files: uint64(f.snapshot.Entries), Bsize: 4096, Frsize: 4096, NameLen: unix.NAME_MAX}
	return fuse.OK
}

// Open tells the kernel to open files without asking.
func (*FS) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.ENOSYS }

// Flush tells the kernel to close files without asking.
func (*FS) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }
