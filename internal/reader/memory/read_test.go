package memory

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

func contentsOf(id block.ID) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%7d %7d ", id.Stub.Ino, id.Index), id.Len()/16+1)[:id.Len()]
}

var smallFile = block.ID{Stub: tree.Stub{Ino: 10, Size: 1000}}

func reads(c *Cache, id block.ID, skip int, streaming bool) (found, right bool) {
	got := make([]byte, id.Len()-skip)
	found = c.Copy(id, skip, got, streaming)
	return found, bytes.Equal(got, contentsOf(id)[skip:])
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
	putLent(c, smallFile)
	c.Touch(smallFile)
	id := block.ID{Stub: tree.Stub{Ino: 5, Size: 1 << 30}}
	for ; id.Offset() < c.Capacity(); id.Index++ {
		putLent(c, id)
		for _, skip := range []int{block.Size - 10, block.Size - 20} { // The kernel's reads may come out of order.
			_, right := reads(c, id, skip, true)
			require.True(t, right)
		}
	}
	assert.True(t, c.Lend(smallFile, 0, make([]byte, 10)))
}

func TestABlockThatTheKernelHasGivesUpItsRoom(t *testing.T) {
	c, id := New(1<<20), smallFile
	putLent(c, id)
	assert.True(t, c.Lend(id, 0, make([]byte, id.Len()-1)))
	assert.Positive(t, c.UnreadBytes())
	assert.True(t, c.Lend(id, 0, make([]byte, id.Len())))
	assert.Zero(t, c.UnreadBytes())
	assert.True(t, c.Has(id), "until the room is needed")
}
