package catalog

import (
	"math/rand/v2"
	"slices"
	"sync"

	"farsnap/internal/model/tree"
)

// maxDeaths bounds what deaths remembers, to 32 MiB.
const maxDeaths = 4 << 20

// DeathMark is a place in the list that Deaths reads. Each opening of a catalog begins another List, which is never zero.
type DeathMark struct{ List, At uint64 }

// deaths has the last inodes of the files that reclaiming has dropped a version of.
type deaths struct {
	mu     sync.Mutex
	first  DeathMark
	inodes []tree.Ino
}

// note takes a version of a name that no snapshot shows any more.
func (d *deaths) note(value []byte) {
	var a tree.Attr
	if len(value) == 0 || decodeAttr(value, &a) != nil || !a.IsRegular() {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.first.List == 0 { // Nobody reads the list.
		return
	} else if len(d.inodes) == maxDeaths {
		d.inodes, d.first.At = slices.Delete(d.inodes, 0, maxDeaths/8), d.first.At+maxDeaths/8
	}
	d.inodes = append(d.inodes, a.Ino)
}

// Deaths returns, in order, up to so many inodes whose stubs may have ceased to be Live since a mark, and the next
// mark. If it doesn't reach back that far it returns none, and the mark of the present.
func (c *Catalog) Deaths(since DeathMark, most int) (inodes []tree.Ino, next DeathMark, reaches bool) {
	d := &c.deaths
	d.mu.Lock()
	if d.first.List == 0 {
		d.first.List = rand.Uint64() | 1
	}
	next = DeathMark{d.first.List, d.first.At + uint64(len(d.inodes))}
	if reaches = since.List == next.List && since.At >= d.first.At && since.At <= next.At; reaches {
		next.At = min(next.At, since.At+uint64(most))
		inodes = slices.Clone(d.inodes[since.At-d.first.At : next.At-d.first.At])
	}
	d.mu.Unlock()
	slices.Sort(inodes)
	return slices.Compact(inodes), next, reaches
}
