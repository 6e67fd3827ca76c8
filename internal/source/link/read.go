package link

import (
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/driver"
)

var readWarnings = rate.Sometimes{Interval: time.Second}

// read reads and seals one block. It reads to the place of a frame's payload, so
// that data which doesn't compress is never copied.
func (s *Server) read(r *request) reply {
	waited := time.Since(r.since) // for a core to run on
	pool := wire.Buffers()
	buffer := pool.Get(block.HeaderSize + r.id.Len())
	data := (*buffer)[block.HeaderSize:]
	audience, err := s.files.read(s.ctx, r.id, data)
	if err == nil {
		if answer, ok := s.spare(r, data, audience); ok {
			pool.Put(buffer)
			return answer
		}
	}
	if err == nil && looksRandom(data) {
		*buffer = block.Seal((*buffer)[:0], r.id, data, block.Plain)
		return reply{ticket: r.ticket, frame: mem.NewBuffer(buffer, pool)}
	}
	defer pool.Put(buffer)
	switch {
	case err == nil:
		if !r.express() || len(data) >= block.QuickSeal {
			waited += s.cores.Take()
			defer s.cores.Give()
		}
		scratch := pool.Get(block.SealRoom(len(data)))
		defer pool.Put(scratch)
		frame := block.Seal((*scratch)[:0], r.id, data, block.EffortFor(r.id, waited, r.session.busy.Load()))
		return reply{ticket: r.ticket, frame: mem.Copy(frame, pool)}
	case errors.Is(err, driver.ErrGone) && s.IsLost(r.session.destination, r.id.Stub) && s.Vouches(s.ctx):
		return reply{ticket: r.ticket, err: err}
	case errors.Is(err, driver.ErrUnreadable) && s.Vouches(s.ctx):
		readErrors.Inc()
		readWarnings.Do(func() {
			slog.Error("can't read a block for a job; check the source's disk", "block", r.id, "error", err)
		})
		return reply{ticket: r.ticket, err: err}
	case r.doubted:
		return reply{ticket: r.ticket, err: errStillDoubt}
	default:
		return reply{ticket: r.ticket, err: errDoubt}
	}
}
