package source

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sort"
	"time"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/recovery"
)

const (
	// The source stays able to diff from a snapshot for historyAge, unless the
	// changes since then take more than historyPerEntry bytes for each entry of the
	// tree. By then the whole tree is less to read than they are.
	historyAge      = 30 * 24 * time.Hour
	historyPerEntry = 100
	minHistoryBytes = 1 << 20
)

// reclaim drops the catalog's old snapshots that nothing holds or names.
func (s *daemon) reclaim(ctx context.Context) (err error) {
	s.mu.Lock()
	destinations := slices.DeleteFunc(slices.Collect(maps.Values(s.ledger.Destinations)), (*pb.DestinationLedger).GetRetired)
	used, held, history := ledger.NumbersUsed(destinations...), driver.SetOf(s.held), s.history
	if !s.accountedForLocked() { // A pin that is yet to be heard of may show one of the backup's trees.
		for id := range s.loop.regained {
			held[id] = true
		}
	}
	s.mu.Unlock()
	newest := history.Newest()
	worthwhile := sort.Search(len(history)-1, func(i int) bool {
		size, failed := s.catalog.ChangesSize(history[i])
		err = cmp.Or(err, failed)
		return size <= max(newest.Entries*historyPerEntry, minHistoryBytes)
	})
	var dropped tree.History
	for i, snapshot := range history {
		recent := i >= worthwhile && newest.Taken.Sub(snapshot.Taken) < historyAge
		if !recent && !used[snapshot.Number] && !held[snapshot.UUID] {
			dropped = append(dropped, snapshot)
		}
	}
	if len(dropped) == 0 || err != nil {
		return err
	}
	// A full disk may need the reclaiming before it takes the note.
	err = recovery.NoteAncestors(s.cfg.Dir, dropped)
	defer s.reloadHistory()
	return cmp.Or(s.catalog.Reclaim(ctx, func(snapshot tree.Snapshot) bool { return !dropped.Has(snapshot) }), err)
}

// noteDropped comes before the catalog is dropped, so that a destination can still be restored to one of its snapshots.
// It leaves out those that no destination has reached, and those that one must bring back.
func (s *daemon) noteDropped() {
	var reached uint64
	used := map[uint64]bool{}
	s.mu.Lock()
	for name, d := range s.ledger.Destinations {
		for _, snapshot := range []tree.Snapshot{d.Acknowledged.Tree(), d.Offer.Tree()} {
			if s.history.Has(snapshot) {
				reached = max(reached, snapshot.Number)
			}
		}
		if c := s.contacts[name]; c != nil && c.lends {
			maps.Copy(used, c.Used) // Its page may be old.
		} else if !d.Retired {
			maps.Copy(used, ledger.NumbersUsed(d))
		}
	}
	dropped := slices.DeleteFunc(slices.Clone(s.history), func(old tree.Snapshot) bool { return old.Number > reached || used[old.Number] })
	s.mu.Unlock()
	if len(dropped) == 0 {
		return
	}
	if err := recovery.NoteAncestors(s.cfg.Dir, dropped); err != nil {
		slog.Warn("can't record the catalog's old snapshots, so a destination that is restored to one will need a takeover; check source.dir", "error", err)
	}
}

func (s *daemon) reloadHistory() {
	s.mu.Update(func() {
		s.history = s.catalog.Snapshots()
		s.refreshLocked()
	})
}
