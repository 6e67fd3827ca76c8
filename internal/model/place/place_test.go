package place

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

func nth(i int) block.ID { return block.ID{Stub: tree.Stub{Ino: tree.Ino(i), Size: 1}} }

func TestBlocksSpreadEvenly(t *testing.T) {
	ring, owned := NewRing([]string{"a", "b", "c", "d"}), make([]int, 4)
	for i := range 40000 {
		owned[ring.Order(nth(i))[0]]++
	}
	assert.InEpsilonSlice(t, []int{10000, 10000, 10000, 10000}, owned, 0.05)
}

func TestLosingAStoreMovesItsBlocksToTheirSecondCopy(t *testing.T) {
	all, without := NewRing([]string{"a", "b", "c", "d"}), NewRing([]string{"a", "b", "c"})
	for i := range 1000 {
		order := all.Order(nth(i))
		want := order[0]
		if want == 3 {
			want = order[1]
		}
		require.Equal(t, want, without.Order(nth(i))[0])
		require.Equal(t, want, all.Best(nth(i), func(store int) bool { return store != 3 }))
	}
}
