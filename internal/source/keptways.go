package source

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
	"farsnap/internal/catalog/backup"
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

func removeWays(dir string) error { return os.RemoveAll(filepath.Join(dir, waysFile)) }

// EmptyShelter removes what a source that has ended for good kept beside its holds.
func EmptyShelter(dir string) error { return errors.Join(backup.Remove(dir), removeWays(dir)) }

// guards reports whether any hold has ways.
func (r waysRecord) guards() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r)), func(encoded []byte) bool { return len(encoded) > 0 })
}

// keptWays returns those on record for a snapshot that is listed again. For any other, it records today's.
func (s *daemon) keptWays(ctx context.Context, next tree.Snapshot, today func() (tree.Ways, error)) (tree.Ways, error) {
	if !s.backsUpEvacuations() { // The catalog's copy is always there, or never.
		return today()
	}
	s.mu.Lock()
	held, relisting := s.heldSetLocked(), s.loop.relisting
	s.mu.Unlock()
	if relisting {
		var record waysRecord
		err := s.inShelter(ctx, false, func(dir string) (err error) {
			record, err = loadWays(dir)
			return err
		})
		if encoded, kept := record[next.UUID]; kept || unlessUnsheltered(err) != nil {
			return tree.DecodeWays(encoded), err
		}
	}
	ways, err := today()
	if err != nil {
		return nil, err
	}
	known := waysRecord{next.UUID: []byte(ways.Encode())}
	for _, snapshot := range s.catalog.Snapshots() {
		if !held[snapshot.UUID] {
			continue
		} else if top, err := s.topOf(snapshot); err == nil { // It may just have been reclaimed.
			known[snapshot.UUID] = []byte(top.Ways().Encode())
		}
	}
	// A full file system needs new snapshots, to which pins can move.
	if err := s.recordWays(ctx, known, held); err != nil {
		slog.Warn("can't record the directories above the tree beside the holds; the next snapshot tries again", "error", err)
	}
	return ways, nil
}

// recordWays leaves no file while nothing above the top keeps users out, since on ZFS that takes a dataset.
func (s *daemon) recordWays(ctx context.Context, known waysRecord, held map[uuid.UUID]bool) error {
	if s.noWaysFile && !known.guards() {
		return nil
	}
	s.noWaysFile = false
	err := s.inShelter(ctx, known.guards(), func(dir string) error {
		record, err := loadWays(dir)
		if err != nil {
			return err
		}
		maps.DeleteFunc(record, func(id uuid.UUID, _ []byte) bool { return !held[id] })
		if maps.Copy(record, known); record.guards() {
			return record.save(dir)
		}
		err = removeWays(dir)
		s.noWaysFile = err == nil
		return err
	})
	s.noWaysFile = s.noWaysFile || errors.Is(err, driver.ErrNoShelter)
	return unlessUnsheltered(err)
}
