package plans

import "sync"

// room bounds the memory of plans. A user may take more while they have less than is free, so there is always some for another.
// What a listing or an order takes is known only afterwards, so the few that are being made can pass the bound.
type room struct {
	mu    sync.Mutex
	free  int64
	taken map[uint32]int64
}

// claim is some of a user's room. Its owner guards it.
type claim struct {
	room  *room
	user  uint32
	bytes int64
}

func (r *room) admits(user uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.taken[user] < r.free
}

func (r *room) claim(user uint32) *claim {
	c := &claim{room: r, user: user}
	c.grow(leastCost)
	return c
}

func (c *claim) grow(bytes int64) {
	r := c.room
	r.mu.Lock()
	defer r.mu.Unlock()
	c.bytes += bytes
	r.free -= bytes
	r.taken[c.user] += bytes
	if r.taken[c.user] == 0 {
		delete(r.taken, c.user)
	}
}

func (c *claim) release() { c.grow(-c.bytes) }
