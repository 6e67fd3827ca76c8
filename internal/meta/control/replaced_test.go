package control

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
)

func TestALeaderIsIsolatedUntilAStoreAnswers(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	assert.False(t, n.state().Isolated)
	stores[0].stop()
	done := n.c.begin(func() error { _, err := n.tryPin(&pb.PinRequest{Name: "job"}); return err })
	n.c.eventually(func(t *assert.CollectT) { assert.True(t, n.state().Isolated) })
	stores[0].start()
	<-done
	n.c.eventually(func(t *assert.CollectT) { assert.False(t, n.state().Isolated) })
}
