package keep

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"farsnap/internal/model/tree"
)

func TestAnArrivalIsNoOtherName(t *testing.T) {
	arrived := tree.Link{Parent: 256, Name: "100"}
	r := rule{arrivals: []uint32{hashOf(arrived)}}
	for parent := range tree.Ino(512) {
		for i := range 200 {
			link := tree.Link{Parent: parent, Name: fmt.Sprint(i)}
			require.Equal(t, link == arrived, r.hasNoted(link), link)
		}
	}
	r.arrivals = []uint32{uint32(xxh3.HashStringSeed("100", 256))}
	require.True(t, r.hasNoted(arrived), "as an earlier leader stored it")
}
