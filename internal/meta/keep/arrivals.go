package keep

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
)

// A move or a changed link can bring a rule more old files than it has room for, and their versions don't tell
// them from those that it had. So it can leave out the names that have arrived since it last fitted.
//
// A catalog knows when each name came, however many there are, but takes all that it got in one catch-up for equally new.
// So the rule first tries without the few that it has noted, which the state has for the next leader.
//
// A catalog that got its whole tree since then can't tell any of its first names apart, and the rule keeps them all. The stores
// ask only about marked blocks, and an outgrown rule marks none. So it covers what it had, and keeps the room that it was promised.
// That ends once another rule marks any of those files, since it would go on covering them after that rule's end.

const maxArrivals = 32

// omission is which names the index leaves out of an outgrown rule.
type omission int

const (
	noNames omission = iota
	notedArrivals
	allArrivals
)

func hashOf(link tree.Link) uint32 {
	return uint32(xxh3.HashString(fmt.Sprintf("%d/%s", link.Parent, link.Name)))
}

// hasNoted also knows a hash that is only read. Its seed just flips bits of a short name, so it can be that of a name in the next directory too.
func (r *rule) hasNoted(link tree.Link) bool {
	return slices.Contains(r.arrivals, hashOf(link)) || slices.Contains(r.arrivals, uint32(xxh3.HashStringSeed(link.Name, uint64(link.Parent))))
}

// noteArrival takes a name that the rule has read, as it was and as it is.
func (r *rule) noteArrival(link tree.Link, old, now *tree.Attr) {
	leadsElsewhere := now.Mode != 0 && now.Ino != old.Ino
	if now.IsSymlink() {
		leadsElsewhere = now.Target != old.Target
	}
	newContents := now.IsRegular() && now.Stub().Version.Number > r.fitted
	if leadsElsewhere && !newContents && len(r.arrivals) < maxArrivals && !slices.Contains(r.arrivals, hashOf(link)) {
		r.arrivals = append(slices.Clip(r.arrivals), hashOf(link)) // The state may share them.
	}
}

// leavesOut takes an entry of that reader's snapshot.
func (r *rule) leavesOut(in *catalog.Reader, e *tree.Entry) (_ bool, err error) {
	if r.omits == allArrivals {
		if r.origin == 0 {
			if r.origin, err = in.Origin(); err != nil {
				return false, err
			}
		}
		return in.LinkedAfter(e, max(r.upTo, r.origin))
	}
	return r.omits == notedArrivals && r.hasNoted(e.Link), nil
}

// reliesOnMarks reports whether the index may have more of the rule's files than it has room for.
func (r *rule) reliesOnMarks() bool { return r.origin > r.upTo && r.promised > 0 }

// noteMarkingLocked takes the files that are about to be marked, while the snapshot is open. Rules that rely on their marks lose their promise.
func (t *term) noteMarkingLocked(files []file) error {
	for _, r := range t.ordered {
		for i := 0; i < len(files) && r.reliesOnMarks(); i++ {
			if covered, err := t.index.coversFor(r, files[i].stub, time.Now().Add(coverPatience)); err != nil {
				return err
			} else if covered {
				r.promised = 0
			}
		}
	}
	return nil
}
