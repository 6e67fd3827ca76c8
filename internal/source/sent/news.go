package sent

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
)

// The stores take copies of a block to the same one of a source's machines, unless that is down or has
// more than its share. For those cases the machines tell each other what they have sent.

const (
	// A note is laid out as
	//
	//	the file's first block.ID (40) | key (8) | guards (8) | owner (4) | public (1) | table (1)
	noteSize = block.IDSize + 22
	// keptNotes is a few seconds' worth, and notesPerAnswer fit in a message.
	keptNotes, notesPerAnswer = 1 << 18, 1 << 14
)

// news is a ring of notes of what this machine has sent. It stays empty until another asks.
type news struct {
	wanted atomic.Bool

	mu    monitor.Monitor
	notes []byte
	// The first note's number is random, so that one from before a restart is out of range.
	first, next uint64
}

func (n *news) add(table int, k key, f file) {
	if !n.wanted.Load() {
		return
	}
	var note [noteSize]byte
	order := binary.BigEndian
	rest := note[len(block.ID{Stub: f.stub}.Append(note[:0])):]
	order.AppendUint32(order.AppendUint64(order.AppendUint32(order.AppendUint32(rest[:0], k[0]), k[1]), f.audience.Readers), f.audience.Owner)
	if rest[21] = byte(table); f.audience.Shared {
		rest[20] = 1
	}
	n.mu.Update(func() {
		copy(n.notes[n.next%keptNotes*noteSize:], note[:])
		n.next++
	})
}

// News waits for notes from that number on, or the oldest that are kept. It returns them for another
// machine to Learn, and the number to ask for next. Without any it returns when ctx ends.
func (m *Memory) News(ctx context.Context, from uint64) (notes []byte, next uint64) {
	n := &m.news
	n.mu.Update(func() {
		if n.notes == nil {
			n.notes, n.first = make([]byte, keptNotes*noteSize), 1<<62|rand.Uint64()>>2
			n.next = n.first
			n.wanted.Store(true)
		}
	})
	n.mu.Await(ctx, func() bool { return n.next != from && n.next != n.first })
	n.mu.Lock()
	defer n.mu.Unlock()
	if oldest := max(n.first, n.next-keptNotes); from < oldest || from > n.next {
		from = oldest
	}
	for next = from; next < min(n.next, from+notesPerAnswer); next++ {
		notes = append(notes, n.notes[next%keptNotes*noteSize:][:noteSize]...)
	}
	return notes, next
}

// Learn takes the blocks in another machine's News as sent.
func (m *Memory) Learn(notes []byte) {
	for order := binary.BigEndian; len(notes) >= noteSize; notes = notes[noteSize:] {
		id, err := block.ParseID(notes)
		rest := notes[block.IDSize:]
		if err != nil || int(rest[21]) >= len(m.tables) {
			return
		}
		audience := access.Audience{Readers: order.Uint64(rest[8:]), Owner: order.Uint32(rest[16:]), Shared: rest[20] == 1}
		t, k := &m.tables[rest[21]], key{order.Uint32(rest), order.Uint32(rest[4:])}
		t.mu.Lock()
		t.replaceLocked(k, file{id.Stub, audience})
		t.mu.Unlock()
	}
}
