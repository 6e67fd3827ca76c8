package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// Push puts blocks in the kernel's cache with NOTIFY_STORE, so that nobody need ask for them.
func (f *FS) Push(blocks <-chan [2]uint64, v View) {
	const header = 16 + 24
	room := make([]byte, bodyOffset+block.Size)
	var file tree.Entry
	for b := range blocks {
		if !f.entries.get(tree.Ino(b[0]), &file) {
			continue
		}
		if n, err := v.ReadAt(f.live, &file, room[bodyOffset:], int64(b[1])); err == nil {
			notice := room[bodyOffset-header : bodyOffset+n]
			at := put(notice, fuse.OutHeader{Length: uint32(len(notice)), Status: -fuse.NOTIFY_STORE_CACHE})
			put(notice[at:], fuse.NotifyStoreOut{Nodeid: b[0], Offset: b[1], Size: uint32(n)})
			_, _ = f.device.Load().Write(notice)
		}
	}
}
