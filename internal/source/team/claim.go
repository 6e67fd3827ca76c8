package team

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"farsnap/internal/base/stuck"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/reign"
)

// This file decides whether a machine may take snapshots.

// place calls the shared file system, so it may hang.
func (m *Member) place() reign.Place { return reign.Locate(m.shelter, m.machines().Place) }

// sighting is the answer to a look.
type sighting struct {
	reign.Holder
	place reign.Place
}

func (m *Member) look(ctx context.Context) (sighting, error) {
	return stuck.Get(ctx, m.looks, func() (seen sighting, err error) {
		seen.place = m.place()
		seen.Holder, err = seen.place.Look()
		return seen, err
	})
}

// Look returns who reigns.
func (m *Member) Look(ctx context.Context) (reign.Holder, error) {
	seen, err := m.look(ctx)
	return seen.Holder, err
}

// CheckAlone refuses a config without source.advertise if its source may have several machines. Nothing would keep it from being a second taker.
func (m *Member) CheckAlone(ctx context.Context) error {
	const remedy = "set source.advertise and source.catalog_copy, or to go back to one machine, stop them all and delete"
	roster := filepath.Join(m.cfg.Dir, rosterFile)
	var unseen error
	if m.cfg.CatalogCopy != "" {
		var seen sighting
		if seen, unseen = m.look(ctx); unseen == nil || errors.Is(unseen, reign.ErrUnnamed) {
			return fmt.Errorf("this source has several machines; %s %q and %q", remedy, seen.place, roster)
		}
	}
	var known []string
	for _, machine := range m.machines().Machines {
		known = append(known, machine.Address)
	}
	if m.has(rosterFile) && (len(known) > 1 || !errors.Is(unseen, reign.ErrNone)) {
		return fmt.Errorf("this source has had several machines (%s); %s %q", strings.Join(known, ", "), remedy, roster)
	}
	return nil
}

// GoAlone comes before a source runs without a reign.
func (m *Member) GoAlone(ctx context.Context) error {
	if err := m.CheckAlone(ctx); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(m.cfg.Dir, rosterFile))
}

// WasAlone reports whether source.dir is that of a single source.
func (m *Member) WasAlone() bool { return m.has(ledger.File) && !m.has(rosterFile) }

// Resume begins a reign if the last was this machine's, or if it has been a single source until now. Otherwise, or if it must yield, it returns nil.
func (m *Member) Resume(ctx context.Context) *reign.Reign {
	seen, unseen := m.look(ctx)
	r, _ := m.resume(ctx, seen, unseen) // A reader tries again, and reports the failure.
	if r != nil && m.yield(ctx, r) {
		return nil
	}
	return r
}

// resume takes a new reign, and not the old, in case that one's process still runs somewhere.
func (m *Member) resume(ctx context.Context, seen sighting, unseen error) (*reign.Reign, error) {
	known := m.machines()
	switch {
	case errors.Is(unseen, reign.ErrNone) && m.WasAlone():
	case errors.Is(unseen, reign.ErrUnnamed) && known.Reign == seen.Number && known.Taker == m.self.Address:
	case unseen != nil:
		return nil, unseen
	case seen.Machine.Address != m.self.Address:
		return nil, m.vacate(ctx, m.self.Address) // It may have been deposed, or have died, in a release.
	case known.Reign > seen.Number && known.Taker != m.self.Address:
		return nil, fmt.Errorf("source.catalog_copy names this machine, but %s has taken over since", known.Taker)
	}
	return m.begin(ctx, seen)
}

// begin takes the place of the reign that was seen, if any.
func (m *Member) begin(ctx context.Context, seen sighting) (*reign.Reign, error) {
	r, err := stuck.Get(ctx, m.claims, func() (*reign.Reign, error) {
		if seen.Number == 0 {
			return seen.place.Found(m.machines().Reign, m.self)
		} else if err := seen.place.Serve(m.shelter); err != nil {
			return nil, err
		}
		return seen.place.Succeed(seen.Number, m.machines().Reign, m.self)
	})
	if r != nil {
		m.noteTaker(sighting{r.Holder, seen.place})
	}
	return r, err
}

func (m *Member) noteTaker(seen sighting) {
	m.amendRoster(func(roster *pb.SourceMachines) {
		if roster.Reign, roster.Taker = seen.Number, seen.Machine.Address; seen.place != "" {
			roster.Place = seen.place.Name()
		}
		enrol(roster, seen.Machine)
	})
}

func (m *Member) vacate(ctx context.Context, address string) error {
	return m.looks.Do(ctx, func() error { return m.place().Vacate(address) })
}
