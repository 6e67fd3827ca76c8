package source

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A hold that is listed again, after both sites lost their catalogs, must get the ways that it had.
// The snapshot doesn't show them, so they are kept beside it.
const (
	waysFile   = ".farsnap-ways.json"
	waysFormat = 1
)

// waysRecord has each hold's ways, encoded.
type waysRecord map[uuid.UUID][]byte

// loadWays takes a damaged file for an absent one.
func loadWays(dir string) (waysRecord, error) {
	record := waysRecord{}
	err := durable.Load(filepath.Join(dir, waysFile), waysFormat, &record)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return waysRecord{}, nil
	}
	return record, err
}

func (r waysRecord) save(dir string) error {
	return durable.Save(filepath.Join(dir, waysFile), waysFormat, r)
}

// keptWays returns those on record for a snapshot. If there are none, it records today's.
func (s *daemon) keptWays(next tree.Snapshot, today func() (tree.Ways, error)) (tree.Ways, error) {
	shelter, ok := s.driver.(driver.Sheltering)
	if !ok {
		return today()
	}
	record, err := loadWays(shelter.Shelter())
	if err != nil {
		return nil, err
	}
	if encoded, kept := record[next.UUID]; kept {
		return tree.DecodeWays(encoded), nil
	}
	ways, err := today()
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	held := s.heldSetLocked()
	s.mu.Unlock()
	maps.DeleteFunc(record, func(id uuid.UUID, _ []byte) bool { return !held[id] })
	record[next.UUID] = []byte(ways.Encode())
	// The catalog has those that an upgrade, a move of the holds or a failed write has left out.
	for _, snapshot := range s.catalog.Snapshots() {
		if _, kept := record[snapshot.UUID]; held[snapshot.UUID] && !kept {
			if top, err := s.topOf(snapshot); err == nil { // It may just have been reclaimed.
				record[snapshot.UUID] = []byte(top.Ways().Encode())
			}
		}
	}
	// A full file system needs new snapshots, to which pins can move.
	if err := record.save(shelter.Shelter()); err != nil {
		slog.Warn("can't record the directories above the tree beside the holds; the next snapshot tries again", "error", err)
	}
	return ways, nil
}
