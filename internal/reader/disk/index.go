package disk

import (
	"maps"
	"sync"
)

// An entry of the index takes 12 bytes, and has 61 bits of a block's key: 12 by its shard,
// 32 as the key there, and the rest in the value. Two blocks that agree in those cost a miss.
const (
	shardBits   = 12
	numberBits  = 22
	pageBits    = 18
	packedBits  = 7
	maxSegments = 1 << numberBits

	// Entries of evicted segments are swept out once they are one in sweepPart.
	sweepPart = 8
)

// extent is where a block lies in its segment: its first page, and above that the count of its
// pages if they hold a frame. Otherwise they hold its plain contents, whose length its id gives.
type extent uint32

func newExtent(page int64, packedPages int) extent {
	return extent(page) | extent(packedPages)<<pageBits
}

func (e extent) page() int64      { return int64(e % (1 << pageBits)) }
func (e extent) packedPages() int { return int(e >> pageBits % (1 << packedBits)) }

// record is a block on a disk.
type record struct {
	segment *segment
	extent
}

// entry is a segment's number and an extent. The bits above them come from the key.
type entry struct{ number, extent uint32 }

func (r record) entry(key uint64) entry {
	rest := uint32(key >> (32 + shardBits))
	return entry{r.segment.number | rest<<numberBits, uint32(r.extent) | rest>>(32-numberBits)<<(pageBits+packedBits)}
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
	r := record{x.segments[e.number%maxSegments], extent(e.extent % (1 << (pageBits + packedBits)))}
	x.mu.RUnlock()
	return r, r.segment != nil && r.entry(key) == e
}

// add lists a segment's rows. They replace others of the same blocks, but a frame doesn't replace plain contents.
func (x *index) add(seg *segment, rows []row) {
	for _, row := range rows {
		if row.packedPages() > 0 {
			if old, found := x.get(row.key); found && old.packedPages() == 0 {
				continue
			}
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
