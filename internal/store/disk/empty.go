package disk

// Empty reports whether no disk that can be read has a segment. Groups then yields none.
func (s *Set) Empty() bool {
	for _, b := range s.bays {
		if d := b.disk(forReads); d != nil && !d.space.empty() {
			return false
		}
	}
	return true
}

func (s *space) empty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.segments) == 0
}
