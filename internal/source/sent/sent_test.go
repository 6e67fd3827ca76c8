package sent

import (
	"context"
	"encoding/binary"
	"io/fs"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

func blockOf(ino tree.Ino, size, index int64, contents uint64) Block {
	data := binary.BigEndian.AppendUint64(make([]byte, MinLength, MinLength+8), contents)
	return Block{ID: block.ID{Stub: tree.Stub{Ino: ino, Size: size}, Index: index}, Data: data, Audience: access.Audience{Readers: 1}}
}

// firstIno returns 0 if the block has to be sent.
func (m *Memory) firstIno(b Block, now time.Time, missed tree.Ino) tree.Ino {
	if first, found := m.First(b, now, func(id block.ID) bool { return id.Stub.Ino != missed }); found {
		return first.ID.Stub.Ino
	}
	return 0
}

func TestWhichCopyIsFirst(t *testing.T) {
	for _, size := range []int64{100, 1 << 20, 1 << 30} {
		m, now := NewMemory(), time.Now()
		first := func(ino, missed tree.Ino) tree.Ino { return m.firstIno(blockOf(ino, size, 0, 7), now, missed) }
		assert.Zero(t, first(1, 0))
		assert.Zero(t, first(1, 0), "a block is no copy of itself")
		assert.EqualValues(t, 1, first(2, 0))
		assert.EqualValues(t, 1, first(3, 0))
		assert.Zero(t, first(2, 1), "the first was lost")
		assert.EqualValues(t, 2, first(3, 1), "and only one is sent in its place")
		now = now.Add(2 * settled)
		assert.EqualValues(t, 3, first(4, 0), "the newest takes over")

		assert.Zero(t, m.firstIno(blockOf(5, size, 0, 8), now, 0), "other contents")
		elsewhere := blockOf(6, size, 0, 7)
		elsewhere.Destination = "other"
		assert.Zero(t, m.firstIno(elsewhere, now, 0))
	}
}

func TestPrivateAndPublicFilesNeverMatch(t *testing.T) {
	for _, modes := range [][2]uint32{{0o600, 0o644}, {0o644, 0o600}} {
		for owner := range uint32(2) {
			m, a, b := NewMemory(), blockOf(1, 100, 0, 7), blockOf(2, 100, 0, 7)
			a.Audience, b.Audience = access.Reach{}.Audience(&tree.Attr{Mode: modes[0]}), access.Reach{}.Audience(&tree.Attr{Mode: modes[1], UID: owner})
			m.firstIno(a, time.Now(), 0)
			assert.Zero(t, m.firstIno(b, time.Now(), 0))
		}
	}
}

func TestAStreamDisplacesOnlyOlderStreams(t *testing.T) {
	m, now := NewMemory(), time.Now()
	m.tables[largeTable].limit = 1000 * blockBytes
	m.firstIno(blockOf(1, 100, 0, 0), now, 0)
	for i := range int64(5000) {
		m.firstIno(blockOf(2, 1<<40, i, 0), now, 0)
	}
	assert.EqualValues(t, 2, m.firstIno(blockOf(3, 1<<40, 4400, 0), now, 0))
	assert.Zero(t, m.firstIno(blockOf(3, 1<<40, 3900, 0), now, 0))
	assert.EqualValues(t, 1, m.firstIno(blockOf(4, 100, 0, 0), now, 0))
}

func TestMachinesLearnWhatTheOthersHaveSent(t *testing.T) {
	a, b, now := NewMemory(), NewMemory(), time.Now()
	ended, end := context.WithCancel(t.Context())
	end()
	notes, next := a.News(ended, 0)
	assert.Empty(t, notes)
	for _, size := range []int64{100, 1 << 20, 1 << 30} {
		original := blockOf(1, size, size/block.Size/2, 7)
		original.Audience = access.Audience{Owner: 5, Readers: 9, Shared: size == 100}
		a.firstIno(original, now, 0)
		notes, next = a.News(t.Context(), next)
		assert.Len(t, notes, noteSize)
		b.Learn(notes)
		original.ID.Stub.Ino = 2
		first, _ := b.First(original, now, func(block.ID) bool { return true })
		assert.EqualValues(t, 1, first.ID.Stub.Ino)
		assert.Equal(t, original.Audience, first.Audience)
		original.Audience.Readers++
		assert.Zero(t, b.firstIno(original, now, 0))
	}
	notes, _ = a.News(t.Context(), next+1000)
	assert.Len(t, notes, 3*noteSize, "a number from before a restart")
}

// chain is a snapshot in which each directory lies in the one before, and has those permissions.
type chain []uint32

func (c chain) Snapshot() tree.Snapshot { return tree.Snapshot{Number: uint64(c[1])} }

func (c chain) Stat(ino tree.Ino) (tree.Entry, error) {
	if int(ino) > len(c) {
		return tree.Entry{}, fs.ErrNotExist
	}
	return tree.Entry{Link: tree.Link{Parent: ino - 1}, Attr: tree.Attr{FileID: tree.FileID{Ino: ino}, Mode: c[ino-1]}}, nil
}

func TestAnAudienceFollowsTheDirectoriesOfItsSnapshot(t *testing.T) {
	var a Audiences
	file := &tree.Entry{Link: tree.Link{Parent: 3}, Attr: tree.Attr{Mode: 0o644}}
	assert.Equal(t, access.Reach{}.Audience(&file.Attr), a.Of(chain{0o755, 0o755, 0o755}, file))
	assert.Equal(t, access.Reach{}.Audience(&tree.Attr{Mode: 0o600}), a.Of(chain{0o755, 0o700, 0o755}, file))
	assert.Zero(t, a.Of(chain{0o755, 0o775}, file))
}

// BenchmarkFull fills a memory twice over, and reports what it then takes.
func BenchmarkFull(b *testing.B) {
	for b.Loop() {
		m, now, blocks := NewMemory(), time.Now(), uint64(0)
		for size, n := range map[int64]int64{4 << 10: 2_600_000, 10 << 20: 5_000_000, 1 << 30: 27_000_000} {
			for i := range n {
				blocks++
				m.firstIno(blockOf(tree.Ino(1+i/block.Count(size)), size, i%block.Count(size), blocks), now, 0)
			}
		}
		b.ReportMetric(float64(time.Since(now))/float64(blocks), "ns/block")
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		b.ReportMetric(float64(stats.HeapAlloc)/1e6, "MB")
		runtime.KeepAlive(m)
	}
}
