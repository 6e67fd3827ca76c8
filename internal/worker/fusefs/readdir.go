package fusefs

import (
	"encoding/binary"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

// A file that is listed with its attributes costs the kernel an inode, which is
// most of what a listing costs. One that is listed without costs a lookup, several
// times as much, but only if the job touches it. So listings are bare, without the
// attributes of regular files, while the job seems to want only names.
const (
	// A touch shows only as a lookup, so full listings too leave one file in so many bare.
	probeEvery = 256
	// bareAfter is how many files, in earlier directories, must go without a touch.
	bareAfter = 4 * probeEvery
	// maxBareDirs bounds the bare listings that the kernel is left to keep.
	maxBareDirs = 32768
)

// browsing is what the job has done since it last touched a file.
type browsing struct {
	mu       sync.Mutex
	files    int // listed
	probed   int // files, at the last probe
	bare     bool
	bareDirs []uint64
}

// LookUpLinks has the kernel look up each name by which it comes to a file that has several. Call it before Serve.
func (f *FS) LookUpLinks() { f.linksBare = true }

// readDir answers READDIRPLUS. Offsets 0 and 1 are "." and "..".
func (f *FS) readDir(c *call, room []byte) (int, error) {
	readdirs.Inc()
	in := &c.in
	if isFrame(in.NodeId) {
		return 0, nil // Tools that scan the disk have no business in the view.
	}
	out := fuse.NewDirEntryList(room, in.Offset)
	dots := [...]fuse.DirEntry{{Name: ".", Mode: unix.S_IFDIR}, {Name: "..", Mode: unix.S_IFDIR}}
	if in.Offset < uint64(len(dots)) {
		dir := &c.entry
		if err := f.find(c, in.NodeId, dir); err != nil {
			return 0, err
		}
		dots[0].Ino, dots[1].Ino = dir.Ino.Shown(), dir.Parent.Shown()
		if in.NodeId == topNode {
			dots[1].Ino = dir.Ino.Shown()
		}
		for _, dot := range dots[in.Offset:] {
			out.AddDirLookupEntry(dot)
		}
	}
	bare, probe := f.beginListing(in)
	list, files := f.view.ReadDir, 0
	if bare {
		list = f.view.ReadNames
	}
	err := list(c, f.ino(in.NodeId), int64(out.Offset)-int64(len(dots)), func(e *tree.Entry) bool {
		slot := out.AddDirLookupEntry(fuse.DirEntry{Name: e.Name, Mode: e.Mode, Ino: e.Ino.Shown()})
		if slot == nil {
			return false
		}
		if e.IsRegular() {
			if files++; bare || probe && files == 1 || f.linksBare && e.Nlink > 1 {
				return true
			}
		}
		if f.mayIntroduce(f.ino(in.NodeId), e) {
			*slot = f.introduce(e)
		}
		return true
	})
	f.browsing.listed(files, probe)
	return len(out.Bytes()), err
}

// beginListing says whether all files of this reply are to be bare, or the first.
func (f *FS) beginListing(in *fuse.ReadIn) (bare, probe bool) {
	b := &f.browsing
	b.mu.Lock()
	defer b.mu.Unlock()
	// Many programs read all of a directory before they touch any of it.
	if in.Offset == 0 && b.files >= bareAfter {
		if len(b.bareDirs) == maxBareDirs {
			f.dropBareLocked()
		}
		b.bare, b.bareDirs = true, append(b.bareDirs, in.NodeId)
	}
	return b.bare, b.files-b.probed >= probeEvery
}

func (b *browsing) listed(files int, probe bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if probe && files > 0 {
		b.probed = b.files
	}
	b.files += files
}

// touched notes the lookup of a regular file.
func (f *FS) touched() {
	b := &f.browsing
	b.mu.Lock()
	defer b.mu.Unlock()
	b.files, b.probed, b.bare = 0, 0, false
	if len(b.bareDirs) > 0 {
		f.dropBareLocked()
	}
}

// dropBareLocked has the kernel forget the bare listings. It would list from them
// again, so that `du` after `find` would cost a lookup for every file.
func (f *FS) dropBareLocked() {
	dirs := f.browsing.bareDirs
	f.browsing.bareDirs = nil
	go func() {
		for _, dir := range dirs {
			f.invalidate(fuse.NotifyInvalInodeOut{Ino: dir})
		}
	}()
}

// invalidate does nothing if the kernel has forgotten the node, or the mount has ended.
func (f *FS) invalidate(what fuse.NotifyInvalInodeOut) { _ = f.notify(what) }

// notify is invalidate, and fails with ENOENT if the kernel has forgotten the node.
func (f *FS) notify(what fuse.NotifyInvalInodeOut) error {
	_, err := f.device.Load().Write(noticeOf(what))
	return err
}

func noticeOf(what fuse.NotifyInvalInodeOut) []byte {
	notice := struct {
		fuse.OutHeader
		fuse.NotifyInvalInodeOut
	}{NotifyInvalInodeOut: what}
	notice.OutHeader = fuse.OutHeader{Length: uint32(binary.Size(notice)), Status: -fuse.NOTIFY_INVAL_INODE}
	message, _ := binary.Append(nil, binary.NativeEndian, &notice) // Numbers always encode.
	return message
}
