package link

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"farsnap/internal/block"
	"farsnap/internal/driver"
)

// pooledSize has room for any frame, and for compression that gains nothing.
const pooledSize = block.MaxFrameSize + 1024

var (
	buffers      = sync.Pool{New: func() any { return new([pooledSize]byte) }}
	readWarnings = rate.Sometimes{Interval: time.Second}
)

// allocate returns an empty buffer with room for the frame of a block of n bytes.
func allocate(n int) []byte {
	if n < block.Size/8 {
		return make([]byte, 0, block.HeaderSize+n+32)
	}
	return buffers.Get().(*[pooledSize]byte)[:0]
}

func recycle(buffer []byte) {
	if cap(buffer) == pooledSize {
		buffers.Put((*[pooledSize]byte)(buffer[:pooledSize]))
	}
}

// read reads and seals one block.
func (s *Server) read(r *request) reply {
	n := r.id.Len()
	data := allocate(n)[:n]
	defer recycle(data)
	switch err := s.files.read(s.ctx, r.id, data); {
	case err == nil:
		return reply{ticket: r.ticket, frame: s.sealer.seal(allocate(n), r.id, data)}
	case errors.Is(err, driver.ErrGone):
		return reply{ticket: r.ticket, err: ErrGone}
	default:
		if s.ctx.Err() == nil {
			readErrors.Inc()
			readWarnings.Do(func() {
				slog.Error("can't read a block for a job; check the source's disk", "block", r.id, "error", err)
			})
		}
		return reply{ticket: r.ticket, err: ErrSourceRead}
	}
}
