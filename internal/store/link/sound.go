package link

import (
	"context"
	"log/slog"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// A way with a wrong MTU, or one that takes no new connections, passes pings but no blocks. Fetches that merely
// wait their turn look the same, so the store sends a few full packets to tell the two apart.

const (
	// soundingBytes is more than a jumbo frame.
	soundingBytes = 10 << 10
	// A machine is sounded once its fetches have had no reply for soundAfter, and then every soundTimeout.
	soundAfter, soundTimeout = 2 * time.Second, 8 * time.Second
)

func (m *machine) watchWay(ctx context.Context) {
	for waited, batches := false, int64(0); monitor.Sleep(ctx, soundAfter); batches = m.batches.Load() {
		m.mu.Lock()
		waiting := m.fetches > 0
		m.mu.Unlock()
		if m.choked.Load() || waited && waiting && batches == m.batches.Load() {
			choked := m.isChoked(ctx)
			if !m.choked.Swap(choked) && choked {
				slog.Warn("the source answers pings, but full packets or new connections don't get through; check the MTU and the firewall", "address", m.address)
			} else if !choked {
				monitor.Sleep(ctx, soundTimeout)
			}
		}
		waited = waiting
	}
}

// isChoked pings before and after, so that neither end of a cut passes for this fault.
func (m *machine) isChoked(ctx context.Context) bool {
	batches := m.batches.Load()
	if !m.pings(ctx) {
		return false
	}
	call, cancel := context.WithTimeout(ctx, soundTimeout)
	defer cancel()
	_, err := pb.NewLinkClient(m.direct).Sound(call, &pb.LinkSounding{Padding: make([]byte, soundingBytes)})
	return err != nil && m.pings(ctx) && batches == m.batches.Load()
}

// pings waits for pingTimeout. A later answer still counts as word from the source, since a full link delays it.
func (m *machine) pings(ctx context.Context) bool {
	answered := make(chan bool, 1)
	go func() {
		ctx, cancel := context.WithTimeout(m.ctx, wire.ConnectTimeout)
		defer cancel()
		ok := wire.Ping(ctx, m.conn) == nil
		if ok && !m.choked.Load() {
			m.heard.Store(new(time.Now()))
			m.unheard.Store(nil)
		}
		answered <- ok
	}()
	select {
	case ok := <-answered:
		return ok
	case <-time.After(pingTimeout):
	case <-ctx.Done():
	}
	return false
}
