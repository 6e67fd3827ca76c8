package view

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
)

// starting tells the look-ahead that a job needs for its start from that for its data.
type starting struct {
	view    *View
	loading *loading
	cramped atomic.Uint64 // the last subtree whose plan found no room in the stores, which shows that it is data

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

func (s *starting) noteCramped(dir tree.Ino) {
	if !s.lacksRoom(dir) {
		s.cramped.Store(uint64(dir))
	}
}

// lacksRoom reports whether a directory is in that subtree, which mustn't come bit by bit instead.
func (s *starting) lacksRoom(dir tree.Ino) bool {
	cramped := tree.Ino(s.cramped.Load())
	return cramped != 0 && slices.Contains(s.view.ancestors(dir), cramped)
}

// yields is selection.Fill.Yields for a directory.
func (s *starting) yields(dir tree.Ino) bool {
	if s.lacksRoom(dir) {
		return true
	} else if !s.over() || s.loading.lasts(time.Now()) {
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
