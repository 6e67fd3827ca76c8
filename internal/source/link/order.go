package link

import (
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// Order is a server's queue without its windows, reads and connections, for the simulator.
// It is not safe for concurrent use.
type Order struct {
	server   *Server
	stores   map[int]*session
	refilled time.Time
}

// NewOrder returns an empty queue.
func NewOrder() *Order {
	return &Order{server: NewServer(nil, 0, 0), stores: map[int]*session{}, refilled: time.Now()}
}

// Ask queues a block for a store. A ticket that is still queued moves to its new place.
func (o *Order) Ask(store int, ticket uint64, id block.ID, class pb.Class, account string) {
	if o.stores[store] == nil {
		o.stores[store] = &session{requests: map[uint64]*request{}}
	}
	se := o.stores[store]
	if r := se.requests[ticket]; r != nil {
		o.server.withdrawLocked(r)
	}
	var by owner
	by.user, by.job = pb.SplitAccount(pb.LinkName(account))
	o.server.enqueueBlockLocked(&request{session: se, ticket: ticket, id: id, cost: int64(block.HeaderSize + id.Len())}, class, by, time.Now())
}

// Next takes out the block whose turn it is, and charges its flow what wireLength says.
func (o *Order) Next(wireLength func(block.ID) int64) (block.ID, bool) {
	if elapsed := time.Since(o.refilled); elapsed >= time.Second {
		o.server.allowances.refill(elapsed)
		o.refilled = time.Now()
	}
	r, ok := o.server.queue.Next()
	if !ok {
		return block.ID{}, false
	}
	r.item.Flow().Charge(wireLength(r.id))
	o.server.dequeueLocked(r)
	return r.id, true
}
