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
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/worker/mounts"
)

const (
	// forever is in seconds: 68 years.
	forever = math.MaxInt32
	// topNode is the node id of the view's top directory. No inode has it.
	topNode = 1 << 63
	// anchorNode is that of Anchor.
	anchorNode = topNode + 1
	// primerNode is that of mounts.Primer.
	primerNode = topNode + 2
)

// Top is the name in the mount's own root that leads to the view. The kernel
// makes the root before it knows that there are ACLs, and so never caches the
// root's: every path through it would cost an ordinary user a request.
const Top = "top"

// Anchor is an empty directory beside Top, with a longer name: see mounts.MakeWay.
const Anchor = "anchor"

// isFrame reports whether a node is one of those that lie outside the view.
func isFrame(node uint64) bool {
	return node == fuse.FUSE_ROOT_ID || node == anchorNode || node == primerNode
}

var mountRoot = tree.Entry{Attr: tree.Attr{FileID: tree.FileID{Ino: topNode}, Mode: unix.S_IFDIR | 0o500, Nlink: 1}}

var primer = tree.Entry{Attr: tree.Attr{FileID: tree.FileID{Ino: primerNode}, Mode: unix.S_IFREG | 0o400, Nlink: 1}}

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

// View is what a mount needs of a view.View. A method must call its context's Done before
// it waits, and may keep neither that context nor an entry.
type View interface {
	Root() tree.Entry
	Pruned() bool
	Lookup(ctx context.Context, dir tree.Ino, name string) (tree.Entry, error)
	Stat(ctx context.Context, ino tree.Ino) (tree.Entry, error)
	StatInView(ctx context.Context, ino tree.Ino) (tree.Entry, error)
	ReadDir(ctx context.Context, dir tree.Ino, offset int64, yield func(*tree.Entry) bool) error
	ReadNames(ctx context.Context, dir tree.Ino, offset int64, yield func(*tree.Entry) bool) error
	ReadAt(ctx context.Context, file *tree.Entry, p []byte, offset int64) (int, error)
	ReadTimeout() time.Duration
}

// FS serves one mount.
type FS struct {
	view      View
	root      tree.Entry
	snapshot  tree.Snapshot
	entries   entryCache
	unlocker  unlocker
	browsing  browsing
	linksBare bool                   // see LookUpLinks
	admit     func(access.User) bool // nil unless a guard needs it
	topACL    string                 // of a guard
	known     sync.Map               // of tree.Link to tree.Entry
	inTheWay  sync.Map               // of pageUser to *reader: see askToGiveWay
	overlays  func(thread int) []uint64
	under     *underLayer // nil unless a layer lies over the view
	device    atomic.Pointer[os.File]
	ledger    *ledger // nil if the kernel can send requests again
	waiting   waiting
	cached    cached
	dev       uint64
	report    func(Failure)
	lease     *lease.Lease // may be nil
	offered   atomic.Int64 // see mayIntroduce

	requests, uses atomic.Int64
	loader         atomic.Pointer[Loader]
	reader         atomic.Uint32 // the thread of the latest read

	live   context.Context // ends with the mount
	end    context.CancelFunc
	served chan struct{} // closed when Serve returns
}

// New returns the file system of a view of snapshot.
func New(v View, snapshot tree.Snapshot, entries *Entries) *FS {
	f := &FS{view: v, root: v.Root(), snapshot: snapshot, entries: entries.forMount(), report: func(Failure) {}, overlays: func(int) []uint64 { return nil }}
	f.Share(NewLoad(0))
	f.served = make(chan struct{})
	f.live, f.end = context.WithCancel(context.Background())
	return f
}

// Live returns a context that ends with the mount.
func (f *FS) Live() context.Context { return f.live }

// Requests counts what the kernel has asked so far.
func (f *FS) Requests() int64 { return f.requests.Load() }

// Activity returns a number that changes while programs use the view, if only by waiting for it.
func (f *FS) Activity() int64 {
	if f.waiting.any() {
		return f.uses.Add(1)
	}
	return f.uses.Load()
}

// count doesn't take the kernel's tidying for use, or the questions of disk tools.
func (f *FS) count(in *fuse.InHeader) {
	f.requests.Add(1)
	switch {
	case in.Opcode == opStatFs, in.Opcode == opForget, in.Opcode == opBatchForget, isFrame(in.NodeId):
	default:
		f.uses.Add(1)
	}
}

func (f *FS) ino(node uint64) tree.Ino {
	if node == topNode {
		return f.root.Ino
	}
	return tree.Ino(node)
}

func (f *FS) node(ino tree.Ino) uint64 {
	if ino == f.root.Ino {
		return topNode
	}
	return uint64(ino)
}

// find gets the entry of a node.
func (f *FS) find(ctx context.Context, node uint64, e *tree.Entry) (err error) {
	switch {
	case node == primerNode:
		*e = primer
	case isFrame(node):
		*e = mountRoot
	case node == topNode:
		*e = f.root
	case !f.entries.get(tree.Ino(node), e):
		if *e, err = f.view.Stat(ctx, tree.Ino(node)); err == nil {
			f.entries.put(e)
		}
	}
	return err
}

// introduce returns what tells the kernel of an entry.
func (f *FS) introduce(e *tree.Entry) fuse.EntryOut {
	f.entries.put(e)
	return fuse.EntryOut{NodeId: uint64(e.Ino), Generation: e.Gen, EntryValid: forever, AttrValid: forever, Attr: attrOf(&e.Attr)}
}

func attrOf(a *tree.Attr) fuse.Attr {
	major, minor := unix.Major(a.Rdev), unix.Minor(a.Rdev)
	return fuse.Attr{
		Ino: a.Ino.Shown(), Size: uint64(a.Size), Blocks: uint64(a.Blocks), Mode: access.Mode(a), Nlink: a.Nlink,
		Owner: fuse.Owner{Uid: a.UID, Gid: a.GID},
		Rdev:  minor&0xff | major<<8 | minor&^0xff<<12, // the kernel's 32-bit form
		// The kernel takes these seconds as signed.
		Atime: uint64(a.Mtime.Sec), Atimensec: a.Mtime.Nsec,
		Mtime: uint64(a.Mtime.Sec), Mtimensec: a.Mtime.Nsec,
		Ctime: uint64(a.Ctime.Sec), Ctimensec: a.Ctime.Nsec,
	}
}

func (f *FS) lookup(c *call, name string, out []byte) (n int, err error) {
	lookups.Inc()
	switch {
	case len(name) > tree.MaxName:
		return 0, refusal(unix.ENAMETOOLONG)
	case c.in.NodeId == fuse.FUSE_ROOT_ID && name == Top:
		top := f.introduce(&f.root)
		top.NodeId, top.AttrValid = topNode, f.attrValid(topNode)
		return put(out, top), nil
	case c.in.NodeId == fuse.FUSE_ROOT_ID && name == Anchor:
		return put(out, fuse.EntryOut{NodeId: anchorNode, EntryValid: forever, AttrValid: forever, Attr: attrOf(&mountRoot.Attr)}), nil
	case c.in.NodeId == fuse.FUSE_ROOT_ID && name == mounts.Primer:
		return put(out, fuse.EntryOut{NodeId: primerNode, EntryValid: forever, AttrValid: forever, Attr: attrOf(&primer.Attr)}), nil
	case isFrame(c.in.NodeId):
		return 0, refusal(unix.ENOENT)
	case name == "." || name == "..":
		return f.lookupHandle(c, name, out)
	}
	if err := f.holdIfSentBack(c); err != nil {
		return 0, err
	}
	link := tree.Link{Parent: f.ino(c.in.NodeId), Name: name}
	c.entry, err = f.child(c, link)
	if err != nil && errors.Is(context.Cause(c.current()), errUnlock) {
		f.sendBack(c, link)
		return 0, refusal(unix.ESTALE)
	} else if errors.Is(err, fs.ErrNotExist) && len(name) > unix.NAME_MAX { // as most sources would say
		return 0, refusal(unix.ENAMETOOLONG)
	} else if errors.Is(err, fs.ErrNotExist) {
		// Unlike ENOENT, node 0 lets the kernel remember the absence.
		return put(out, fuse.EntryOut{EntryValid: forever}), nil
	} else if err != nil {
		return 0, err
	}
	if c.entry.IsRegular() {
		f.touched()
	}
	return put(out, f.introduce(&c.entry)), nil
}

func (f *FS) child(c *call, name tree.Link) (tree.Entry, error) {
	e, err := f.view.Lookup(c.lookupContext(), name.Parent, name.Name)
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

func (f *FS) getAttr(c *call, out []byte) (int, error) {
	getattrs.Inc()
	if err := f.checkGuard(c); err != nil {
		return 0, err
	} else if err := f.holdIfSentBack(c); err != nil {
		return 0, err
	} else if f.isWrong(c.in.NodeId) {
		return 0, lease.ErrWrong
	}
	err := f.find(c, c.in.NodeId, &c.entry)
	return put(out, fuse.AttrOut{AttrValid: f.attrValid(c.in.NodeId), Attr: attrOf(&c.entry.Attr)}), err
}

func (f *FS) readlink(c *call, out []byte) (int, error) {
	if f.isWrong(c.in.NodeId) {
		return 0, lease.ErrWrong
	}
	err := f.find(c, c.in.NodeId, &c.entry)
	return copy(out, c.entry.Target), err
}

// statFs counts a block for each of the snapshot's entries. Nothing sums the tree's bytes,
// and disk tools pass over a file system of no size.
func (f *FS) statFs() fuse.StatfsOut {
	entries := uint64(f.snapshot.Entries)
	return fuse.StatfsOut{Blocks: entries, Files: entries, Bsize: 4096, Frsize: 4096, NameLen: tree.MaxName}
}
