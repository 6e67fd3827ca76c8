package directory

import (
	"errors"
	"slices"

	"github.com/google/uuid"
)

// A hold command goes by name, so where names rotate it may hit another snapshot than was meant. Such a one
// is recorded as a hold that isn't ready, and a sweep releases it. Sweeps overlap no adoption.

// checkHit follows a hold command for h. It returns errMoved if that may have hit another snapshot.
// If that one is inherited, only ReleaseStrays releases it.
func (d *Driver) checkHit(h *hold, inherited bool) error {
	err := h.checkStill(string(h.Path))
	if errors.Is(err, errMoved) {
		d.noteNamesake(hold{Taken: h.Taken, Path: h.Path, Trust: h.kind(), Inherited: inherited})
	}
	return err
}

// noteNamesake completes and records a hold on what is now at its path, unless there is one.
func (d *Driver) noteNamesake(h hold) {
	path := string(h.Path)
	t, err := openTop(path)
	if err != nil {
		return
	}
	defer t.Close()
	if slices.ContainsFunc(d.state.get().Holds, func(other hold) bool {
		return !other.Replaced && other.checkStill(path) == nil
	}) {
		return
	}
	if h.Manifest = uuid.New(); d.describe(&subject{match: match{path: path}, top: t, kind: h.Trust}, &h) == nil {
		d.state.amend(func(s *state) { s.Holds = append(s.Holds, h) })
	}
}

// noteUnidentified is for an adoption that ca881442 left unfinished, of which it recorded only the name.
// Unless that has a date, any match may have had it.
func (d *Driver) noteUnidentified() {
	for _, h := range d.state.get().Holds {
		if series, _, _ := dateIn(d.pattern.nameOf(string(h.Path)), h.Taken); h.Ready || h.TopInode != 0 || series != "" || len(d.config.Release) == 0 {
			continue
		}
		matches, _ := d.matches() // One that doesn't answer couldn't be released.
		for _, m := range matches {
			d.noteNamesake(hold{Taken: h.Taken, Path: []byte(m.path), Trust: m.kind, Inherited: !d.accounted.Load()})
		}
	}
}
