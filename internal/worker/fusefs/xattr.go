package fusefs

import (
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/reader/lease"
	"farsnap/internal/worker/twins"
)

// getXAttr is also how the kernel gets ACLs.
func (f *FS) getXAttr(c *call, name string, room uint32, out []byte) (int, error) {
	getxattrs.Inc()
	if c.in.NodeId == topNode && name == access.ACLXattr && f.topACL != "" {
		return fit(f.topACL, room, out)
	} else if f.isWrong(c.in.NodeId) {
		return 0, lease.ErrWrong
	}
	if err := f.find(c, c.in.NodeId, &c.entry); err != nil {
		return 0, err
	}
	if name == twins.Xattr && f.hasTwins(&c.entry.Attr) {
		found, err := f.twinsOf(c, c.entry.Ino)
		if err != nil {
			return 0, err
		}
		return fit(found.value, room, out)
	}
	value, found, err := c.entry.Xattr(name)
	switch {
	case err != nil:
		return 0, refusal(unix.EIO)
	case !found:
		return 0, refusal(unix.ENODATA)
	}
	return fit(value, room, out)
}

// listXAttr shows the trusted names only to root, like a local file system.
func (f *FS) listXAttr(c *call, room uint32, out []byte) (int, error) {
	if f.isWrong(c.in.NodeId) {
		return 0, lease.ErrWrong
	}
	if err := f.find(c, c.in.NodeId, &c.entry); err != nil {
		return 0, err
	}
	if c.entry.XattrsOmitted() {
		return 0, refusal(unix.EIO)
	}
	withTwins, err := f.checkCopyUp(c)
	if err != nil {
		return 0, err
	}
	var list strings.Builder
	if withTwins {
		list.WriteString(twins.Xattr + "\x00")
	}
	for _, x := range c.entry.Xattrs {
		if !strings.HasPrefix(x.Name, "trusted.") || thread(c.in.Pid).isRoot() {
			list.WriteString(x.Name + "\x00")
		}
	}
	return fit(list.String(), room, out)
}

// fit answers with a value, or with its size if the caller gave no room.
func fit(value string, room uint32, out []byte) (int, error) {
	switch {
	case room == 0:
		return put(out, fuse.GetXAttrOut{Size: uint32(len(value))}), nil
	case len(value) > int(room):
		return 0, refusal(unix.ERANGE)
	}
	return copy(out, value), nil
}
