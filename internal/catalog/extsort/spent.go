package extsort

import (
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// spent frees the blocks of a run that one merge has read.
type spent struct {
	own  []block // that no other merge reads, and that aren't yet freed
	read int     // of those
}

// spentOf is for a merge that ends at hi, and whose range has run[start:]. The merge before it reads
// on until it finds a key that is too high, perhaps in run[start]. The one after it begins with the
// last block that starts below hi.
func spentOf(run []block, start int, hi []byte) spent {
	end := len(run)
	if len(hi) > 0 {
		end = sort.Search(len(run), func(i int) bool { return run[i].first >= string(hi) }) - 1
	}
	if start+1 >= end {
		return spent{}
	}
	return spent{own: run[start+1 : end]}
}

// note takes each block once it is in memory. Blocks that lie together are freed together.
func (s *spent) note(file vfs.File, b block) {
	if s.read == len(s.own) || s.own[s.read].offset != b.offset {
		return
	}
	s.read++
	start, end := s.own[0].offset, b.offset+int64(b.length)
	if s.read < len(s.own) && s.own[s.read].offset == end && end-start < writeBytes {
		return
	}
	// On a file system without holes, the space is free only at Close.
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start)
	s.own, s.read = s.own[s.read:], 0
}
