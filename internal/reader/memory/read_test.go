package memory

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

const packFiles = 8

func contentsOf(id block.ID) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%7d %7d ", id.Stub.Ino, id.Index), id.Len()/16+1)[:id.Len()]
}

func smallFile(n int) block.ID {
	return block.ID{Stub: tree.Stub{Ino: tree.Ino(10 + n), Size: int64(1000 + 7*n)}}
}

// joined returns a list's nth pack.
func joined(n int) Arrival {
	a := Arrival{Segment: list.Segment{Feed: list.Feed{List: 1}, From: int64(n * packFiles), To: int64(n*packFiles + packFiles)}}
	for i := range packFiles {
		id := smallFile(n*packFiles + i)
		a.Frames = append(a.Frames, block.Seal(nil, id, contentsOf(id), block.Fast))
	}
	a.Joint = block.Join(a.Frames, false)
	a.Size = int64(len(a.Joint))
	return a
}

func reads(c *Cache, id block.ID, skip int, streaming bool) (found, right bool) {
	got := make([]byte, id.Len()-skip)
	found = c.Copy(id, skip, got, streaming)
	return found, bytes.Equal(got, contentsOf(id)[skip:])
}

func TestAReaderOnItsListUnpacksEachJointOnceIntoTheSameFewRooms(t *testing.T) {
	const packs = 10
	c := New(1 << 30)
	var lent atomic.Int64
	for n := range packs {
		a := joined(n)
		a.Unpacked = func(frame block.Frame) {
			if got, err := frame.Contents(nil); err == nil && bytes.Equal(got, contentsOf(frame.ID())) {
				lent.Add(1)
			}
		}
		c.Put(a, nil, false)
	}
	idle := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, o := range c.open {
			if o.users > 0 {
				return false
			}
		}
		return true
	}
	for n := range packs * packFiles {
		_, right := reads(c, smallFile(n), 0, false)
		require.True(t, right)
		require.Eventually(t, idle, time.Minute, time.Millisecond)
	}
	assert.Len(t, c.open, 1+openAhead)
	require.Len(t, c.joints, packs)
	for _, chunk := range c.joints {
		assert.Equal(t, 1, chunk.joint.openings)
	}
	assert.EqualValues(t, packs*packFiles, lent.Load())
}

func TestTheBlocksThatALoaderLeavesCostNoSecondUnpacking(t *testing.T) {
	const packs = 3 * maxOpen
	c := New(1 << 30)
	for n := range packs {
		a := joined(n)
		a.Segment.To++ // None is then unpacked ahead, which would hold rooms at random.
		c.Put(a, nil, false)
	}
	for n := range packs * packFiles {
		if id := smallFile(n); n%packFiles != 0 {
			require.True(t, c.Lend(id, 0, make([]byte, id.Len())))
		}
	}
	for n := range packs {
		_, right := reads(c, smallFile(n*packFiles), 0, false)
		require.True(t, right)
	}
	assert.Len(t, c.open, keptOpen+1)
	for _, chunk := range c.joints {
		assert.Equal(t, 1, chunk.joint.openings)
	}
}

func TestReadersThatJumpAboutGetRightBytesAndHaveTheJointsSplit(t *testing.T) {
	const packs = 10
	c := New(8 << 20)
	for n := range packs {
		c.Put(joined(n), nil, false)
	}
	split := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return len(c.joints) < packs/2 // The last stay unpacked, since no other wants their room.
	}
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for deadline := time.Now().Add(time.Minute); !split() && time.Now().Before(deadline); {
				if _, right := reads(c, smallFile(rand.IntN(packs*packFiles)), rand.IntN(1000), false); !assert.True(t, right) {
					return
				}
			}
		})
	}
	readers.Wait()
	assert.True(t, split())
	for n := range packs * packFiles {
		_, right := reads(c, smallFile(n), 0, false)
		assert.True(t, right)
	}
}

func TestADamagedJointIsForgotten(t *testing.T) {
	c, a := New(1<<30), joined(0)
	a.Joint = joined(1).Joint
	c.Put(a, nil, false)
	found, _ := reads(c, smallFile(0), 0, false)
	assert.False(t, found)
	assert.False(t, c.Has(smallFile(1)))
}

func TestBlocksAreUnpackedAheadOnlyOfAReaderThatTakesThemInARow(t *testing.T) {
	c, file := New(1<<30), tree.Stub{Ino: 5, Size: 20*block.Size - 100}
	for _, id := range block.Span(nil, file, 0, file.Size) {
		c.Put(Arrival{Frames: []block.Frame{block.Seal(nil, id, contentsOf(id), block.Fast)}}, new(Tally), false)
	}
	unpacksNext := func(index int64) bool {
		_, right := reads(c, block.ID{Stub: file, Index: index}, 0, false)
		require.True(t, right)
		next := block.ID{Stub: file, Index: index + 1}
		r := c.unpacker.roomOf(next)
		r.Lock()
		defer r.Unlock()
		return r.id == next
	}
	for _, index := range []int64{12, 3, 17, 0} {
		assert.False(t, unpacksNext(index), index)
	}
	for index := int64(1); index < 20; index++ {
		assert.Equal(t, index < 19, unpacksNext(index), index)
	}
}

func putLent(c *Cache, id block.ID) {
	frame := block.Seal(nil, id, contentsOf(id), block.Plain)
	c.Put(Arrival{Frames: []block.Frame{frame}, Size: int64(len(frame)), Lent: true}, nil, false)
	clear(frame)
}

func TestABufferIsNotReusedWhileItIsBeingRead(t *testing.T) {
	c := New(2 * block.MaxFrameSize)
	var users sync.WaitGroup
	for range 4 {
		users.Go(func() {
			for range 100 {
				id := block.ID{Stub: tree.Stub{Ino: 5, Size: 1 << 30}, Index: rand.Int64N(3)}
				found, right := reads(c, id, 0, true)
				if assert.Equal(t, found, right); !found {
					putLent(c, id)
				}
			}
		})
	}
	users.Wait()
}

func TestAStreamOfAFileThatCannotStayPushesNothingOut(t *testing.T) {
	c := New(2 * maxPassed)
	putLent(c, smallFile(0))
	c.Touch(smallFile(0))
	id := block.ID{Stub: tree.Stub{Ino: 5, Size: 1 << 30}}
	for ; id.Offset() < c.Capacity(); id.Index++ {
		putLent(c, id)
		for _, skip := range []int{block.Size - 10, block.Size - 20} { // The kernel's reads may come out of order.
			_, right := reads(c, id, skip, true)
			require.True(t, right)
		}
	}
	assert.True(t, c.Lend(smallFile(0), 0, make([]byte, 10)))
}

func TestABlockThatTheKernelHasGivesUpItsRoom(t *testing.T) {
	c, id := New(1<<20), smallFile(0)
	putLent(c, id)
	assert.True(t, c.Lend(id, 0, make([]byte, id.Len()-1)))
	assert.Positive(t, c.UnreadBytes())
	assert.True(t, c.Lend(id, 0, make([]byte, id.Len())))
	assert.Zero(t, c.UnreadBytes())
	assert.True(t, c.Has(id), "until the room is needed")
}
