package view

import (
	"context"
	"sync"
	"time"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
)

// starting tells the look-ahead that a job needs for its start from that for its data.
type starting struct {
	view    *View
	loading *loading

	mu      sync.Mutex
	start   prefetch.Start
	program prefetch.Program // nil until it is needed
}

func (s *starting) over() bool { return s.view.stats.read.Load() >= prefetch.StartBytes }

func (s *starting) reading(_ context.Context, e readEvent) readEvent {
	if !s.over() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.start.Read(e.dir)
	}
	return e
}

// yields is selection.Fill.Yields for a directory.
func (s *starting) yields(dir tree.Ino) bool {
	if !s.over() || s.loading.lasts(time.Now()) {
		return false
	}
	s.mu.Lock()
	start, program := s.start, s.program
	s.mu.Unlock()
	if program == nil {
		program = start.Program(s.view.ancestors) // That may ask the site.
		s.mu.Lock()
		s.program = program
		s.mu.Unlock()
	}
	return !program.Has(s.view.ancestors(dir))
}
