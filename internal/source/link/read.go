package link

import (
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/driver"
)

// hopelessWait for a core shows that even light frames take too long.
const hopelessWait = 2 * block.OverloadedWait

var readWarnings = rate.Sometimes{Interval: time.Second}

// read reads and seals one block. It reads to the place of a frame's payload, so
// that data which doesn't compress is never copied.
func (s *Server) read(r *request) reply {
	waited := time.Since(r.since) // for a core to run on
	pool := wire.Buffers()
	buffer := pool.Get(block.HeaderSize + r.id.Len())
	data := (*buffer)[block.HeaderSize:]
	audience, err := s.files.read(s.ctx, r.id, data)
	r.took = time.Since(r.since) - waited
	if err == nil {
		if answer, ok := s.spare(r, data, audience); ok {
			pool.Put(buffer)
			return answer
		}
		return reply{ticket: r.ticket, frame: s.seal(r, buffer, waited)}
	}
	pool.Put(buffer)
	switch {
	case errors.Is(err, driver.ErrGone) && s.IsLost(r.session.destination, r.id.Stub) && s.Vouches(s.ctx):
		return reply{ticket: r.ticket, err: err}
	case errors.Is(err, driver.ErrUnreadable) && s.Vouches(s.ctx):
		readErrors.Inc()
		readWarnings.Do(func() {
			slog.Error("can't read a block for a job; check the source's disk", "block", r.id, "error", err)
		})
		return reply{ticket: r.ticket, err: err}
	default:
		return reply{ticket: r.ticket, err: errDoubt}
	}
}

// seal takes over a buffer that has a block after the room for its header.
func (s *Server) seal(r *request, buffer *[]byte, waited time.Duration) mem.Buffer {
	pool, data, effort := wire.Buffers(), (*buffer)[block.HeaderSize:], block.Plain
	if !looksRandom(data) {
		if !r.express() || len(data) >= block.QuickSeal {
			line := s.cores
			if r.class == pb.Class_CLASS_WAITED {
				line = s.waitedCores
			}
			waited += line.Take()
			defer line.Give()
		}
		// If light frames don't drain the line, and the link has room, they only hold it back.
		if waited <= hopelessWait || !s.roomy.Load() || r.id.Stub.Size <= block.SharedFile || hasZeroPage(data) {
			effort = block.EffortFor(waited)
		}
	}
	if effort == block.Plain {
		*buffer = block.Seal((*buffer)[:0], r.id, data, effort)
		return mem.NewBuffer(buffer, pool)
	}
	defer pool.Put(buffer)
	scratch := pool.Get(block.SealRoom(len(data)))
	defer pool.Put(scratch)
	return mem.Copy(block.Seal((*scratch)[:0], r.id, data, effort), pool)
}
