package disk

import (
	"maps"
	"sync"
)

// An entry of the index takes 12 bytes, and has 59 bits of a block's key: 12 by its shard,
// 32 as the key there, and the rest in the value. Two blocks that agree in those cost a miss.
const (
	shardBits   = 12
	numberBits  = 22
	pageBits    = 18
	countBits   = 7
	extentBits  = pageBits + countBits + 2
	maxSegments = 1 << numberBits

	// Entries of evicted segments are swept out once they are one in sweepPart.
	sweepPart = 8
)

// extent is where a block lies in its segment: its first page, above that the count of its pages, and then its form.
type extent uint32

const (
	// packed pages hold the block's frame, and others its plain contents.
	packed extent = 1 << (pageBits + countBits + iota)
	// signed ones go on with a store's proof.
	signed
)

func newExtent(page, count int, form extent) extent { return extent(page|count<<pageBits) | form }

func (e extent) page() int64         { return int64(e % (1 << pageBits)) }
func (e extent) pages() int          { return int(e >> pageBits % (1 << countBits)) }
func (e extent) is(form extent) bool { return e&form != 0 }

// outranks reports whether e stays when its block is written again in another form.
func (e extent) outranks(other extent) bool {
	return !other.is(signed) && (e.is(signed) || !e.is(packed) && other.is(packed))
}

// record is a block on a disk.
type record struct {
	segment *segment
	extent
}

// entry is a segment's number and an extent. The bits above them come from the key.
type entry struct{ number, extent uint32 }

func (r record) entry(key uint64) entry {
	rest := uint32(key >> (32 + shardBits))
	return entry{r.segment.number | rest<<numberBits, uint32(r.extent) | rest>>(32-numberBits)<<extentBits}
}

type shard struct {
	sync.Mutex
	entries map[uint32]entry
}

// index finds the blocks of all disks. A segment leaves it without a look at its disk, which may not work.
type index struct {
	shards [1 << shardBits]shard

	mu       sync.RWMutex
	segments map[uint32]*segment
	last     uint32 // number
	rows     int64  // of those segments
	dead     int64  // rows of others, since the last sweep
}

func newIndex() *index { return &index{segments: map[uint32]*segment{}} }

func (x *index) shardOf(key uint64) *shard { return &x.shards[key>>32%(1<<shardBits)] }

func (x *index) get(key uint64) (record, bool) {
	s := x.shardOf(key)
	s.Lock()
	e, found := s.entries[uint32(key)]
	s.Unlock()
	if !found {
		return record{}, false
	}
	x.mu.RLock()
	r := record{x.segments[e.number%maxSegments], extent(e.extent % (1 << extentBits))}
	x.mu.RUnlock()
	return r, r.segment != nil && r.entry(key) == e
}

// add lists a segment's rows. They replace others of the same blocks, unless those outrank them.
func (x *index) add(seg *segment, rows []row) {
	for _, row := range rows {
		if old, found := x.get(row.key); found && old.outranks(row.extent) {
			continue
		}
		s := x.shardOf(row.key)
		s.Lock()
		if s.entries == nil {
			s.entries = map[uint32]entry{}
		}
		s.entries[uint32(row.key)] = record{seg, row.extent}.entry(row.key)
		s.Unlock()
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.rows += int64(len(rows))
}

// drop forgets a block, unless it has been written elsewhere since. It reports whether it did.
func (x *index) drop(key uint64, r record) bool {
	s := x.shardOf(key)
	s.Lock()
	defer s.Unlock()
	e, found := s.entries[uint32(key)]
	if found = found && e == r.entry(key); found {
		delete(s.entries, uint32(key))
	}
	return found
}

// enrol gives a segment its number.
func (x *index) enrol(seg *segment) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for taken := true; taken; taken = x.segments[x.last] != nil {
		x.last = (x.last + 1) % maxSegments
	}
	seg.number, x.segments[x.last] = x.last, seg
}

// remove forgets a segment, and so its blocks.
func (x *index) remove(seg *segment) {
	x.mu.Lock()
	delete(x.segments, seg.number)
	x.rows, x.dead = x.rows-seg.rows, x.dead+seg.rows
	due := x.dead > x.rows/sweepPart
	if due {
		x.dead = 0
	}
	x.mu.Unlock()
	for i := 0; due && i < len(x.shards); i++ {
		x.sweep(&x.shards[i])
	}
}

func (x *index) sweep(s *shard) {
	s.Lock()
	defer s.Unlock()
	x.mu.RLock()
	defer x.mu.RUnlock()
	maps.DeleteFunc(s.entries, func(_ uint32, e entry) bool { return x.segments[e.number%maxSegments] == nil })
}
