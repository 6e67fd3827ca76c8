package catalog

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"

	"farsnap/internal/model/tree"
)

// DirVersions names the contents of one snapshot's directories, so that a listing that
// was cached for one snapshot can serve the others that have the same.
type DirVersions struct {
	snapshot tree.Version
	changes  *dirChanges // nil if none cover the snapshot
}

// DirVersions returns those of a snapshot, or ErrNoSnapshot.
func (c *Catalog) DirVersions(v tree.Version) (DirVersions, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := firstFrom(c.snapshots, v.Number); i == len(c.snapshots) || c.snapshots[i].Version() != v {
		return DirVersions{}, fmt.Errorf("%w: %d", ErrNoSnapshot, v.Number)
	}
	if c.dirChanges == nil || v.Number <= c.dirChanges.base.Number {
		return DirVersions{snapshot: v}, nil
	}
	return DirVersions{v, c.dirChanges}, nil
}

// Of returns a directory's version. If that is the same in two snapshots, so are all
// of the directory's entries. The converse usually holds.
func (d DirVersions) Of(dir tree.Ino) tree.Version {
	if d.changes == nil {
		return d.snapshot
	}
	base, age := d.changes.base, d.snapshot.Number-d.changes.base.Number
	for bucket := d.changes.bucket(dir).Load(); ; bucket >>= ageBits {
		switch changed := bucket & maxAge; {
		case changed == forgotten:
			return d.snapshot
		case changed == 0:
			return base
		case changed <= age:
			return tree.Version{Number: base.Number + changed, Tag: d.changes.tag}
		}
	}
}

const (
	// An age is a snapshot's number less the base's.
	ageBits = 16
	maxAge  = math.MaxUint16
	// forgotten stands for a bucket's earlier changes, once it has had more than three.
	forgotten = maxAge

	// A tree has a bucket of 8 bytes for so many entries, up to 64 MiB of them.
	entriesPerBucket = 16
	minBucketBits    = 10
	maxBucketBits    = 23
)

// dirChanges notes which snapshots changed which directories, for the snapshots that
// were built one on another since a base. It is in memory only, and has a fixed size:
// directories share buckets by a hash. A bucket holds the ages of its last changes,
// the newest in its lowest bits.
//
// A change is noted before its snapshot is committed, and no note for a later batch has
// an age as low as that snapshot's. So if the last age in a bucket that isn't past
// snapshot S is A, its directories are the same in every snapshot from A to S. A needless
// note, from another directory or an abandoned batch, only splits such a run.
type dirChanges struct {
	base    tree.Version
	tag     uint64 // random: after a rollback, numbers name other trees
	buckets []atomic.Uint64
	shift   int

	// These belong to the open batch.
	tip   tree.Version // the last snapshot committed
	begun uint64       // its own number
}

// dirChangesFor returns where a batch must note its changes: nowhere in a seed, or below the newest.
func (c *Catalog) dirChangesFor(base tree.Snapshot, number uint64) *dirChanges {
	c.mu.Lock()
	defer c.mu.Unlock()
	d := c.dirChanges
	shift := 64 - min(max(bits.Len64(uint64(base.Entries/entriesPerBucket)), minBucketBits), maxBucketBits)
	switch {
	case base.Number == 0 || number < newestOf(c.snapshots).Number || number-base.Number >= forgotten:
		d = nil
	case d == nil || d.tip != base.Version() || number-d.base.Number >= forgotten || shift < d.shift-1:
		// Snapshots were taken back, ages would overflow, or the tree has outgrown the buckets.
		d = &dirChanges{base: base.Version(), tag: rand.Uint64(), buckets: make([]atomic.Uint64, 1<<(64-shift)), shift: shift, tip: base.Version()}
		fallthrough
	default:
		d.begun = number
	}
	c.dirChanges = d
	return d
}

func (d *dirChanges) bucket(dir tree.Ino) *atomic.Uint64 {
	const golden = 0x9e3779b97f4a7c15
	return &d.buckets[uint64(dir)*golden>>d.shift]
}

// note records that the open batch writes a record. Its writers may call it at once:
// all that see the same old bucket store the same new one.
func (d *dirChanges) note(key []byte) {
	if d == nil || key[0] != NamesSpace {
		return
	}
	bucket, age := d.bucket(inoAt(key[1:])), d.begun-d.base.Number
	old := bucket.Load()
	if old&maxAge == age {
		return
	}
	next := old<<ageBits | age
	if next>>(64-ageBits) != 0 {
		next |= forgotten << (64 - ageBits)
	}
	bucket.Store(next)
}

// committed records that the open batch has become s.
func (d *dirChanges) committed(s tree.Snapshot) {
	if d != nil {
		d.tip = s.Version()
	}
}
