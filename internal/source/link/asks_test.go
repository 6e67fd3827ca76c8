package link

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func TestPrefetchedBatchesGoInTheDisksOrder(t *testing.T) {
	for _, c := range []struct {
		class pb.Class
		read  time.Duration
		first tree.Ino
	}{{background, 0, 0}, {lookAhead, time.Millisecond, 9}, {lookAhead, 200 * time.Millisecond, 0}, {waited, 200 * time.Millisecond, 9}} {
		d, ids := newDesk(t), smallFiles(noise, 10)
		for range 100 {
			d.usualRead.add(c.read)
		}
		d.usualRead.publish()
		slices.Reverse(ids)
		d.ask(c.class, "job", ids)
		r, _ := d.queue.Next()
		assert.Equal(t, c.first, r.id.Stub.Ino, c)
	}
}
