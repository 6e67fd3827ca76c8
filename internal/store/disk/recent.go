package disk

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"farsnap/internal/model/block"
)

// recentSlots is four times the blocks that a round of evacuation has under way.
const recentSlots = 1 << 17

// recent remembers where the index lists some blocks, or that it doesn't. A block is looked up about eight times
// on its way from the link to its label, and each look into Pebble costs more as the index grows.
// index.write puts in each change, so an answer is never older than a write that has returned.
type recent [recentSlots]recentSlot

type recentSlot struct {
	mu     sync.Mutex
	writes uint32
	recentEntry
}

type recentEntry struct {
	key [1 + block.IDSize]byte // zero in an empty slot
	at  location
}

func entryOf(key []byte, at location) recentEntry {
	return recentEntry{[1 + block.IDSize]byte(key), at}
}

func (r *recent) slot(e recentEntry) *recentSlot { return &r[xxh3.Hash(e.key[:])%recentSlots] }

// miss is a look-up that has to ask Pebble.
type miss struct {
	slot   *recentSlot
	writes uint32
	recentEntry
}

func (r *recent) get(id block.ID) (_ location, _ miss, known bool) {
	wanted := entryOf(blockKey(id), location{})
	s := r.slot(wanted)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.key == wanted.key {
		return s.at, miss{}, true
	}
	return location{}, miss{s, s.writes, wanted}, false
}

// fill remembers Pebble's answer, unless a write may have overtaken it.
func (m miss) fill(at location) {
	m.slot.mu.Lock()
	defer m.slot.mu.Unlock()
	if m.slot.writes == m.writes {
		m.slot.recentEntry = recentEntry{m.key, at}
	}
}

func (r *recent) put(changes []recentEntry) {
	for _, e := range changes {
		s := r.slot(e)
		s.mu.Lock()
		s.writes, s.recentEntry = s.writes+1, e
		s.mu.Unlock()
	}
}

// changedLocations must come before the commit, which may empty the batch.
func changedLocations(b *pebble.Batch) (changes []recentEntry, _ error) {
	for records := b.Reader(); ; {
		_, key, value, ok, err := records.Next()
		if !ok {
			return changes, err
		} else if key[0] == blockPrefix {
			at, _ := decodeLocation(value) // A deletion has none.
			changes = append(changes, entryOf(key, at))
		}
	}
}
