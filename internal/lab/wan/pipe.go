package wan

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
)

const (
	windowSize = 4 << 20
	chunkSize  = 128 << 10
	// maxChunks bounds the writes that one connection has in flight.
	maxChunks = 2048
	// socketBuffer keeps the proxy's own sockets from acting as a second queue.
	socketBuffer = 256 << 10
)

var buffers = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// chunk is what one read gave. One without data is the end of the stream.
type chunk struct {
	data         []byte
	pooled       *[chunkSize]byte
	sent, leaves time.Time
}

// ack gives a chunk's bytes back to the sender's window.
type ack struct {
	bytes   int
	arrives time.Time
}

// pipe is one direction of one connection.
type pipe struct {
	link   *Link
	way    *direction
	chunks chan chunk
	acks   chan ack
}

// carry moves bytes until from has no more or to takes no more.
func (l *Link) carry(way *direction, from, to *net.TCPConn) {
	defer to.CloseWrite() //nolint:errcheck // the peer may have gone
	clock, err := newAlarm()
	if err != nil {
		slog.Warn("emulated link drops a connection", "error", err)
		return
	}
	defer clock.file.Close()
	_ = from.SetReadBuffer(socketBuffer)
	_ = to.SetWriteBuffer(socketBuffer)

	ctx, cancel := context.WithCancel(l.ctx)
	context.AfterFunc(ctx, func() {
		now := time.Now()
		_, _, _ = from.SetReadDeadline(now), to.SetWriteDeadline(now), clock.file.SetReadDeadline(now)
	})
	p := &pipe{link: l, way: way, chunks: make(chan chunk, maxChunks), acks: make(chan ack, maxChunks)}
	var sender sync.WaitGroup
	sender.Go(func() { p.send(ctx, from) })
	p.deliver(ctx, to, clock)
	cancel()
	sender.Wait()
}

// send takes bytes from the socket as fast as the window and the queue allow.
func (p *pipe) send(ctx context.Context, from *net.TCPConn) {
	defer close(p.chunks)
	for room, unacked := windowSize, 0; ; unacked++ {
		for ; room < chunkSize || unacked == maxChunks; unacked-- {
			select {
			case a := <-p.acks:
				monitor.Sleep(ctx, time.Until(a.arrives))
				room += a.bytes
			case <-ctx.Done():
				return
			}
		}
		buffer := buffers.Get().(*[chunkSize]byte)
		n, _ := from.Read(buffer[:])
		c := chunk{data: buffer[:n], pooled: buffer}
		if n < chunkSize/8 {
			c = chunk{data: bytes.Clone(c.data)}
			buffers.Put(buffer)
		}
		if !p.link.awaitHealed(ctx) {
			return
		}
		room -= n
		c.sent, c.leaves = time.Now(), p.way.book(n)
		p.chunks <- c
		if n == 0 || !monitor.Sleep(ctx, time.Until(p.way.admitted(c.leaves))) {
			return
		}
	}
}

func (p *pipe) deliver(ctx context.Context, to *net.TCPConn, clock *alarm) {
	delay := p.link.rtt / 2
	for c := range p.chunks {
		for arrives := c.leaves.Add(delay); ; {
			if clock.sleepUntil(arrives) != nil || !p.link.awaitHealed(ctx) {
				return
			}
			_, healedAt := p.link.state()
			if !healedAt.After(c.sent) {
				break
			}
			// The cut swallowed this chunk, so it is sent again.
			c.sent, arrives = time.Now(), p.way.book(len(c.data))
			if earliest := healedAt.Add(delay); arrives.Before(earliest) {
				arrives = earliest
			}
		}
		if len(c.data) == 0 {
			return
		}
		p.way.delivered.Add(int64(len(c.data)))
		if _, err := to.Write(c.data); err != nil {
			return
		}
		p.acks <- ack{bytes: len(c.data), arrives: time.Now().Add(delay)}
		if c.pooled != nil {
			buffers.Put(c.pooled)
		}
	}
}
