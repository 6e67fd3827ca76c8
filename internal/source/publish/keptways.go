package publish

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A hold that is listed again, after both sites lost their catalogs, must get the ways that it had.
// The snapshot doesn't show them, so they are kept by the driver, or else in a file beside the holds.
// That is never in source.catalog_copy, since a change of that must not part a hold from its ways.
// No snapshot is published while that would leave it more open than it is.
const (
	waysFile   = ".farsnap-ways.json"
	waysFormat = 1
	// staleWaysFile says that the holds which waysFile lacks admit only root. It is empty, so it needs no space for data.
	staleWaysFile = ".farsnap-ways.stale"
)

// WaysRecord has each hold's ways, encoded. Those under uuid.Nil are for the holds that it lacks,
// so that snapshots can go on while it can't be written.
type WaysRecord map[uuid.UUID][]byte

// LoadWays takes a damaged file for one that admits only root.
func LoadWays(dir string) (WaysRecord, error) {
	record := WaysRecord{}
	err := durable.Load(filepath.Join(dir, waysFile), waysFormat, &record)
	if errors.Is(err, durable.ErrDamaged) {
		return WaysRecord{uuid.Nil: []byte(tree.RootOnly.Encode())}, nil
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if _, absent := os.Lstat(filepath.Join(dir, staleWaysFile)); absent == nil {
		record[uuid.Nil] = []byte(tree.RootOnly.Encode())
	} else if !errors.Is(absent, fs.ErrNotExist) {
		err = errors.Join(err, absent)
	}
	return record, err
}

// MarkWaysStale makes the holds that the record lacks admit only root.
func MarkWaysStale(dir string) error {
	mark, err := os.OpenFile(filepath.Join(dir, staleWaysFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(mark.Sync(), mark.Close(), durable.SyncDir(dir))
}

// Save replaces the record in a shelter.
func (r WaysRecord) Save(dir string) error {
	if err := durable.Save(filepath.Join(dir, waysFile), waysFormat, r); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(dir, staleWaysFile))
}

// RemoveWays deletes the record in a shelter.
func RemoveWays(dir string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dir, waysFile)), os.RemoveAll(filepath.Join(dir, staleWaysFile)))
}

// guards reports whether any hold has ways.
func (r WaysRecord) guards() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r)), func(encoded []byte) bool { return len(encoded) > 0 })
}

// keptWays returns those on record for a snapshot that was listed before. For any other, it records today's.
func (p *Publisher) keptWays(ctx context.Context, next Next, today func() (tree.Ways, error)) (tree.Ways, error) {
	if _, forgetful := p.driver.(driver.Reholder); forgetful { // The catalog's copy is always there.
		return today()
	}
	held, relisted := driver.SetOf(next.Held), next.Relisted
	if keeper, ok := p.driver.(driver.WayKeeper); ok {
		ways, err := keeper.KeptWays(ctx, next.UUID)
		if err != nil || len(ways) > 0 || relisted {
			return ways, err
		}
		if ways, err = today(); err == nil && len(ways) > 0 {
			err = keeper.KeepWays(ctx, next.UUID, ways)
		}
		return ways, err
	}

	var record WaysRecord
	failed := driver.UnlessUnsheltered(p.driver.Shelter(ctx, false, func(dir string) (err error) {
		record, err = LoadWays(dir)
		return err
	}))
	encoded, kept := record[next.UUID]
	if !kept && relisted {
		encoded, kept = record[uuid.Nil]
	}
	if kept || relisted && failed != nil {
		return tree.DecodeWays(encoded), failed
	}
	ways, err := today()
	if err != nil || relisted { // Without a file, it had none.
		return ways, err
	}
	if failed == nil {
		failed = p.recordWays(ctx, record.with(held, p.listedWays(held), next.UUID, ways))
	}
	if failed == nil {
		return ways, nil
	} else if len(ways) > 0 && string(record[uuid.Nil]) != ways.Encode() {
		if err := p.driver.Shelter(ctx, true, MarkWaysStale); err != nil {
			return nil, fmt.Errorf("they have changed, and can't be recorded beside the holds: %w", errors.Join(failed, err))
		}
	}
	// A full file system needs new snapshots, to which pins can move.
	slog.Warn("can't record the directories above the tree beside the holds; the next snapshot tries again", "error", failed)
	return ways, nil
}

// listedWays returns what the catalog has of the holds' ways.
func (p *Publisher) listedWays(held map[uuid.UUID]bool) WaysRecord {
	listed := WaysRecord{}
	for _, snapshot := range p.catalog.Snapshots() {
		if !held[snapshot.UUID] {
			continue
		} else if top, err := p.topOf(snapshot); err == nil { // It may just have been reclaimed.
			listed[snapshot.UUID] = []byte(top.Ways().Encode())
		}
	}
	return listed
}

// with returns the record that follows r once the next snapshot has those ways.
func (r WaysRecord) with(held map[uuid.UUID]bool, listed WaysRecord, next uuid.UUID, ways tree.Ways) WaysRecord {
	record := WaysRecord{}
	for id := range held {
		encoded, kept := r[id]
		if !kept {
			encoded = r[uuid.Nil]
		}
		record[id] = encoded
	}
	maps.Copy(record, listed)
	record[next], record[uuid.Nil] = []byte(ways.Encode()), []byte(ways.Encode())
	return record
}

// recordWays leaves no file while nothing above the top keeps users out.
func (p *Publisher) recordWays(ctx context.Context, record WaysRecord) error {
	if record.guards() {
		return p.driver.Shelter(ctx, true, record.Save)
	}
	return driver.UnlessUnsheltered(p.driver.Shelter(ctx, false, RemoveWays))
}

// earlierWays returns the last on record, of the catalog's newest snapshot or of the holds after it.
func (p *Publisher) earlierWays(ctx context.Context, held []driver.Snapshot, last tree.Ways) (tree.Ways, error) {
	keeper, ok := p.driver.(driver.WayKeeper)
	newest := p.catalog.Newest()
	for _, h := range slices.Backward(held) {
		if !ok || h.UUID == newest.UUID {
			break
		} else if ways, err := keeper.KeptWays(ctx, h.UUID); len(ways) > 0 || err != nil && !driver.IsGone(err) {
			return ways, err
		}
	}
	return last, nil
}
