package store

import (
	"farsnap/internal/block"
	"farsnap/internal/store/disk"
	"farsnap/internal/wire/pb"
)

const (
	// maxBacklog bounds the bytes from the source that wait for the disk, apart from
	// urgent ones. Past it the link's lanes wait, and the source sends less. So behind a
	// slow disk the queue still forms at the source, which knows the classes and weights.
	maxBacklog = 32 << 20
	// urgentSize is the size up to which a waited file is written at once.
	urgentSize = 1 << 20
)

func (s *Store) priority(f *flight) disk.Priority {
	s.flights.mu.Lock()
	defer s.flights.mu.Unlock()
	switch {
	case f.class != pb.Class_CLASS_WAITED:
		return disk.Bulk
	case f.id.Stub.Size > urgentSize:
		return disk.Waited
	}
	return disk.Urgent
}

// land writes a flight's frame, and then answers the waiters. It keeps the frame.
func (s *Store) land(f *flight, frame block.Frame, fromSource bool) {
	if !f.decided.CompareAndSwap(false, true) {
		return
	}
	priority, backlog := s.priority(f), int64(0)
	if fromSource && priority != disk.Urgent {
		backlog = int64(len(frame))
		if err := s.backlog.Acquire(s.ctx, backlog); err != nil {
			s.end(f, nil, false, disk.ErrClosed)
			return
		}
	}
	s.disk.Put(frame, f.first.jobHash, priority, func(err error) {
		s.backlog.Release(backlog)
		if err != nil {
			s.end(f, nil, false, err)
			return
		}
		s.hot.add(frame, disk.Use{Job: f.first.jobHash})
		s.end(f, frame, fromSource, nil)
		if fromSource {
			s.queueCopy(f.id)
		}
	})
}
