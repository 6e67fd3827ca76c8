package extsort

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"
)

// leastPartBlocks keeps a part large enough to be worth a merge of its own.
const leastPartBlocks = 48

// Splits returns rising keys that divide the records into at most `parts` parts
// of about equal size.
func (s *Sorter) Splits(parts int) [][]byte {
	var firsts []string
	for _, run := range s.runs {
		for _, b := range run {
			firsts = append(firsts, b.first)
		}
	}
	slices.Sort(firsts)
	parts = min(parts, len(firsts)/leastPartBlocks)
	var splits [][]byte
	for i := 1; i < parts; i++ {
		splits = append(splits, []byte(firsts[i*len(firsts)/parts]))
	}
	return slices.CompactFunc(splits, bytes.Equal)
}

// Merges returns how many merges may run at once, for them to take no more memory
// than the buffers did.
func (s *Sorter) Merges() int {
	return max(s.buffers*s.bufferBytes/(blockBytes*max(len(s.runs), 1)), 1)
}

// Merge calls fn for each record from key lo up to but excluding hi, in key
// order. An empty hi means no end. Equal keys come in any order. The slices are
// good until fn returns. Merges may run at once.
func (s *Sorter) Merge(lo, hi []byte, fn func(key, value []byte) error) error {
	var heap []*runReader
	var packed, long []byte
	for _, run := range s.runs {
		start := sort.Search(len(run), func(i int) bool { return run[i].first >= string(lo) })
		r := &runReader{sorter: s, blocks: run[max(start-1, 0):], packed: &packed}
		if s.Shrinks {
			r.spent = spentOf(run, start, hi)
		}
		more := r.next()
		for more && bytes.Compare(r.key, lo) < 0 {
			more = r.next()
		}
		if r.err != nil {
			return r.err
		}
		if more {
			heap = append(heap, r)
		}
	}
	for i := len(heap)/2 - 1; i >= 0; i-- {
		siftDown(heap, i)
	}
	for len(heap) > 0 {
		r := heap[0]
		if len(hi) > 0 && bytes.Compare(r.key, hi) >= 0 {
			break
		}
		if r.aside {
			var err error
			if long, err = s.load(asideAt(r.value), long, &packed); err != nil {
				return err
			}
			r.value = long
		}
		if err := fn(r.key, r.value); err != nil {
			return err
		}
		if !r.next() {
			if r.err != nil {
				return r.err
			}
			heap[0] = heap[len(heap)-1]
			heap = heap[:len(heap)-1]
		}
		siftDown(heap, 0)
	}
	return nil
}

// siftDown is container/heap's Fix without its interface calls, which would be
// made some twenty times for every record.
func siftDown(heap []*runReader, i int) {
	for {
		child := 2*i + 1
		if child+1 < len(heap) && heap[child+1].before(heap[child]) {
			child++
		}
		if child >= len(heap) || !heap[child].before(heap[i]) {
			return
		}
		heap[i], heap[child] = heap[child], heap[i]
		i = child
	}
}

// runReader steps through one run.
type runReader struct {
	head
	key, value  []byte
	aside       bool // value is the place of the real one
	plain, rest []byte
	packed      *[]byte // scratch space, shared within a merge
	blocks      []block
	spent       spent
	sorter      *Sorter
	err         error
}

func (r *runReader) before(o *runReader) bool {
	if r.hi != o.hi {
		return r.hi < o.hi
	}
	if r.lo != o.lo {
		return r.lo < o.lo
	}
	return bytes.Compare(r.key, o.key) < 0
}

func (r *runReader) next() bool {
	if len(r.rest) == 0 {
		if len(r.blocks) == 0 {
			return false
		}
		if r.plain, r.err = r.sorter.load(r.blocks[0], r.plain, r.packed); r.err != nil {
			return false
		}
		r.spent.note(r.sorter.file, r.blocks[0])
		r.blocks, r.rest = r.blocks[1:], r.plain
	}
	r.key, r.value, r.rest, r.aside = cut(r.rest)
	r.head = headOf(r.key)
	return true
}

// load returns a block's bytes, in plain if they fit.
func (s *Sorter) load(b block, plain []byte, scratch *[]byte) ([]byte, error) {
	s.GiveWay()
	packed := slices.Grow((*scratch)[:0], int(b.length))[:b.length]
	*scratch = packed
	if _, err := s.file.ReadAt(packed, b.offset); err != nil {
		return nil, fmt.Errorf("read %s: %w", s.path, err)
	}
	if uint32(xxh3.Hash(packed)) != b.checksum {
		return nil, fmt.Errorf("%s reads back other bytes than were written; check its disk", s.path)
	}
	if plain == nil {
		plain = make([]byte, blockBytes+blockBytes/8) // A block ends with the record that fills it.
	}
	return s2.Decode(plain[:cap(plain)], packed)
}
