// Package sent remembers the contents that a source has sent, so that a copy of them needn't cross the link.
//
// What it says is only a hint. The source refers the store to the first copy, with the block.Digest of
// the bytes that it has just read, and the store takes that copy only if it has that digest. So a short, fast
// fingerprint will do here, new data pays for no other hash, and nothing is written to disk.
package sent

import (
	"hash/maphash"
	"math/rand/v2"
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
	smallBytes, mediumBytes, largeBytes = 84 << 20, 44 << 20, 212 << 20
	smallTables                         = 16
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
	dataSeed      uint64
	keySeed       maphash.Seed
	small         [smallTables]table
	medium, large table
}

// NewMemory returns an empty memory, which grows with use.
func NewMemory() *Memory {
	m := &Memory{dataSeed: rand.Uint64(), keySeed: maphash.MakeSeed()}
	for i := range m.small {
		m.small[i].limit = smallBytes / smallTables
	}
	m.medium.limit, m.large.limit = mediumBytes, largeBytes
	return m
}

// First returns another block that has been sent, matches b's audience, nearly surely has its bytes, and
// is usable. If there is none, b is taken to be on its way, so of copies that are read at once only one is sent.
// usable is called under a lock.
func (m *Memory) First(b Block, now time.Time, usable func(block.ID) bool) (first block.ID, found bool) {
	if !b.Audience.Known || len(b.Data) < MinLength || b.ID.IsMap() {
		return first, false
	}
	type scoped struct {
		contents    uint64
		index       int64
		audience    access.Audience
		destination string
	}
	contents := xxh3.HashSeed(b.Data, m.dataSeed)
	keyFor := func(audience access.Audience) key {
		sum := maphash.Comparable(m.keySeed, scoped{contents, b.ID.Index, audience, b.Destination})
		return key{uint32(sum), uint32(sum >> 32)}
	}
	own, other := keyFor(access.Audience{Owner: b.Audience.Owner, Guards: b.Audience.Guards}), keyFor(access.Audience{Public: true})
	if b.Audience.Public {
		own, other = other, own
	}
	t := &m.large
	if size := b.ID.Stub.Size; size <= block.Size {
		t = &m.small[contents%smallTables]
	} else if size <= block.SharedFile {
		t = &m.medium
	}
	first.Index = b.ID.Index
	found = t.match(own, other, file{b.ID.Stub, b.Audience}, now, func(f file) bool {
		first.Stub = f.stub
		return f.audience.Matches(b.Audience) && usable(first)
	})
	return first, found
}
