package sim

import (
	"context"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/source/link"
)

// crossing is a block that has been asked of the source.
type crossing struct {
	ticket uint64
	store  int
	class  pb.Class
	sent   bool
	landed chan struct{}
}

// wan sends blocks in the source's own order, at a fixed rate. It stands for the stores' disks too:
// what has landed is hydrated for good.
type wan struct {
	files   *namespace
	pipe    line // seconds
	readers line // of copies, which leave the link to others meanwhile
	rate    float64
	asked   chan struct{}
	stores  []*node // nil unless landing costs them time

	mu     sync.Mutex
	order  *link.Order
	blocks map[block.ID]*crossing
	shared int64 // bytes sent
	own    int64
}

func newWAN(files *namespace, rate float64) *wan {
	return &wan{
		files: files, pipe: line{rate: 1}, readers: line{rate: 1}, rate: rate, asked: make(chan struct{}, 1),
		order: link.NewOrder(), blocks: map[block.ID]*crossing{},
	}
}

// want returns a block's crossing, or nil if it is cold and mayn't be fetched. pulled says that it crosses for this ask.
func (w *wan) want(store int, id block.ID, ask site.Ask) (c *crossing, pulled bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c = w.blocks[id]
	switch {
	case c != nil && c.hydrated():
		return c, false
	case ask.HydratedOnly:
		return nil, false
	case c == nil:
		c, pulled = &crossing{ticket: uint64(len(w.blocks)), store: store, landed: make(chan struct{})}, true
		w.blocks[id] = c
	case c.sent || ask.Class <= c.class:
		return c, false
	}
	c.class = ask.Class
	w.order.Ask(c.store, c.ticket, id, ask.Class, ask.Job)
	monitor.Signal(w.asked)
	return c, pulled
}

func (c *crossing) hydrated() bool {
	select {
	case <-c.landed:
		return true
	default:
		return false
	}
}

func (w *wan) run(ctx context.Context) {
	for ctx.Err() == nil {
		id, c := w.next()
		if c == nil {
			select {
			case <-w.asked:
			case <-ctx.Done():
			}
			continue
		}
		blocks, crosses := w.files.standsFor(id.Stub), float64(w.files.crossingLength(id))/w.rate
		var read time.Time
		if w.files.copies[id.Stub.Ino] {
			read = w.readers.join(sourceTimePerCopy * blocks)
		} else {
			crosses = max(crosses, sourceTimePerBlock*blocks)
		}
		sent := w.pipe.join(crosses)
		time.AfterFunc(onTick(later(sent, read).Add(coldDelay)), func() { w.land(c, blocks) })
		sleepUntil(ctx, later(sent.Add(-4*tick), read.Add(-coldDelay)))
	}
}

// land needs no lock, since a crossing doesn't change once it is sent.
func (w *wan) land(c *crossing, blocks float64) {
	if w.stores != nil {
		each := cpuPerColdBlock
		if c.class == pb.Class_CLASS_WAITED {
			each = cpuPerAwaitedBlock
		}
		<-w.stores[c.store].work(each * blocks)
	}
	close(c.landed)
}

func (w *wan) next() (block.ID, *crossing) {
	w.mu.Lock()
	defer w.mu.Unlock()
	id, ok := w.order.Next(w.files.crossingLength)
	if !ok {
		return id, nil
	}
	w.blocks[id].sent = true
	if id.Stub.Ino < dataDir {
		w.shared += w.files.crossingLength(id)
	} else {
		w.own += storedLength(id)
	}
	return id, w.blocks[id]
}
