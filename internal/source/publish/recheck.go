package publish

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// Earlier releases missed some changes to ACLs and xattrs on ZFS, and no later diff would bring
// them. So, unless this release has scanned the tree itself, each diff also reads the attributes of
// some more files, until all have been read. Only those that differ cross the link, and their
// contents stay hydrated. Reading all in one diff would hold up a large tree's snapshots for hours.
const (
	recheckFile   = "recheck.json"
	recheckFormat = 1
	recheckFiles  = 2_000_000 // for each diff
)

// recheckState is zero at the beginning.
type recheckState struct {
	// Snapshot, and those that build on it, have right attributes up to the inode number Last.
	Snapshot uint64   `json:"snapshot"`
	Last     tree.Ino `json:"last"`
	Files    int64    `json:"files"` // so far
}

// loadRecheck begins again if the file can't be read, which costs only time.
func loadRecheck(cfg *config.Source) (state recheckState) {
	_ = durable.Load(filepath.Join(cfg.Dir, recheckFile), recheckFormat, &state)
	return state
}

// RecheckIsDue reports whether a source has yet to end its recheck. It changes nothing.
func RecheckIsDue(cfg *config.Source) bool {
	_, err := os.Stat(filepath.Join(cfg.Dir, "catalog"))
	return cfg.ZFS != nil && err == nil && loadRecheck(cfg).Last < tree.LastIno
}

// changesSince returns the driver's changes, with the next part of the recheck, and the state
// to record once they are folded.
func (p *Publisher) changesSince(ctx context.Context, older, next tree.Snapshot, files int64) (producer, *recheckState) {
	rechecker, ok := p.driver.(driver.Rechecker)
	state := *p.recheck.Load()
	if older.Number < state.Snapshot { // It brings back what has been mended since.
		state = recheckState{}
	}
	return func(emit driver.Emit) error {
		if !ok || state.Last == tree.LastIno {
			return p.driver.Changes(ctx, older.UUID, next.UUID, emit)
		}
		listing, err := p.Listing(older.UUID)
		if err != nil {
			return err
		}
		first, end := state.Last+1, state.Files+files
		state.Snapshot, state.Last = next.Number, tree.LastIno
		err = listing.Inos(first, tree.LastIno, func(ino tree.Ino) bool {
			if state.Files++; state.Files == end {
				state.Last = ino
			}
			return state.Files < end
		})
		if listing.Close(); err != nil {
			return err
		}
		return rechecker.Recheck(ctx, older.UUID, next.UUID, first, state.Last, emit)
	}, &state
}

// noteRechecked follows a fold.
func (p *Publisher) noteRechecked(state recheckState) {
	if _, ok := p.driver.(driver.Rechecker); !ok || state == *p.recheck.Load() || state.Snapshot != p.catalog.Newest().Number {
		return
	}
	p.recheck.Store(&state)
	if err := durable.Save(filepath.Join(p.cfg.Dir, recheckFile), recheckFormat, state); err != nil {
		slog.Warn("can't record how far the recheck of attributes has got, so a restart repeats a part; check source.dir", "error", err)
	}
}

// Rechecker returns the driver while a recheck is due, and otherwise nil.
func (p *Publisher) Rechecker() driver.Rechecker {
	if p.catalog.Newest().Number == 0 || p.recheck.Load().Last == tree.LastIno {
		return nil
	}
	rechecker, _ := p.driver.(driver.Rechecker)
	return rechecker
}

// Notes says how far a recheck has got.
func (p *Publisher) Notes() []string {
	state, newest := p.recheck.Load(), p.catalog.Newest()
	if p.Rechecker() == nil {
		return nil
	}
	return []string{fmt.Sprintf("The source is rechecking the ACLs and other attributes that an earlier release may have missed, a part with each new snapshot: %d of about %d files so far.",
		state.Files, newest.Entries)}
}
