package fusefs

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"farsnap/internal/model/tree"
)

// A generation is full at either of these. With its index it then takes about half
// of MaxEntriesBytes.
const (
	generationEntries = 400_000
	generationBytes   = 20 << 20

	MaxEntriesBytes = 70 << 20
)

// Entries remembers what the kernel was told of, for all mounts of an agent, since
// later requests name an entry by its inode number alone. It leaves out names. It
// keeps two generations, and drops the older when the newer is full. Nothing in it
// is a pointer, so the garbage collector skips it.
type Entries struct {
	mounts atomic.Uint64
	share  float64 // of a whole generation

	mu           sync.Mutex
	newer, older generation
}

type generation struct {
	offsets map[entryKey]uint32
	records []byte // each is a parent's inode number and an Attr
}

type entryKey struct {
	mount uint64
	ino   tree.Ino
}

// entryCache is one mount's share of Entries.
type entryCache struct {
	*Entries
	mount uint64
}

// NewEntries returns entries that take about so many bytes, which are MaxEntriesBytes at most.
func NewEntries(bytes int64) *Entries { return &Entries{share: float64(bytes) / MaxEntriesBytes} }

func (e *Entries) forMount() entryCache { return entryCache{e, e.mounts.Add(1)} }

func (c entryCache) put(e *tree.Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.putLocked(e)
}

func (c entryCache) putLocked(e *tree.Entry) {
	g := &c.newer
	if float64(len(g.offsets)) >= c.share*generationEntries || float64(len(g.records)) >= c.share*generationBytes {
		c.newer, c.older = c.older, c.newer
		clear(g.offsets)
		g.records = g.records[:0]
	}
	if g.offsets == nil {
		g.offsets = map[entryKey]uint32{}
	}
	g.offsets[entryKey{c.mount, e.Ino}] = uint32(len(g.records))
	g.records = binary.AppendUvarint(g.records, uint64(e.Parent))
	g.records = tree.AppendAttr(g.records, &e.Attr, &tree.Usual)
}

func (c entryCache) get(ino tree.Ino, e *tree.Entry) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := entryKey{c.mount, ino}
	if c.newer.get(key, e) {
		return true
	}
	found := c.older.get(key, e)
	if found {
		c.putLocked(e)
	}
	return found
}

func (g *generation) get(key entryKey, e *tree.Entry) bool {
	offset, found := g.offsets[key]
	if !found {
		return false
	}
	record := g.records[offset:]
	parent, n := binary.Uvarint(record)
	e.Link = tree.Link{Parent: tree.Ino(parent)}
	_, err := tree.DecodeAttr(record[n:], &e.Attr, &tree.Usual)
	return err == nil
}
