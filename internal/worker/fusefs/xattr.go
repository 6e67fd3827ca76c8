package fusefs

import (
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// GetXAttr implements fuse.RawFileSystem. The kernel also gets ACLs this way.
func (f *FS) GetXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string, out []byte) (uint32, fuse.Status) {
	getxattrs.Inc()
	call := f.begin(cancel, in)
	e, err := f.entry(call, in.NodeId)
	if status := call.finish(err); !status.Ok() {
		return 0, status
	}
	value, found, err := e.Xattr(name)
	switch {
	case err != nil:
		return 0, fuse.EIO
	case !found:
		return 0, fuse.ENODATA
	}
	return fit(out, value)
}

// ListXAttr implements fuse.RawFileSystem. Like a local file system, it shows the
// trusted names only to root.
func (f *FS) ListXAttr(cancel <-chan struct{}, in *fuse.InHeader, out []byte) (uint32, fuse.Status) {
	call := f.begin(cancel, in)
	e, err := f.entry(call, in.NodeId)
	if status := call.finish(err); !status.Ok() {
		return 0, status
	}
	if e.XattrsOmitted() {
		return 0, fuse.EIO
	}
	var list strings.Builder
	for _, x := range e.Xattrs {
		if in.Uid == 0 || !strings.HasPrefix(x.Name, "trusted.") {
			list.WriteString(x.Name + "\x00")
		}
	}
	return fit(out, list.String())
}

func fit(out []byte, value string) (uint32, fuse.Status) {
	if copy(out, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), fuse.OK
}
