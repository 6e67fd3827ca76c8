package catalog

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A seed or a large diff reads nearly every block once. Through Pebble's cache,
// each would be allocated anew and would push out one that listings want. So bulk
// work reads the tables themselves, into buffers that it reuses.
//
// The tables lack what the memtable holds, which is only the latest reclaiming.
// They show the catalog as it was before that, with the same trees.

// denseMoves is how many moves within the same tables make them worth opening.
const denseMoves = 8

// readAhead is how many bytes of a table are read at once.
const readAhead = 64 << 10

// tableSet is the tables of one view of the database, kept from deletion.
type tableSet struct {
	mu   sync.Mutex // for cloning view
	view *cursor
	// Layers come newest first. Each has rising tables that don't overlap.
	layers [][]pebble.SSTableInfo
	db     *database
}

func (c *Catalog) newTableSet() (*tableSet, error) {
	db, err := c.acquire()
	if err != nil {
		return nil, err
	}
	defer c.release()
	for {
		// Pebble doesn't say which tables an iterator has. They are those that it had
		// both before and after.
		before, err := db.SSTables()
		if err != nil {
			return nil, err
		}
		view, err := c.openCursor(&pebble.IterOptions{OnlyReadGuaranteedDurable: true}) // without the memtable
		if err != nil {
			return nil, err
		}
		levels, err := db.SSTables()
		if err == nil && slices.EqualFunc(slices.Concat(before...), slices.Concat(levels...), sameTable) {
			layers := slices.Collect(slices.Chunk(levels[0], 1)) // Level 0's tables overlap, and come oldest first.
			slices.Reverse(layers)
			return &tableSet{view: view, layers: append(layers, levels[1:]...), db: db}, nil
		}
		view.close()
		if err != nil {
			return nil, err
		}
	}
}

func sameTable(a, b pebble.SSTableInfo) bool { return a.BackingSSTNum == b.BackingSSTNum }

func (s *tableSet) close() { s.view.close() }

// newCursor may be called from many goroutines. Close the cursor before s.
func (s *tableSet) newCursor() (*cursor, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	cur, err := s.view.clone()
	if err == nil {
		cur.bulk = &bulkReader{set: s, cached: cur.it}
	}
	return cur, err
}

// readBulk lends fn a cursor on a set of its own.
func (c *Catalog) readBulk(fn func(*cursor) error) error {
	set, err := c.newTableSet()
	if err != nil {
		return err
	}
	defer set.close()
	return set.read(fn)
}

func (s *tableSet) read(fn func(*cursor) error) error {
	cur, err := s.newCursor()
	if err != nil {
		return err
	}
	defer cur.close()
	return fn(cur)
}

// window is a range of stored keys in which each layer has one table at most.
type window struct {
	Range
	tables []*pebble.SSTableInfo
}

func (w *window) has(key []byte) bool { return w.Lo != nil && w.Contains(key) }

// windowAt returns the window that has key.
func (s *tableSet) windowAt(key []byte) window {
	w := window{Range: Range{Lo: []byte{}}}
	for _, layer := range s.layers {
		next := sort.Search(len(layer), func(i int) bool { return bytes.Compare(layer[i].Smallest.UserKey, key) > 0 })
		if next < len(layer) && w.Contains(layer[next].Smallest.UserKey) {
			w.Hi = layer[next].Smallest.UserKey
		}
		if next == 0 {
			continue
		}
		table := &layer[next-1]
		start := table.Smallest.UserKey
		if bytes.Compare(key, table.Largest.UserKey) <= 0 {
			w.tables = append(w.tables, table)
		} else {
			start = append(slices.Clip(table.Largest.UserKey), 0)
		}
		if bytes.Compare(start, w.Lo) > 0 {
			w.Lo = start
		}
	}
	return w
}

// bulkReader chooses a cursor's iterator: one on a window's own tables once the
// cursor has stayed there for a while, and otherwise the cached one. If it stayed
// in the last windows it doesn't wait, or those first moves would fill the cache in
// proportion to the tree.
type bulkReader struct {
	set    *tableSet
	cached *pebble.Iterator

	near  window // where cached is
	moves int    // since near was chosen
	usual int    // a running mean of the moves in a window

	open   window
	direct *pebble.Iterator // on open, if that is set
	files  []vfs.File
	err    error
}

// iteratorAt returns the iterator for a move to key, and the key at which it ends, if
// any. Check err before using it.
func (b *bulkReader) iteratorAt(key []byte) (it *pebble.Iterator, end []byte) {
	b.moves++
	if !b.open.has(key) {
		if !b.near.has(key) {
			b.near, b.moves, b.usual = b.set.windowAt(key), 1, (b.usual+b.moves)/2
		}
		if max(b.moves, b.usual) <= denseMoves {
			return b.cached, nil
		}
		b.err = cmp.Or(b.err, b.openNear())
	}
	return b.direct, b.open.Hi
}

// openNear gives Pebble tables with sequence numbers, which it replaces with their
// order. That is right because we take no Pebble snapshots, so a table never has a
// key that is hidden by another of its own.
func (b *bulkReader) openNear() error {
	b.closeWindow()
	c := b.set.view.catalog
	var layers [][]sstable.ReadableFile
	for _, table := range b.near.tables {
		file, err := b.set.db.OpenTable(c.tablePath(*table))
		if err != nil {
			return err
		}
		b.files, layers = append(b.files, file), append(layers, []sstable.ReadableFile{&lentFile{File: file, size: int64(table.Size)}})
	}
	layers = append(layers, []sstable.ReadableFile{vfs.NewMemFile(emptyTable())})
	it, err := pebble.NewExternalIter(b.set.db.options, &pebble.IterOptions{UpperBound: b.near.Hi}, layers)
	if err == nil {
		b.direct, b.open, b.near = it, b.near, window{}
	}
	return err
}

// emptyTable lies below the others. Pebble leaves the last table's range deletions
// their own sequence numbers, with which they would hide that table's newer keys.
var emptyTable = sync.OnceValue(func() []byte {
	var table objstorage.MemObj
	_ = sstable.NewWriter(&table, sstable.WriterOptions{}).Close() // Memory takes every write.
	return table.Data()
})

// lentFile stays ours to close, since Pebble closes only some after an error.
type lentFile struct {
	vfs.File
	size, start int64
	buffer      []byte // the bytes from start on
}

func (*lentFile) Close() error { return nil }

// ReadAt reads ahead. Without its cache, Pebble reads each small block by itself, and some again at every seek.
func (f *lentFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < f.start || offset+int64(len(p)) > f.start+int64(len(f.buffer)) {
		length := int(min(readAhead, f.size-offset))
		if len(p) > length {
			return f.File.ReadAt(p, offset)
		}
		f.start, f.buffer = offset, slices.Grow(f.buffer[:0], length)
		if _, err := f.File.ReadAt(f.buffer[:length], offset); err != nil {
			return 0, err
		}
		f.buffer = f.buffer[:length]
	}
	return copy(p, f.buffer[offset-f.start:]), nil
}

func (b *bulkReader) closeWindow() {
	if b.direct != nil {
		_ = b.direct.Close() // It repeats the last read's error.
	}
	for _, file := range b.files {
		_ = file.Close()
	}
	b.open, b.direct, b.files = window{}, nil, b.files[:0]
}
