package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
)

func TestOneUsersPinsPushOutNoneOfAnothers(t *testing.T) {
	shown := shownPins{}.with(&pb.Pin{Name: "quiet", Owner: &pb.Owner{Uid: 1}})
	for i := range 2 * maxShown {
		shown = shown.with(&pb.Pin{Name: fmt.Sprint(i), Owner: &pb.Owner{Uid: 2}})
	}
	assert.Len(t, shown, maxShown)
	assert.Len(t, shown.named("@1/quiet"), 1)
	assert.Len(t, shown.named(fmt.Sprint(2*maxShown-1)), 1)
}
