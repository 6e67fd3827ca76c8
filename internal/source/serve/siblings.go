package serve

import (
	"sync/atomic"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A fill asks for a directory's files together, and listing ten of them costs less than looking one up.
// So the second look-up in a directory lists it.

const (
	// siblingSlots take about 200 bytes each.
	siblingSlots = 1 << 18
	// dirSlots are few, so that reads at random seldom meet a directory twice.
	dirSlots = 256
	// maxListed bounds what a listing can waste.
	maxListed = 256
)

// located is where a snapshot has a file.
type located struct {
	snapshot tree.Version
	stub     tree.Stub
	link     tree.Link
	ref      driver.Ref // without its Path
}

// visit is a directory in which files have been looked up.
type visit struct {
	snapshot tree.Version
	dir      tree.Ino
	lookups  atomic.Int64
}

// siblings has the files of directories that have just been listed. Each number has one slot, and the latest keeps it.
type siblings struct {
	files [siblingSlots]atomic.Pointer[located]
	dirs  [dirSlots]atomic.Pointer[visit]
}

func (s *siblings) get(snapshot tree.Version, stub tree.Stub) *located {
	if l := s.files[slotOf(stub.Ino)%siblingSlots].Load(); l != nil && l.snapshot == snapshot && l.stub == stub {
		return l
	}
	return nil
}

func (s *siblings) add(l *located) { s.files[slotOf(l.stub.Ino)%siblingSlots].Store(l) }

// worthListing counts a look-up in a directory.
func (s *siblings) worthListing(snapshot tree.Version, dir tree.Ino) bool {
	slot := &s.dirs[slotOf(dir)%dirSlots]
	v := slot.Load()
	if v == nil || v.snapshot != snapshot || v.dir != dir {
		v = &visit{snapshot: snapshot, dir: dir}
		slot.Store(v)
	}
	return v.lookups.Add(1) == 2
}

// slotOf spreads numbers that differ only in their high bits, as those of file systems' allocation groups do.
func slotOf(ino tree.Ino) uint64 { return uint64(ino) * 0x9e3779b97f4a7c15 >> 40 }
