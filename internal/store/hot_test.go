package store

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/extent"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/store/disk"
)

func TestAFrameThatWasTakenOutlastsItsEntry(t *testing.T) {
	t.Parallel()
	const size = 2 * extent.Small
	hot, contents := newHotCache(16*size), make([]byte, size)
	contents[0] = 1
	idOf := func(i int) block.ID { return block.ID{Stub: tree.Stub{Ino: tree.Ino(i % 12), Size: size}} }
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for i := range 100 {
				taken, _ := hot.take(idOf(i))
				for next := range 5 {
					frame := extent.Copy(block.Seal(nil, idOf(i+next), contents, block.Plain))
					hot.add(frame, disk.Use{})
					frame.Free()
				}
				if taken != nil {
					frame, err := block.ParseWhole(taken.ReadOnlyData())
					assert.True(t, err == nil && frame.ID() == idOf(i))
					taken.Free()
				}
			}
		})
	}
	readers.Wait()
}
