package fusefs

import (
	"context"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

// seek answers SEEK_DATA and SEEK_HOLE, the only kinds that the kernel passes on. A seek holds its inode's
// lock, and no signal ends another's wait for that. So it waits only briefly for the file's entry.
func (f *FS) seek(c *call, out []byte) (int, error) {
	if !f.entries.get(tree.Ino(c.in.NodeId), &c.entry) {
		brief, stop := context.WithTimeout(c, lockedTime)
		defer stop()
		if f.find(brief, c.in.NodeId, &c.entry) != nil && !c.assumeNoHoles() {
			if err := f.find(c, c.in.NodeId, &c.entry); err != nil {
				return 0, err
			}
		}
	}
	offset, found := c.sought()
	if !found {
		return 0, refusal(unix.ENXIO)
	}
	return put(out, fuse.LseekOut{Offset: uint64(offset)}), nil
}

// assumeNoHoles makes up a seek's entry from the kernel's copy of the file's size. lseek may show holes as data.
func (c *call) assumeNoHoles() (ok bool) {
	t := thread(c.in.Pid)
	by := t.settle().systemCall()
	stat, err := cachedStat(unix.AT_FDCWD, t.link(by.args[0]))
	c.entry = tree.Entry{Attr: tree.Attr{Size: int64(stat.Size)}}
	return err == nil && by.number == unix.SYS_LSEEK
}

// sought returns where in c.entry a seek ends.
func (c *call) sought() (offset int64, found bool) {
	in := (*fuse.LseekIn)(unsafe.Pointer(&c.in))
	if in.Whence == unix.SEEK_HOLE {
		return c.entry.SeekHole(int64(in.Offset))
	}
	return c.entry.SeekData(int64(in.Offset))
}
