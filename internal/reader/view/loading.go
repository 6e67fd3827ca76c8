package view

import (
	"bytes"
	"debug/elf"
	"sync/atomic"
	"time"
)

const spellLength = 2 * time.Second

// loading tells whether a job is loading a cold program.
type loading struct {
	view *View
	// The job has waited for a file that no front brings across the link; it has read the start of a program or library.
	cold, code spell
}

// lasts reports whether it is, and the view looks ahead.
func (l *loading) lasts(now time.Time) bool {
	return l.code.lasts(now) && l.cold.lasts(now) && l.view.looksAhead()
}

// spell remembers for a moment that something has happened.
type spell struct{ began atomic.Pointer[time.Time] }

func (s *spell) renew(now time.Time) { s.began.Store(&now) }

func (s *spell) lasts(now time.Time) bool {
	began := s.began.Load()
	return began != nil && now.Sub(*began) < spellLength
}

// beginsCode reports whether bytes of a file are the start of a program or a shared library.
func beginsCode(read []byte, offset int64) bool {
	return offset == 0 && bytes.HasPrefix(read, []byte(elf.ELFMAG))
}
