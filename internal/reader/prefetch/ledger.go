package prefetch

import (
	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

const (
	// firstCredit lets a view's first stream fill the link in three round trips. With the
	// blocks that reads only touch, it comes to 32 MiB.
	firstCredit = 24 << 20
	// maxLedgerWords is how many stretches of 64 blocks are remembered: up to 256 GiB.
	maxLedgerWords = 1 << 14
)

// ledger keeps read-ahead that goes unread below the bytes that are read. A prefetched block
// costs its length until it is read.
type ledger struct {
	credit int64
	words  *lru.Cache[wordKey, *word]
}

type wordKey struct {
	ino   tree.Ino
	index int64
}

// word has a bit for each of 64 blocks.
type word struct{ paid, read uint64 }

func newLedger() ledger { return ledger{firstCredit, lru.New[wordKey, *word](maxLedgerWords)} }

func (l *ledger) find(id block.ID) (w *word, bit uint64) {
	key := wordKey{id.Stub.Ino, id.Index / 64}
	w, found := l.words.Get(key)
	if !found {
		w = &word{}
		l.words.Add(key, w)
	}
	return w, 1 << (id.Index % 64)
}

// read returns the length of the blocks that no read had touched.
func (l *ledger) read(file tree.Stub, start, end int64) (fresh int64) {
	for id := (block.ID{Stub: file, Index: start / block.Size}); id.Offset() < end; id.Index++ {
		w, bit := l.find(id)
		if w.read&bit != 0 {
			continue
		}
		w.read |= bit
		fresh += int64(id.Len())
		if w.paid&bit != 0 {
			l.credit += int64(id.Len())
		}
	}
	return fresh
}

// affordable returns the first of the blocks, as many as that much credit pays for.
func (l *ledger) affordable(ids []block.ID, credit int64) []block.ID {
	for i, id := range ids {
		if w, bit := l.find(id); (w.paid|w.read)&bit == 0 {
			if credit -= int64(id.Len()); credit < 0 {
				return ids[:i]
			}
		}
	}
	return ids
}

// charge leaves no debt, which would hold back a later stream. A block that it can't
// pay for brings no refund either.
func (l *ledger) charge(ids []block.ID) {
	for _, id := range ids {
		if w, bit := l.find(id); (w.paid|w.read)&bit == 0 && l.credit >= int64(id.Len()) {
			w.paid |= bit
			l.credit -= int64(id.Len())
		}
	}
}
