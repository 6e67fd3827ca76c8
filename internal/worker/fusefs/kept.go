package fusefs

import (
	"fmt"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// A read, and a seek from a file's end, ask for attributes that have expired, and then use only the kernel's
// copy. That is still right, so they can be answered without the file's entry. The seek must be: it holds the
// inode's lock, and no signal ends another's wait for that.

// asksOfOpenFile reports whether the request is for attributes, by a call on an open file.
func (c *call) asksOfOpenFile() bool {
	return c.in.Opcode == opGetAttr && (*fuse.GetAttrIn)(unsafe.Pointer(&c.in)).Flags()&fuse.FUSE_GETATTR_FH != 0
}

// keepAttrs returns an answer that leaves the kernel's copy as it is, if the call is a read or a seek.
// The kernel drops attributes that were asked for before an invalidation.
func (f *FS) keepAttrs(c *call, by fileCall) (out fuse.AttrOut, ok bool) {
	if !by.seeks && by.part.Len() == 0 {
		return out, false
	}
	size, ok := c.cachedSize(by.fd)
	f.invalidate(fuse.NotifyInvalInodeOut{Ino: c.in.NodeId, Off: -1})
	return fuse.AttrOut{Attr: fuse.Attr{Mode: unix.S_IFREG, Size: size}}, ok
}

// cachedSize returns the kernel's copy of the size of a file that the request's thread has open.
func (c *call) cachedSize(fd int32) (size uint64, ok bool) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/fd/%d", c.in.Pid, fd), unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat)
	return stat.Size, err == nil
}

// answerUnknown answers a seek or a cached read of a file whose entry only a catalog node has.
func (f *FS) answerUnknown(c *call) (out fuse.AttrOut, ok bool) {
	if !c.asksOfOpenFile() || f.entries.get(tree.Ino(c.in.NodeId), &c.entry) {
		return out, false
	}
	by := c.fileCall()
	out, ok = f.keepAttrs(c, by)
	for start, end := by.part.Start, min(by.part.End, int64(out.Size)); ok && start < end; {
		piece := tree.Range{Start: start, End: start + min(block.Size, end-start)}
		ok, start = f.hasCached(c, piece), piece.End
	}
	return out, ok
}
