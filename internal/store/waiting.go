package store

import (
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	userShare "farsnap/internal/model/share"
	"farsnap/internal/rpc/pb"
)

// A call that waits for cold blocks takes about callBytes of memory, and idBytes for each block that it names.
// All of them may take maxWaiting, which is 60,000 reads, or 1,300 of the largest calls.
const callBytes, idBytes, maxWaiting = 32 << 10, 192, 2 << 30

var errCrowded = status.Error(codes.ResourceExhausted, "too many of this user's reads are waiting at the store")

// waitingRoom bounds those calls. Each class of each user's reads may take a share of what the others leave.
type waitingRoom struct {
	mu    sync.Mutex
	free  int64
	taken map[waiter]int64
}

type waiter struct {
	user  holder
	class pb.Class
}

// enter reports whether a call may wait. The store's own calls need no room, since they are few. Another store's
// count apart from its user's own, and a store that is refused goes on to the source, so no two wait for each other.
func (w *waitingRoom) enter(c *call) bool {
	if c.own || c.room > 0 {
		return true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	who, bytes := waiter{c.holder().user(), c.class}, int64(callBytes+c.asked*idBytes)
	if own := w.taken[who]; own+bytes > userShare.Of(own+w.free) {
		return false
	}
	w.taken[who] += bytes
	w.free, c.room = w.free-bytes, bytes
	return true
}

func (w *waitingRoom) leave(c *call) {
	if c.room == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	who := waiter{c.holder().user(), c.class}
	if w.taken[who] -= c.room; w.taken[who] == 0 {
		delete(w.taken, who)
	}
	w.free += c.room
}
