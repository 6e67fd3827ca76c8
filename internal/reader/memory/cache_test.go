package memory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

func TestTheCacheKeepsPrefetchesThroughAStreamButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, next := New(16*block.Size), block.ID{Stub: tree.Stub{Ino: 5, Size: 1 << 40}}
		put := func(finished bool) block.ID {
			next.Index++
			c.Put(Arrival{Frames: []block.Frame{block.Seal(nil, next, nil, block.Plain)}, Size: block.Size}, nil, finished)
			return next
		}
		stream := func() {
			for range 100 {
				put(true)
			}
			assert.LessOrEqual(t, len(c.index), 16)
		}
		prefetched := put(false)
		stream()
		assert.True(t, c.Has(prefetched))
		time.Sleep(3 * time.Minute)
		stream()
		assert.False(t, c.Has(prefetched))
	})
}
