package pool

import (
	"context"
	"errors"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
)

const (
	// Patience is how long a reader should wait for a home's answer.
	Patience = 500 * time.Millisecond
	// A worker that has failed a call is left alone for firstRest, and for twice as long after each further one.
	firstRest, longestRest = time.Second, time.Minute
	// One that says it is busy has cost no wait, and gets busyRest.
	busyRest = 100 * time.Millisecond
	// maxCalls bounds the connections to one worker, for one pin.
	maxCalls = 8
)

var errResting = errors.New("that worker is being left alone")

// peer is a worker of the pool.
type peer struct {
	seed  uint64
	conn  grpc.ClientConnInterface
	calls chan struct{}

	mu       monitor.Monitor
	rest     time.Duration // the last, unless a call has since succeeded
	restEnds time.Time
	outbox   outbox
}

func newPeer(address string, conn grpc.ClientConnInterface) *peer {
	return &peer{seed: xxh3.HashString(address), conn: conn, calls: make(chan struct{}, maxCalls)}
}

func (p *peer) resting() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Now().Before(p.restEnds)
}

// call takes at most that long, with its wait for a connection.
func (p *peer) call(ctx context.Context, limit time.Duration, method string, request, reply any) error {
	if p.resting() {
		return errResting
	}
	timed, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var err error
	select {
	case p.calls <- struct{}{}:
		err = p.conn.Invoke(timed, method, request, reply)
		<-p.calls
	case <-timed.Done():
		err = timed.Err()
	}
	if ctx.Err() == nil {
		p.note(err)
	}
	return err
}

func (p *peer) note(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch now := time.Now(); {
	case now.Before(p.restEnds): // The call began before that.
	case err == nil:
		p.rest = 0
	case status.Code(err) == codes.ResourceExhausted:
		p.restEnds = now.Add(busyRest)
	default:
		failedCalls.Inc()
		p.rest = min(max(2*p.rest, firstRest), longestRest)
		p.restEnds = now.Add(p.rest)
	}
}
