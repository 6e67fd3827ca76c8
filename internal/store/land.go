package store

import (
	"time"

	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// urgentSize is the size up to which a waited file has the disk's urgent writers.
const urgentSize = 1 << 20

func (f *flight) priorityLocked() disk.Priority {
	switch {
	case f.class != pb.Class_CLASS_WAITED:
		return disk.Bulk
	case f.id.Stub.Size > urgentSize:
		return disk.Waited
	}
	return disk.Urgent
}

// land writes a flight's frame, has one from the source copied, and then answers the waiters. It keeps the frame.
// One from another store is hydrated already, so a full disk only passes it on.
func (s *Store) land(f *flight, frame block.Frame, fromSource bool) {
	s.landThen(f, mem.SliceBuffer(frame), fromSource, func() {})
}

// landThen frees the buffer when the waiters have been answered. It calls settled once the frame is on the disk, or never will be.
func (s *Store) landThen(f *flight, buffer mem.Buffer, fromSource bool, settled func()) {
	if !f.decided.CompareAndSwap(false, true) {
		buffer.Free()
		settled()
		return
	}
	frame := block.Frame(buffer.ReadOnlyData())
	answer := func() {
		s.end(f, buffer, fromSource, nil)
		buffer.Free()
	}
	s.flights.mu.Lock()
	priority, needed := f.priorityLocked(), fromSource || f.evicts
	s.flights.mu.Unlock()
	backlog := func(bytes int) {
		if priority == disk.Bulk {
			s.link.AddBacklog(bytes)
		}
	}
	backlog(len(frame))
	queued := time.Now()
	written := func(err error) {
		defer settled()
		backlog(-len(frame))
		if err != nil {
			s.end(f, nil, false, err)
			return
		}
		s.reclaimer.suspects.note(f.id)
		s.hot.add(buffer, disk.Use{Job: f.first.jobHash})
		if fromSource {
			s.queueCopy(f, time.Since(queued), answer)
			s.moveOn()
		} else {
			answer()
		}
	}
	if needed {
		s.disk.Put(frame, f.first.jobHash, priority, written)
	} else if !s.disk.PutIfRoom(frame, f.first.jobHash, priority, written) {
		backlog(-len(frame))
		answer()
		settled()
	}
}
