package disk

import (
	"slices"
	"sort"
	"sync"
	"time"
)

// lane is the queue of a group of writers. While one of them is at work, writes that nobody
// waits for gather until they fill a batch, since a batch costs much the same at any size.
type lane struct {
	limit int // of a batch's records, in bytes

	mu      sync.Mutex
	filled  sync.Cond
	queues  [Spare + 1][]write
	ends    map[uint32]int64 // by job, where its last queued bulk write ends
	passed  int              // batches that found a spare write waiting, since one last had its turn
	bytes   int              // of the queued records
	writing int              // batches that have been taken and not finished
	depth   depth
	closed  bool
}

func newLane(limit int) *lane {
	l := &lane{limit: limit, ends: map[uint32]int64{}, depth: depth{writers: bulkWriters}}
	l.filled.L = &l.mu
	return l
}

func (l *lane) push(w write, p Priority) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.addLocked(w, p)
		l.bytes += saltSize + len(w.frame)
		l.wakeLocked()
	}
	return !l.closed
}

// addLocked has the jobs' bulk writes take turns by their bytes, since a slow disk's queue can be seconds long.
func (l *lane) addLocked(w write, p Priority) {
	q := l.queues[p]
	at := len(q)
	if p == Bulk {
		if w.start = l.ends[w.use.Job]; len(q) > 0 {
			w.start = max(w.start, q[0].start+int64(len(w.frame)))
		}
		l.ends[w.use.Job] = w.start + int64(len(w.frame))
		at = sort.Search(len(q), func(i int) bool { return q[i].start > w.start })
	}
	l.queues[p] = slices.Insert(q, at, w)
}

// dueLocked reports whether an idle writer should take a batch.
func (l *lane) dueLocked() bool {
	waited, others := len(l.queues[Urgent])+len(l.queues[Waited])+len(l.queues[Second]), len(l.queues[Bulk])+len(l.queues[Spare])
	full := l.bytes >= l.limit || others >= maxBatchRows
	return waited > 0 || others > 0 && l.writing == 0 || full && l.writing < int(l.depth.writers)
}

func (l *lane) wakeLocked() {
	if l.dueLocked() {
		l.filled.Signal()
	}
}

// take waits until a batch is due. It returns none once the lane is closed and empty.
// Its caller must call finish, and then take again.
func (l *lane) take() (batch []write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for !l.dueLocked() && !l.closed {
		l.filled.Wait()
	}
	if spare := l.queues[Spare]; len(spare) > 0 {
		if l.passed = (l.passed + 1) % spareTurn; l.passed == 0 {
			l.addLocked(spare[0], Bulk)
			spare[0], l.queues[Spare] = write{}, spare[1:]
		}
	}
	limit := l.limit
	move := func(p Priority, until int) {
		q := l.queues[p]
		for len(q) > 0 && len(batch) < maxBatchRows && limit > until && saltSize+len(q[0].frame) <= limit {
			limit -= saltSize + len(q[0].frame)
			batch = append(batch, q[0])
			if p == Bulk && l.ends[q[0].use.Job] == q[0].start+int64(len(q[0].frame)) {
				delete(l.ends, q[0].use.Job)
			}
			q[0], q = write{}, q[1:]
		}
		l.queues[p] = q
	}
	if top := slices.IndexFunc(l.queues[:], func(q []write) bool { return len(q) > 0 }); top >= 0 {
		for p := Priority(top + 1); p < Spare; p++ {
			// A tiny store's batch holds one whole block, and the floor would leave none for readers.
			floor := l.limit / bulkFloor
			if q := l.queues[p]; len(q) > 0 && floor+2*saltSize+len(q[0].frame)+len(l.queues[top][0].frame) <= limit {
				move(p, limit-floor)
			}
		}
	}
	for p := range Spare + 1 {
		move(p, 0)
	}
	l.bytes -= l.limit - limit
	l.writing++
	l.wakeLocked()
	return batch
}

// finish notes how long a batch of that many bytes took.
func (l *lane) finish(bytes int, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing--
	if bytes > l.limit/4*3 {
		l.depth.observe(took)
	}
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
	l.bytes = 0
	clear(l.ends)
	return slices.Concat(l.queues[:]...)
}
