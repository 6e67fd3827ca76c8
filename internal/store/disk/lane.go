package disk

import (
	"slices"
	"sync"
)

// lane is the queue of a group of writers.
type lane struct {
	mu     sync.Mutex
	filled sync.Cond
	queues [Spare + 1][]write
	closed bool
}

func (l *lane) push(w write, p Priority) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.queues[p] = append(l.queues[p], w)
		l.filled.Signal()
	}
	return !l.closed
}

// take waits for writes, and returns at most limit bytes of records. It returns
// none once the lane is closed and empty.
func (l *lane) take(limit int) (batch []write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for !slices.ContainsFunc(l.queues[:], func(q []write) bool { return len(q) > 0 }) && !l.closed {
		l.filled.Wait()
	}
	move := func(p Priority, until int) {
		q := l.queues[p]
		for len(q) > 0 && len(batch) < maxBatchRows && limit > until && saltSize+len(q[0].frame) <= limit {
			limit -= saltSize + len(q[0].frame)
			batch = append(batch, q[0])
			q[0], q = write{}, q[1:]
		}
		l.queues[p] = q
	}
	// A tiny store's batch holds one whole block, and the floor would leave none for readers.
	if bulk, waited := l.queues[Bulk], l.queues[Waited]; len(bulk) > 0 && len(waited) > 0 &&
		limit/bulkFloor+2*saltSize+len(bulk[0].frame)+len(waited[0].frame) <= limit {
		move(Bulk, limit-limit/bulkFloor)
	}
	for p := range Spare + 1 {
		move(p, 0)
	}
	return batch
}

func (l *lane) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.filled.Broadcast()
}

func (l *lane) drain() []write {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer clear(l.queues[:])
	return slices.Concat(l.queues[:]...)
}
