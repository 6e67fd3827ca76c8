package pool

import (
	"time"

	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

const (
	// maxOutbox bounds the blocks that wait for one home, and maxGiving those for all.
	maxOutbox, maxGiving = 12 << 20, 64 << 20
	// A reader waits up to roomWait for a home that has lately taken a call's blocks in fastPut.
	// A slower home gets them in a later epoch.
	roomWait, fastPut = 100 * time.Millisecond, 20 * time.Millisecond
	putLimit          = 5 * time.Second
	// maxSenders is the calls that bring blocks to one home at once.
	maxSenders = 2
)

// outbox is the blocks on their way to one home.
type outbox struct {
	signed  mem.BufferSlice
	bytes   int // with those that are being sent
	senders int
	took    time.Duration // a call, on a moving average
}

func (m *Member) give(home *peer, frame block.Frame, proof []byte) {
	o, buffer := &home.outbox, wire.Buffers().Get(len(frame)+2+len(proof))
	size := len(block.AppendSigned((*buffer)[:0], frame, proof))
	queued := false
	home.mu.AwaitFor(m.ctx, roomWait, func() bool {
		if queued = o.bytes < maxOutbox && m.pool.giving.Load() < maxGiving; queued {
			o.signed, o.bytes = append(o.signed, mem.NewBuffer(buffer, wire.Buffers())), o.bytes+size
			m.pool.giving.Add(int64(size))
			if o.senders < min(1+o.bytes/callBytes, maxSenders) {
				o.senders++
				go m.send(home)
			}
		}
		return queued || o.took > fastPut || o.bytes == 0 || time.Now().Before(home.restEnds)
	})
	if !queued {
		wire.Buffers().Put(buffer)
	}
}

// send empties an outbox.
func (m *Member) send(home *peer) {
	for o := &home.outbox; ; {
		home.mu.Lock()
		signed := o.takeLocked()
		home.mu.Unlock()
		if len(signed) == 0 {
			return
		}
		size, began := signed.Len(), time.Now()
		m.credit.Add(-int64(size))
		message := wire.Gathered{Message: &pb.PoolBlocks{Pin: m.pin}, Field: signedField, Pieces: signed}
		if home.call(m.ctx, putLimit, pb.Pool_Put_FullMethodName, message, &pb.Empty{}) == nil {
			sentBytes.Add(float64(size))
		}
		m.pool.giving.Add(-int64(size))
		home.mu.Update(func() { o.bytes, o.took = o.bytes-size, o.took+(time.Since(began)-o.took)/32 })
	}
}

// takeLocked returns the blocks of a sender's next call. Without any, that sender has ended.
func (o *outbox) takeLocked() (signed mem.BufferSlice) {
	for size := 0; len(o.signed) > 0 && len(signed) < callBlocks && size < callBytes; {
		signed, size = append(signed, o.signed[0]), size+o.signed[0].Len()
		o.signed[0], o.signed = nil, o.signed[1:]
	}
	if len(signed) == 0 {
		o.senders--
	}
	return signed
}
