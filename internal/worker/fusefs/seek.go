package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// seek answers SEEK_DATA and SEEK_HOLE, the only kinds that the kernel passes on.
func (f *FS) seek(c *call, in *fuse.LseekIn, out []byte) (int, error) {
	if err := f.find(c, c.in.NodeId, &c.entry); err != nil {
		return 0, err
	}
	next := c.entry.SeekData
	if in.Whence == unix.SEEK_HOLE {
		next = c.entry.SeekHole
	}
	offset, ok := next(int64(in.Offset))
	if !ok {
		return 0, refusal(unix.ENXIO)
	}
	return put(out, fuse.LseekOut{Offset: uint64(offset)}), nil
}
