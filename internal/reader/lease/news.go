package lease

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// A broken stream of news is opened again after about newsRetry, and each failure in a row doubles that.
const newsRetry, longestNewsRetry = 250 * time.Millisecond, 4 * time.Second

// followNews keeps a stream open to some catalog node.
func (m *Manager) followNews() {
	for rest := newsRetry; ; rest = min(2*rest, longestNewsRetry) {
		current, err := m.site.Current(m.ctx)
		if err != nil {
			return
		}
		if nodes := current.Catalogs; len(nodes) > 0 && m.hearNews(nodes[rand.N(len(nodes))].Address) {
			rest = newsRetry
		}
		if !monitor.Sleep(m.ctx, rest/2+rand.N(rest/2)) {
			return
		}
	}
}

// hearNews reports whether the node gave any before its stream ended.
func (m *Manager) hearNews(address string) (heard bool) {
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	stream, err := pb.NewControlClient(m.site.CatalogNode(address)).WatchNews(ctx, &pb.Empty{})
	for err == nil {
		var news *pb.News
		news, err = stream.Recv()
		heard = heard || err == nil
		m.mu.Update(func() { m.news = news })
	}
	return heard
}

// keepHeads raises the high-water mark to each head, so that this worker can show a restore though
// no job here has seen that snapshot. It runs by itself, since the disk may hang.
func (m *Manager) keepHeads() {
	var tried, head uint64
	for m.mu.Await(m.ctx, func() bool { head = m.news.GetHead(); return head > tried }) {
		if err := m.highWater.raise(head); err != nil {
			slog.Warn("can't record the head; check agent.dir", "error", err)
		}
		tried = head
	}
}

// PinsWaitFor returns what new pins or names wait for, by the destination's last word, or nil.
func (m *Manager) PinsWaitFor() *pb.Problem {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.news.GetWaiting()
}
