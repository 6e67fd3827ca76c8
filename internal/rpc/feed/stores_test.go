package feed

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
)

func TestAllButTheFirstWorkersKeepToTwoStores(t *testing.T) {
	one, other := []string{"c", "a", "d", "b"}, []string{"b", "d", "c", "a"}
	assert.Equal(t, []string{"c", "a"}, storesOf(&pb.JoinReply{}, one))
	var first []string
	for store := uint32(4); store < 8; store++ {
		place := &pb.JoinReply{Store: store}
		assert.Equal(t, storesOf(place, one), storesOf(place, other))
		assert.Len(t, storesOf(place, one), 2)
		first = append(first, storesOf(place, one)[0])
	}
	assert.ElementsMatch(t, one, first)
}
