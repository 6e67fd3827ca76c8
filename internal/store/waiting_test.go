package store

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
)

func TestReadsThatFindNoRoomToWaitAskAgainLater(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	n, ids := r.nodes[0], r.ordered(files(100, 100), r.nodes[0])
	cold, hydrated, others := ids[:10], ids[10:11], ids[11:12]
	n.waiting.mu.Lock()
	n.waiting.free = 8 * (callBytes + idBytes)
	n.waiting.mu.Unlock()
	r.read("1:job", hydrated)
	resume := r.stall(cold)
	var readers sync.WaitGroup
	for _, id := range cold {
		readers.Go(func() { r.read("1:job", []block.ID{id}) })
	}
	r.eventually("the user's share to fill", func() bool { return n.flights.count() >= 6 })
	_, err := n.readFrom(r.ctx, waited, "1:job", others)
	assert.Equal(t, codes.ResourceExhausted, status.Code(err))
	r.read("1:job", hydrated)
	r.read("2:job", others)
	resume()
	readers.Wait()
	r.eventually("all room to be given back", func() bool {
		n.waiting.mu.Lock()
		defer n.waiting.mu.Unlock()
		return len(n.waiting.taken) == 0
	})
}
