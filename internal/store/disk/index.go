package disk

import (
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/base/pebbledb"
	"farsnap/internal/model/block"
)

// Without a log, Pebble comes back from a crash as it was at some earlier
// moment. So a segment's or a label's key, written last, vouches for the keys
// that came from it.
const (
	blockPrefix         = 'b' // ID -> location
	claimPrefix         = 'c' // ID, claim -> the length at which the frame is counted
	digestPrefix        = 'd' // group -> Digest
	extentPrefix        = 'e' // salt -> reach
	memberPrefix        = 'g' // group, ID -> nothing
	groupedKey          = 'v' // -> place.Grouping; present once the last three are made
	labelledBytesKey    = 't' // -> the size of all labelled frames
	oldLabelledBytesKey = 'k' // present until the totals of an earlier release have been made again
	tallyPrefix         = 'j' // salt -> tallyRows
	labelPrefix         = 'l' // name -> a copy of the label file
	userBytesPrefix     = 'u' // user -> the size of the frames that they have labelled
	segmentPrefix       = 's' // salt -> segmentState; present once all rows are indexed

	// editRows bounds the blocks in one edit in the background, since urgent writes wait for it.
	editRows = 128

	indexDir       = "index"
	indexCacheSize = 128 << 20
	memTableSize   = 16 << 20
)

// location is where a frame lies.
type location struct {
	salt           uint64
	offset, length uint32
	use            Use
}

const locationSize = 21

func (l location) exists() bool { return l.length > 0 }

func (l location) samePlace(o location) bool { return l.salt == o.salt && l.offset == o.offset }

func (l location) encode() []byte {
	buf := binary.BigEndian.AppendUint64(make([]byte, 0, locationSize), l.salt)
	for _, v := range [...]uint32{l.offset, l.length, l.use.Job} {
		buf = binary.BigEndian.AppendUint32(buf, v)
	}
	if l.use.Shared {
		return append(buf, 1)
	}
	return append(buf, 0)
}

// segmentState is what the index remembers of a sealed segment.
type segmentState struct {
	records, dead int64 // bytes of all records, and of those that nothing points at
	pool          pool
}

const segmentStateSize = 17

func (s segmentState) encode() []byte {
	buf := binary.BigEndian.AppendUint64(nil, uint64(s.records))
	return append(binary.BigEndian.AppendUint64(buf, uint64(s.dead)), byte(s.pool))
}

func (x *index) segmentState(salt uint64) (s segmentState, ok bool) {
	x.get(segmentKey(salt), func(v []byte) {
		if ok = len(v) == segmentStateSize; ok {
			s = segmentState{int64(binary.BigEndian.Uint64(v)), int64(binary.BigEndian.Uint64(v[8:])), pool(v[16]) % pools}
		}
	})
	return s, ok
}

func blockKey(id block.ID) []byte {
	return id.Append(append(make([]byte, 0, 2+block.IDSize), blockPrefix))
}

func segmentKey(salt uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{segmentPrefix}, salt)
}

func tallyKey(salt uint64) []byte { return binary.BigEndian.AppendUint64([]byte{tallyPrefix}, salt) }

// index is a Pebble database whose first error sticks. Its methods then give
// empty answers, so whoever acts on an absence must look at err.
type index struct {
	db      *pebbledb.DB
	broken  atomic.Pointer[error]
	changed atomic.Bool // since the last save began
	digests *digests
	recent  *recent
	extents map[uint64]reach // by salt; guarded by Disk.editMu

	misgrouped bool // it was found with the groups of another build
}

func openIndex(fs vfs.FS, dir string) (*index, error) {
	x := &index{digests: new(digests), recent: new(recent), extents: map[uint64]reach{}}
	opts := &pebble.Options{
		FS: fs, CacheSize: indexCacheSize, FormatMajorVersion: pebble.FormatValueSeparation,
		MemTableSize: memTableSize, MemTableStopWritesThreshold: 16, L0StopWritesThreshold: 1000,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
	}
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	var err error
	if x.db, err = pebbledb.Open("the store's index", dir, opts, x.fail); err != nil {
		return nil, err
	}
	return x, nil
}

// close saves what it can. The next Open makes up for the rest.
func (x *index) close() error {
	if x.err() == nil {
		x.fail(x.db.Save(context.Background()))
	}
	if err := x.db.Close(); x.err() == nil {
		return err
	}
	return nil
}

func (x *index) fail(err error) {
	if err != nil {
		x.broken.CompareAndSwap(nil, &err)
	}
}

func (x *index) err() error {
	if err := x.broken.Load(); err != nil {
		return *err
	}
	return nil
}

// get calls fn with the key's value, if it has one.
func (x *index) get(key []byte, fn func([]byte)) {
	value, closer, err := x.db.Get(key)
	if err == nil {
		fn(value)
		err = closer.Close()
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		x.fail(err)
	}
}

func decodeLocation(v []byte) (_ location, ok bool) {
	if len(v) != locationSize {
		return location{}, false
	}
	return location{
		salt: binary.BigEndian.Uint64(v), offset: binary.BigEndian.Uint32(v[8:]), length: binary.BigEndian.Uint32(v[12:]),
		use: Use{Job: binary.BigEndian.Uint32(v[16:]), Shared: v[20] != 0},
	}, true
}

func (x *index) location(id block.ID) (_ location, ok bool) {
	l, missed, known := x.recent.get(id)
	if !known {
		if x.get(missed.key[:], func(v []byte) { l, _ = decodeLocation(v) }); x.err() == nil {
			missed.fill(l)
		}
	}
	return l, l.exists()
}

// locations gives the zero location for a block that isn't listed.
func (x *index) locations(ids []block.ID) []location {
	all := make([]location, len(ids))
	for i, id := range ids {
		all[i], _ = x.location(id)
	}
	return all
}

// scanEach visits the keys that begin with the prefix and one of the IDs, and gives fn the rest of
// each. It has one iterator for all, since making one costs several times what a seek does.
func (x *index) scanEach(prefix byte, ids []block.ID, fn func(i int, rest, value []byte)) {
	it, err := x.db.NewIter(nil)
	if err != nil {
		x.fail(err)
		return
	}
	key := []byte{prefix}
	for i, id := range ids {
		key = id.Append(key[:1])
		id.Index++
		it.SetBounds(key, id.Append([]byte{prefix}))
		for ok := it.First(); ok; ok = it.Next() {
			fn(i, it.Key()[len(key):], it.Value())
		}
		x.fail(it.Error())
	}
	x.fail(it.Close())
}

func (x *index) number(key []byte) (n int64) {
	x.get(key, func(v []byte) { n, _ = binary.Varint(v) })
	return n
}

func (x *index) set(key, value []byte) { x.write(func(b *pebble.Batch) { _ = b.Set(key, value, nil) }) }
func (x *index) delete(key []byte)     { x.write(func(b *pebble.Batch) { _ = b.Delete(key, nil) }) }

// write applies one atomic batch. A broken index takes none, since its
// memtables may never be flushed.
func (x *index) write(fill func(*pebble.Batch)) {
	b := x.db.NewBatch()
	defer b.Close()
	fill(b)
	changes, err := changedLocations(b)
	if x.fail(err); x.err() == nil && !b.Empty() {
		x.fail(b.Commit(pebble.NoSync))
		x.recent.put(changes)
		x.changed.Store(true)
	}
}

// scan visits the keys in [from, to) while fn returns true.
func (x *index) scan(from, to []byte, fn func(key, value []byte) bool) error {
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err == nil {
		for ok := it.First(); ok && fn(it.Key(), it.Value()); {
			ok = it.Next()
		}
		err = it.Close()
	}
	x.fail(err)
	return x.err()
}

// view runs fn on the index. If the index turns out to be broken, it is rebuilt
// and fn runs once more.
func (d *Disk) view(fn func(*index) error) error {
	for try := 0; ; try++ {
		d.indexMu.RLock()
		x := d.index
		err := fn(x)
		d.indexMu.RUnlock()
		if x.err() == nil || try > 0 {
			return errors.Join(err, x.err())
		}
		d.replaceIndex(x)
	}
}

// edit is view for changes. A change that is lost is one that a rebuild makes
// too, or one that is only a hint.
func (d *Disk) edit(fn func(*index)) {
	_ = d.view(func(x *index) error {
		d.editMu.Lock()
		defer d.editMu.Unlock()
		fn(x)
		return nil
	})
}
