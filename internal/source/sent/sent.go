// Package sent remembers the contents that a source has sent, so that a copy of them needn't cross the link.
//
// What it says is only a hint. The source refers the store to the first copy, with the block.Digest of
// the bytes that it has just read, and the store takes that copy only if it has that digest. So a short, fast
// fingerprint will do here, new data pays for no other hash, and nothing is written to disk.
package sent

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
)

// MinLength is that of the shortest block which takes more of the link than a referral does.
const MinLength = 64

// Small, medium and large files are remembered apart, so that a stream makes nobody forget an environment.
// These bytes hold a million files of one block, 0.5 TB of files up to block.SharedFile, and 2.7 TB of larger ones.
const (
	smallBytes, mediumBytes, largeBytes  = 84 << 20, 44 << 20, 212 << 20
	smallTables, mediumTable, largeTable = 16, 16, 17
)

// Block is one that the source has read for a destination.
type Block struct {
	ID          block.ID
	Data        []byte
	Audience    access.Audience
	Destination string
}

// Memory is what has been sent lately. Its methods may be called at once.
type Memory struct {
	tables [largeTable + 1]table
	news   news
}

// NewMemory returns an empty memory, which grows with use.
func NewMemory() *Memory {
	m := &Memory{}
	for i := range smallTables {
		m.tables[i].limit = smallBytes / smallTables
	}
	m.tables[mediumTable].limit, m.tables[largeTable].limit = mediumBytes, largeBytes
	return m
}

// First returns another block that has been sent, matches b's audience, nearly surely has its bytes, and
// is usable. If there is none, b is taken to be on its way, so of copies that are read at once only one is sent.
// usable is called under a lock. The answer has only an ID and an audience.
func (m *Memory) First(b Block, now time.Time, usable func(block.ID) bool) (first Block, found bool) {
	if b.Audience.Readers == 0 || len(b.Data) < MinLength || b.ID.IsMap() {
		return first, false
	}
	contents := xxh3.Hash(b.Data)
	own := b.key(contents)
	table := largeTable
	if size := b.ID.Stub.Size; size <= block.Size {
		table = int(contents % smallTables)
	} else if size <= block.SharedFile {
		table = mediumTable
	}
	first.ID.Index = b.ID.Index
	found = m.tables[table].match(own, file{b.ID.Stub, b.Audience}, now, func(f file) bool {
		first.ID.Stub, first.Audience = f.stub, f.audience
		return f.audience.Matches(b.Audience) && usable(first.ID)
	})
	if !found {
		m.news.add(table, own, file{b.ID.Stub, b.Audience})
	}
	return first, found
}

// key hides the fingerprint, which can be forged, behind a hash that can't. So nobody can aim at another audience's key.
func (b *Block) key(contents uint64) key {
	text := make([]byte, 0, 128)
	for _, n := range [...]uint64{contents, uint64(b.ID.Index), b.Audience.Readers} {
		text = binary.BigEndian.AppendUint64(text, n)
	}
	sum := sha256.Sum256(append(text, b.Destination...))
	return key{binary.BigEndian.Uint32(sum[:]), binary.BigEndian.Uint32(sum[4:])}
}
