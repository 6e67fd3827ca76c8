package store

import (
	"farsnap/internal/block"
	"farsnap/internal/store/disk"
	"farsnap/internal/wire/pb"
)

// urgentSize is the size up to which a waited file has the disk's urgent writers.
const urgentSize = 1 << 20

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
	priority := s.priority(f)
	if priority == disk.Bulk {
		s.link.AddBacklog(len(frame))
	}
	s.disk.Put(frame, f.first.jobHash, priority, func(err error) {
		if priority == disk.Bulk {
			s.link.AddBacklog(-len(frame))
		}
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
