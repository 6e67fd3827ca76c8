package loader

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
)

// desk is the memory that the agent shares with one thread of a loader. Both run the same program.
type desk struct {
	// data has a little more than a leg, so that it stays in a core's cache. A decoder is faster with room to spare.
	data   [1<<20 + 2*block.Size]byte
	names  [64 << 10]byte // each ends with a NUL
	orders [256]order
	count  int // of the orders

	thread uint32 // its id
}

// order is an errand on a desk.
type order struct {
	name         int    // in names
	node         uint64 // zero for a name that is only looked up
	offset       int64  // in the file
	data, length int    // The thread clears the length unless it has pushed them.
	watch        int    // 1 asks for one, and the thread puts its number here, or -1
}

const desksSize = list.Hands * unsafe.Sizeof(desk{})

var pageSize = int64(os.Getpagesize())

func mapDesks(fd int) ([]byte, error) {
	desks, err := unix.Mmap(fd, 0, int(desksSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return desks, os.NewSyscallError("mmap", err)
}

func deskAt(desks []byte, hand int) *desk {
	return (*desk)(unsafe.Pointer(&desks[uintptr(hand)*unsafe.Sizeof(desk{})]))
}

// lay makes orders of the first errands, as far as the desk has room.
func (d *desk) lay(errands []list.Errand, lastPages bool, fill func(list.Errand, []byte) bool) {
	const cacheLine = 64
	var names, data int
	d.count = 0
	for _, e := range errands {
		if len(e.Path) >= unix.PathMax {
			e = list.Errand{}
		}
		length := pushable(e, lastPages)
		if d.count == len(d.orders) || names+len(e.Path) >= len(d.names) || data+length > len(d.data) {
			break
		}
		o := order{name: names, node: uint64(e.File.Ino), offset: e.Part.Start, data: data}
		if e.Watch != 0 {
			o.watch = 1
		}
		names += copy(d.names[names:], e.Path)
		d.names[names] = 0
		names++
		if length > 0 && fill(e, d.data[data:data+length]) {
			o.length = length
			data += (length + cacheLine - 1) &^ (cacheLine - 1)
		}
		d.orders[d.count] = o
		d.count++
	}
}

// pushable returns how many of an errand's bytes may be pushed. A push past a file's end would make the file longer.
func pushable(e list.Errand, lastPages bool) int {
	part := e.Part
	switch {
	case part.Start < 0 || part.Start%pageSize != 0 || part.End > e.File.Size || part.Len() <= 0 || part.Len() > block.Size:
		return 0
	case part.End == e.File.Size && lastPages:
		return int(part.Len())
	}
	return int(part.Len() - part.Len()%pageSize)
}
